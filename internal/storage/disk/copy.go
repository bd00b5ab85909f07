package disk

import (
	"container/list"
	"errors"
	"fmt"
	"time"

	"github.com/switchyard-log/switchyard/internal/storage/tagindex"
	"github.com/switchyard-log/switchyard/loop"
)

// A copyFile is one copy. It is small while its file is closed.
type copyFile struct {
	store *Store
	identity
	busy    bool  // wants a recycled file
	made    bool  // has a file, or had one
	tried   bool  // to make one, which may have left a file even if it failed
	size    int64 // of the file, which may reach beyond the index's end
	deleted bool  // Delete has been called

	refusal   error // why it takes no writes for now
	refusedAt time.Time
	synced    time.Time // when its last group was

	// While the file is open.
	file   File
	index  index
	lru    *list.Element // in [Store.idle], or nil
	listed time.Time     // when it last went to the back of that list

	opening []func(error) // waiting for the file
	users   int           // operations that need the file to stay as it is
	changed loop.Signal   // users fell to zero, or there is something to tidy

	writer
	recent recent
	tags   tagindex.Builder // of the batches that the file of tags does not have yet

	tidying  bool
	unsaved  bool // the sidecar is behind the index
	saving   bool
	retrying bool // the last attempt to save it failed
	savedEnd int64
	written  time.Time // or opened

	deleting []func(error)
}

// steadyFor is how long a copy counts as in steady use after a write.
const steadyFor = 10 * time.Second

// rank is that of the copy's next write, or of opening its file.
func (c *copyFile) rank() rank {
	switch {
	case c.settled < c.queue.Len() && c.queue.Items()[c.settled].urgent:
		return forHandover
	case c.store.loop.Since(c.synced) < steadyFor:
		return steady
	}
	return ordinary
}

// withFile opens the file if need be and calls f, during which it stays open.
func (c *copyFile) withFile(f func(error)) {
	s := c.store
	if c.file != nil {
		if c.lru != nil {
			s.idle.MoveToBack(c.lru)
			c.listed = s.loop.Now()
		}
		f(nil)
		return
	}
	c.opening = append(c.opening, f)
	if len(c.opening) > 1 {
		return
	}
	c.users++
	s.loop.Go(func(t *loop.Task) {
		var err error
		if c.made {
			err = c.load(t)
		} else {
			err = c.create(t)
		}
		waiting := c.opening
		c.opening = nil
		for _, f := range waiting {
			if c.deleted {
				err = ErrDeleted
			}
			f(err)
		}
		c.release()
	})
}

// acquire waits for the file. Unless it fails, the caller must release the copy.
func (c *copyFile) acquire(t *loop.Task) error {
	if c.deleted {
		return ErrDeleted
	}
	c.users++
	err := t.Wait(c.withFile)
	if err != nil {
		c.release()
	}
	return err
}

func (c *copyFile) release() {
	c.users--
	if c.users == 0 && c.deleted {
		c.changed.Broadcast()
	}
	c.offerToClose()
}

// create makes the file, and syncs the directory so that it cannot vanish.
func (c *copyFile) create(t *loop.Task) error {
	s := c.store
	s.creates.wait(t)
	defer s.creates.leave()
	if c.deleted {
		return ErrDeleted
	}
	c.tried = true
	var (
		reuse *spare
		file  File
		size  int64
	)
	if c.busy {
		reuse = s.takeSpare()
	}
	err := s.blockTimed(t, func() (err error) {
		if reuse != nil {
			if err := s.fs.Rename(reuse.name, c.name(copySuffix)); err != nil {
				return err
			}
			size, reuse = reuse.size, nil
		}
		if file, err = s.fs.Create(c.name(copySuffix)); err != nil {
			return err
		}
		if err := s.fs.SyncDir(); err != nil {
			return errors.Join(err, file.Close())
		}
		return nil
	})
	c.resize(size)
	if reuse != nil {
		s.addSpare(reuse.name, reuse.size, true)
		s.reap()
	}
	if err != nil {
		c.refuse(err)
		return c.refusal
	}
	c.made = true
	c.adopt(file, index{damaged: s.vanished[c.id]}, s.vanished[c.id])
	return nil
}

