// Package silence decides how long to wait for a node before taking it for lost. Nodes use
// it for each other, and the client uses it for nodes, so it imports nothing of theirs.
//
// The timeout is three times the longest that the node has lately taken to answer. So a steady
// node is missed quickly, and one on a busy machine or a lossy link earns a longer timeout,
// usually before it is first suspected. Each use has its own floor, by what a false alarm costs it.
package silence

import "time"

const (
	// Floor is the shortest timeout of a use that has no reason for another.
	Floor = 100 * time.Millisecond
	// Ceiling is the longest timeout that a node can earn.
	Ceiling = 1280 * time.Millisecond
	// Factor is the timeout, as a multiple of the longest recent silence.
	Factor = 3
	// HalfLife is the time after which the longest silence counts half as much.
	HalfLife = 20 * time.Second
)

// An Estimator is what a node's answers have shown of how long it may be silent.
// The zero value has seen no silence. It is not safe for concurrent use.
type Estimator struct {
	longest time.Duration
	since   time.Time
}

// Timeout returns how long a silence to wait for.
func (e *Estimator) Timeout(floor time.Duration) time.Duration {
	return min(max(Factor*e.longest, floor), Ceiling)
}

// Observe takes note of a silence that an answer has ended. One that was far too long was an outage,
// and says nothing of the next. Any other counts for no more than the timeout with this floor.
func (e *Estimator) Observe(silence, floor time.Duration, now time.Time) {
	if now.Sub(e.since) > HalfLife {
		e.longest, e.since = e.longest/2, now
	}
	if silence > e.longest && silence < Factor*e.Timeout(Floor) {
		e.longest, e.since = min(silence, e.Timeout(floor)), now
	}
}
