package recovery

import (
	"cmp"
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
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
			all = append(all, Relink{ID: s.ID, Previous: linkTo(previous)})
		}
		if s.End != nil {
			previous, shortened, reached = s, s.Shortened, s.End.Position
		}
	}
	return all
}

// linkTo returns the link to a sealed segment, if there is one.
func linkTo(s *chain.Segment) *chain.Link {
	if s == nil {
		return nil
	}
	return &chain.Link{Number: s.Number, ID: s.ID, End: *s.End}
}

// withRelinks returns a list that has the earlier link for each segment of two.
func withRelinks(recorded, more []Relink) []Relink {
	return withEarliest(recorded, more, func(r Relink) (uint64, *chain.Link) { return r.ID, r.Previous })
}

// withEarliest merges two lists. Of the items with one key, it keeps that whose link ends soonest.
func withEarliest[T any, K comparable](recorded, more []T, parts func(T) (K, *chain.Link)) []T {
	all := slices.Clone(recorded)
	for _, item := range more {
		key, link := parts(item)
		if i := slices.IndexFunc(all, func(old T) bool { k, _ := parts(old); return k == key }); i < 0 {
			all = append(all, item)
		} else if _, old := parts(all[i]); endsSooner(link, old) {
			all[i] = item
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

// wasGivenUp reports whether a relink passes over a segment that no link leads to, and that lies
// before a missing one. That is all that the manifests of earlier releases, which have no [Gap], show.
func (w *walk) wasGivenUp(s *chain.Segment, missing chain.Link) bool {
	passesOver := func(r Relink) bool {
		if r.ID == s.ID || r.Previous != nil && r.Previous.Number >= s.Number {
			return false
		}
		d := w.e.segment(r.ID).description
		return r.ID == missing.ID || d != nil && later(&d.Segment, s)
	}
	return s.Start < w.head.LostTo && slices.ContainsFunc(w.records, func(record LogRecord) bool { return slices.ContainsFunc(record.Relinks, passesOver) })
}

// endsSooner reports whether link a keeps less of a log than b. A nil link keeps nothing.
func endsSooner(a, b *chain.Link) bool {
	return b != nil && (a == nil || cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(a.End.Offset, b.End.Offset)) < 0)
}
