package sim

// With many stripes the description in a segment's first batch is over 4 KiB, which is a size that a layout may ask for.
// If that filled the segment, the log would roll for ever, with nobody appending.

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

func TestALogThatNobodyAppendsToStopsRolling(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, timed: true}, func(s *scenario) {
		layout := chain.Layout{Protocol: "striped", Stripes: 12, SegmentBytes: 4 << 10}
		if s.swap(s.task, s.n1, chain.SwapRequest{Layout: layout}, forever) != nil {
			return // To refuse the layout would do too.
		}
		s.wait(time.Second)
		s.expect(s.chain().Open().Number <= 2, "in one second without an append, the log has rolled %d times", s.chain().Open().Number-1)
	})
}
