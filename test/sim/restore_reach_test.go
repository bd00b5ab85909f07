package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// The last restore shares no machine with the first two, has the backup from before them, and has no archive. Nothing that is left knows how far
// they got, so it goes on below their positions. Their followers come while the log is recovering, and afterwards.
func TestAFollowerOfALostClusterThatHadAcceptedTwoLossesIsTold(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		backup := s.backUpMetadata(s.task)
		restore := func(old *machine) {
			s.restoreFrom("", backup, old)
			s.addMachine().start()
			s.addMachine().start()
			s.wait(15 * time.Second)
		}
		goOn := func() batch.Position {
			s.client.acceptLoss(s.task)
			defer s.wait(15 * time.Second)
			return s.goOnAfterLoss(s.task)
		}
		// follow asks again while the answer is unknown, as a client does.
		follow := func(from batch.Position) (got *error, _ *loop.Task) {
			got = new(error)
			return got, s.task.Go(func(t *loop.Task) {
				for again := true; again; t.Sleep(100 * time.Millisecond) {
					_, *got = askLog(t, s.client, s.n2, forever, func(t *loop.Task, n *node, log *virtuallog.Log) (any, error) {
						for chunk, err := range n.engine.Gateway.Read(t, log, gateway.Range{From: &from, Follow: true}) {
							if err != nil || chunk.Count > 0 {
								return nil, err
							}
						}
						return nil, errors.New("the read has ended")
					})
					failure, _ := errors.AsType[*api.Error](*got)
					again = failure != nil && failure.Code == api.Error_UNKNOWN
				}
			})
		}
		expectTold := func(got *error, reader *loop.Task) {
			s.soon(15*time.Second, "the follower is told", func() bool { return !reader.Running() })
			failure, _ := errors.AsType[*api.Error](*got)
			s.expect(failure != nil && failure.Code == api.Error_PAST_TAIL, "the follower got %v", *got)
		}
		restore(s.n1)
		goOn()
		restore(s.n1)
		given := goOn()
		restore(s.n2)
		got, early := follow(given + 1)
		last := goOn()
		s.expect(last < given, "the log goes on at %d, beyond %d", last, given)
		expectTold(got, early)
		expectTold(follow(given + 1))

		got, near := follow(last + 2)
		for range 2 {
			s.wait(time.Second)
			s.expect(near.Running(), "a follower just beyond the tail got %v", *got)
			s.goOnAfterLoss(s.task)
		}
		s.soon(time.Second, "it has its entry", func() bool { return !near.Running() && *got == nil })
		s.record.GaveUp(0)
		s.over = true
	})
}
