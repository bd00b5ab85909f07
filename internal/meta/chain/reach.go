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
func (c *Chain) Endangered(p Policy, now time.Time, commitPoint batch.Boundary) batch.Position {
	requested := max(c.TrimTarget, c.touched(p.Retain, now, commitPoint))
	return max(
		c.touched(p.Retain.lowered(c.Policy.Retain), now, commitPoint),
		min(requested, c.touched(p.Cursors.lowered(c.Policy.Cursors), now, commitPoint)))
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
func (c *Chain) touched(l Limit, now time.Time, commitPoint batch.Boundary) batch.Position {
	beyond := sort.Search(c.Segments.Len(), func(i int) bool {
		s := c.Segments.At(i)
		bytes := c.Segments.footprintAfter(s.Number) + c.Open().Footprint(commitPoint)
		if s.End != nil {
			bytes += s.Footprint(*s.End)
		}
		return (l.Bytes == 0 || bytes <= l.Bytes) && (l.Age == 0 || now.Sub(s.Origin.Time) < l.Age)
	})
	switch beyond {
	case 0:
		return 0
	case c.Segments.Len():
		return commitPoint.Position
	}
	return c.Segments.At(beyond - 1).End.Position
}
