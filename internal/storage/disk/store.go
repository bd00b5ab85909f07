// Package disk keeps a node's copies of segments in checksummed files.
//
// A copy is a set of batches, each at an offset. It has one file, to which
// frames are only ever appended (frame.go), and a sidecar that caches where
// they are (sidecar.go). After a crash, recover.go tells a write that was torn,
// and so never acknowledged, from damage to one that was (sector.go). Batches are read
// by offset (read.go) and entries by position (find.go), in turns (queue.go).
//
// A [Store] lives on the node's loop and reaches the disk only through an [FS],
// so the simulator runs this same code. Its methods must be called on the loop,
// except [Open] and [Store.Close]. A callback may run before its method returns.
package disk

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

var (
	// ErrAbsent means that the copy never synced the batch.
	ErrAbsent = errors.New("the copy does not hold the batch")
	// ErrDamaged means that the copy lacks the batch, and may have lost it.
	ErrDamaged = errors.New("the copy is damaged")
	// ErrDeleted means that the copy was deleted meanwhile.
	ErrDeleted = errors.New("the copy is deleted")
	// ErrFull means that nothing was written, because too little of the reserve is free. In a
	// [Health] it comes sooner, once only the reserve is.
	ErrFull = errors.New("the disk is nearly full: trim a log or add a node")
	// ErrVersion means that a file is in a format that this program does not know.
	ErrVersion = errors.New("written by a newer version of Switchyard")
)

// MaxOpenFiles is the default of [Options.OpenFiles].
const MaxOpenFiles = 2048

// Options are a store's sizes and delays. Zero means the default, which suits
// production; tests choose small values to reach every path with little data.
type Options struct {
	GroupBytes   int64         // written between two syncs, at most
	FrameBytes   int64         // covered by one point of the index
	SectionBytes int64         // read to get one small entry, at most: see directory.go
	ZeroAhead    int64         // zeroed ahead of small writes
	CacheBytes   int64         // of batches lately written kept in memory, and half as many lately read
	TagCellBytes int           // see [tagindex.Builder.CellBytes]
	SidecarBytes int64         // written before the sidecar is brought up to date
	SidecarAfter time.Duration // without a write before the same happens
	SpareBytes   int64         // of deleted files kept for reuse: see journal/highest-rate.md
	SpareFor     time.Duration // for which space that is not used is kept
	FreeStep     int64         // freed at a time; smaller files are not reused
	Reserve      int64         // left free for the metadata store
	OpenFiles    int           // kept open when not in use
	// Opaque is for tests whose batches are any bytes, and so have no checksums of their own.
	Opaque bool
}

func (o Options) withDefaults() Options {
	return Options{
		GroupBytes:   cmp.Or(o.GroupBytes, 8<<20),
		FrameBytes:   cmp.Or(o.FrameBytes, 256<<10),
		SectionBytes: cmp.Or(o.SectionBytes, 16<<10),
		ZeroAhead:    cmp.Or(o.ZeroAhead, 64<<10),
		CacheBytes:   cmp.Or(o.CacheBytes, 32<<20),
		TagCellBytes: o.TagCellBytes,
		SidecarBytes: cmp.Or(o.SidecarBytes, 64<<20),
		SidecarAfter: cmp.Or(o.SidecarAfter, 2*time.Second),
		SpareBytes:   cmp.Or(o.SpareBytes, 16<<30),
		SpareFor:     cmp.Or(o.SpareFor, 30*time.Second),
		FreeStep:     cmp.Or(o.FreeStep, 1<<20),
		Reserve:      cmp.Or(o.Reserve, 256<<20),
		OpenFiles:    cmp.Or(o.OpenFiles, MaxOpenFiles),
		Opaque:       o.Opaque,
	}
}

// A Range is the offsets from From up to, but not including, To.
type Range struct{ From, To loglet.Offset }

// Contents is what a copy can answer for.
type Contents struct {
	// Stored is what is synced and not known to be bad, sorted and merged.
	Stored []Range
	// Commit is the highest hint that was stored with a write.
	Commit loglet.Offset
	// Damaged means that the copy may have lost something that it once synced,
	// so a gap in Stored proves nothing. It stays set after the gap is filled.
	Damaged bool
}

