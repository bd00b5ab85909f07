package chain

import (
	"sort"
	"time"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// Endangered returns how far the limits that a new policy lowers may trim, without waiting
// for more appends or more age than the log has now. The commit point is that of the open segment.
//
// It is for warning an operator, so unlike [Chain.Retain] it errs on the side of loss:
// it counts each segment that has any entry beyond a limit, the open one too.
func (c *Chain) Endangered(p Policy, now time.Time, elapsed time.Duration, commitPoint batch.Boundary) batch.Position {
	requested := max(c.TrimTarget, c.touched(p.Retain, now, elapsed, commitPoint))
	return max(
		c.touched(p.Retain.lowered(c.Policy.Retain), now, elapsed, commitPoint),
		min(requested, c.touched(p.Cursors.lowered(c.Policy.Cursors), now, elapsed, commitPoint)))
}

// Lowers reports whether a new policy has a limit that is stricter than it was.
func (c *Chain) Lowers(p Policy) bool {
	return p.Retain.lowered(c.Policy.Retain) != Limit{} || p.Cursors.lowered(c.Policy.Cursors) != Limit{}
}

// lowered returns those parts of a limit that are stricter than they were.
func (l Limit) lowered(was Limit) Limit {
	if was.Bytes > 0 && l.Bytes >= was.Bytes {
		l.Bytes = 0
	}
	if was.Age > 0 && l.Age >= was.Age {
		l.Age = 0
	}
	return l
}

// touched is the end of the last segment that starts beyond a limit, or zero.
func (c *Chain) touched(l Limit, now time.Time, elapsed time.Duration, commitPoint batch.Boundary) batch.Position {
	beyond := sort.Search(c.Segments.Len(), func(i int) bool {
		s := c.Segments.At(i)
		bytes := c.Segments.footprintAfter(s.Number) + c.Open().Footprint(commitPoint)
		if s.End != nil {
			bytes += s.Footprint(*s.End)
		}
		return l.Bytes == 0 || bytes <= l.Bytes
	})
	for i := c.Segments.Len() - 1; l.Age > 0 && i >= beyond; i-- { // The times of different clocks need not rise along the chain.
		if c.mayBeAsOld(i, l.Age, now, elapsed) {
			beyond = i + 1
		}
	}
	switch beyond {
	case 0:
		return 0
	case c.Segments.Len():
		return commitPoint.Position
	}
	return c.Segments.At(beyond - 1).End.Position
}

// clockSlack is how far ahead a segment's origin may be before its clock counts as wrong.
const clockSlack = 10 * time.Second

// mayBeAsOld reports whether the segment at an index may have begun an age ago, or earlier.
//
// Its origin has the time of one node's clock, which may have been ahead. The majority's dates and the
// stopwatch's stamps each bound the beginning from above. If the origin is still in the future, the age is unknown.
func (c *Chain) mayBeAsOld(i int, age time.Duration, now time.Time, elapsed time.Duration) bool {
	s := c.Segments.At(i)
	since := now.Sub(s.Origin.Time)
	old := func(s *Segment) bool { return !s.Date.IsZero() && now.Sub(s.Date) >= age || c.Age(s, elapsed) >= age }
	return since >= age || since < -clockSlack || old(s) || i > 0 && old(c.Segments.At(i-1))
}
