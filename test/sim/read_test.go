package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/rounds"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// pulsar#7490, and restate#2680 for the trim.
func TestAReaderNeverSeesAGhost(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		mend := s.drop(across("n1"))
		ghosts := []sending{s.send(s.n1), s.send(s.n1)} // They are on n1's disk, at positions 1 and 2.
		s.write(s.n2)
		mend()
		s.awaitAnswer(ghosts[1])
		s.expect(s.result.Reached[Ghosts] > 0, "the chain left nothing out")

		// n1 reads its own copy first. The history has what each position holds.
		var next batch.Position
		s.succeed(s.read(s.task, s.n1, gateway.Range{}, time.Second, &next))
		s.succeed(s.trim(s.task, s.n1, 2, time.Second))
		s.succeed(s.read(s.task, s.n1, gateway.Range{}, time.Second, &next))
		s.expect(next == 4, "the log has %d entries", next)
	})
}

// etcd#741.
func TestADeposedSequencerAnswersNoTailCheck(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.hold(across("n1"))
		s.write(s.n2)
		_, err := s.checkTail(s.task, s.n1, forever)
		s.expect(err != nil, "n1 answered from memory")
	})
}

// etcd#20418. The later check has a round of its own, or it finds so many rounds out that it must wait for one to end.
func TestALateConfirmationDoesNotServeALaterTailCheck(t *testing.T) {
	t.Parallel()
	for _, earlier := range []int{1, rounds.MaxOut} {
		tell(t, setting{nodes: 4}, func(s *scenario) {
			confirm := s.hold(messages("quorum.check.reply", "", "n1"))
			for range earlier {
				s.inBackground(func(t *loop.Task) error { _, err := s.checkTail(t, s.n1, time.Second); return err })
				s.wait(time.Millisecond)
			}
			s.wait(20 * time.Millisecond)
			s.drop(func(m *message) bool { return across("n1", "n4")(m) && m.method != "quorum.check.reply" })
			s.write(s.n2)

			s.task.After(20*time.Millisecond, confirm)
			_, err := s.checkTail(s.task, s.n4, time.Second)
			s.expect(s.record.Tails[0].Tail == 1, "the confirmation came too late even for the first check")
			s.expect(err != nil, "the later check was answered")
		})
	}
}

// etcd#20418, at the gateway.
func TestALateAnswerDoesNotServeALaterTailCheck(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		answer := s.hold(messages("sequencer.tail.reply", "n1", "n3"))
		s.inBackground(func(t *loop.Task) error { _, err := s.checkTail(t, s.n3, forever); return err })
		s.wait(20 * time.Millisecond)
		s.write(s.n2)

		s.task.After(20*time.Millisecond, answer)
		tail, err := s.checkTail(s.task, s.n3, time.Second)
		s.expect(err == nil && tail == 2, "the later check found the tail %d: %v", tail, err)
	})
}

// restate#5049.
func TestAParkedReaderIsToldOfATrim(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4}, func(s *scenario) {
		var (
			next batch.Position
			err  error
		)
		reader := s.task.Go(func(t *loop.Task) { err = s.read(t, s.n4, gateway.Range{Follow: true}, forever, &next) })
		s.soon(time.Second, "the reader is at the tail", func() bool { return next == 1 })
		wake := s.pause(s.n4)
		// If the entry waited in n4's queue, the reader might get it before the news of the trim, and would rightly go on from the trim point.
		mend := s.drop(func(m *message) bool {
			return m.to == "n4" && (strings.HasPrefix(m.method, "sequencer.commit") || strings.HasPrefix(m.method, "quorum."))
		})
		s.write(s.n2)
		s.swapTo("quorum", "n1", "n2", "n3")
		s.trimAll(s.n1)
		s.wait(time.Second)

		mend()
		wake()
		s.soon(time.Second, "the reader has been told", func() bool { return !reader.Running() })
		s.expect(errors.Is(err, &api.Error{Code: api.Error_TRIMMED}) && next == 2, "the reader got to %d: %v", next, err)
	})
}

// The entry and the news of the trim both wait in n4's queue, and either may come out first.
func TestAParkedReaderWhoseEntryRacesATrimIsToldOrGoesOn(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4}, func(s *scenario) {
		var (
			next batch.Position
			err  error
		)
		reader := s.task.Go(func(t *loop.Task) { err = s.read(t, s.n4, gateway.Range{Follow: true}, forever, &next) })
		s.soon(time.Second, "the reader is at the tail", func() bool { return next == 1 })
		wake := s.pause(s.n4)
		s.write(s.n2)
		s.swapTo("quorum", "n1", "n2", "n3")
		s.trimAll(s.n1)
		s.wait(time.Second)

		wake()
		s.soon(time.Second, "the reader is at the trim point", func() bool { return next == 2 })
		s.write(s.n2)
		s.soon(time.Second, "the reader has been told, or has the next entry", func() bool {
			return errors.Is(err, &api.Error{Code: api.Error_TRIMMED}) || next == 3
		})
		reader.Cancel()
	})
}

