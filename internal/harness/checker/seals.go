package checker

import (
	"maps"
	"slices"
)

// checkSeals checks that each seal fixed one boundary for good, and that no
// client was shown anything of a segment beyond it.
func (c *checker) checkSeals() {
	ends := map[uint64]uint64{} // by segment number
	starts := map[uint64]uint64{}
	fix := func(known map[uint64]uint64, s segment, number, position uint64) {
		if was, found := known[number]; !found {
			known[number] = position
		} else if was != position {
			c.fail(NoGhost, s.Ended, "a boundary of segment %d was shown at both position %d and %d", number, was, position)
		}
	}
	segments := c.bindingSegments()
	for _, s := range segments {
		fix(starts, s, s.Number, s.Start)
		if s.Sealed {
			fix(ends, s, s.Number, s.End)
		}
	}
	for _, s := range segments {
		if end, found := ends[s.Number-1]; found && end != s.Start {
			c.fail(NoGaps, s.Ended, "segment %d starts at position %d, and the one before it ends at %d", s.Number, s.Start, end)
		}
		if s.Sealed {
			c.checkBoundary("a seal", s.Ended, s.End)
		}
		// While a chain shows a segment open, and its successor has confirmed that,
		// no later one exists, and all that clients know of came from this one.
		if end, found := ends[s.Number]; found && !s.Sealed && !s.Unconfirmed && c.knownBeyond(end) < s.Began {
			c.fail(NoGhost, s.Began, "segment %d ends at position %d, which it had shown to a client at %v", s.Number, end, c.knownBeyond(end))
		}
	}

	c.report.Seals += len(ends)
	for _, end := range slices.Compact(slices.Sorted(maps.Values(ends))) {
		if c.cutsThroughAppends(end) {
			c.report.SealsInFlight++
		}
	}
}

// cutsThroughAppends reports whether the appends on the two sides of a boundary
// were in flight together.
func (c *checker) cutsThroughAppends(end uint64) bool {
	last, first := c.at(end-1), c.at(end)
	return last > garbage && first > garbage && c.answer(first.append()).Began < c.answer(last.append()).Ended
}