// load opens the file and recovers its index.
func (c *copyFile) load(t *loop.Task) error {
	s := c.store
	// A long search takes memory, so few run at once. But an idle log's file has little or nothing beyond its
	// sidecar, and the appends or the seals of thousands of such logs may be waiting, with their timeouts running.
	// Only such a short one says anything of the disk's health by the time that it takes.
	queue, block := &s.loads, s.block
	if c.size-c.savedEnd <= scanBytes {
		queue, block = &s.reopens, s.blockTimed
	}
	queue.waitAs(c.rank(), t)
	defer queue.leave()
	if c.deleted {
		return ErrDeleted
	}
	var r *recovery
	synced := c.index.end
	err := block(t, func() (err error) {
		r, err = recoverFile(s.fs, c.identity, synced, s.opts.FrameBytes)
		return err
	})
	if err != nil {
		return fmt.Errorf("opening copy %016x: %w", c.id, err)
	}
	c.resize(r.size)
	if r.found && !c.index.damaged {
		s.Meter.Damaged++
	}
	r.index.damaged = r.index.damaged || c.index.damaged
	c.adopt(r.file, r.index, r.changed)
	return nil
}

func (c *copyFile) adopt(file File, x index, unsaved bool) {
	s := c.store
	c.file = file
	s.open++
	c.index, c.unsaved, c.savedEnd = x, unsaved, x.end
	s.points += len(x.points)
	c.written = s.loop.Now()
	c.tidy()
}

// edit changes the index, which leaves the sidecar behind.
func (c *copyFile) edit(change func(*index)) {
	before := len(c.index.points)
	change(&c.index)
	c.store.points += len(c.index.points) - before
	if !c.unsaved || c.sidecarDue() {
		c.unsaved = true
		c.tidy()
	}
}

func (c *copyFile) resize(size int64) {
	c.store.space.used += size - c.size
	c.size = size
}

// detach gives up the file, for the caller to close. The copy remembers its end and
// any damage itself, in case the sidecar is lost.
func (c *copyFile) detach() File {
	file := c.file
	if file != nil {
		c.unlist()
		c.takeTags()
		c.store.open--
		c.store.points -= len(c.index.points)
		c.file, c.index = nil, index{end: c.index.end, damaged: c.index.damaged}
	}
	return file
}

// refuse takes note of a write or a sync that failed.
func (c *copyFile) refuse(err error) {
	c.refusal, c.refusedAt = c.store.fail(c, err), c.store.loop.Now()
}

// forgetFailure lets a copy take writes again, some time after one has failed: a seal may need it, and the disk may only have
// been full. It closes the file, so that the next write recovers it, which trusts nothing beyond the last sync that succeeded.
func (c *copyFile) forgetFailure() {
	s := c.store
	if c.refusal == nil || c.deleted || c.users > 0 || c.unsaved || c.queue.Len() > 0 || s.loop.Since(c.refusedAt) < FailureMemory {
		return
	}
	if file := c.detach(); file != nil {
		s.offload(file.Close, func(error) {})
	}
	c.refusal = nil
}

// maxPoints bounds the indexes of files that are not in use: 24 MiB, for 128 GiB of batches.
const maxPoints = 512 << 10

// offerToClose lists the copy as idle if it is, and closes the least recently used idle files while too many are open.
// A listed copy that has come into use again is only taken off the list, so no call passes over the same copy twice.
func (c *copyFile) offerToClose() {
	s := c.store
	if c.lru == nil && c.isIdle() {
		c.lru, c.listed = s.idle.PushBack(c), s.loop.Now()
	}
	if s.open > keptFiles && s.idle.Len() > 0 && !s.closing.Running() {
		s.closing = s.loop.Go(s.closeUnused)
	}
	for s.idle.Len() > 0 && (s.open > s.opts.OpenFiles || s.points > maxPoints) {
		oldest := s.idle.Front().Value.(*copyFile)
		oldest.unlist()
		if oldest.isIdle() {
			s.offload(oldest.detach().Close, func(error) {})
		}
	}
}

func (c *copyFile) isIdle() bool { return c.file != nil && c.users == 0 && !c.tidying && !c.deleted }

func (c *copyFile) unlist() {
	if c.lru != nil {
		c.store.idle.Remove(c.lru)
		c.lru = nil
	}
}
