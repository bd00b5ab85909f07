package checker

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// traceTail works out when the tail was first known to have reached each position.
//
// Every question of real-time order is then one lookup, with no sorting: a call
// that reports the tail, or lands, at p is wrong if the tail was known to be
// beyond p before the call began.
func (c *checker) traceTail() {
	c.reached = slices.Repeat([]time.Duration{never}, int(c.room())+1)
	heard := func(at time.Duration, tail uint64) {
		if tail <= c.room() {
			c.reached[tail] = min(c.reached[tail], at)
			c.tail = max(c.tail, tail)
		}
	}
	for _, a := range c.answers() {
		switch a.Code {
		case ok:
			heard(a.Ended, a.Value+uint64(a.Entries))
		case wrongTail:
			heard(a.Ended, a.Value)
		}
	}
	for _, t := range c.Tails {
		if t.Code == ok {
			heard(t.Ended, t.Tail)
		}
	}
	for _, s := range c.Segments {
		heard(s.Ended, max(s.Start, s.End))
	}
	uncut := c.tail
	for _, got := range c.chunks.all() {
		end := got.Position + got.Count
		if heard(got.At, end); end != c.Reads[got.Read].end() {
			uncut = max(uncut, end)
		}
	}
	c.tailIsCut = c.tail > uncut
	for p := c.tail; p > 0; p-- {
		c.reached[p-1] = min(c.reached[p-1], c.reached[p])
	}
}

// knownBeyond returns when a client first knew that position p was written.
func (c *checker) knownBeyond(p uint64) time.Duration {
	if p >= c.tail {
		return never
	}
	return c.reached[p+1]
}

// knownBefore returns the highest tail that a client knew before a time.
func (c *checker) knownBefore(at time.Duration) uint64 {
	return uint64(sort.Search(int(c.tail), func(p int) bool { return c.knownBeyond(uint64(p)) >= at }))
}

// checkTail checks a tail that was reported by a call that began at the given time.
func (c *checker) checkTail(what string, began time.Duration, tail uint64) {
	if tail > c.room() {
		c.fail(NoGaps, began, "%s put the tail at %d, far beyond all that was sent", what, tail)
	}
	if known := c.knownBeyond(tail); known < began {
		c.fail(TailCovers, began, "%s put the tail at %d, though a client had known since %v that it was higher", what, tail, known)
	}
	c.checkBoundary(what, began, tail)
}

func (c *checker) checkTails() {
	for _, t := range c.Tails {
		switch {
		case t.Ended == never:
			c.fail(ReadsFinish, t.Began, "a tail check was never answered")
		case t.Code == ok:
			c.report.TailChecks++
			c.checkTail("a tail check", t.Began, t.Tail)
			c.checkTrimPoint("a tail check", t.Ended, t.TrimPoint)
		case t.Code != unknown && t.Code != refused:
			c.fail(HonestErrors, t.Ended, "a tail check failed with %v", t.Code)
		}
	}
}

func (c *checker) traceTrims() {
	c.report.Trims += len(c.Trims)
	for _, t := range slices.SortedFunc(slices.Values(c.Trims), func(a, b trim) int { return cmp.Compare(a.Began, b.Began) }) {
		if t.Before > c.trimAsked(never) {
			c.trims = append(c.trims, t)
		}
	}
}

// trimAsked returns the highest trim point that had been asked for by the given time.
func (c *checker) trimAsked(by time.Duration) uint64 {
	n := sort.Search(len(c.trims), func(i int) bool { return c.trims[i].Began > by })
	if n == 0 {
		return 0
	}
	return c.trims[n-1].Before
}

func (c *checker) checkTrimPoint(what string, at time.Duration, point uint64) {
	if asked := c.trimAsked(at); point > asked {
		c.fail(StaysReadable, at, "%s put the trim point at %d, when nobody had asked for more than %d", what, point, asked)
	}
}
