package chain

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/batch"
)

// A chain that comes from a backup may have gone on after it. Its open segment may
// have been ended anywhere from its last known mark on, and its loglet then holds
// ghosts at positions that a successor gave to other entries. So no seal can say
// where it ends. It is read no further than that mark, and ends only by a forfeit.

// restoredRate is more positions a second than a log can give out.
const restoredRate = 10_000_000

// Restored returns the chain as a restore leaves it, given a mark of its open
// segment that was committed when it was backed up, and how long ago that was.
func (c *Chain) Restored(mark batch.Edge, age time.Duration) *Chain {
	restored, open := *c, *c.Open()
	if open.Restored == nil {
		open.Restored = &mark
	}
	open.Forfeit = nil
	restored.Segments = c.Segments.with(&open)
	restored.LostTo = max(c.LostTo, mark.Position+batch.Position(max(0, age.Seconds())*restoredRate))
	return &restored
}

// Reached notes that a restored log had gone on at p after a gap, so that it next goes on beyond that.
func (c *Chain) Reached(p batch.Position) *Change {
	if c.Open().Restored == nil || p <= c.LostTo {
		return nil
	}
	change := &Change{Head: c.Head}
	change.Head.LostTo = p
	return change
}
