package disk

import "time"

// A Meter is what a store tells those who watch it. It is used on the loop.
type Meter struct {
	// OnSync, if set, is told how long each group of writes took to reach the disk.
	OnSync func(took time.Duration)
	// OnWrite, if set, is told the same with the size of the group.
	OnWrite func(bytes int64, took time.Duration)
	// ScrubbedBytes and ScrubbedCopies count what the scrub has read, and has read to the end.
	ScrubbedBytes, ScrubbedCopies uint64
	// Damaged counts the times that a read, the scrub or the opening of a copy has found damage.
	Damaged uint64
}
