package disk

import "time"

// A Meter is what a store tells those who watch it. It is used on the loop.
type Meter struct {
	// OnSync, if set, is told how long each group of writes took to reach the disk.
	OnSync func(took time.Duration)
	// ScrubbedBytes and ScrubbedCopies count what the scrub has read, and has read to the end.
	ScrubbedBytes, ScrubbedCopies uint64
	// Damaged counts the times that a read or the scrub has found damage.
	Damaged uint64
}
