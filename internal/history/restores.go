package history

import "time"

// A restore is the time from the loss of the metadata store until the log had been rebuilt.
type restore struct{ Began, Ended time.Duration }

// Restored records that the metadata store was lost, and that the log had been rebuilt by a later time.
func (l *Log) Restored(began, ended time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Restores = append(l.Restores, restore{began, ended})
}

// bindingSegments returns what the calls for the chain showed, less what a restore may undo. Entries
// and tails are promised across a restore as at any time, but two kinds of boundary are not. A chain that
// is being rebuilt may lack its later segments. And the very last boundary of a lost chain is on no disk
// unless the next segment was written to, so the segment before it may turn out to be longer.
func (c *checker) bindingSegments() (binding []segment) {
	for _, s := range c.Segments {
		void := false
		for _, r := range c.Restores {
			switch {
			case s.Began > r.Ended:
			case s.Ended >= r.Began || c.knownBeyond(s.Start) > r.Began:
				void = true
			case s.Sealed && c.knownBeyond(s.End) > r.Began:
				s.Sealed = false
			}
		}
		if !void {
			binding = append(binding, s)
		}
	}
	return binding
}
