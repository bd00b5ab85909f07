package chain

import (
	"slices"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// The IDs beyond a fork have no marks (branch.go) if the fork was made below cluster version 3, or
// if no input of a later restore knew its position. Once such a log has lost or dropped a segment,
// nothing can tell that segment's ID from one of the history that the log has missed. A reader that
// names an unknown ID there is refused, since a refusal loses nothing. The log also begins to mark
// its new segments, so that the doubt ends at some position.

// MayHideFork reports whether a segment that the chain does not have could be of another history,
// although [Chain.Disowns] cannot show that. The segment is said to have written the entry before p.
func (c *Chain) MayHideFork(id uint64, p batch.Position) bool {
	if n := len(c.Restores); n > 0 && c.marked(id, c.Restores[n-1]) {
		return false
	}
	if c.copiedWithMarks(p) {
		// Only a promotion that a restore has missed can have put other entries there.
		return slices.ContainsFunc(c.Branches, func(b Branch) bool { return b.Late && c.marked(id, b.Restore) })
	}
	// A branch's marks answer for its own fork, and for all earlier ones.
	b, later := c.branchBefore(p)
	return slices.ContainsFunc(later, c.unmarked) || b == nil && c.Left() != nil && *c.Left() < p && c.unmarked(promotion)
}

// copiedWithMarks reports whether the entry before p came from the log's source, and the log has
// marked its segments from the first. Release 0.2.1 left such a log no branch for some restores.
func (c *Chain) copiedWithMarks(p batch.Position) bool {
	source := c.Open().Source
	return source != nil && (source.Left == nil || p <= *source.Left) && !c.unmarked(promotion)
}

// unmarked reports whether no branch of its own begins at a restore, or at the promotion.
func (c *Chain) unmarked(restore uint64) bool {
	return !slices.ContainsFunc(c.Branches, func(b Branch) bool { return b.Restore == restore && !b.Late })
}

// BeginMarks adds to a change, if there is one, that a log which has a fork and no marks gets them
// from now on. It needs cluster version 3.
func (c *Chain) BeginMarks(change *Change) *Change {
	if change != nil && len(c.Branches) == 0 && (len(c.Restores) > 0 || c.Left() != nil) {
		late := Branch{Restore: promotion, Late: true}
		if n := len(c.Restores); n > 0 {
			late.Restore = c.Restores[n-1]
		}
		change.Head.Branches = []Branch{late}
	}
	return change
}
