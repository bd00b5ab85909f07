package disk

import (
	"slices"

	"github.com/switchyard-log/switchyard/loop"
)

// tidy sees to what a copy needs besides its writes: a sidecar that is up to
// date, and a file that is not much longer than its frames. The task ends when
// nothing is left, so an idle copy costs no timer.
func (c *copyFile) tidy() {
	if c.tidying {
		c.changed.Broadcast()
		return
	}
	s := c.store
	c.tidying = true
	s.loop.Go(func(t *loop.Task) {
		for !c.deleted && !s.closed && (c.unsaved || c.hasSlack()) {
			quiet := s.loop.Since(c.written)
			switch {
			case c.unsaved && c.retrying:
				t.Sleep(s.opts.SidecarAfter)
				c.save(t)
			case c.unsaved && (quiet >= s.opts.SidecarAfter || c.sidecarDue()):
				c.save(t)
				c.saveTags(t)
			case c.unsaved:
				c.changed.WaitFor(t, s.opts.SidecarAfter-quiet)
			case quiet < s.opts.SpareFor:
				c.changed.WaitFor(t, s.opts.SpareFor-quiet)
			default:
				c.shrink(t)
				t.Sleep(freePause)
			}
		}
		c.tidying = false
		c.offerToClose()
	})
}

func (c *copyFile) sidecarDue() bool {
	return c.index.end-c.savedEnd >= c.store.opts.SidecarBytes || c.tagsDue()
}

// save brings the sidecar up to date. If that fails the old one is still true,
// but proves nothing of the last write, so it is tried again.
func (c *copyFile) save(t *loop.Task) {
	s := c.store
	s.sidecars.wait(t)
	defer s.sidecars.leave()
	if c.acquire(t) != nil {
		return
	}
	defer c.release()
	if !c.unsaved {
		return
	}
	x := c.index
	x.points = slices.Clone(x.points)
	c.unsaved, c.saving, c.savedEnd = false, true, x.end
	err := s.block(t, func() error { return writeSidecar(s.fs, c.identity, x) })
	if err != nil && !c.retrying {
		_ = s.fail(c, err)
	}
	c.saving, c.retrying = false, err != nil
	if c.retrying {
		c.unsaved = true
		c.tidy()
	}
}

// hasSlack reports whether much of a recycled file is unused. Besides the space,
// it would cost every reopening a search for frames.
func (c *copyFile) hasSlack() bool {
	return c.refusal == nil && c.file != nil && c.size-c.index.end > max(c.store.opts.FreeStep, c.store.opts.ZeroAhead)
}

// shrink gives back one step of slack, in the place of a group.
func (c *copyFile) shrink(t *loop.Task) {
	if c.occupied {
		return
	}
	s := c.store
	c.occupied = true
	c.users++
	file, size := c.file, roundDown(c.size-s.opts.FreeStep)
	if size-c.index.end <= max(s.opts.FreeStep, s.opts.ZeroAhead) {
		size = c.index.end
	}
	if err := s.blockTimed(t, func() error { return file.Truncate(size) }); err != nil {
		c.refuse(err)
	} else {
		c.resize(size)
	}
	c.vacate()
}
