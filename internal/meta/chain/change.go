package chain

import (
	"fmt"
	"slices"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
)

// A Change is one compare-and-swap's worth of edits. Its size does not depend on
// the length of the chain. A nil change means that there is nothing to do, which
// is what every edit returns when it finds itself already made.
type Change struct {
	Head Head
	// Segments are new, or replace those with their numbers.
	Segments []*Segment
	// Garbage is what the change leaves nobody pointing to.
	Garbage []loglet.Placement
}

// maxDrop bounds how many segments one change drops.
const maxDrop = 32

// Apply returns the chain after a change, or after several that have been merged.
// The chain may be nil, or that of an earlier log with the name.
func (c *Chain) Apply(name string, version int64, change *Change) (*Chain, error) {
	next := &Chain{Name: name, Version: version, Head: change.Head}
	if c != nil && c.ID == next.ID && c.Rebuild == next.Rebuild && c.Segment(next.First) != nil {
		next.Segments = c.Segments.from(next.First)
	}
	for _, s := range change.Segments {
		if s.Number < next.First || s.Number-next.First > uint64(next.Segments.Len()) {
			return nil, fmt.Errorf("segment %d of log %q does not touch its chain", s.Number, name)
		}
		next.Segments = next.Segments.with(s)
	}
	for _, s := range change.Segments {
		if !next.meet(next.Segment(s.Number-1), s) || !next.meet(s, next.Segment(s.Number+1)) {
			return nil, fmt.Errorf("segment %d of log %q does not meet its neighbours", s.Number, name)
		}
	}
	if next.Segments.Len() == 0 || next.Open().End != nil {
		return nil, fmt.Errorf("log %q has no open segment", name)
	}
	return next, nil
}

// meet reports whether a ends where b starts, or where a gap does, if there are both.
func (c *Chain) meet(a, b *Segment) bool {
	return a == nil || b == nil || a.End != nil && (a.End.Position == b.Start || a.End.Position < b.Start && b.Start <= c.LostTo)
}

// Create is the change that makes a log.
func Create(request SwapRequest, first Segment) *Change {
	head := Head{ID: first.ID, Request: request.ID, Layout: request.Layout}
	if source := request.Source; source != nil {
		first.Source, first.Start, head.Trim, head.TrimTarget = source, source.Start, source.Start, source.Start
	}
	if request.Marked {
		head.Branches = []Branch{{Restore: promotion}}
	}
	return &Change{Head: head, Segments: []*Segment{&first}}
}

// Fulfilment returns the segment that a swap request led to, if that is among the last
// swapMemory. Like one whose segment was trimmed, an older swap request would be met again.
func (c *Chain) Fulfilment(request uint64) *Segment {
	const swapMemory = 256
	for i := c.Segments.Len() - 1; i >= max(0, c.Segments.Len()-swapMemory); i-- {
		if s := c.Segments.At(i); s.Origin.Swap == request {
			return s
		}
	}
	return nil
}

const rememberedRequests = 16

// remember puts a request's ID at the front of a short list.
func remember(id uint64, ids []uint64) []uint64 {
	return append([]uint64{id}, ids[:min(len(ids), rememberedRequests-1)]...)
}

// KnowsAllSuperseded reports whether no swap request that gave way can have been forgotten.
func (c *Chain) KnowsAllSuperseded() bool { return len(c.Superseded) < rememberedRequests }

// Tombstone is the head that a request to delete the log leaves in its place.
func (c *Chain) Tombstone(request uint64, fence InheritedFence) Head {
	return Head{Deletions: remember(request, c.Deletions), Forerunners: remember(c.ID, c.Forerunners), InheritedFence: fence}
}

// KnowsRequest reports whether a swap request is waiting, was fulfilled, or gave way.
func (c *Chain) KnowsRequest(request uint64) bool {
	return c.Swap != nil && c.Swap.ID == request || slices.Contains(c.Superseded, request) || c.Fulfilment(request) != nil
}

// RequestSwap stores a swap request, in place of any other.
func (c *Chain) RequestSwap(request SwapRequest) *Change {
	if c.KnowsRequest(request.ID) {
		return nil
	}
	change := &Change{Head: c.Head}
	change.Head.Swap = &request
	if c.Swap != nil {
		change.Head.Superseded = remember(c.Swap.ID, c.Superseded)
	}
	return change
}

// Amend replaces a segment with an edited copy. The edit must leave its positions alone.
func (c *Chain) Amend(s *Segment, edit func(*Segment)) *Change {
	amended := *s
	edit(&amended)
	return &Change{Head: c.Head, Segments: []*Segment{&amended}}
}

// RequestTrim asks for the log to be trimmed to p, which must not be beyond the tail, as soon as its cursors allow.
func (c *Chain) RequestTrim(p batch.Position) *Change {
	if p <= max(c.Trim, c.TrimAsked) {
		return nil
	}
	change := &Change{Head: c.Head}
	change.Head.TrimTarget, change.Head.TrimAsked = max(c.TrimTarget, p), p
	return change
}

// CancelTrim withdraws what clients have asked to trim and a cursor still holds back. [Chain.Retain] puts back the policy's part.
func (c *Chain) CancelTrim() *Change {
	if c.TrimAsked <= c.Trim {
		return nil
	}
	change := &Change{Head: c.Head}
	change.Head.TrimTarget, change.Head.TrimAsked, change.Head.Overrule = c.Trim, 0, 0
	return change
}

// TrimBefore raises the trim point to p. The caller has made sure that no cursor is, or can be, below it.
func (c *Chain) TrimBefore(p batch.Position) *Change {
	if p <= c.Trim {
		return nil
	}
	change := &Change{Head: c.Head}
	change.Head.Trim, change.Head.TrimTarget = p, max(c.TrimTarget, p)
	return change
}

// Drop removes sealed segments that lie wholly below the trim point. It keeps
// the one numbered checkpoint, whose checkpoint is known to be committed, and all after it.
func (c *Chain) Drop(checkpoint uint64) *Change {
	var change *Change
	for i := range min(c.Segments.Len()-1, maxDrop) {
		s := c.Segments.At(i)
		if s.Number >= checkpoint || s.End.Position > c.Trim || c.Seeks(s) {
			break
		}
		if change == nil {
			change = &Change{Head: c.Head}
			change.Head.Branches = c.branchesPastGaps()
		}
		change.Head.First++
		if s.Start < s.End.Position {
			change.Head.Dropped = nil
			if s.WroteAll() {
				change.Head.Dropped = &Link{s.Number, s.ID, *s.End}
			}
		}
		change.Garbage = append(change.Garbage, s.Placements()...)
	}
	return change
}

// Placements lists all that becomes garbage when the segment goes.
func (s *Segment) Placements() []loglet.Placement {
	switch {
	case s.Empty() || s.Unplaced():
		return nil
	case s.Moving != nil:
		return []loglet.Placement{s.Placement, *s.Moving}
	}
	return []loglet.Placement{s.Placement}
}

// Trimmed is the error for a position below the trim point.
func (c *Chain) Trimmed(p batch.Position) *api.Error {
	return api.Errorf(api.Error_TRIMMED, "position %d of log %q is trimmed; the trim point is %d", p, c.Name, c.Trim).
		With(uint64(c.Trim))
}
