package disk

import (
	"time"

	"github.com/switchyard-log/switchyard/loop"
)

// Reads yield to writes until they are starved, and then the writers are asked to
// yield. Readers that cannot gain on the log hold back its trims and repairs for ever.
const (
	// For this long after a write, reads take turns, so that the next finds the device's queue short.
	yieldFor = 50 * time.Millisecond
	// A read is neglected if it finds a crowd of others and takes slowRead. A reader
	// that is free to yield draws back before it makes a crowd.
	crowd    = 4
	slowRead = 15 * time.Millisecond
	// Reads are starved once that has gone on for starvedAfter, which outlasts a
	// hiccup of the device, without a break. They count as such for starvedFor.
	starvedAfter = 300 * time.Millisecond
	neglectBreak = 100 * time.Millisecond
	starvedFor   = 500 * time.Millisecond
)

// sharing is how reads have lately fared beside writes.
type sharing struct {
	reading                int // reads that are waiting or under way
	wrote                  time.Time
	neglectFrom, neglectTo time.Time
	starved                time.Time
}

// takeTurn waits until a read may go to the device. The read calls done when it is over.
func (s *Store) takeTurn(t *loop.Task) (done func()) {
	began, crowded, yields := t.Now(), s.sharing.reading >= crowd, s.busy() && !s.Starved()
	s.sharing.reading++
	if yields {
		s.yielding.wait(t)
	}
	return func() {
		s.sharing.reading--
		if crowded && t.Since(began) >= slowRead {
			s.sharing.neglect(began, t.Now())
		}
		if yields {
			s.yielding.leave()
		}
	}
}

// neglect takes note of a neglected read. A break is time in which none was waiting.
func (h *sharing) neglect(began, ended time.Time) {
	if began.Sub(h.neglectTo) > neglectBreak {
		h.neglectFrom = ended
	}
	if h.neglectTo = ended; ended.Sub(h.neglectFrom) >= starvedAfter {
		h.starved = ended
	}
}

// busy reports whether the store is being written.
func (s *Store) busy() bool { return s.loop.Since(s.sharing.wrote) < yieldFor }

// Starved reports whether reads are getting too little of the disk.
func (s *Store) Starved() bool { return s.loop.Since(s.sharing.starved) < starvedFor }
