package checker

import (
	"fmt"
	"time"
)

// A Span is what a reader was told of consecutive entries, besides their bytes.
type Span struct {
	Count int
	Time  time.Time
	Fence uint64
	// Their atomic batches have BatchSize entries each, and follow one another from BatchStart.
	BatchStart, BatchSize uint64
	// Tags has one for each entry, or none if all are 0.
	Tags []uint64
}

// SetClock says at which date the history's clock showed zero, and how far a right clock of a node may be ahead of it.
func (l *Log) SetClock(epoch time.Time, skew time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Epoch, l.Skew = epoch.Round(0), skew
}

// described holds what a reader was told of some entries against what their writers sent, and against what other readers
// were told. Doing so at once keeps the record to one time for each position, however many readers there are.
func (l *Log) described(now time.Duration, positionOf func(int) uint64, entries []entryID, spans []Span) {
	done := 0
	for _, s := range spans {
		if s.Count > len(entries)-done || s.BatchSize == 0 || len(s.Tags) > 0 && len(s.Tags) != s.Count {
			break
		}
		for i, e := range entries[done:][:s.Count] {
			var tag uint64
			if len(s.Tags) > 0 {
				tag = s.Tags[i]
			}
			l.checkDescription(now, positionOf(done+i), e, s, tag)
		}
		done += s.Count
	}
	if done < len(entries) {
		l.misdescribed(WholeEntries, now, "position %d was read without its time and batch", positionOf(done))
	}
}

func (l *Log) checkDescription(now time.Duration, p uint64, e entryID, s Span, tag uint64) {
	id := e.append()
	if e == garbage || uint64(id) >= l.appends.len() || p >= l.room() {
		return // Other checks report these.
	}
	start, size := p-(p-s.BatchStart)%s.BatchSize, uint64(l.appends.at(uint64(id)).Entries)
	if s.BatchStart > p || start != p-e.index() || s.BatchSize != size {
		l.misdescribed(WholeEntries, now, "position %d, which is %v of %d entries, was said to be in a batch of %d from %d", p, e, size, s.BatchSize, start)
	}
	if sent := l.tagOf(e); tag != sent {
		l.misdescribed(WholeEntries, now, "position %d was appended with the tag %d, and read with %d", p, sent, tag)
	}
	if fence := l.Conditions[id].Fence; s.Fence != fence {
		l.misdescribed(ConditionsHold, now, "position %d was appended with fence %d, and read with %d", p, fence, s.Fence)
	}
	for l.times.len() <= p {
		l.times.add(never)
	}
	if first, t := l.times.at(p), s.Time.Sub(l.Epoch); *first == never {
		*first = t
	} else if *first != t {
		l.misdescribed(ReadersAgree, now, "position %d was read with the time %v, and then with %v", p, *first, t)
	}
}

// maxMisdescribed bounds the record of a bug that affects every entry.
const maxMisdescribed = 1000

func (l *Log) misdescribed(p Promise, at time.Duration, format string, args ...any) {
	if len(l.Misdescribed) < maxMisdescribed {
		l.Misdescribed = append(l.Misdescribed, Violation{Promise: p, At: at, Detail: fmt.Sprintf(format, args...)})
	}
}

// timeAt returns the time of a position, if it has been read.
func (c *checker) timeAt(p uint64) (time.Duration, bool) {
	if p >= c.times.len() {
		return never, false
	}
	return *c.times.at(p), *c.times.at(p) != never
}

// checkTimes checks that time never falls along the log, and that no entry has a time at which a client knew of it already.
func (c *checker) checkTimes() {
	for _, v := range c.Misdescribed {
		c.fail(v.Promise, v.At, "%s", v.Detail)
	}
	latest, of := -never, uint64(0)
	for p, t := range c.times.all() {
		if *t == never {
			continue
		}
		known := c.knownBeyond(p)
		if *t < latest {
			c.fail(TrueTime, known, "position %d has the time %v, and position %d the later %v", p, *t, of, latest)
		}
		if *t-c.Skew > known {
			c.fail(TrueTime, known, "position %d has the time %v, ahead of every right clock", p, *t)
		}
		latest, of = *t, p
	}
}

// checkStart checks where a read of the last entries, or since a time, began.
func (c *checker) checkStart(id ReadID, r read, at time.Duration, first uint64) {
	atTrimPoint := first <= c.trimAsked(at)
	if r.HasLast {
		// The read's tail is somewhere between those that were known before it began and in the end.
		if end := first + r.Last; end < r.To && c.knownBeyond(end) < r.Began {
			c.fail(TailCovers, at, "read %d of the last %d entries began at %d, though the tail was known to be beyond %d", id, r.Last, first, end)
		} else if end > min(r.To, c.tail) && !atTrimPoint && len(c.Losses) == 0 {
			c.fail(NoGaps, at, "read %d of the last %d entries before %d began at %d", id, r.Last, min(r.To, c.tail), first)
		}
		return
	}
	if t, _ := c.timeAt(first); t < r.Since {
		c.fail(TrueTime, at, "read %d since %v began at position %d, whose time is %v", id, r.Since, first, t)
	}
	if t, known := c.timeAt(first - 1); known && t >= r.Since && !atTrimPoint {
		c.fail(TrueTime, at, "read %d since %v left out position %d, whose time is %v", id, r.Since, first-1, t)
	}
}

// checkEmpty checks that a read of the last entries, or since a time, was right to end without any.
func (c *checker) checkEmpty(id ReadID, r read) {
	end := min(r.To, c.knownBefore(r.Began))
	if r.HasLimit && r.Limit == 0 || end <= c.trimAsked(r.Ended) || len(c.Losses) > 0 {
		return
	}
	if t, known := c.timeAt(end - 1); r.HasSince && known && t >= r.Since {
		c.fail(TrueTime, r.Ended, "read %d since %v left out position %d, whose time is %v", id, r.Since, end-1, t)
	} else if r.Last > 0 {
		c.fail(TailCovers, r.Ended, "read %d of the last %d entries got none, though the tail was known to be %d", id, r.Last, end)
	}
}
