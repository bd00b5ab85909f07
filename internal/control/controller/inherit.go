package controller

import (
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// fenceLeftBy returns what a log that is being deleted leaves to the next of its name. The end is that of its
// open segment, or nil if no seal has found one. A log that cannot be read is deleted all the same.
func (c *Controller) fenceLeftBy(t *loop.Task, log *chain.Chain, open *chain.Segment, end *batch.Boundary) chain.InheritedFence {
	if c.logs.Store.ClusterVersion() < version.V4 {
		return log.InheritedFence
	}
	inherited := dedup.Inherited(log.InheritedFence)
	if open.Source != nil {
		return chain.InheritedFence(inherited.AfterCopy(open.Generation, log.SourceCounts.Generation))
	} else if end != nil && open.AcceptedEnd == nil {
		if generation, fence, err := c.lastFence(t, open, end.Offset); err == nil {
			return chain.InheritedFence(inherited.After(generation, fence))
		}
	}
	return chain.InheritedFence(inherited.AfterUnknown(open.Generation))
}

// lastFence returns the generation and the fence after so many batches of a segment. They are those of the
// last record that landed, which is nearly always in the last batch, so the search goes backwards.
func (c *Controller) lastFence(t *loop.Task, s *chain.Segment, end loglet.Offset) (generation, fence uint64, _ error) {
	for step, found := loglet.Offset(1), false; end > 0; step *= 2 {
		from := end - min(step, end)
		for next := from; next < end; {
			batches, err := c.logs.ReadSegment(t, s, loglet.Range{From: next, To: end, Limit: loglet.BulkRead})
			if err != nil {
				return 0, 0, err
			}
			for _, b := range batches {
				for r := range b.Heads().Records() {
					if r.Verdict == batch.Landed {
						generation, fence, found = r.GenerationAfter(), r.Fence, true
					}
				}
			}
			next += loglet.Offset(len(batches))
		}
		if end = from; found {
			return generation, fence, nil
		}
	}
	return s.Generation, s.Fence, nil
}
