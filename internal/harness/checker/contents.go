package checker

import (
	"math"
	"slices"
	"time"
)

// nowhere is the position of an append that is not known to be in the log.
const nowhere = math.MaxUint64

// placeEntries works out the log's contents: first what readers got, and then
// what writers were told.
func (c *checker) placeEntries() {
	for _, cond := range c.Conditions {
		c.hasFences = c.hasFences || cond.Fence > 0
	}
	c.contents = make([]entryID, c.room())
	c.starts = slices.Repeat([]uint64{nowhere}, int(c.appends.len()))
	for p, e := range c.firstSeen.all() {
		if *e != noEntry {
			c.placeRead(p, *e)
		}
	}
	for _, s := range c.Strays {
		if first := c.at(s.Position); first == noEntry || first == s.Entry {
			c.fail(NoGaps, s.At, "%v was read at position %d, far beyond all that had been sent", s.Entry, s.Position)
		} else {
			c.fail(ReadersAgree, s.At, "position %d was read as %v, and then as %v", s.Position, first, s.Entry)
		}
	}
	for id, a := range c.answers() {
		if a.Code == ok && a.Entries > 0 {
			c.placeAcknowledged(id, a)
		}
	}
}

func (c *checker) placeRead(p uint64, e entryID) {
	id := e.append()
	if e == garbage || uint64(id) >= c.appends.len() || e.index() >= uint64(c.appends.at(uint64(id)).Entries) {
		c.contents[p] = garbage
		c.fail(WholeEntries, 0, "position %d holds bytes that nobody sent to this log", p)
		return
	}
	c.contents[p] = e
	a, start := c.answer(id), c.starts[id]
	switch {
	case start != nowhere && c.at(start+e.index()) == e && start+e.index() != p:
		c.fail(AtMostOnce, a.Began, "%v is at both position %d and %d", e, start+e.index(), p)
	case e.index() > p || start != nowhere && start != p-e.index():
		c.fail(WholeEntries, a.Began, "%v is at position %d, apart from the rest of its batch", e, p)
	default:
		c.starts[id] = p - e.index()
	}
}

func (c *checker) placeAcknowledged(id AppendID, a sending) {
	n := uint64(a.Entries)
	if read := c.starts[id]; read != nowhere && read != a.Value {
		c.fail(FixedPosition, a.Ended, "append %d was acknowledged at position %d, and read at %d", id, a.Value, read)
		return
	}
	if a.Value > c.room()-n {
		c.fail(NoGaps, a.Ended, "append %d was acknowledged at position %d, far beyond all that was sent", id, a.Value)
		return
	}
	for i := range n {
		if there := c.contents[a.Value+i]; there != noEntry && there != entryOf(id, i) {
			c.fail(NoSilentDrop, a.Ended, "append %d was acknowledged at position %d, but %d holds %v", id, a.Value, a.Value+i, there)
			return
		}
	}
	c.starts[id] = a.Value
	for i := range n {
		c.contents[a.Value+i] = entryOf(id, i)
	}
}

func (c *checker) at(p uint64) entryID {
	if p >= uint64(len(c.contents)) {
		return noEntry
	}
	return c.contents[p]
}

// checkContents checks that the log is dense, that its batches are whole, and
// that all of it that was not trimmed or given up has been read.
func (c *checker) checkContents() {
	c.complete = true
	for p := range c.tail {
		e := c.contents[p]
		c.complete = c.complete && e != noEntry
		if wasRead := p < c.firstSeen.len() && *c.firstSeen.at(p) != noEntry; wasRead || p < c.trimAsked(never) || c.givenUp(p) {
			continue
		}
		if e == noEntry {
			c.fail(NoGaps, c.knownBeyond(p), "position %d is below the tail %d, and nothing was found there", p, c.tail)
		} else {
			c.fail(StaysReadable, c.knownBeyond(p), "%v was acknowledged at position %d, and never read back", e, p)
		}
	}
	for id, a := range c.appends.all() {
		start := c.starts[id]
		for i := uint64(0); start != nowhere && i < uint64(a.Entries); i++ {
			if there := c.at(start + i); start+i >= c.tail && !c.tailIsCut || there != noEntry && there != entryOf(AppendID(id), i) {
				c.fail(WholeEntries, a.Began, "append %d is at position %d without its entry %d", id, start, i)
				break
			}
		}
	}
}

// checkBoundary checks that a tail does not cut a batch in two.
func (c *checker) checkBoundary(what string, at time.Duration, tail uint64) {
	if e := c.at(tail); e > garbage && e.index() > 0 {
		c.fail(WholeEntries, at, "%s put the tail at %d, inside the batch of append %d", what, tail, e.append())
	}
}
