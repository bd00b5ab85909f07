package sim

import (
	"testing"
	"time"
)

// Each batch costs its own acknowledgements, commit point and message to every reader, so a calm sequencer cuts at most one in 0.6 ms.
func TestAppendsThatArriveCloseTogetherShareABatch(t *testing.T) {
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
