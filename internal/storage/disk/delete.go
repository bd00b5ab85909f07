package disk

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/loop"
)

// Delete removes the copy durably. It needs no free space, and may be repeated.
// Unanswered writes fail with [ErrDeleted], as do new ones until it succeeds;
// after that the store has forgotten the copy, and a write would make it anew.
func (s *Store) Delete(id uint64, done func(error)) {
	c := s.copies[id]
	if c == nil {
		done(nil)
		return
	}
	c.deleted, c.refusal = true, ErrDeleted
	c.recent.dropBelow(c.recent.end())
	c.deleting = append(c.deleting, done)
	if len(c.deleting) == 1 {
		s.loop.Go(func(t *loop.Task) {
			err := c.remove(t)
			waiting := c.deleting
			c.deleting = nil
			for _, done := range waiting {
				done(err)
			}
		})
	}
	s.dropTurns(c)
	c.changed.Broadcast()
	c.flush()
}

func (c *copyFile) remove(t *loop.Task) error {
	s := c.store
	for c.users > 0 { // or a late write could land in the file's next life
		c.changed.Wait(t)
	}
	if s.Settled(c.id); c.size > 0 && s.record != nil {
		s.record(t)
	}
	if !c.made && !c.tried {
		delete(s.copies, c.id)
		return nil
	}
	s.deletes.wait(t)
	defer s.deletes.leave()
	file, written, large := c.detach(), c.size > 0, c.size > s.opts.FreeStep
	discard := s.fs.Remove
	if s.kept[c.id] {
		discard, large = s.fs.SetAside, false
	}
	err := s.block(t, func() error {
		if file != nil {
			_ = file.Close() // what it might lose is not wanted
		}
		var err error
		for _, suffix := range []string{tagsSuffix, newTagsSuffix, newSuffix} {
			err = errors.Join(err, ifExists(s.fs.Remove(c.name(suffix))))
		}
		err = errors.Join(err, ifExists(discard(c.name(sidecarSuffix))))
		// A power cut may keep a later change to the directory and lose an earlier one. A sidecar that outlived its
		// file would say that batches were lost, and a restore would then wait for an operator, so it goes first.
		if err == nil && written {
			err = s.fs.SyncDir()
		}
		if err != nil {
			return err
		}
		if large {
			err = s.fs.Rename(c.name(copySuffix), c.name(spareSuffix))
		} else {
			err = discard(c.name(copySuffix))
		}
		if err := ifExists(err); err != nil {
			return err
		}
		return s.fs.SyncDir()
	})
	if err != nil {
		return fmt.Errorf("deleting copy %016x: %w", c.id, err)
	}
	if large {
		// Only a busy copy reuses a file. While there is none, one spare is enough: otherwise
		// a log that retains 4 MiB would leave on the disk all that it had written in SpareFor.
		wanted := len(s.spares.kept) == 0 || s.loop.Since(s.spares.wanted) < s.opts.SpareFor
		s.addSpare(c.name(spareSuffix), c.size, wanted && !c.index.damaged)
	}
	c.resize(0)
	s.measure(t)
	delete(s.copies, c.id)
	return nil
}

// spares are the large files of deleted copies. Writing over one is faster than
// growing a new file, and unlinking one whole would stall every sync on the disk.
type spares struct {
	kept   []*spare // for reuse, oldest first
	doomed []*spare // to be freed

	// wanted is when a busy copy last looked for a spare.
	wanted time.Time

	reaping bool
	changed loop.Signal
}

type spare struct {
	name    string
	size    int64
	expires time.Time
}

const (
	// freePause leaves the disk to the writers between two steps of freeing space.
	freePause = 2 * time.Millisecond
	// hurriedSteps are taken at once, with no pause, when the space is needed.
	hurriedSteps = 16
)

func totalSize(spares []*spare) (bytes int64) {
	for _, f := range spares {
		bytes += f.size
	}
	return bytes
}

// addSpare keeps a file for reuse only if its sectors are thought sound: others may pass for damage in its next life.
func (s *Store) addSpare(name string, size int64, sound bool) {
	f := &spare{name, size, s.loop.Now().Add(s.opts.SpareFor)}
	if sound {
		s.spares.kept = append(s.spares.kept, f)
	} else {
		s.spares.doomed = append(s.spares.doomed, f)
	}
}

// takeSpare returns the largest spare, or nil.
func (s *Store) takeSpare() *spare {
	s.spares.wanted = s.loop.Now()
	if len(s.spares.kept) == 0 {
		return nil
	}
	largest := slices.MaxFunc(s.spares.kept, func(a, b *spare) int { return cmp.Compare(a.size, b.size) })
	s.spares.kept = slices.DeleteFunc(s.spares.kept, func(f *spare) bool { return f == largest })
	return largest
}

// reap frees the spares that are too old or too many, and all when space is short.
func (s *Store) reap() {
	p := &s.spares
	if p.reaping || len(p.kept)+len(p.doomed) == 0 {
		p.changed.Broadcast()
		return
	}
	p.reaping = true
	s.loop.Go(func(t *loop.Task) {
		for !s.closed && len(p.kept)+len(p.doomed) > 0 {
			switch {
			case len(p.kept) > 0 && (s.short() || totalSize(p.kept) > s.opts.SpareBytes || s.loop.Since(p.kept[0].expires) >= 0):
				p.doomed = append(p.doomed, shift(&p.kept))
			case len(p.doomed) > 0:
				s.freeStep(t)
			default:
				p.changed.WaitFor(t, -s.loop.Since(p.kept[0].expires))
			}
		}
		p.reaping = false
	})
}

// freeStep shortens the first doomed file, or removes it.
func (s *Store) freeStep(t *loop.Task) {
	f, step := s.spares.doomed[0], s.opts.FreeStep
	hurry := s.short() || totalSize(s.spares.doomed) > s.space.free/4
	if hurry {
		step *= hurriedSteps
	}
	size := roundDown(max(0, f.size-step))
	err := s.block(t, func() error {
		if size == 0 {
			return s.fs.Remove(f.name)
		}
		file, err := s.fs.Open(f.name)
		if err != nil {
			return err
		}
		return errors.Join(file.Truncate(size), file.Close())
	})
	switch {
	case ifExists(err) != nil:
		t.Sleep(s.opts.SpareFor) // and let the others go first
		s.spares.doomed = append(s.spares.doomed[1:], f)
	case err != nil, size == 0:
		shift(&s.spares.doomed)
	default:
		f.size = size
	}
	s.measure(t)
	if !hurry {
		t.Sleep(freePause)
	}
}