// A Store holds the copies in one directory.
type Store struct {
	Meter Meter

	loop *loop.Loop
	fs   FS
	opts Options

	copies map[uint64]*copyFile
	open   int // copies with an open file
	points int // in the indexes of those
	// heldTags is how many tags wait in the copies' builders.
	heldTags int
	idle     list.List  // of *copyFile: see [copyFile.offerToClose]
	closing  *loop.Task // see [Store.closeUnused]
	// syscalls times the calls that are changing or reopening a copy's file now.
	syscalls map[*loop.Stopwatch]struct{}
	writing  map[*copyFile]struct{} // copies with an unanswered write

	// extents are for [Store.ChangedExtents], and vanished has the copies that had one and whose files are gone.
	extents  extents
	vanished map[uint64]bool
	record   func(*loop.Task) // see [Store.BeforeRemove]
	kept     map[uint64]bool  // see [Store.SetAside]

	cache   cache
	pieces  pieces
	queues  [loglet.Classes]queue
	buffers buffers
	groups  []*groupWrite // idle
	space   space
	spares  spares

	// Each kind of blocking work has its own bound, so none waits for another.
	writes, creates, prepares, reopens, loads, sidecars, tagWrites, scrubs, deletes limiter

	written  uint64    // see [Store.Writes]
	wrote    time.Time // when the last write was asked for
	failure  error     // the last write or sync that failed
	failedAt time.Time
	closed   bool
	onMiss   func(id uint64)
	beside   func() Health // see [Store.Beside]
	// stopWaking stops the timer for the next read that a guaranteed rate allows.
	stopWaking func()
}

// Open returns the store in fs. It blocks, but only lists the directory: a copy's
// file is opened when it is first needed.
func Open(l *loop.Loop, fs FS, o Options) (*Store, error) {
	// An earlier incarnation may have died between changing the directory and syncing it.
	if err := fs.SyncDir(); err != nil {
		return nil, err
	}
	found, err := listDirectory(fs)
	if err != nil {
		return nil, err
	}
	free, err := fs.Free()
	if err != nil {
		return nil, err
	}
	s := &Store{
		loop:      l,
		fs:        fs,
		opts:      o.withDefaults(),
		copies:    make(map[uint64]*copyFile, len(found.copies)),
		writing:   make(map[*copyFile]struct{}),
		syscalls:  make(map[*loop.Stopwatch]struct{}),
		extents:   newExtents(),
		vanished:  make(map[uint64]bool),
		kept:      make(map[uint64]bool),
		pieces:    pieces{byKey: make(map[pieceKey]*piece)},
		space:     space{free: free, measured: l.Now()},
		onMiss:    func(uint64) {},
		writes:    limiter{free: 64},
		creates:   limiter{free: 64},
		prepares:  limiter{free: 32},
		reopens:   limiter{free: 64},
		loads:     limiter{free: 4},
		sidecars:  limiter{free: 1},
		tagWrites: limiter{free: 1},
		scrubs:    limiter{free: 1},
		deletes:   limiter{free: 4},
	}
	for class := range s.queues {
		s.queues[class].quota.Size = classQuota
	}
	for _, f := range found.copies {
		s.copies[f.id] = &copyFile{store: s, identity: f.identity, size: f.size, made: true}
		s.space.used += f.size
	}
	for _, f := range found.spares {
		s.addSpare(f.name(spareSuffix), f.size, true)
	}
	l.Soon(s.reap)
	return s, nil
}

// Copies lists the copies in the store, in order.
func (s *Store) Copies() []uint64 { return slices.Sorted(maps.Keys(s.copies)) }

// Has reports whether a copy is in the store.
func (s *Store) Has(id uint64) bool { return s.copies[id] != nil && !s.copies[id].deleted }

// OnMiss calls f when a read finds damage in a copy, or does not find a batch.
func (s *Store) OnMiss(f func(id uint64)) { s.onMiss = f }

