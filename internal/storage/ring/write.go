package ring

import (
	"context"
	"errors"
	"syscall"

	"github.com/switchyard-log/switchyard/internal/flow/fifo"
	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	noBlock = -1
	// maxQueuedBlocks bounds the batches that wait for a disk that has stalled.
	maxQueuedBlocks = 8
	// The file doubles when it grows, within these bounds. So a light load takes little
	// space, few syncs have to write the file's metadata, and no append waits long for zeros.
	minGrowth, maxGrowth = 32 << 10, 1 << 20
)

// A writer has the batches that are not answered, oldest first. Those of the group in flight come first.
type writer struct {
	queue  fifo.Queue[pending]
	queued int64 // the bytes of those
	asked  uint64

	// current is the open block, and generation the last that was given out.
	current    int
	generation generation
	job        job
	busy       bool  // a group is in flight, or is being answered
	failed     error // of an earlier batch of the call that is answered next
}

// A pending batch is a part of one call of [Ring.Hold]. The last of the call has its references and its callback.
type pending struct {
	record
	refs buffer.Refs
	done func(error)
}

// Hold stores batches of a copy at consecutive offsets, with the appender's commit point, and calls done after
// the sync. Offsets may come in any order, but each must always have the same batch. The ring takes references
// of its own to refs. After an error a later call may succeed, and the batches may be held all the same.
//
// Calls are answered in order, except those that are refused at once because too many wait.
func (r *Ring) Hold(id uint64, from loglet.Offset, batches [][]byte, refs buffer.Refs, commit loglet.Offset, done func(error)) {
	if len(batches) == 0 {
		done(errors.New("there is no batch to hold"))
		return
	}
	if r.queued > maxQueuedBlocks*r.opts.BlockBytes {
		r.refused++
		done(ErrFull)
		return
	}
	r.asked++
	for i, batch := range batches {
		p := pending{record: record{copy: id, offset: from + loglet.Offset(i), commit: commit, batch: batch}}
		if i == len(batches)-1 {
			p.refs, p.done = refs.Retain(), done
		}
		r.queue.Push(p)
		r.queued += int64(len(batch))
	}
	if r.loaded {
		r.flush()
	} else if r.queue.Len() == len(batches) {
		r.whenLoaded(r.flushOnceLoaded)
	}
}

func (r *Ring) flushOnceLoaded(err error) {
	if err != nil {
		r.answer(r.queue.Len(), err)
	}
	if r.loaded {
		r.flush()
	} else if r.queue.Len() > 0 {
		r.whenLoaded(r.flushOnceLoaded)
	}
}

// Writes returns a number that changes from when a batch is given to the ring until it is answered.
func (r *Ring) Writes() uint64 {
	if r.queue.Len() > 0 {
		r.asked++
	}
	return r.asked
}

// flush starts on the batches that wait, unless a group is in flight. A group is whatever arrived during the last sync.
func (r *Ring) flush() {
	if r.onTrial() && !r.busy && (r.named || r.queue.Len() > 0) {
		r.endTrial()
	}
	for !r.busy && r.queue.Len() > 0 {
		r.busy = true
		if r.layOut() {
			r.loop.Offload(r.job.work, r.job.done)
			return
		}
		r.answer(1, ErrFull)
		r.busy = false
	}
}

// layOut makes a job of as many of the waiting batches as fit in one block. It reports whether any does.
func (r *Ring) layOut() bool {
	first := sizeOf(groupHeader + recordHeader + int64(len(r.queue.Items()[0].batch)))
	if first > r.blockBytes {
		return false
	}
	if r.current != noBlock {
		b := r.blocks[r.current]
		// Reusing a block is cheaper than growing the file.
		if r.start(r.current)+b.end+first > r.size && r.firstFree() <= r.current || b.end+first > r.blockBytes {
			r.closeBlock()
		}
	}
	j, opening := &r.job, r.current == noBlock
	if opening {
		free := r.firstFree()
		if free == r.opts.Blocks {
			return false
		}
		r.generation++
		r.current, r.blocks[free] = free, extent{generation: r.generation, open: true}
	}
	b := r.blocks[r.current]
	// The first batch of a group is answered only with the last, so a backlog is written in parts.
	used, room := int64(groupHeader), max(first, min(r.blockBytes-b.end, r.blockBytes/2))
	if left := r.size - r.start(r.current) - b.end; left >= first {
		room = min(room, left)
	}
	for _, p := range r.queue.Items() {
		if p.at = used + recordHeader; sizeOf(p.at+int64(len(p.batch))) > room {
			break
		}
		j.records, used = append(j.records, p.record), p.at+int64(len(p.batch))
	}
	j.fs, j.file, j.reserve, j.watch = r.fs, r.file, r.opts.Reserve, r.watch()
	j.stamp, j.position, j.size = stamp{b.generation, b.end}, r.start(r.current)+b.end, sizeOf(used)
	j.fileSize, j.grownSize, j.table = r.size, r.size, nil
	if end := j.position + j.size; end > r.size {
		j.grownSize = min(end+min(max(minGrowth, end), maxGrowth), r.start(r.current+1))
	}
	if opening || j.grownSize > r.size {
		j.table = r.nextTable(j.grownSize)
	}
	return true
}

