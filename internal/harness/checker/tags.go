package checker

import (
	"math/bits"
	"slices"
	"time"
)

// An entry's tag follows from its ID, so the record needs no room for it, and a filtered read can be held against all that whole ones got.

// TagChoices are the tags that entries have. Each is about half as common as the one before it.
var TagChoices = []uint64{7, 0, 1<<64 - 1, 1, 1 << 63, 1 << 32, 256, 8, 1<<53 + 1, 9}

// StartTags gives tags to the appends that begin from now on. They must be sent with [Log.Tags].
func (l *Log) StartTags() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.Tagged {
		l.Tagged, l.TaggedFrom = true, AppendID(l.appends.len())
	}
}

// Tags returns those of an append's entries, or none if all are 0.
func (l *Log) Tags(id AppendID, count int) []uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	tags := make([]uint64, count)
	for i := range tags {
		tags[i] = l.tagOf(entryOf(id, uint64(i)))
	}
	if !slices.ContainsFunc(tags, func(tag uint64) bool { return tag != 0 }) {
		return nil
	}
	return tags
}

// tagOf leaves stretches of appends without tags, so that a log has batches of both formats.
func (l *Log) tagOf(e entryID) uint64 {
	if id := e.append(); !l.Tagged || id < l.TaggedFrom || id/16%4 == 3 {
		return 0
	}
	mixed := uint64(e) * 0x9e3779b97f4a7c15
	mixed = (mixed ^ mixed>>32) * 0xbf58476d1ce4e5b9
	return TagChoices[min(bits.LeadingZeros64(mixed), len(TagChoices)-1)]
}

// GotFiltered records that a read which names tags passed from one position to another, and returned entries at some of them.
func (l *Log) GotFiltered(id ReadID, now time.Duration, from, next uint64, positions []uint64, entries [][]byte, spans []Span) {
	if from == next && len(entries) == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	r := &l.Reads[id]
	if !r.Started && !r.HasFrom {
		r.Started, r.From = true, from
	}
	if len(positions) != len(entries) || next < from || len(positions) > 0 && (positions[0] < from || positions[len(positions)-1] >= next) {
		l.misdescribed(NoGaps, now, "read %d got %d entries at the positions %v, between %d and %d", id, len(entries), positions, from, next)
		return
	}
	ids := make([]entryID, len(entries))
	for i, e := range entries {
		ids[i] = l.identify(e)
		l.saw(sighting{At: now, Position: positions[i], Entry: ids[i]})
	}
	l.described(now, func(i int) uint64 { return positions[i] }, ids, spans)
	l.chunks.add(chunk{Read: id, At: now, Position: from, Count: next - from})
	r.Positions = append(r.Positions, positions...)
	if got := uint64(len(r.Positions)); r.HasLimit && got >= r.Limit {
		r.To = 0 // Any progress is too much, unless it ends with the last entry.
		if r.Limit > 0 {
			r.To = r.Positions[r.Limit-1] + 1
		}
	}
}

// checkFiltered checks that a read got exactly the entries with its tags among some positions, given the positions that it got from there on. It returns the rest.
func (c *checker) checkFiltered(got *chunk, tags, positions []uint64) []uint64 {
	for p := got.Position; p < min(got.Position+got.Count, c.room()); p++ {
		sent := len(positions) > 0 && positions[0] == p
		if sent {
			positions = positions[1:]
			c.report.EntriesRead++
		}
		if e := c.at(p); e > garbage && slices.Contains(tags, c.tagOf(e)) != sent {
			c.fail(NoGaps, got.At, "read %d of the tags %v passed position %d, whose tag is %d, and it is %v that it got the entry", got.Read, tags, p, c.tagOf(e), sent)
		}
		c.report.Filtered++
	}
	if len(positions) > 0 && positions[0] < got.Position+got.Count {
		c.fail(Order, got.At, "read %d got position %d twice, or out of order", got.Read, positions[0])
	}
	return positions
}
