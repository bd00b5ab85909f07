package recovery

import (
	"cmp"
	"slices"
	"sort"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
)

// recordUnproven records the batches that were found, and that the chain does not show because a missing successor may have given
// their positions to other entries. Each is recorded with the segment whose loss would give it up: the open one, or a missing stretch.
//
// A node that has answered an earlier round counts as having answered, though this one may not reach it. So what that round found is kept.
func (w *walk) recordUnproven() {
	segments := slices.DeleteFunc(slices.Clone(w.segments), (*chain.Segment).Empty)
	slices.Reverse(segments)
	for _, s := range segments {
		s.Unproven = nil
	}
	if !w.recovering() {
		return
	}
	recorded := map[uint64]loglet.Offset{} // how far, by segment ID
	for i, own := range w.traced() {
		w.t.Breathe(i)
		owner, from := w.givenUpWith(segments, own.Number, own.ID)
		if owner == nil || !owner.Unplaced() && own.Era() < owner.Era() {
			continue
		}
		found, u := w.e.segment(own.ID), chain.Unproven{Number: own.Number, ID: own.ID, From: from}
		if a, ok := best(found.assemblies(endless, own.Placement), endless, w.head.Layout.Replicas, own.Placement, own.Placement); ok {
			// Nothing is written under this placement, so it needs no IDs of its own, and every round comes to the same.
			u.To = a.extent()
			u.Placement, _ = w.e.place(a, u.To, w.head.Layout.Replicas, func() uint64 { return own.ID }, own.Placement)
		} else if len(found.remnants) > 0 {
			u.Placement, u.To = found.remnants[0], endless
		}
		if u.From < u.To {
			owner.Unproven, recorded[own.ID] = append(owner.Unproven, u), u.To
		}
	}
	if w.known == nil {
		return
	}
	for s := range w.known.Segments.All() {
		for _, u := range s.Unproven {
			owner, from := w.givenUpWith(segments, u.Number, u.ID)
			u.From = max(u.From, from, recorded[u.ID])
			if owner != nil && u.From < u.To {
				owner.Unproven, recorded[u.ID] = append(owner.Unproven, u), u.To
			}
		}
	}
}

// traced lists the log's segments that have a description, and those without one that some node last saw open, or that have a stand-in.
func (w *walk) traced() (all []*chain.Segment) {
	undescribed := func(number, id uint64, at batch.Position) {
		if id != 0 && w.e.segment(id).description == nil && !slices.ContainsFunc(all, func(s *chain.Segment) bool { return s.ID == id }) {
			all = append(all, &chain.Segment{Number: number, ID: id, Start: at})
		}
	}
	for _, record := range w.records {
		undescribed(record.Open.Number, record.Open.ID, record.Open.End.Position)
	}
	for _, s := range w.segments {
		if s.Unplaced() && !s.Empty() {
			undescribed(s.Number, s.ID, s.Start)
		}
	}
	for _, found := range w.described {
		all = append(all, &found.description.Segment)
	}
	slices.SortStableFunc(all, func(a, b *chain.Segment) int { return cmp.Compare(a.Number, b.Number) })
	return all
}

// givenUpWith returns the one of a chain's segments whose loss would give up batches of the segment
// with a number and an ID, and the offset of the first such batch. It is nil if there is none.
func (w *walk) givenUpWith(segments []*chain.Segment, number, id uint64) (owner *chain.Segment, from loglet.Offset) {
	at := min(len(segments)-1, sort.Search(len(segments), func(i int) bool { return segments[i].Number >= number }))
	if s := segments[at]; s.ID == id && (!s.Unplaced() || s.Remnant != nil) {
		if s.Restored == nil {
			return nil, 0 // Its successor says where it ends.
		}
		from = s.Restored.Offset
		if s.End != nil {
			at++
		}
	}
	owner = segments[at]
	if !owner.Unplaced() && (owner.End != nil || w.recovery.Undecided == "" || number < owner.Number) {
		return nil, 0
	}
	return owner, from
}
