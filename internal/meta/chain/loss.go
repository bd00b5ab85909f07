package chain

import (
	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// When the copies of a segment are gone for good, an operator may end it where its
// readable batches end. The positions from there to the next segment are a gap:
// they are never given out again, and a reader who comes to them gets an error.

// lossGap is more positions than a lost segment can have given out: a month's
// worth, at 300,000 a second.
const lossGap = 1_000_000_000_000

// Cut ends a sealed segment early.
func (c *Chain) Cut(s *Segment, end batch.Boundary) *Change {
	change := c.Revise([]*Segment{s.Revised(func(s *Segment) { s.End, s.Moving, s.Whole, s.Restored, s.Unproven = &end, nil, false, nil, nil })})
	if change != nil {
		change.Head.LostTo = max(c.LostTo, s.End.Position)
	}
	return change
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

// Resumption is what [Chain.Resumes] is after a [Chain.AcceptLoss] with the same arguments.
func (c *Chain) Resumption(end batch.Boundary, successorEnded bool) batch.Position {
	reached := max(end.Position, c.Trim, c.LostTo)
	if c.Recovery != nil {
		reached = max(reached, c.Recovery.Beyond)
	}
	return (reached/lossGap + 2*batch.Position(1+c.abandoned(successorEnded))) * lossGap
}

// Era rises whenever a log goes on after an accepted loss. Of two segments, the one
// in the later era is the later, whatever their numbers.
func (s *Segment) Era() uint64 { return uint64(s.Start / lossGap) }

// GapAfter returns the positions that were given up between a segment and the next. They are none if from equals to.
func (c *Chain) GapAfter(number uint64) (from, to batch.Position) {
	s, next := c.Segment(number), c.Segment(number+1)
	if s == nil || next == nil {
		return 0, 0
	}
	return s.End.Position, next.Start
}

// Gap is the error for a position in a gap that ends at next.
func (c *Chain) Gap(p, next batch.Position) *api.Error {
	return api.Errorf(api.Error_LOST, "position %d of log %q was lost with its copies; the log goes on at %d", p, c.Name, next).
		With(uint64(next))
}
