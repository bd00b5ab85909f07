package recovery

import (
	"cmp"
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// An accepted loss ends a sealed segment sooner, or empties it. But the next segment's description was written long before, and
// still says where it ended then. A restore would look for what has been given up, and lose its way to the segments before that.
// So the manifests have the link that such a description would have now.

// A Relink replaces [chain.Description.Previous] of the segment with an ID.
type Relink struct {
	ID       uint64      `json:"id"`
	Previous *chain.Link `json:"previous,omitempty"`
}

// relinksOf has one for each segment of a chain that follows a gap, or a segment that was cut. A stand-in
// has none: it has the ID of the last of the segments that it covers, and another start.
func relinksOf(t *loop.Task, c *chain.Chain) (all []Relink) {
	var (
		previous  *chain.Segment
		shortened bool
	)
	reached := c.Trim
	for s := range c.Segments.All() {
		t.Breathe(int(s.Number-c.First) + 1)
		if s.Empty() {
			shortened = shortened || s.Shortened
			continue
		}
		if (shortened || reached < s.Start) && !s.Unplaced() {
			relink := Relink{ID: s.ID}
			if previous != nil {
				relink.Previous = &chain.Link{Number: previous.Number, ID: previous.ID, End: *previous.End}
			}
			all = append(all, relink)
		}
		if s.End != nil {
			previous, shortened, reached = s, s.Shortened, s.End.Position
		}
	}
	return all
}

// withRelinks returns a list that has the earlier link for each segment of two.
func withRelinks(recorded, more []Relink) []Relink {
	all := slices.Clone(recorded)
	for _, r := range more {
		if i := slices.IndexFunc(all, func(old Relink) bool { return old.ID == r.ID }); i < 0 {
			all = append(all, r)
		} else if endsSooner(r.Previous, all[i].Previous) {
			all[i] = r
		}
	}
	return all
}

// relink returns the earliest link that any manifest has for a segment, since losses and trims only take away.
func (l *logEvidence) relink(s *chain.Segment) (link *chain.Link, found bool) {
	for _, record := range l.records {
		for _, r := range record.Relinks {
			if r.ID == s.ID && !s.Unplaced() && (!found || endsSooner(r.Previous, link)) {
				link, found = r.Previous, true
			}
		}
	}
	return link, found
}

// wasGivenUp reports whether a relink is known to pass over a segment that no link leads to, and
// that lies before a missing one. A relink has no number, so only other links can place its segment.
func (w *walk) wasGivenUp(s *chain.Segment, missing chain.Link) bool {
	passesOver := func(r Relink) bool {
		if r.ID == s.ID || r.Previous != nil && r.Previous.Number >= s.Number {
			return false
		} else if d := w.e.segment(r.ID).description; d != nil {
			return later(&d.Segment, s)
		}
		for d := w.e.segment(s.ID).description; d != nil && r.ID != missing.ID; d = w.e.segment(d.Previous.ID).description {
			if d.Previous == nil || r.Previous != nil && d.Previous.Number <= r.Previous.Number {
				return true // The links lead back past the loss, and the relink's segment is not among them.
			} else if d.Previous.ID == r.ID || d.Previous.Number >= d.Segment.Number {
				break
			}
		}
		return r.ID == missing.ID
	}
	return s.Start < w.head.LostTo && slices.ContainsFunc(w.records, func(record LogRecord) bool { return slices.ContainsFunc(record.Relinks, passesOver) })
}

// uncut lowers a boundary of a segment to where an accepted loss has ended it, if that is sooner.
func (w *walk) uncut(s *chain.Segment, end batch.Boundary) batch.Boundary {
	for _, record := range w.records {
		for _, r := range record.Relinks {
			if r.Previous != nil && r.Previous.ID == s.ID && r.Previous.End.Offset < end.Offset {
				end = r.Previous.End
			}
		}
	}
	return end
}

// endsSooner reports whether link a keeps less of a log than b. A nil link keeps nothing.
func endsSooner(a, b *chain.Link) bool {
	return b != nil && (a == nil || cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(a.End.Offset, b.End.Offset)) < 0)
}
