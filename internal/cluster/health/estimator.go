package health

import (
	"slices"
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

// When a node is lost, and when it returns, the others work off a backlog and take in its clients. On a busy cluster
// they are then late by up to a quarter of a second. To remember that for as long as any other delay would have
// the next loss go unnoticed for half a second, long after they are calm. So what a recovery adds is soon forgotten.
const (
	recoveryLasts    = 15 * time.Second
	recoveryHalfLife = 2 * time.Second
	// A delay of up to ordinaryDelay is remembered as usual, since a busy node has those at any time.
	ordinaryDelay = minTimeout / 4
)

// An estimator is what a node's frames have shown of how late it may be. The zero value has seen no delay.
type estimator struct{ lasting, inRecovery peak }

// A peak is the longest of some delays, and when it was seen or last halved.
type peak struct {
	longest time.Duration
	since   time.Time
}

func (p *peak) fade(now time.Time, halfLife time.Duration) {
	if now.Sub(p.since) > halfLife {
		*p = peak{p.longest / 2, now}
	}
}

func (p *peak) raise(late time.Duration, now time.Time) {
	if late >= p.longest {
		*p = peak{late, now}
	}
}

// timeout returns how long a delay to wait for. Each use has its own floor, by what a false alarm costs it.
func (e *estimator) timeout(floor time.Duration) time.Duration {
	return min(max(timeoutFactor*max(e.lasting.longest, e.inRecovery.longest), floor), maxTimeout)
}

// observe takes note of a delay that a frame has ended. One that was far too long was an outage,
// and says nothing of the next. Any other counts for no more than would have brought the link down.
func (e *estimator) observe(late time.Duration, now time.Time, recovering bool) {
	e.lasting.fade(now, halfLife)
	e.inRecovery.fade(now, recoveryHalfLife)
	limit := e.timeout(minTimeout)
	if late >= timeoutFactor*limit {
		return
	}
	if late = min(late, limit); recovering {
		e.inRecovery.raise(late, now)
		late = min(late, max(e.lasting.longest, ordinaryDelay))
	}
	e.lasting.raise(late, now)
}

// recovering reports whether a node other than p has lately gone down, or any has come back from more than a hiccup.
// A hiccup must not count once it is over, or nodes that all have them would never earn a longer timeout.
func (t *Table) recovering(p *Peer, now time.Time) bool {
	return now.Before(t.recoveredAt) || slices.ContainsFunc(t.peers, func(other *Peer) bool {
		return other.Down && other != p && other.Incarnation != 0 && now.Sub(other.Since) < recoveryLasts
	})
}