// firstFree returns the first block that nothing needs, or the number of blocks if there is none.
func (r *Ring) firstFree() (block int) {
	for block < r.opts.Blocks && r.live[block]+r.readers[block] > 0 {
		block++
	}
	return block
}

func (r *Ring) closeBlock() { r.blocks[r.current].open, r.current = false, noBlock }

// nextTable lists the blocks that have no live record as free, so that a restart need not read them.
func (r *Ring) nextTable(size int64) *table {
	t := &table{size: size}
	for i, b := range r.blocks {
		if r.live[i] > 0 || i == r.current {
			t.blocks[i] = b
		}
	}
	return t
}

// A job is a group on its way to the disk. The ring has one, which it uses again and again.
type job struct {
	fs      disk.FS
	file    disk.File
	reserve int64
	watch   *loop.Stopwatch

	records []record
	stamp
	position, size      int64
	fileSize, grownSize int64
	table               *table // nil unless it has changed

	buf []byte
	err error
	// work and done are the methods write and [Ring.finishGroup], bound once.
	work func(context.Context)
	done func()
}

// write runs away from the loop.
func (j *job) write(context.Context) {
	if int64(len(j.buf)) < j.size {
		j.buf = disk.Aligned(max(j.size, 2*int64(len(j.buf))))
	}
	j.encodeGroup(j.buf[:j.size], j.records, j.position)
	j.err = j.watch.Time(func() error {
		if j.grownSize > j.fileSize {
			if err := j.grow(); err != nil {
				return err
			}
		}
		if j.table != nil {
			if _, err := j.file.WriteAt(j.table.encode(), tableAt); err != nil {
				return err
			}
		}
		if _, err := j.file.WriteAt(j.buf[:j.size], j.position); err != nil {
			return err
		}
		return j.file.Sync()
	})
}

// grow lengthens the file with zeros. They are synced before the table promises them.
func (j *job) grow() error {
	if free, err := j.fs.Free(); err != nil {
		return err
	} else if free-(j.grownSize-j.fileSize) < j.reserve {
		return syscall.ENOSPC
	}
	zeros := disk.Aligned(min(j.grownSize-j.fileSize, maxGrowth))
	for at := j.fileSize; at < j.grownSize; at += int64(len(zeros)) {
		if _, err := j.file.WriteAt(zeros[:min(int64(len(zeros)), j.grownSize-at)], at); err != nil {
			return err
		}
	}
	return j.file.Sync()
}

func (r *Ring) finishGroup() {
	j, err := &r.job, r.job.err
	r.stopwatch = nil
	if err == nil {
		r.size, r.blocks[r.current].end = j.grownSize, j.group+j.size
		for _, record := range j.records {
			r.add(r.current, j.group, record)
		}
	} else {
		// Some of the sectors may have been written, so this generation must not write them again.
		r.closeBlock()
		err = r.fail(err)
	}
	n := len(j.records)
	clear(j.records)
	j.records = j.records[:0]
	r.answer(n, err)
	r.busy = false
	r.flush()
}

// answer gives the outcome of the first n batches that wait.
func (r *Ring) answer(n int, err error) {
	for range n {
		p := r.queue.Pop()
		r.queued -= int64(len(p.batch))
		if r.failed == nil {
			r.failed = err
		}
		if p.done == nil {
			continue
		}
		outcome := r.failed
		if r.failed = nil; errors.Is(outcome, ErrFull) {
			r.refused++
		}
		p.refs.Release()
		p.done(outcome)
	}
}
