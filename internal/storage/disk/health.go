package disk

import (
	"time"

	"github.com/switchyard-log/switchyard/loop"
)

// Health is how a store's disk is doing.
type Health struct {
	// Free includes the files of deleted copies that are not yet given back.
	// Used is the size of the others.
	Free, Used uint64
	// Stalled is how long the oldest write or reopening that has not returned has been in the operating system. Time spent
	// in a queue, or waiting for the loop, does not count: that shows a busy node, which moving logs makes busier.
	Stalled time.Duration
	// Err is a write or sync that failed recently, or [ErrFull].
	Err error
}

const (
	// FailureMemory is how long a failure counts against the disk. That gives the other nodes time to hear
	// of it. Whether the whole disk has failed shows in the fsyncs for the node's count.
	FailureMemory = 2 * time.Second
	// measureEvery is how stale the free space may be while anyone asks for it.
	measureEvery = 250 * time.Millisecond
)

type space struct {
	free, used int64 // free is the last measurement, less what files have grown since
	measured   time.Time
	measuring  bool
}

// Health answers from memory, so it works when the disk does not.
func (s *Store) Health() Health {
	h := Health{
		Free: uint64(max(0, s.space.free) + totalSize(s.spares.kept) + totalSize(s.spares.doomed)),
		Used: uint64(s.space.used),
	}
	if s.beside != nil {
		other := s.beside()
		h.Stalled, h.Err = other.Stalled, other.Err
	}
	now := s.loop.Now()
	for watch := range s.syscalls {
		h.Stalled = max(h.Stalled, watch.Blocked())
	}
	if s.full() {
		h.Err = ErrFull
	} else if s.failure != nil && now.Sub(s.failedAt) < FailureMemory {
		h.Err = s.failure
	}
	return h
}

// Reserve is the free space below which a disk counts as full.
func (s *Store) Reserve() uint64 { return uint64(s.opts.Reserve) }

// full reports whether only the reserve is left. Others use the disk too, so it
// also has the free space measured again when that is due.
func (s *Store) full() bool {
	if !s.space.measuring && s.loop.Since(s.space.measured) >= measureEvery {
		s.space.measuring = true
		s.loop.Go(func(t *loop.Task) {
			s.measure(t)
			s.space.measuring = false
		})
	}
	if s.short() && len(s.spares.kept) > 0 {
		s.reap()
	}
	return s.space.free < s.opts.Reserve
}

// exhausted reports whether a write that is not urgent must be refused. A full disk still lends half of its reserve to the appends that
// were in flight and to the checkpoints of new segments. Without those a log could not free its open segment after a trim.
func (s *Store) exhausted() bool { return s.full() && s.space.free < s.opts.Reserve/2 }

// hasNoRoomForABegin reports whether a new segment must be refused. That stops a swap before it has ended the open one.
// Once it has, readers wait for the begin, and so an urgent write is refused by nothing but the file system.
func (s *Store) hasNoRoomForABegin() bool { return s.full() && s.space.free < s.opts.Reserve/128 }

// short reports whether the disk is too close to full to keep spares.
func (s *Store) short() bool { return s.space.free < 2*s.opts.Reserve }

// measure asks for the free space, and lets the spares follow. The estimate
// stands if that fails.
func (s *Store) measure(t *loop.Task) {
	var free int64
	err := s.block(t, func() (err error) {
		free, err = s.fs.Free()
		return err
	})
	if err == nil {
		s.space.free = free
	}
	s.space.measured = s.loop.Now()
	s.reap()
}
