package repair

import (
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A copy that was replaced while its node was away may be the only intact one by the time that the node returns. No chain names
// that copy, so no caretaker would read it. Its collector therefore takes the segment through one round of repair, with the earlier
// copy as one more source. Each batch is checked against the segment as in any repair, so a copy of anything else is never used.

// mend tries to make a sealed segment readable again from an earlier placement of it. The caller finds out whether that has worked.
func (k *Repairer) mend(t *loop.Task, c *chain.Chain, s *chain.Segment, earlier loglet.Placement) {
	w := k.logStates[k.logs.Get(c.Name)]
	if w == nil || w.Chain.ID != c.ID || !w.has(s) || !mendable(w.Chain, s) || k.lent[s.ID] != nil {
		return
	}
	next := fill
	if anyGroup(s.Placement, k.improvable) {
		next = replace
	} else if k.destination(w.Chain, s) != (chain.Destination{}) {
		next = relocate
	} else if k.outOfReach(s.Placement) {
		return // Its nodes may yet return.
	}
	k.lent[s.ID] = []loglet.Placement{earlier}
	defer delete(k.lent, s.ID)
	if len(earlier.Children) > 0 {
		k.lent[s.ID] = append(k.lent[s.ID], k.otherStripes(t, earlier)...)
	}
	k.round(t, w, []job{{s, next}})
}

// mendable reports whether repair may use a segment's earlier copies. Those of a segment with fillers have what was given up in their place.
func mendable(c *chain.Chain, s *chain.Segment) bool {
	return c.Recovery == nil && !s.Unplaced() && !c.Seeks(s) && s.Salvages == 0 && s.Salvager == nil
}

// archivedCopies lists the places in archives that may hold a sealed segment, besides its own: the target of its move, and
// the garbage that its earlier moves have left. Garbage of a segment with an accepted loss is left out, since it is set aside.
func (k *Repairer) archivedCopies(t *loop.Task, c *chain.Chain, s *chain.Segment) (copies []loglet.Placement, _ error) {
	if s.Moving != nil && k.inArchive(*s.Moving) {
		copies = append(copies, *s.Moving)
	}
	if !mendable(c, s) {
		return copies, nil
	}
	garbage, kept, err := k.archivedGarbage(t)
	if err != nil || len(kept.Of(s.ID)) > 0 {
		return copies, err
	}
	for _, g := range garbage {
		if chain.ArchivedOf(g.Placement).Log != c.ID {
			continue
		}
		segment, known := g.Segment()
		if !known {
			segment, _ = k.segmentIn(t, g.Placement)
		}
		if segment == s.ID {
			copies = append(copies, g.Placement)
		}
	}
	return copies, nil
}

// otherStripes returns what the other nodes' bins have of a striped placement. An archived segment is written again only as a whole.
func (k *Repairer) otherStripes(t *loop.Task, own loglet.Placement) (parts []loglet.Placement) {
	for _, name := range k.others() {
		garbage, _ := k.logs.Store.Garbage(t, metastore.NodeBin(name)) // The collector tries again.
		if i := slices.IndexFunc(garbage, func(g metastore.Garbage) bool { return g.Placement.ID == own.ID }); i >= 0 {
			parts = append(parts, garbage[i].Placement)
		}
	}
	return parts
}
