package repair

import (
	"errors"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// Every node runs each log's [chain.Stopwatch] on from the reading that it last saw, so the time
// since then is lost only if the node that trims next has restarted. That node saves the reading
// with each date, and otherwise often enough that a power cut costs little of any age.

const (
	// A stopwatch is saved every saveWhileAgeing while its log's policy waits for some age, and
	// otherwise every saveAtRest, for a policy that may come. None is saved more often than saveAtMost.
	saveAtMost, saveWhileAgeing, saveAtRest = time.Minute, time.Hour, 24 * time.Hour
)

// Elapsed is the present reading of a chain's stopwatch, as far as this node has measured it.
func (k *Repairer) Elapsed(c *chain.Chain) time.Duration {
	if w := k.logStates[k.logs.Get(c.Name)]; w != nil && c.Stopwatch.Started() && sameStopwatch(&w.head, &c.Head) {
		return c.Stopwatch.Elapsed + k.Since(w.stopwatchSeen)
	}
	return c.Stopwatch.Elapsed
}

func sameStopwatch(a, b *chain.Head) bool {
	return a.ID == b.ID && a.Rebuild == b.Rebuild && a.Stopwatch.Equal(b.Stopwatch)
}

var errNoDate = errors.New("no majority of the nodes' clocks agrees")

// date records when a log's segments were sealed. The handover cannot do so itself, because it would
// have to wait for the other nodes' clocks. A log with no policy is dated too, since it may get one.
func (k *Repairer) date(t *loop.Task, w *logState) error {
	open, seen := w.Chain.Open().Number, t.Now()
	t.Sleep(retainEvery) // Meanwhile every node is pinged.
	if w.Deleted || !k.trims(w) {
		return nil
	}
	date := k.peers.DateOf(seen)
	if date.IsZero() {
		return errNoDate
	}
	return k.update(t, w, func(c *chain.Chain) *chain.Change { return c.SetDate(open, date, k.Elapsed(c), k.checkpoint(w, open)) })
}

// saveStopwatches saves those of the logs that this node trims, one at a time.
func (k *Repairer) saveStopwatches(t *loop.Task) {
	for began := t.Now(); ; {
		t.Sleep(saveAtMost)
		for i, w := range k.allLogStates() {
			if t.Breathe(i); w == nil || w.Deleted || !w.Chain.Stopwatch.Started() || w.Chain.Open().Start <= w.Chain.Trim || !k.trims(w) {
				continue
			}
			if head := w.head; t.Since(w.stopwatchSeen) >= saveEvery(w.Chain, t.Since(began)) {
				_ = k.update(t, w, func(c *chain.Chain) *chain.Change { // The next pass tries again.
					if !sameStopwatch(&head, &c.Head) {
						return nil
					}
					return c.Advance(k.Elapsed(c))
				})
			}
		}
	}
}

// saveEvery is how long a chain's stopwatch may go unsaved. A node that has not been up for long
// saves sooner, or nothing would ever age on machines that restart all the time.
func saveEvery(c *chain.Chain, uptime time.Duration) time.Duration {
	every := saveAtRest
	for _, age := range []time.Duration{c.Policy.Retain.Age, c.Policy.Cursors.Age, c.Policy.ArchiveAfter} {
		if age > 0 && c.Young(age, c.Stopwatch.Elapsed) < c.Open().Number {
			every = min(every, age/4, uptime/2, saveWhileAgeing)
		}
	}
	return every
}
