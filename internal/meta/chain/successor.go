package chain

import (
	"fmt"
	"iter"
	"slices"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
)

// A Successor is the segment that is to follow the open one. The chain records it
// ahead of time, with its placement and the one incarnation that may write it, but with no start.
//
// That incarnation can then take over without the metadata store. It ends the open segment, and
// writes a first batch, the begin, whose description says where. Once the begin has
// committed, every seal of the successor finds it, so the handover is decided.
//
// A successor therefore leaves the chain in only two ways. It is promoted, if it holds a
// begin. Or it is replaced, once a seal or its incarnation's own word has shown that it holds
// none, and so never will, or once its guards have voted against it. Both changes fail unless the chain still names that successor.
type Successor struct {
	Segment
	Layout Layout `json:"layout"`
	// Guards, if any, are the incarnations, by node, of which a majority must agree before it answers anything.
	Guards map[string]uint64 `json:"guards,omitempty"`
}

// A Handover is what a successor's begin says: the open segment ends here, and Next goes on.
type Handover struct {
	// From is the ID of the segment that ends.
	From uint64
	End  batch.Boundary
	Next Successor
}

// Identity is the ID of the successor's segment, or zero if there is no successor.
func (s *Successor) Identity() uint64 {
	if s == nil {
		return 0
	}
	return s.ID
}

// SuccessorID is the identity of the chain's successor.
func (c *Chain) SuccessorID() uint64 { return c.Successor.Identity() }

// NextSequencer names the node to which the log is likeliest to move, so that heavy writers can connect there beforehand.
func (c *Chain) NextSequencer() string {
	open := c.Open()
	if c.Swap != nil && len(c.Swap.Nodes) > 0 && c.Swap.Nodes[0] != open.Sequencer {
		return c.Swap.Nodes[0]
	} else if c.Successor != nil && c.Successor.Sequencer != open.Sequencer {
		return c.Successor.Sequencer
	}
	return open.Standby
}

// Propose makes next the successor of the open segment, in place of the one that the caller has ended and
// found empty, if there was one. If either has changed, it does nothing. A successor that was given up is one that
// could not be ended, and may have gone on from the open segment, which is therefore contested from now on.
func (c *Chain) Propose(open uint64, replaced *Successor, givenUp bool, next Successor) *Change {
	if c.Open().ID != open || c.SuccessorID() != replaced.Identity() {
		return nil
	}
	change := c.dropSuccessor()
	if givenUp {
		change.Segments = c.Amend(c.Open(), func(s *Segment) { s.Contested = true }).Segments
	}
	change.Head.Attempts++
	next.Number, next.Attempt = c.Open().Number+1, change.Head.Attempts
	change.Head.Successor = &next
	return change
}

func (c *Chain) dropSuccessor() *Change {
	change := &Change{Head: c.Head}
	change.Head.Successor = nil
	if c.Successor != nil {
		change.Garbage = []loglet.Placement{c.Successor.Placement}
	}
	return change
}

// HandOver returns the handover that ends the open segment at a boundary. The next segment
// starts there, unless the boundary is one that an operator has accepted, and then it starts after a gap.
func (c *Chain) HandOver(end batch.Boundary, next Successor) *Handover {
	open := c.Open()
	next.Number, next.Start, next.StartTime, next.AcceptedEnd = open.Number+1, end.Position, end.Time, nil
	if open.AcceptedEnd != nil && *open.AcceptedEnd == end {
		next.Start = c.Resumes()
		c.passStop(&next.Segment)
	}
	c.passSource(&next.Segment, end.Position)
	return &Handover{From: open.ID, End: end, Next: next}
}

// Promote is [Chain.Extend] for the store's own chain. It does nothing unless that names the handover's successor.
func (c *Chain) Promote(h *Handover) *Change {
	if c.SuccessorID() != h.Next.ID {
		return nil
	}
	return c.Extend(h)
}

// Extend ends the open segment and opens the next. It does nothing if the handover is from another segment.
func (c *Chain) Extend(h *Handover) *Change {
	sealed, next := *c.Open(), h.Next.Segment
	if sealed.ID != h.From {
		return nil
	}
	if h.End.Position < sealed.Start || next.Start < c.Trim {
		panic(fmt.Sprintf("chain: log %q would end at %d, below what it has shown", c.Name, h.End.Position))
	}
	sealed.End, sealed.Sealed, sealed.Restored, sealed.Unproven = &h.End, next.Origin.Time, nil, nil
	if sealed.AcceptedEnd == nil { // Otherwise no seal has given the members what only a holder had.
		sealed.Placement = sealed.Placement.WithoutHolders()
	}
	change := &Change{Head: c.Head, Segments: []*Segment{&sealed, &next}}
	change.Head.Layout, change.Head.Successor, change.Head.Recovery, change.Head.RollReason = h.Next.Layout, nil, nil, ""
	change.Head.Branches = c.branchesWith(&next)
	if next.Start > h.End.Position {
		change.Head.LostTo = next.Start
	}
	if c.Swap != nil && c.Swap.ID == next.Origin.Swap {
		change.Head.Swap = nil
	}
	if sealed.Empty() {
		change.Garbage = c.Open().Placements()
	}
	return change
}

// After returns the chain as it is once a handover from its open segment has been made.
func (c *Chain) After(h *Handover) *Chain {
	after, err := c.Apply(c.Name, c.Version, c.Extend(h))
	if err != nil {
		panic(fmt.Sprintf("chain: a handover does not fit: %v", err))
	}
	return after
}

// Handover returns what the description of the open segment's successor says.
func (c *Chain) Handover(d *Description) *Handover {
	h := &Handover{From: c.Open().ID, End: c.Open().Beginning(), Next: Successor{Segment: d.Segment, Layout: d.Layout}}
	if d.Previous != nil && d.Previous.ID == h.From { // Otherwise the open segment ended empty.
		h.End = d.Previous.End
	}
	return h
}

// All yields the chain's segments, and then its successor's: everything that needs its nodes.
func (c *Chain) All() iter.Seq[*Segment] {
	return func(yield func(*Segment) bool) {
		for s := range c.Segments.All() {
			if !yield(s) {
				return
			}
		}
		if c.Successor != nil {
			yield(&c.Successor.Segment)
		}
	}
}

// Touched yields each segment or successor that a change to a chain writes, with what it was before, or nil.
func (change *Change) Touched(c *Chain) iter.Seq2[*Segment, *Segment] {
	return func(yield func(now, before *Segment) bool) {
		segments := change.Segments
		if s := change.Head.Successor; s != nil {
			segments = append(slices.Clip(segments), &s.Segment)
		}
		for _, s := range segments {
			before := c.Segment(s.Number)
			if c.Successor != nil && c.Successor.ID == s.ID {
				before = &c.Successor.Segment
			}
			if !yield(s, before) {
				return
			}
		}
	}
}
