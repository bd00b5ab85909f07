package chain

import (
	"slices"
	"sort"
	"time"
)

// A date proves no age, since every clock may have been wrong then, or may be now. So each log has a
// stopwatch, which advances only by what some node has measured on its monotonic clock. A segment is
// stamped with the reading soon after its seal, and its age is how far the stopwatch has run since.
//
// A node may add only the time since it saw the chain's present reading, and does so by
// compare-and-swap. No interval is therefore counted twice, and no age is ever too high. Time that
// nobody measured and saved, as while every node was down, is not counted. See journal/clocks.md.

// A Stopwatch measures the ages of a log's segments. The zero value has not been started.
//
// Release 0.2.1 drops it whenever it changes the chain, and it is then started again.
type Stopwatch struct {
	Elapsed time.Duration `json:"elapsed"`
	// The segments from From on have stamps. Those before it have only dates, and are taken to
	// have been sealed for as long as those say when the stopwatch began, at the date Began.
	From  uint64    `json:"from,omitempty"`
	Began time.Time `json:"began"`
	// ID tells this start from an earlier one, whose other fields may all be the same. A node
	// whose mirror skips the step between would otherwise go on measuring from the first.
	ID int64 `json:"id,omitempty"`
}

// Started reports whether the stopwatch runs. Until then no segment has an age.
func (w Stopwatch) Started() bool { return w.Elapsed > 0 }

// Equal reports whether two stopwatches are the same one, at the same reading.
func (w Stopwatch) Equal(other Stopwatch) bool {
	return w.ID == other.ID && w.Elapsed == other.Elapsed && w.From == other.From && w.Began.Equal(other.Began)
}

// Age is how long a segment had been sealed when the stopwatch had a reading, or less.
func (c *Chain) Age(s *Segment, elapsed time.Duration) time.Duration {
	switch w := c.Stopwatch; {
	case s.Date.IsZero() || !w.Started() || s.Number >= w.From && s.Stamp == 0:
		return 0
	case s.Number >= w.From:
		return max(0, elapsed-s.Stamp)
	case s.misdated(time.Time{}):
		return elapsed
	default:
		return elapsed + min(max(0, w.Began.Sub(s.Date)), longestAge)
	}
}

// longestAge keeps the sum of two ages from overflowing.
const longestAge = 100 * 365 * 24 * time.Hour

// misdated reports whether the segment's date precedes its own entries, or an earlier segment's date.
func (s *Segment) misdated(earlier time.Time) bool {
	return s.Date.Add(clockSlack).Before(s.notBefore(earlier))
}

// notBefore is the earliest date that a sealed segment can have, given that of an earlier one.
func (s *Segment) notBefore(earlier time.Time) time.Time {
	return latest(earlier, s.End.Time.UTC())
}

func latest(dates ...time.Time) time.Time { return slices.MaxFunc(dates, time.Time.Compare) }

// Young is the number of the first segment that is not proven to have an age at a reading of the stopwatch.
func (c *Chain) Young(age, elapsed time.Duration) uint64 {
	young := c.First + uint64(sort.Search(c.Segments.Len()-1, func(i int) bool { return c.Age(c.Segments.At(i), elapsed) < age }))
	if young > c.Stopwatch.From || elapsed >= age {
		return young
	}
	// Only dates speak for these segments, and dates need not rise. One that has fallen proves nothing.
	young = c.First
	var earlier time.Time
	for number := c.First; number < min(c.Stopwatch.From, c.Undated()); number++ {
		if s := c.Segment(number); !s.misdated(earlier) {
			if c.Age(s, elapsed) < age {
				break
			}
			young, earlier = number+1, latest(earlier, s.Date)
		}
	}
	return young
}

// Undated is the number of the first segment that has no date, which is the open one if all
// the others have. Segments are dated in order, so none after it has a date either.
func (c *Chain) Undated() uint64 {
	return c.First + uint64(sort.Search(c.Segments.Len()-1, func(i int) bool { return c.Segments.At(i).Date.IsZero() }))
}

// NeedsDate reports whether [Chain.SetDate] has anything to do.
func (c *Chain) NeedsDate() bool {
	return c.Undated() < c.Open().Number || !c.Stopwatch.Started() && c.Segments.Len() > 1
}

// SetDate dates and stamps the undated segments below a number, all of which have been sealed, and
// starts the stopwatch if need be. It also records the size of the checkpoint that follows them.
func (c *Chain) SetDate(below uint64, date time.Time, elapsed time.Duration, checkpoint uint64) *Change {
	undated, change := c.Undated(), c.Advance(elapsed)
	if below = min(below, c.Open().Number); undated >= below && c.Stopwatch.Started() {
		return nil
	}
	var previous time.Time
	if s := c.Segment(undated - 1); s != nil {
		previous = s.Date
	}
	w := &change.Head.Stopwatch
	if !c.Stopwatch.Started() {
		w.ID = c.Version
		// It begins at the last date if that is earlier, since the clocks may have jumped ahead meanwhile.
		if w.From, w.Began = undated, date; !previous.IsZero() && previous.Before(date) {
			w.Began = previous
		}
	}
	w.From = min(w.From, undated) // A restore may have taken dates away.
	for number := undated; number < below && len(change.Segments) < MaxRevised; number++ {
		dated := *c.Segment(number)
		previous = latest(date, dated.notBefore(previous))
		dated.Date, dated.Stamp, dated.NextCheckpoint = previous, w.Elapsed, checkpoint
		change.Segments = append(change.Segments, &dated)
	}
	return change
}

// Advance saves a reading of the stopwatch. The reading always changes, so that the other nodes measure anew.
func (c *Chain) Advance(elapsed time.Duration) *Change {
	change := &Change{Head: c.Head}
	change.Head.Stopwatch.Elapsed = max(elapsed, c.Stopwatch.Elapsed+1)
	return change
}