func TestAParkedReaderAtTheTrimPointGoesOn(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4}, func(s *scenario) {
		var next batch.Position
		reader := s.inBackground(func(t *loop.Task) error { return s.read(t, s.n4, gateway.Range{Follow: true}, forever, &next) })
		s.soon(time.Second, "the reader is at the tail", func() bool { return next == 1 })
		mend := s.drop(across("n4"))
		s.swapTo("quorum", "n1", "n2", "n3")
		s.trimAll(s.n1) // The reader's place is the end of a segment that is gone.
		s.write(s.n2)

		mend()
		s.soon(time.Second, "the reader has the next entry", func() bool { return next == 2 })
		reader.Cancel()
	})
}

func TestASlowReaderIsToldTheCurrentTrimPoint(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4}, func(s *scenario) {
		s.write(s.n2)
		for range 2 { // A reader reads further ahead with each page that it takes.
			s.swapTo("quorum", "n1", "n2", "n3")
			s.write(s.n2)
		}
		s.swapTo("central") // This segment gets no entries, so it ends where the reader will stand.
		s.swapTo("quorum", "n1", "n2", "n3")
		s.write(s.n2)
		s.wait(time.Second)
		release := s.hold(messages("central.read", "n4", ""))

		var next batch.Position
		_, err := askLog(s.task, s.client, s.n4, forever, func(t *loop.Task, n *node, log *virtuallog.Log) (any, error) {
			for chunk, err := range n.engine.Gateway.Read(t, log, gateway.Range{Follow: true}) {
				if err != nil {
					return nil, err
				}
				if next = chunk.Position + batch.Position(chunk.Count); next != 4 {
					continue
				}
				// While the client is busy, one trim ends the read that was ahead of it, and another passes the client.
				s.inBackground(func(t *loop.Task) error { return s.trim(t, s.n1, 4, forever) })
				for log.Chain.Segment(3) != nil {
					t.Sleep(time.Millisecond)
				}
				t.Sleep(300 * time.Millisecond) // The segment is deleted.
				release()
				t.Sleep(50 * time.Millisecond)
				s.inBackground(func(t *loop.Task) error { return s.trim(t, s.n1, 5, forever) })
				for log.Chain.Trim < 5 {
					t.Sleep(time.Millisecond)
				}
			}
			return nil, nil
		})
		e := api.AsError(err)
		s.expect(next == 4 && e.GetCode() == api.Error_TRIMMED && e.Value == 5, "the reader got to %d: %v", next, err)
	})
}

// restate#4463.
func TestAParkedReaderStopsAskingADeadMachine(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4}, func(s *scenario) {
		follower := s.follow(s.n4)
		s.wait(3 * time.Second)
		s.n1.cutPower()
		s.write(s.n2)
		s.soon(100*time.Millisecond, "the follower has the next entry", func() bool { return follower.next == 2 })
		follower.task.Cancel()
	})
}

func TestANodeThatHasNotHeardOfADeletionServesNothingOfTheOldLog(t *testing.T) {
	t.Parallel()
	for _, wanted := range []gateway.Range{{To: new(batch.Position(1))}, {Follow: true}} {
		tell(t, setting{nodes: 4}, func(s *scenario) {
			const name = "scratch"
			c := s.newClient(name)
			s.succeed(c.create(s.task, s.n1, chain.SwapRequest{ID: 2, Nodes: []string{"n1", "n2", "n3"}}))
			c.finish(s.task, s.machines, nil)
			s.wait(time.Second)
			s.hold(func(m *message) bool {
				return m.to == "n4" && (m.method == "store.watch.reply" || m.method == "metastore.hint")
			})
			_, err := ask(s.task, s.n1, forever, func(t *loop.Task, n *node) (any, error) { return nil, n.engine.DeleteLog(t, name, 1) })
			s.succeed(err)
			_, err = askLog(s.task, c, s.n4, forever, func(t *loop.Task, n *node, log *virtuallog.Log) (any, error) {
				for chunk, err := range n.engine.Gateway.Read(t, log, wanted) {
					if err != nil || chunk.Count > 0 {
						return nil, err
					}
				}
				return nil, nil
			})
			s.expect(errors.Is(err, metastore.NoSuchLog(name)), "the read gave %v", err)
		})
	}
}

func TestASuccessorAnswersNoTailCheckBeforeItsBeginHasCommitted(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		// The standby's seal finds a batch that is on its own disk alone. Its begin stalls, so the batch may yet be left out.
		mend := s.drop(func(m *message) bool { return m.method == "quorum.append" && m.to == "n3" })
		s.stallDisk(s.n1)
		successor := s.audit.dossiers[s.chain().Successor.Placement.ID]
		s.send(s.n1)
		s.n1.cutPower()
		s.soon(3*time.Second, "the standby has sent its begin", func() bool { return len(successor.batches) > 0 })
		tail, err := s.checkTail(s.task, s.n2, 200*time.Millisecond)
		s.expect(err != nil && successor.committed == 0, "a tail check gave %d, with error %v", tail, err)
		mend()
	})
}
