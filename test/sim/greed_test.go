package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// writeBatches appends so many batches, each of so many entries of 1 KB.
func (s *scenario) writeBatches(batches, entries int) {
	w := s.newWriter(true)
	for range batches {
		w.add(checker.Batch{Entries: entries}, 1024)
		s.expect(w.flush(s.task, s.n1, forever), "an append got no answer")
	}
}

func (s *scenario) bytesRead() (n int64) {
	for _, m := range s.machines {
		n += m.fs.BytesRead()
	}
	return n
}

func TestAShortReadOfOldEntriesCostsLittleOfTheDisks(t *testing.T) {
	t.Parallel()
	for _, layout := range []chain.Layout{{Protocol: "quorum"}, {Protocol: "striped", Stripes: 2}, {Protocol: "striped", Stripes: 5}} {
		tell(t, setting{nodes: 5, large: true}, func(s *scenario) {
			s.succeed(s.swap(s.task, s.n1, chain.SwapRequest{Layout: layout}, forever))
			s.writeBatches(6, 250)
			s.writeBatches(40, 1)
			s.writeBatches(20, 10)
			s.writeBatches(2, 1000)
			s.swapTo("quorum")
			s.wait(time.Second)
			for p := batch.Position(1); p+2 < s.tail; p += 1 + batch.Position(s.IntN(40)) {
				before, next, to := s.bytesRead(), p, p+1+p%2
				s.succeed(s.read(s.task, pick(s.dice, s.machines...), gateway.Range{From: &p, To: &to}, time.Second, &next))
				s.wait(20 * time.Millisecond) // for any reading ahead
				cost := s.bytesRead() - before
				s.expect(next == to && cost <= 128<<10, "in %v, reading from %d to %d got to %d, and cost %d KiB", layout, p, to, next, cost>>10)
			}
		})
	}
}

func TestStalledReadersHoldBoundedMemoryAndStopNoOtherClient(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4, large: true}, func(s *scenario) {
		s.writeBatches(8, 250)
		s.swapTo("quorum", "n1", "n2", "n3")
		s.swapTo("quorum", "n1", "n2", "n3")
		follower := s.follow(s.n4)
		var stalled []*loop.Task
		for range 300 {
			stalled = append(stalled, s.stall(s.n4, gateway.Range{}, 1))
		}
		for range 10 {
			s.write(s.n4)
			held := s.n4.node.engine.Logs.ReservedForReaders()
			s.expect(held < 128<<20, "n4 holds %d MiB for its readers", held>>20)
		}
		s.soon(100*time.Millisecond, "the follower is at the tail", func() bool { return follower.next >= s.tail })
		s.within(s.task, "serve a reader beside the stalled ones", func(t *loop.Task) {
			s.world.retry(t, func() error { return s.read(t, s.n4, gateway.Range{}, forever, new(batch.Position)) })
		})
		for _, task := range append(stalled, follower.task) {
			task.Cancel()
		}
	})
}

// The storm never lets up, and asks for far more than the node can find to have stalled.
func TestANewReaderIsNeitherRefusedNorQueuedBehindAStormOfStalledReads(t *testing.T) {
	t.Parallel()
	for name, storm := range map[string]func(i int) string{
		"on one connection of its own host": func(int) string { return "here:1" },
		"on many of another host":           func(i int) string { return fmt.Sprint("there:", i) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{nodes: 4, large: true}, func(s *scenario) {
				s.writeBatches(8, 250)
				s.swapTo("quorum", "n1", "n2", "n3")
				s.n4.node.engine.Logs.LimitReaders(4 << 20)
				var stalled []*loop.Task
				storming := s.task.Go(func(t *loop.Task) {
					for ; ; t.Sleep(5 * time.Millisecond) {
						stalled = append(stalled, s.stall(s.n4, gateway.Range{Client: storm(len(stalled))}, 1))
					}
				})
				s.wait(3 * time.Second)
				for range 3 {
					var next batch.Position
					s.succeed(s.read(s.task, s.n4, gateway.Range{Client: "here:2"}, 3*time.Second, &next))
					s.expect(next == s.tail, "the reader got to %d of %d", next, s.tail)
				}
				for _, task := range append(stalled, storming) {
					task.Cancel()
				}
			})
		})
	}
}

func TestTailChecksThatWaitForALogAreBounded(t *testing.T) {
	t.Parallel()
	tell(t, setting{large: true}, func(s *scenario) {
		s.drop(across("n3"))
		refused := 0
		_, err := askLog(s.task, s.client, s.n3, forever, func(_ *loop.Task, n *node, log *virtuallog.Log) (any, error) {
			for range 100_000 {
				n.engine.Gateway.CheckTail(log, func(_ *sequencer.Tail, err error) {
					if api.AsError(err).GetCode() == api.Error_REFUSED {
						refused++
					}
				})
			}
			return nil, nil
		})
		s.expect(err == nil && refused == 100_000-1<<16, "%d were refused: %v", refused, err)
	})
}
