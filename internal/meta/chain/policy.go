package chain

import (
	"sort"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// A Policy says what becomes of a log's history when nobody asks. The zero
// policy keeps everything where it is.
type Policy struct {
	// What lies beyond Retain is trimmed, and no cursor holds back what lies beyond Cursors.
	Retain  Limit `json:"retain,omitzero"`
	Cursors Limit `json:"cursors,omitzero"`
	// Segments move to the Archive, if there is one, once sealed for ArchiveAfter.
	Archive      Destination   `json:"archive,omitzero"`
	ArchiveAfter time.Duration `json:"archive_after,omitempty"`
	// DedupWindow and DedupBytes replace the default limits of the deduplication table.
	DedupWindow time.Duration `json:"dedup_window,omitempty"`
	DedupBytes  uint64        `json:"dedup_bytes,omitempty"`
	// AdminsOnly shuts out the appends of callers without admin on the log.
	AdminsOnly bool `json:"admins_only,omitempty"`
}

// A Limit is an amount of history. A segment is beyond it if what follows it
// takes Bytes on a disk, or if it was sealed Age ago. Zero is no limit.
type Limit struct {
	Bytes uint64        `json:"bytes,omitempty"`
	Age   time.Duration `json:"age,omitempty"`
}

// Or returns the limit that keeps whatever either of two keeps.
func (l Limit) Or(other Limit) Limit {
	return Limit{looser(l.Bytes, other.Bytes), looser(l.Age, other.Age)}
}

func looser[T uint64 | time.Duration](a, b T) T {
	if a == 0 || b == 0 {
		return 0
	}
	return max(a, b)
}

// Check fails if the policy makes no sense.
func (p Policy) Check() error {
	if min(p.Retain.Age, p.Cursors.Age, p.ArchiveAfter) < 0 {
		return api.Errorf(api.Error_INVALID, "an age cannot be negative")
	}
	if w := p.DedupWindow; w != 0 && (w < time.Second || w > 30*24*time.Hour) {
		return api.Errorf(api.Error_INVALID, "the deduplication window is from one second to 30 days")
	}
	if b := p.DedupBytes; b != 0 && (b < 16<<10 || b > api.MaxDedupBytes) {
		return api.Errorf(api.Error_INVALID, "the deduplication table has from 16 KiB to 64 MiB")
	}
	return nil
}

// SetPolicy replaces the policy.
//
// An operator sets too low a limit, and raises it again while a cursor still holds the
// entries. They must not go when the cursor moves. So what the old limits asked to trim and
// have not yet trimmed is withdrawn, and [Chain.Retain] starts again from the new ones.
func (c *Chain) SetPolicy(p Policy) *Change {
	if c.Policy == p {
		return nil
	}
	change := &Change{Head: c.Head}
	change.Head.Policy = p
	if p.Retain != c.Policy.Retain || p.Cursors != c.Policy.Cursors {
		change.Head.TrimTarget, change.Head.Overrule = max(c.Trim, c.TrimAsked), 0
	}
	return change
}

// A Space says how much of a disk a segment is known to take up to a boundary. That is no more than its [Segment.Footprint].
type Space func(*Segment, batch.Boundary) uint64

// Retain asks to trim what the policy does not keep, given a reading of the stopwatch,
// and the commit point of the open segment.
func (c *Chain) Retain(elapsed time.Duration, commitPoint batch.Boundary, space Space) *Change {
	if c.TrimPaused {
		return nil
	}
	head := c.Head
	head.TrimTarget = c.horizon(c.Policy.Retain, c.TrimTarget, elapsed, commitPoint, space)
	if head.TrimTarget > c.Overrule {
		head.Overrule = min(head.TrimTarget, c.horizon(c.Policy.Cursors, c.Overrule, elapsed, commitPoint, space))
	}
	if head.TrimTarget == c.TrimTarget && head.Overrule == c.Overrule {
		return nil
	}
	return &Change{Head: head}
}

// horizon is the end of the last segment that is beyond a limit, if that is above a floor.
func (c *Chain) horizon(l Limit, floor batch.Position, elapsed time.Duration, commitPoint batch.Boundary, space Space) batch.Position {
	if l == (Limit{}) {
		return floor
	}
	var young uint64
	if l.Age > 0 {
		young = c.Young(l.Age, elapsed)
	}
	old := func(s *Segment) bool { return s.Number < young }
	beyond := sort.Search(c.Segments.Len()-1, func(i int) bool {
		s := c.Segments.At(i)
		return (l.Bytes == 0 || c.Segments.footprintAfter(s.Number)+c.Open().Footprint(commitPoint) < l.Bytes) && !old(s)
	})
	if beyond == 0 || c.Segments.At(beyond-1).End.Position <= floor {
		return floor
	} else if s := c.Segments.At(beyond - 1); old(s) {
		return s.End.Position
	}
	following := space(c.Open(), commitPoint) // The estimate may be too high.
	for i := c.Segments.Len() - 2; i >= 0 && c.Segments.At(i).End.Position > floor; i-- {
		s := c.Segments.At(i)
		if following >= l.Bytes || old(s) {
			return s.End.Position
		}
		following += space(s, *s.End)
	}
	return floor
}

// Roll asks for a new segment like the open one, unless that no longer has the given ID.
//
// An operator's swap may stay pending for as long as its protocol is down. The roll neither takes its place
// nor waits for it, since only a sealed segment is repaired, trimmed or archived.
func (c *Chain) Roll(open uint64, request SwapRequest) *Change {
	switch {
	case c.Open().ID != open:
		return nil
	case c.Swap == nil:
		request.Layout = c.Layout
		return c.RequestSwap(request)
	case c.RollReason != "" || c.Swap.Reason != "" && c.Swap.Layout == c.Layout: // A roll has been asked for already.
		return nil
	}
	change := &Change{Head: c.Head}
	change.Head.RollReason = request.Reason
	return change
}

// LastCheckpoint is the number of the last sealed segment with a whole checkpoint. A
// new sequencer starts from there, so trimming never drops it.
func (c *Chain) LastCheckpoint() (uint64, bool) {
	for i := c.Segments.Len() - 2; i >= 0; i-- {
		if s := c.Segments.At(i); s.ReplayEnd().Checkpointed() {
			return s.Number, true
		}
	}
	return 0, false
}
