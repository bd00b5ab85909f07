package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/loop"
)

// Each batch costs its own acknowledgements, commit point and message to every reader, so a calm sequencer cuts at most one in 0.6 ms.
func TestAppendsThatArriveCloseTogetherShareABatch(t *testing.T) {
	t.Parallel()
	tell(t, setting{busy: true}, func(s *scenario) {
		const load = 60 * time.Millisecond
		before := len(s.open().batches)
		for i, began := 0, s.now; s.now-began < load; i++ {
			s.start(s.machines[i%3])
			s.wait(50 * time.Microsecond)
		}
		batches := len(s.open().batches) - before
		s.expect(batches > 50 && batches <= 105, "the appends of %v made %d batches", load, batches)
	})
}

// On a saturated machine a turn of the loop takes milliseconds, so a sequencer that cut a fixed amount in each would fall behind its load for good.
func TestABacklogIsCutInAFewTurnsOfTheLoopAndNotInOne(t *testing.T) {
	t.Parallel()
	tell(t, setting{busy: true}, func(s *scenario) {
		const appends, entryBytes = 16, 150 << 10 // Each fills a batch.
		m := s.sequencer()
		burst := func() (all []*loop.Task) {
			for i := range appends {
				w := s.newWriter(true)
				w.add(checker.Batch{Entries: 1}, entryBytes)
				all = append(all, s.task.Go(func(t *loop.Task) { w.flush(t, s.machines[i%len(s.machines)], forever) }))
			}
			return all
		}
		opening := burst() // This opens the windows.
		s.soon(time.Second, "the first burst is answered", func() bool { return !slices.ContainsFunc(opening, (*loop.Task).Running) })

		resume, before := s.pause(m), len(s.open().batches)
		burst()
		s.wait(3 * time.Millisecond)
		var cut []int // by the end of each turn
		var count func()
		count = func() {
			if cut = append(cut, len(s.open().batches)-before); len(cut) < 2*appends {
				m.node.Soon(count)
			}
		}
		m.node.Soon(count)
		resume()
		s.wait(10 * time.Millisecond)
		turns := len(slices.Compact(slices.Clone(cut))) - 1
		s.expect(cut[len(cut)-1] == appends && turns > 1 && turns <= appends/2, "after each turn there were %v batches", cut)
	})
}
