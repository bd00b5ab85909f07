package recovery

import (
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// A loss is final, whichever segments a restore finds. A [Relink] helps only if its own segment is
// found, while a backup or a machine that returns may have the segments that were given up. So the
// manifests also have the positions themselves, and no walk puts a segment or a stand-in there.

// A Gap is a range of positions between two segments, which an operator has given up.
type Gap struct {
	// Previous ends where the gap begins. It is nil if nothing is left before the gap.
	Previous *chain.Link    `json:"previous,omitempty"`
	To       batch.Position `json:"to"`
}

// covers reports whether a segment that starts and ends at two positions reaches into the gap.
func (g Gap) covers(start, end batch.Position) bool {
	return start < g.To && end <= g.To && (g.Previous == nil || g.Previous.End.Position < end)
}

// gapsOf lists those that a chain has beyond its trim point.
func gapsOf(t *loop.Task, c *chain.Chain) (all []Gap) {
	if c.LostTo <= c.Trim {
		return nil
	}
	var previous *chain.Segment
	reached := c.Trim
	for s := range c.Segments.All() {
		if t.Breathe(int(s.Number-c.First) + 1); s.Empty() {
			continue
		}
		if reached < s.Start && s.Start <= c.LostTo {
			all = append(all, Gap{Previous: linkTo(previous), To: s.Start})
		}
		if s.End != nil {
			previous, reached = s, max(c.Trim, s.End.Position)
		}
	}
	return all
}

// withGaps returns a list that has the gaps of two, and the wider of any that end together.
func withGaps(recorded, more []Gap) []Gap {
	return withEarliest(recorded, more, func(g Gap) (batch.Position, *chain.Link) { return g.To, g.Previous })
}

// soughtGaps returns those of some gaps that a chain may yet have to show.
func soughtGaps(gaps []Gap, c *chain.Chain) []Gap {
	return slices.DeleteFunc(slices.Clone(gaps), func(g Gap) bool { return g.To <= c.Trim || !c.Seeks(c.Holding(g.To-1)) })
}

// knownGaps lists the gaps that any manifest has, or the chain in the store.
func (l *logEvidence) knownGaps(t *loop.Task) (all []Gap) {
	if l.known != nil && !l.known.Recovery.Misfit {
		all = gapsOf(t, l.known)
	}
	for _, record := range l.records {
		all = withGaps(all, record.Gaps)
	}
	return all
}

// gapBelow returns the last gap that ends at a position or before it, or else the zero Gap.
func (w *walk) gapBelow(p batch.Position) (last Gap) {
	for _, g := range w.gaps {
		if last.To < g.To && g.To <= p {
			last = g
		}
	}
	return last
}

// outOfGaps returns a link, unless that reaches into a gap. It then returns the one before the gap.
//
// A link to a gap's very end may name a segment without entries that follows the gap. If nothing
// is known of that segment the link stays, and [walk.standIn] finds no positions for it.
func (w *walk) outOfGaps(link *chain.Link) *chain.Link {
	for link != nil {
		start := link.End.Position
		if d := w.e.segment(link.ID).description; d != nil {
			start = d.Segment.Start
		} else if known := w.inKnown(link.Number, link.ID); known != nil {
			start = known.Start
		}
		i := slices.IndexFunc(w.gaps, func(g Gap) bool { return g.covers(start, link.End.Position) })
		if i < 0 {
			break
		}
		link = w.gaps[i].Previous
	}
	return link
}

// keepGivenUp records the copies that lie in the gaps, and that no record names yet. Their nodes
// were away when a stand-in was given up, so the loss could not name them.
func (w *walk) keepGivenUp() error {
	var records []metastore.Kept
	for i, found := range w.described {
		w.t.Breathe(i)
		own := &found.description.Segment
		if slices.ContainsFunc(w.gaps, func(g Gap) bool { return own.Start >= w.head.Trim && g.covers(own.Start, own.Start+1) }) {
			for _, held := range found.copies {
				records = append(records, metastore.Kept{Log: w.name, Number: own.Number, ID: own.ID, Placement: w.e.alone(held)})
			}
		}
	}
	if len(records) == 0 {
		return nil
	}
	kept, err := w.logs.Store.Kept(w.t)
	if err != nil {
		return err
	}
	return w.logs.Store.Keep(w.t, slices.DeleteFunc(records, func(k metastore.Kept) bool { return kept.HasCopy(k.Placement.ID) })...)
}

// uncut lowers a boundary of a segment to where an accepted loss has ended it, if that is sooner.
func (w *walk) uncut(s *chain.Segment, end batch.Boundary) batch.Boundary {
	lower := func(link *chain.Link) {
		if link != nil && link.ID == s.ID && link.End.Offset < end.Offset {
			end = link.End
		}
	}
	for _, record := range w.records {
		for _, r := range record.Relinks {
			lower(r.Previous)
		}
	}
	for _, g := range w.gaps {
		lower(g.Previous)
	}
	if slices.ContainsFunc(w.gaps, func(g Gap) bool { return g.covers(s.Start, end.Position) }) {
		return s.Beginning()
	}
	return end
}
