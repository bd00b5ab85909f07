package recovery

import (
	"maps"
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A segment that was copied with fillers keeps its ID and its end. A machine that was away then still has an older copy, with entries
// that have been given up, and an attempt that failed may have left a newer one. Readers must not get one from this node and the other
// from that. So each copy's description says how many salvages it has been through, and the manifests say how many the segment has.

// withSalvages returns a [LogRecord.Salvages] that has a chain's too.
func withSalvages(t *loop.Task, recorded map[uint64]int, c *chain.Chain) map[uint64]int {
	all := map[uint64]int{}
	maps.Copy(all, recorded)
	for s := range c.Segments.All() {
		if t.Breathe(int(s.Number-c.First) + 1); s.Salvages > all[s.ID] {
			all[s.ID] = s.Salvages
		}
	}
	return all
}

// current returns those of a segment's copies that have been through as many salvages as it has. Those that have been
// through more count only in the place of ones that are not whole. A placement from before the last salvage is taken from the segment.
func (w *walk) current(s *chain.Segment, found *traces, length loglet.Offset, original loglet.Placement) *traces {
	salvages := s.Salvages
	for _, record := range w.records {
		salvages = max(salvages, record.Salvages[s.ID])
	}
	for _, n := range found.salvages() {
		whole := func(a assembly) bool { return a.tail(1) >= length }
		if n >= salvages && slices.ContainsFunc(found.after(n, length, original).assemblies(length, original), whole) {
			salvages = n
			break
		}
	}
	if salvages > s.Salvages {
		s.Salvages, s.Placement, s.Whole = salvages, loglet.Placement{}, false
	}
	return found.after(salvages, length, original)
}

// salvages lists the counts that the copies have, lowest first.
func (s *traces) salvages() (all []int) {
	for _, c := range s.copies {
		all = append(all, c.Salvages)
	}
	for _, p := range s.stored {
		all = append(all, p.description.Salvages)
	}
	return slices.Compact(slices.Sorted(slices.Values(all)))
}

// after returns the copies that have been through n salvages. One without the first batch does not say.
// It is left out if it is of the first placement, or if a whole replica makes it needless.
func (s *traces) after(n int, length loglet.Offset, original loglet.Placement) *traces {
	needless := slices.ContainsFunc(s.copies, func(c foundCopy) bool { return c.Salvages == n && c.Width == 1 && c.whole(length) })
	return &traces{
		description: s.description,
		copies: slices.DeleteFunc(slices.Clone(s.copies), func(c foundCopy) bool {
			return c.Salvages != n && (len(c.Description) > 0 || needless || original.Has(loglet.Member{Copy: c.ID}))
		}),
		stored: slices.DeleteFunc(slices.Clone(s.stored), func(p stored) bool { return p.description.Salvages != n }),
	}
}
