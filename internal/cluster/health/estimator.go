package health

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
)

// A node is given three times the longest that it has lately been late by. So a steady node is missed quickly,
// and one on a busy machine or a lossy link earns a longer timeout, usually before it is first suspected.
const (
	// minTimeout is the shortest silence after which a link is down, and maxTimeout the longest that a node can earn.
	minTimeout    = timeouts.Silence
	maxTimeout    = 1280 * time.Millisecond
	timeoutFactor = 3
	// halfLife is the time after which the longest delay counts half as much.
	halfLife = 20 * time.Second
)

// An estimator is what a node's frames have shown of how late it may be. The zero value has seen no delay.
type estimator struct {
	longest time.Duration
	since   time.Time
}

// timeout returns how long a delay to wait for. Each use has its own floor, by what a false alarm costs it.
func (e *estimator) timeout(floor time.Duration) time.Duration {
	return min(max(timeoutFactor*e.longest, floor), maxTimeout)
}

// observe takes note of a delay that a frame has ended. One that was far too long was an outage,
// and says nothing of the next. Any other counts for no more than would have brought the link down.
func (e *estimator) observe(late time.Duration, now time.Time) {
	if now.Sub(e.since) > halfLife {
		e.longest, e.since = e.longest/2, now
	}
	if limit := e.timeout(minTimeout); late > e.longest && late < timeoutFactor*limit {
		e.longest, e.since = min(late, limit), now
	}
}
