package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
)

// writeSteadily appends an entry of some size every 20 ms, for a while.
func (s *scenario) writeSteadily(bytes int, d time.Duration) {
	for began := s.now; s.now-began < d; {
		due := s.now + 20*time.Millisecond
		w := s.newWriter(true)
		w.add(checker.Batch{Entries: 1}, bytes)
		for !w.flush(s.task, s.sequencer(), forever) {
		}
		s.wait(due - s.now)
	}
}

// A busy segment gets recycled files, which a quiet one would hold and not use.
func TestOnlyALogThatGrowsQuicklyGetsBusySegments(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, busy: true, large: true}, func(s *scenario) {
		s.writeSteadily(40<<10, time.Second)
		s.swapTo("quorum", "n2")
		s.expect(!s.chain().Open().Placement.Busy, "a log of 2 MB/s is busy")
		s.writeSteadily(160<<10, time.Second)
		s.swapTo("quorum", "n3")
		s.expect(s.chain().Open().Placement.Busy, "a log of 8 MB/s is not busy")
	})
}

// Stripes cost a reader several connections, and a node a call for each.
func TestAFollowerOfALightLogIsNotToldToReadByStripes(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, busy: true, large: true}, func(s *scenario) {
		s.n4.node.engine.Gateway.StripeBytes = 4 << 10 // So a heavy read is one of 128 KiB a second.
		reader := s.followByStripes(s.n4, func(*machine) bool { return true })
		defer reader.task.Cancel()
		s.writeSteadily(1<<10, 3*time.Second)
		s.expect(reader.switches == 0, "the follower of 50 KB/s turned to stripes")
		s.writeSteadily(8<<10, time.Second)
		s.expect(reader.switches == 1, "the follower of 400 KB/s turned to stripes %d times", reader.switches)
	})
}
