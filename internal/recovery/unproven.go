package recovery

import (
	"slices"
	"sort"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
)

// recordUnproven records the batches that were found, and that the chain does not show because a missing successor may have given
// their positions to other entries. Each is recorded with the segment whose loss would give it up: the open one, or a missing stretch.
func (w *walk) recordUnproven() {
	segments := slices.DeleteFunc(slices.Clone(w.segments), (*chain.Segment).Empty)
	slices.Reverse(segments)
	for _, s := range segments {
		s.Unproven = nil
	}
	if !w.recovering() {
		return
	}
	for i, found := range w.described {
		w.t.Breathe(i)
		own := &found.description.Segment
		at := min(len(segments)-1, sort.Search(len(segments), func(i int) bool { return segments[i].Number >= own.Number }))
		var from loglet.Offset
		if s := segments[at]; s.ID == own.ID && !s.Unplaced() {
			if s.Restored == nil {
				continue // Its successor says where it ends.
			}
			from = s.Restored.Offset
			if s.End != nil {
				at++
			}
		}
		owner := segments[at]
		if !owner.Unplaced() && (owner.End != nil || w.recovery.Undecided == "" || own.Number < owner.Number || own.Era() < owner.Era()) {
			continue
		}
		a, ok := best(found.assemblies(endless, own.Placement), endless, w.head.Layout.Replicas, own.Placement, own.Placement)
		if !ok || a.tail(1) <= from {
			continue
		}
		// Nothing is written under this placement, so it needs no IDs of its own, and every round comes to the same.
		p, _ := w.e.place(a, a.tail(1), w.head.Layout.Replicas, func() uint64 { return own.ID }, own.Placement)
		owner.Unproven = append(owner.Unproven, chain.Unproven{Number: own.Number, ID: own.ID, Placement: p, From: from, To: a.tail(1)})
	}
}
