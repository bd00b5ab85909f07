package recovery

import (
	"slices"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/loglet"
)

// A move between archives that was cut short leaves two copies, of which a restore keeps one and has the other deleted. A listing
// shows only that each has its index. The target may not have been read back yet, and nobody has scrubbed the source since the move ended.

// A site is one location of a placement.
type site struct {
	id       uint64
	location string
}

// soundest returns an archived copy of a segment that reads back, if the chosen one does not. If none does, none is deleted.
func (w *walk) soundest(segment uint64, found *traces, chosen *stored, length loglet.Offset) *stored {
	length = min(length, chosen.Tail)
	rivals := slices.DeleteFunc(slices.Clone(found.stored), func(p stored) bool {
		return p.Protocol != api.ArchiveProtocol || p.ID == chosen.ID || p.Tail < length || p.foreign && !chosen.foreign
	})
	if chosen.Protocol != api.ArchiveProtocol || len(rivals) == 0 || w.readsBack(chosen) {
		return chosen
	}
	for i := range rivals {
		if w.readsBack(&rivals[i]) {
			return &rivals[i]
		}
	}
	w.unsound = append(w.unsound, segment)
	return chosen
}

// readsBack reads all of a copy, once in a restore. A failure that would have passed costs at most the space of a second copy.
func (w *walk) readsBack(p *stored) bool {
	sound, tried := w.readBack[site{p.ID, p.Location}]
	if !tried {
		held, err := loglet.Held(w.t, w.logs.Protocols[p.Protocol], p.Placement.Of(p.description.Segment.ID), 0)
		sound = err == nil && len(held) > 0 && held[0].From == 0 && held[0].To >= p.Tail
		w.readBack[site{p.ID, p.Location}] = sound
	}
	return sound
}

// lacksIndex reports whether a placement was found in an archive, and at no location with its index.
func (s *traces) lacksIndex(placement loglet.Placement) bool {
	return slices.ContainsFunc(s.stored, func(p stored) bool { return p.ID == placement.ID }) &&
		!slices.ContainsFunc(s.stored, func(p stored) bool { return p.ID == placement.ID && !p.unindexed })
}
