package sim

// A rebuild copies the last segment's unacknowledged batches to a majority, and the only machine that has them is lost half way.
// If the other copies had been told that all of those were committed, each seal would find a tail whose last batch cannot be read.

import (
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/loop"
)

func TestALogGoesOnThoughOneMachineIsLostWhileARestoreCopiesItsLastBatches(t *testing.T) {
	t.Parallel()
	loseAMachineWhileARestoreCopies(t, 0)
	loseAMachineWhileARestoreCopies(t, 13) // This seed once failed.
}

func loseAMachineWhileARestoreCopies(t *testing.T, firstSeed uint64) {
	tell(t, setting{busy: true, firstSeed: firstSeed}, func(s *scenario) {
		s.wait(3 * time.Second)
		s.write(s.n1)
		tail := s.tail

		// Some batches reach only the sequencer's own disk, and none of them is acknowledged.
		mend := s.drop(messages("quorum.append", "n1", ""))
		w := s.newWriter(true)
		for range 8 {
			w.add(checker.Batch{Entries: 1}, 250<<10)
		}
		sending := s.task.Go(func(t *loop.Task) { w.flush(t, s.n1, 200*time.Millisecond) })
		s.soon(time.Second, "the writer has given up", func() bool { return !sending.Running() })

		lost := false
		s.at(func(m *message) bool { return m.from != "n1" && strings.HasPrefix(m.method, "quorum.fill"+replySuffix) }, func() bool {
			s.n1.cutPower()
			s.n1.absent, lost = true, true
			return false
		})
		s.restore(nil)
		mend()
		s.soon(rebuildLimit, "the restore has begun to copy the batches, or has done without", func() bool { return lost || s.chain().Recovery == nil })

		defer s.keepVouching(s.machines[1:]).Cancel() // Three nodes have no witnesses to do that.
		a := s.start(s.n2)
		s.soon(time.Minute, "the log takes an append, with two of its three machines intact", a.answered)
		s.expect(a.position() >= tail, "the log goes on at %d, and had reached %d", a.position(), tail)
		s.bringBack(s.machines)
	})
}
