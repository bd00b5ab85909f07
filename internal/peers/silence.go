package peers

import "time"

// A node is down when it has left a ping unanswered for its timeout, which is three times the
// longest that it has lately taken to answer. So a steady node is missed quickly, and one on a
// busy machine or a lossy link earns a longer timeout, usually before it is first suspected.
//
// Silence is counted in ticks, not read off the clock, so that a node which
// was itself paused does not wake up to suspect everyone.
const (
	tick       = 20 * time.Millisecond
	minTimeout = 100 * time.Millisecond
	// A standby watches a busy sequencer closely. A false alarm costs that log about as much as the silence did.
	closeTick       = 2 * time.Millisecond
	minCloseTimeout = 8 * time.Millisecond

	maxTimeout    = 1280 * time.Millisecond
	timeoutFactor = 3
	// The longest silence counts half as much after each halfLife.
	halfLife = 20 * time.Second
)

// An estimator is what a node's answers have shown of how long it may be silent.
type estimator struct {
	longest time.Duration
	since   time.Time
}

func (e *estimator) timeout(floor time.Duration) time.Duration {
	return min(max(timeoutFactor*e.longest, floor), maxTimeout)
}

// observe takes note of a silence that an answer has ended. One that was far too long was an outage,
// and says nothing of the next. Any other counts for no more than the timeout with this floor.
func (e *estimator) observe(silence, floor time.Duration, now time.Time) {
	if now.Sub(e.since) > halfLife {
		e.longest, e.since = e.longest/2, now
	}
	if silence > e.longest && silence < timeoutFactor*e.timeout(minTimeout) {
		e.longest, e.since = min(silence, e.timeout(floor)), now
	}
}
