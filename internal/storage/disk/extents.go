package disk

import (
	"maps"
	"slices"

	"github.com/switchyard-log/switchyard/loop"
)

// A copy that is put back from a backup, sidecar and all, is consistent in itself, and one
// that is removed leaves no trace. Either would pass for a copy that never took the later
// batches. So the store reports how far its copies have been synced, the node records that
// elsewhere, and the next incarnation is told. A copy that falls short is damaged.

// extents are reported with every count, so a report costs only what has changed since the last.
type extents struct {
	current map[uint64]uint64
	// changed is the next report.
	changed map[uint64]uint64
	// note is told of each change at once.
	note func(id, end uint64)
}

func newExtents() extents {
	return extents{map[uint64]uint64{}, map[uint64]uint64{}, func(_, _ uint64) {}}
}

// OnExtent has note told of each change to an extent, on the loop and before the write is answered.
// It comes before [Store.Expect].
func (s *Store) OnExtent(note func(id, end uint64)) { s.extents.note = note }

func (e *extents) raise(id, end uint64) {
	end = max(e.current[id], end)
	e.current[id], e.changed[id] = end, end
	e.note(id, end)
}

func (e *extents) forget(id uint64) {
	delete(e.current, id)
	e.changed[id] = 0
	e.note(id, 0)
}

// ChangedExtents returns how many bytes have been synced of each copy that has been written or expected since
// the last call, and zero for each that has been [Store.Settled] instead. The result is the caller's.
func (s *Store) ChangedExtents() map[uint64]uint64 {
	changed := s.extents.changed
	s.extents.changed = map[uint64]uint64{}
	return changed
}

// Expect takes the extents that an earlier incarnation reported. It comes before any other use of the store.
func (s *Store) Expect(extents map[uint64]uint64) {
	for id, end := range extents {
		s.extents.raise(id, end)
		if c := s.copies[id]; c != nil {
			c.index.end = int64(end) // which recovery takes as proof of a sync
		} else {
			s.vanished[id] = true
		}
	}
}

// Vanished lists, in order, the copies that had an extent and no file when this incarnation began, and are not settled.
func (s *Store) Vanished() []uint64 { return slices.Sorted(maps.Keys(s.vanished)) }

// BeforeRemove has each deletion settle its copy and call record before it removes a file. That
// is to record [Store.ChangedExtents], or else a crash would leave a deleted copy looking like one that vanished.
func (s *Store) BeforeRemove(record func(*loop.Task)) { s.record = record }

// Unsettled lists the copies that have an extent, in order.
func (s *Store) Unsettled() []uint64 { return slices.Sorted(maps.Keys(s.extents.current)) }

// Settled forgets a copy's extent until its next write. The caller knows that something
// else says what the copy should hold, as the chain does once the segment is sealed.
func (s *Store) Settled(id uint64) {
	s.extents.forget(id)
	delete(s.vanished, id)
}
