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
	current, reported map[uint64]uint64
	// changed has the copies for which the two may differ.
	changed map[uint64]struct{}
}

func newExtents() extents {
	return extents{map[uint64]uint64{}, map[uint64]uint64{}, map[uint64]struct{}{}}
}

func (e *extents) raise(id, end uint64) {
	e.current[id], e.changed[id] = max(e.current[id], end), struct{}{}
}

func (e *extents) forget(id uint64) {
	delete(e.current, id)
	e.changed[id] = struct{}{}
}

// Extents returns how many bytes have been synced of each copy that has been written, in
// this incarnation or an earlier one, and that has not been [Store.Settled] since.
// The result stays as it is until the next call, so it may be read away from the loop until then. It must not be modified.
func (s *Store) Extents() map[uint64]uint64 {
	e := &s.extents
	for id := range e.changed {
		if end, ok := e.current[id]; ok {
			e.reported[id] = end
		} else {
			delete(e.reported, id)
		}
	}
	e.changed = map[uint64]struct{}{} // A cleared map would keep its size, and take as long to visit.
	return e.reported
}

// Expect takes what [Store.Extents] returned in an earlier incarnation. It comes before any other use of the store.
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
// is to record [Store.Extents], or else a crash would leave a deleted copy looking like one that vanished.
func (s *Store) BeforeRemove(record func(*loop.Task)) { s.record = record }

// Unsettled lists the copies that have an extent, in order.
func (s *Store) Unsettled() []uint64 { return slices.Sorted(maps.Keys(s.extents.current)) }

// Settled forgets a copy's extent until its next write. The caller knows that something
// else says what the copy should hold, as the chain does once the segment is sealed.
func (s *Store) Settled(id uint64) {
	s.extents.forget(id)
	delete(s.vanished, id)
}