// Prepare makes the copy's file, which its first write would otherwise wait
// for. A busy copy gets a recycled file if there is one.
//
// Preparations wait in a queue that no write passes through. One is dropped if, by its
// turn, the copy has been deleted or the caller's timeout has passed.
func (s *Store) Prepare(id uint64, busy bool, timeout time.Duration, done func(error)) {
	if s.copies[id] == nil && s.hasNoRoomForABegin() {
		done(ErrFull)
		return
	}
	c := s.ensure(id, busy)
	if c.refusal != nil {
		done(c.refusal)
		return
	}
	if busy && s.buffers.made == 0 && s.opts.GroupBytes > smallGroup {
		s.makeLarge() // The segment's first writes are the backlog of a handover.
	}
	asked := s.loop.Now()
	s.prepares.enter(func() {
		finish := func(err error) {
			s.loop.Soon(s.prepares.leave)
			done(err)
		}
		switch {
		case c.refusal != nil:
			finish(c.refusal)
		case s.loop.Since(asked) > timeout:
			finish(loop.ErrTimeout)
		default:
			c.withFile(finish)
		}
	})
}

// Inspect reports what the copy holds, which includes every write that has been
// answered. It does not wait for the others. An unknown copy is empty.
func (s *Store) Inspect(id uint64, done func(Contents, error)) {
	c := s.copies[id]
	if c == nil || !c.made || c.deleted {
		done(Contents{Damaged: s.vanished[id]}, nil)
		return
	}
	c.withFile(func(err error) {
		if err != nil {
			done(Contents{}, err)
			return
		}
		done(c.index.contents(), nil)
	})
}

// NoteRepair records that a damaged copy is repaired, if it has every batch of a segment with that length. It is called as a write is answered.
// Only [Check] reports that. The copy stays [Contents.Damaged], since it may once have had more.
func (s *Store) NoteRepair(id uint64, length loglet.Offset) {
	c := s.copies[id]
	if c == nil || c.deleted || c.file == nil || !c.index.damaged || c.index.repaired || length == 0 || !c.index.has(length-1) {
		return
	}
	if first := c.index.contents().Stored[0]; first.From == 0 && first.To >= length {
		c.edit(func(x *index) { x.repaired = true })
	}
}

// Space reports how far a copy's file has been written, padding included. An unknown copy takes none.
func (s *Store) Space(id uint64, done func(uint64, error)) {
	c := s.copies[id]
	if c == nil || !c.made || c.deleted {
		done(0, nil)
		return
	}
	c.withFile(func(err error) { done(uint64(c.index.end), err) })
}

// Close saves the sidecars and closes the files. It blocks, and is best called
// once the loop has stopped. What is unanswered stays so.
func (s *Store) Close() {
	if s.closed {
		return
	}
	s.closed = true
	s.buffers.free()
	for _, id := range s.Copies() {
		c := s.copies[id]
		if c.file == nil {
			continue
		}
		// Everything acknowledged is synced already, so no error here loses any of it.
		if c.unsaved && !c.saving && !c.deleted {
			_ = writeSidecar(s.fs, c.identity, c.index)
		}
		_ = c.file.Close()
	}
}

// ensure returns the copy, which need not have a file yet.
func (s *Store) ensure(id uint64, busy bool) *copyFile {
	c := s.copies[id]
	if c == nil {
		c = &copyFile{store: s, identity: identity{id, s.loop.NewID()}, busy: busy}
		s.copies[id] = c
	}
	return c
}

// offload runs work away from the loop and then done on it, unless the store closes.
func (s *Store) offload(work func() error, done func(error)) {
	if s.closed {
		return
	}
	var err error
	s.loop.Offload(func(context.Context) { err = work() }, func() {
		if !s.closed {
			done(err)
		}
	})
}

// block is offload for a task.
func (s *Store) block(t *loop.Task, work func() error) error {
	return t.Wait(func(done func(error)) { s.offload(work, done) })
}

// blockTimed is block for work that is nothing but system calls, by whose time the disk is judged.
func (s *Store) blockTimed(t *loop.Task, work func() error) error {
	return t.Wait(func(done func(error)) {
		watch := s.loop.NewStopwatch()
		s.syscalls[watch] = struct{}{}
		s.offload(func() error { return watch.Time(work) }, func(err error) {
			delete(s.syscalls, watch)
			done(err)
		})
	})
}

// fail records a write or a sync that failed, for [Store.Health].
func (s *Store) fail(c *copyFile, err error) error {
	if errors.Is(err, syscall.ENOSPC) {
		s.space.free = 0 // until it is measured again
		return fmt.Errorf("%w (%w)", ErrFull, err)
	}
	s.failure, s.failedAt = fmt.Errorf("copy %016x: %w", c.id, err), s.loop.Now()
	return s.failure
}
