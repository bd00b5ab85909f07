package recovery

import (
	"encoding/json"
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

// counted returns how many salvages those copies of a segment have been through that count, given a number that it is known to have had.
// Those that have been through more count only in the place of ones that are not whole.
func (w *walk) counted(id uint64, salvages int, length loglet.Offset, original loglet.Placement) int {
	for _, record := range w.records {
		salvages = max(salvages, record.Salvages[id])
	}
	found, whole := w.e.segment(id), func(a assembly) bool { return a.tail(1) >= length }
	for _, n := range found.salvages() {
		candidates := found.after(n, length, original)
		if n > salvages { // A remnant does not make an unfinished copy whole.
			candidates.copies = slices.DeleteFunc(candidates.copies, func(c foundCopy) bool { return c.Salvages != n })
		}
		if n >= salvages && slices.ContainsFunc(candidates.assemblies(length, original), whole) {
			return n
		}
	}
	return salvages
}

// current returns those of a segment's copies that count. A placement from before the last salvage is taken from the segment.
func (w *walk) current(s *chain.Segment, length loglet.Offset, original loglet.Placement) *traces {
	if salvages := w.counted(s.ID, s.Salvages, length, original); salvages > s.Salvages {
		s.Salvages, s.Placement, s.Whole = salvages, loglet.Placement{}, false
	}
	return w.e.segment(s.ID).after(s.Salvages, length, original)
}

// redescribe gives a sealed segment the description of the copies that count, and returns it. That matters for a copy that was made of a
// remnant, which has its stand-in's start and link. If such a copy does not count, and no other has a description, there is none.
func (w *walk) redescribe(link chain.Link, salvages int) *chain.Description {
	found := w.e.segment(link.ID)
	if found.description == nil {
		return nil
	}
	salvages = w.counted(link.ID, salvages, link.End.Offset, found.description.Segment.Placement)
	if found.description.Salvages == salvages {
		return found.description
	}
	var all []*chain.Description
	for _, c := range found.copies {
		if d := new(chain.Description); len(c.Description) > 0 && json.Unmarshal(c.Description, d) == nil {
			all = append(all, d)
		}
	}
	for _, p := range found.stored {
		all = append(all, p.description)
	}
	if i := slices.IndexFunc(all, func(d *chain.Description) bool { return d.Salvages == salvages }); i >= 0 {
		found.description = all[i]
	} else if found.description.Salvages > salvages && found.description.Segment.Unplaced() {
		return nil
	}
	return found.description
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
	kept := &traces{
		description: s.description,
		copies: slices.DeleteFunc(slices.Clone(s.copies), func(c foundCopy) bool {
			return c.Salvages != n && (len(c.Description) > 0 || needless || original.Has(loglet.Member{Copy: c.ID}))
		}),
		stored: slices.DeleteFunc(slices.Clone(s.stored), func(p stored) bool { return p.description.Salvages != n }),
	}
	if n == 0 {
		kept.held, kept.rings = s.held, s.rings
	}
	return kept
}
