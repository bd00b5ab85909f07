// Package ring keeps the fourth copy of each batch for the moments until the witnesses cover it.
//
// All of a node's logs share one file, and so one sync. The file is divided into blocks (format.go),
// which are filled one at a time (write.go). A block whose batches have all been forgotten is written
// over, which is faster than growing a file. The file grows only when no such block is at hand, and
// at its limit the ring refuses: it never drops a batch by itself.
//
// Forgetting writes nothing, so a restart may bring back batches that were forgotten (recover.go),
// until they have been written over or erased (erase.go).
// The ring answers for an earlier incarnation only if it can prove that it has lost nothing of that one.
//
// A [Ring] lives on the node's loop and reaches the disk only through a [disk.FS]. Its methods must be
// called on the loop, except [Ring.Close]. A callback may run before its method returns.
package ring

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// ErrFull means that a batch was refused, because the ring has no room for it and cannot grow.
var ErrFull = errors.New("the ring is full")

// Options are a ring's sizes. Zero means the default, which suits production.
type Options struct {
	// BlockBytes is a multiple of 4 KiB, and bounds a batch. A file keeps the size that it was made with.
	BlockBytes int64
	// Blocks is how many the file may grow to, and at most 32.
	Blocks int
	// Reserve is the free space that growth leaves on the disk.
	Reserve int64
}

// SmallOptions make a ring grow, fill and recycle with a few kilobytes.
func SmallOptions() Options { return Options{BlockBytes: 32 << 10, Blocks: 16, Reserve: 64 << 10} }

// A Ring holds batches of any number of copies.
type Ring struct {
	loop        *loop.Loop
	fs          disk.FS
	opts        Options
	incarnation uint64

	file disk.File
	// opened is the file for Close, since the loop may stop before it has heard of it. The loop never touches it.
	opened disk.File
	header
	*index
	loading, loaded bool
	named           bool          // see [Ring.Named]
	waiting         []func(error) // see [Ring.whenLoaded]

	writer
	// readers counts the reads of each block that are under way.
	readers [maxBlocks]int
	// forgotten has a bit for each block that is to be erased, and askedAtErase is what asked was at the last look.
	forgotten    uint32
	askedAtErase uint64
	// traces says where the forgotten copies had records, until a look has found those gone.
	traces map[uint64]trace

	stopwatch *loop.Stopwatch // of the write that is under way
	failure   error           // the last write or sync that failed
	failedAt  time.Time
	refused   uint64
}

// Open returns the ring in fs, for use by an incarnation. It does not block: the file is
// made or scanned in the background, and whatever needs it waits. A failure to do so is each caller's error.
func Open(l *loop.Loop, fs disk.FS, incarnation uint64, o Options) *Ring {
	o = Options{cmp.Or(o.BlockBytes, 4<<20), min(cmp.Or(o.Blocks, maxBlocks), maxBlocks), cmp.Or(o.Reserve, 256<<20)}
	r := &Ring{loop: l, fs: fs, opts: o, incarnation: incarnation, index: newIndex(), traces: map[uint64]trace{}, writer: writer{current: noBlock}}
	r.job.work, r.job.done = r.job.write, r.finishGroup
	r.load()
	return r
}

// Close closes the file. It must be called once the loop has stopped.
func (r *Ring) Close() {
	if r.opened != nil {
		_ = r.opened.Close() // Everything acknowledged is synced.
	}
}

// Cover forgets a copy's batches below an offset, and those that are still to come.
func (r *Ring) Cover(id uint64, below loglet.Offset) {
	if c := r.copies[id]; c != nil && below > c.covered {
		n, _ := c.find(below)
		c.covered = below
		r.drop(c, n)
	}
}

// Forget forgets a copy. A [Ring.Hold] that is answered later makes it anew.
func (r *Ring) Forget(id uint64) {
	if c := r.copies[id]; c != nil {
		r.drop(c, len(c.places))
		r.forgotten |= c.blocks
		r.traces[id] = trace{r.traces[id].blocks | c.blocks, r.generation}
		delete(r.copies, id)
	}
}

// Copies lists, in order, the copies that have not been forgotten. It is empty until the file has been scanned.
func (r *Ring) Copies() []uint64 { return slices.Sorted(maps.Keys(r.copies)) }

// Inspect reports what the ring has of a copy, which includes every batch that has been acknowledged and not forgotten.
// The contents count as damaged unless the ring is sure to have all that it held under that incarnation.
func (r *Ring) Inspect(id, incarnation uint64, done func(disk.Contents, error)) {
	r.whenLoaded(func(err error) {
		var contents disk.Contents
		if c := r.copies[id]; c != nil {
			contents = c.contents()
		}
		done(judged(contents, r.incarnations[:], incarnation), err)
	})
}

func judged(contents disk.Contents, answeredFor []uint64, incarnation uint64) disk.Contents {
	contents.Damaged = contents.Damaged || incarnation == 0 || !slices.Contains(answeredFor, incarnation)
	return contents
}

// An Inventory is all that a ring has, for a restore. The zero value answers for no incarnation.
type Inventory struct {
	Copies       map[uint64]disk.Contents
	Incarnations []uint64
}

// Contents is what [Ring.Inspect] would have reported.
func (i Inventory) Contents(id, incarnation uint64) disk.Contents {
	return judged(i.Copies[id], i.Incarnations, incarnation)
}

// List reports all that the ring has.
func (r *Ring) List(done func(Inventory, error)) {
	r.whenLoaded(func(err error) {
		if err != nil {
			done(Inventory{}, err)
			return
		}
		found := Inventory{map[uint64]disk.Contents{}, slices.Clone(r.incarnations[:])}
		for id, c := range r.copies {
			found.Copies[id] = c.contents()
		}
		done(found, nil)
	})
}

// Usage is how full a ring is.
type Usage struct {
	// Live is the size of the batches that are not forgotten. Size is that of the file, which grows up to Capacity.
	Live, Size, Capacity int64
	// Refused counts the calls of [Ring.Hold] that have failed with [ErrFull].
	Refused uint64
}

// Usage answers from memory.
func (r *Ring) Usage() Usage { return Usage{r.bytes, r.size, r.start(r.opts.Blocks), r.refused} }

// Health says whether a write is stalled or has failed lately, for [disk.Store.Beside]. A full ring is no fault of the disk.
func (r *Ring) Health() (h disk.Health) {
	if r.stopwatch != nil {
		h.Stalled = r.stopwatch.Blocked()
	}
	if r.failure != nil && r.loop.Since(r.failedAt) < disk.FailureMemory {
		h.Err = r.failure
	}
	return h
}

// watch returns the stopwatch for the next write.
func (r *Ring) watch() *loop.Stopwatch {
	r.stopwatch = r.loop.NewStopwatch()
	return r.stopwatch
}

// fail records an error of the disk for [Ring.Health], and returns what callers are told.
func (r *Ring) fail(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w (%w)", ErrFull, err)
	}
	r.failure, r.failedAt = fmt.Errorf("the ring: %w", err), r.loop.Now()
	return r.failure
}

// offload runs work away from the loop, and then done on it.
func (r *Ring) offload(work func() error, done func(error)) {
	var err error
	r.loop.Offload(func(context.Context) { err = work() }, func() { done(err) })
}
