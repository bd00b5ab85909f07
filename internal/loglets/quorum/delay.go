package quorum

import (
	"slices"
	"time"
)

// delayMemory is how long a member's last answer counts. After that a slow member is tried again.
const delayMemory = 500 * time.Millisecond

// A delay is how long one member takes over this node's reads. A machine that
// answers every ping may still have a link that carries half of the log.
type delay struct {
	// out has the times at which the unanswered reads began, oldest first.
	out      []time.Time
	last     time.Duration
	answered time.Time
}

// begin notes a read, and returns the function to call when it has ended.
func (d *delay) begin(now time.Time) (end func(time.Time)) {
	d.out = append(d.out, now)
	return func(then time.Time) {
		i := slices.Index(d.out, now)
		d.out, d.last, d.answered = slices.Delete(d.out, i, i+1), then.Sub(now), then
	}
}

// expected is how long a read that began now would take at least, as far as is known.
func (d *delay) expected(now time.Time) (expected time.Duration) {
	if now.Sub(d.answered) < delayMemory {
		expected = d.last
	}
	if len(d.out) > 0 {
		expected = max(expected, now.Sub(d.out[0]))
	}
	return expected
}

func (q *Loglet) delay(node string) *delay {
	if q.delays[node] == nil {
		q.delays[node] = new(delay)
	}
	return q.delays[node]
}
