package chain

import (
	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// When the copies of a segment are gone for good, an operator may end it where its
// readable batches end. The positions from there to the next segment are a gap:
// they are never given out again, and a reader who comes to them gets an error.
//
// If intact batches follow lost ones, the segment keeps them. Once it is sealed it is copied
// to a new placement, with fillers in its holes, and a reader gets the same error at those.

// lossGap is more positions than a lost segment can have given out: a month's
// worth, at 300,000 a second.
const lossGap = 1_000_000_000_000

// Cut ends a sealed segment early.
func (c *Chain) Cut(s *Segment, end batch.Boundary) *Change {
	change := c.Revise([]*Segment{s.Revised(func(s *Segment) {
		s.End, s.Shortened, s.Moving, s.Whole, s.Restored, s.Unproven = &end, true, nil, false, nil, nil
		s.Remnant, s.Sought = nil, false
	})})
	if change != nil {
		change.Head.lose(s.End.Position)
	}
	return change
}

// lose records that something has been given up, below a position.
func (h *Head) lose(to batch.Position) {
	h.LostTo = max(h.LostTo, to)
}

// A Salvager is the process that copies what is left of a segment.
type Salvager struct {
	Node        string `json:"node"`
	Incarnation uint64 `json:"incarnation"`
}

// Holes are some batches of a segment that were given up, and a range with all the positions that they held.
type Holes struct {
	From    batch.Position `json:"from"`
	To      batch.Position `json:"to"`
	Batches uint64         `json:"batches"`
}

// Salvage switches a sealed segment to the placement that it is moving to, which has fillers in some more holes.
// Its start is lower than before only in a stand-in that began at the trim point.
func (c *Chain) Salvage(s *Segment, start batch.Position, whole bool, holes Holes) *Change {
	holes.Batches += s.Holes.Batches
	change := c.Revise([]*Segment{s.Revised(func(s *Segment) {
		s.Placement, s.Moving, s.Whole, s.Restored, s.Holes = *s.Moving, nil, whole, nil, holes
		s.Start, s.Salvages, s.Remnant, s.Unproven, s.Sought = start, s.Salvages+1, nil, nil, false
	})})
	if change != nil {
		change.Head.lose(holes.To)
	}
	return change
}

// Remains returns the segment as an accepted loss reads it.
func (s *Segment) Remains() *Segment {
	if s.Remnant == nil {
		return s
	}
	placed := *s
	placed.Placement = *s.Remnant
	return &placed
}

// ReplayEnd is as far as a sequencer reads a sealed segment. One that ended with an accepted loss may
// have holes that are yet to be filled. The gap after it makes the log forget its writers in any case.
func (s *Segment) ReplayEnd() batch.Boundary {
	if s.FirstHole != nil && s.AcceptedEnd != nil && *s.AcceptedEnd == *s.End {
		return *s.FirstHole
	}
	return *s.End
}

// AcceptLoss lets the open segment end without a seal. A successor that has been ended and found empty is
// dropped. One that could not be ended is given up too, so that it may be replaced all the same.
//
// An operator may have to accept a segment's loss again, because more machines were lost before the log
// had gone on. The end is then the new one, which the caller has made sure is no higher.
func (c *Chain) AcceptLoss(end batch.Boundary, successorEnded bool) *Change {
	open, change := *c.Open(), c.dropSuccessor()
	if !successorEnded {
		successor := *c.Successor
		successor.AcceptedEnd = new(batch.Boundary)
		change.Head.Successor, change.Garbage = &successor, nil
	}
	open.AcceptedEnd, open.Abandoned = &end, c.abandoned(successorEnded)
	change.Segments = []*Segment{&open}
	return change
}

// GaveUp reports whether a handover from the open segment is that of a successor which was
// given up and replaced. It does not count then, even if its begin has committed.
func (c *Chain) GaveUp(h *Handover) bool { return c.Open().Contested && c.SuccessorID() != h.Next.ID }

// abandoned is the open segment's [Segment.Abandoned] after one more accepted loss. A successor that was free to
// begin after an earlier accepted loss may have given out the positions after that gap, so the next needs a longer one.
func (c *Chain) abandoned(successorEnded bool) uint64 {
	open := c.Open()
	if open.AcceptedEnd != nil && !successorEnded && c.Successor != nil && c.Successor.AcceptedEnd == nil {
		return open.Abandoned + 1
	}
	return open.Abandoned
}

// Resumes is where the log goes on after its open segment's accepted loss, or zero if there is none.
func (c *Chain) Resumes() batch.Position {
	if end := c.Open().AcceptedEnd; end != nil {
		return c.Resumption(*end, true)
	}
	return 0
}

// Resumed is where the log went on after the last gap, if that was the loss of its end, and otherwise zero.
func (c *Chain) Resumed() batch.Position {
	if c.LostTo < lossGap || c.LostTo%restoredRate != 0 {
		return 0
	}
	return c.LostTo
}

// Resumption is what [Chain.Resumes] is after a [Chain.AcceptLoss] with the same arguments.
func (c *Chain) Resumption(end batch.Boundary, successorEnded bool) batch.Position {
	reached := max(end.Position, c.Trim, c.LostTo) / lossGap * lossGap
	if c.Recovery != nil { // This is rounded only to the second, to keep restores apart: see [ByTheClock].
		reached = max(reached, c.Recovery.Beyond/restoredRate*restoredRate)
	}
	return reached + 2*batch.Position(1+c.abandoned(successorEnded))*lossGap
}

// Era rises whenever a log goes on after an accepted loss. Of two segments, the one
// in the later era is the later, whatever their numbers.
func (s *Segment) Era() uint64 { return EraOf(s.Start) }

// EraOf is the era of a segment that starts at a position.
func EraOf(p batch.Position) uint64 { return uint64(p / lossGap) }

// GivenUp returns a range with the positions that were given up in a segment, or between it and the next. They are none if from equals to.
func (c *Chain) GivenUp(number uint64) (from, to batch.Position) {
	s, next := c.Segment(number), c.Segment(number+1)
	switch {
	case s == nil || next == nil:
		return 0, 0
	case s.Holes.From == s.Holes.To:
		return s.End.Position, next.Start
	case s.End.Position == next.Start:
		return s.Holes.From, s.Holes.To
	}
	return min(s.Holes.From, s.End.Position), next.Start
}

// Gap is the error for a position in a gap that ends at next.
func (c *Chain) Gap(p, next batch.Position) *api.Error {
	return api.Errorf(api.Error_LOST, "position %d of log %q was lost with its copies; the log goes on at %d", p, c.Name, next).
		With(uint64(next))
}
