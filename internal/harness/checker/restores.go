package checker

import (
	"slices"
	"time"
)

// A restore is the time from the loss of the metadata store until the log had been rebuilt.
type restore struct{ Began, Ended time.Duration }

// Restored records that the metadata store was lost, and that the log had been rebuilt by a later time.
func (l *Log) Restored(began, ended time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Restores = append(l.Restores, restore{began, ended})
}

// GaveUp records that an operator accepted the loss of entries from a position on. Those need not be
// read back. Every other promise holds of them, and every promise holds of the entries before them.
func (l *Log) GaveUp(from uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Losses = append(l.Losses, from)
}

func (c *checker) givenUp(p uint64) bool { return len(c.Losses) > 0 && p >= slices.Min(c.Losses) }

// bindingSegments returns what the calls for the chain showed, other than during a restore: a chain that
// is being rebuilt may lack some segments. A boundary that was shown before is promised across the restore,
// since a chain shows a handover only once the next segment's begin is on a majority of its disks.
func (c *checker) bindingSegments() []segment {
	return slices.DeleteFunc(slices.Clone(c.Segments), func(s segment) bool {
		return slices.ContainsFunc(c.Restores, func(r restore) bool { return s.Ended >= r.Began && s.Began <= r.Ended })
	})
}
