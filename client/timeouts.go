package client

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// These are all the client's timeouts. None is on the path of a failover, which the
// cluster announces: they are for the faults that only this client can see. See [router].
const (
	// silence is how long a node may owe a call a response before the client asks its spare.
	silence = api.Keepalive * 3 / 2
	// grace is how long the silent node still has once the spare has answered.
	grace = 500 * time.Millisecond
	// spareTimeout is how long the spare has to answer, before the client tries other nodes.
	spareTimeout = time.Second
	// If the spare is silent too, it is likelier that the whole cluster is than that both are lost. So in a large
	// fleet the search for a third node begins at a random time within three times the spread, up to this.
	maxSearchSpread = 6 * time.Second
	// stall is when a call gives up on a node that is alive, and does nothing for it.
	stall = 4 * time.Second
	// linger is how long a connection stays open for the answers that it owes, after the client has moved on.
	linger = 100 * time.Millisecond
	// forgiveAfter is how long a node that has failed is not connected to by choice.
	forgiveAfter = 2 * time.Second

	// A connection attempt has this long at first. A node that has answered before is probably only busy, and has longer.
	connectTimeout, reconnectTimeout = 500 * time.Millisecond, 3 * time.Second
	maxConnectTimeout                = 10 * time.Second
	// Of an attempt that has more than longOutage, the machine has only dialTimeout to accept the connection, which its kernel does however busy the node is.
	longOutage, dialTimeout = 5 * time.Second, 2 * time.Second
	// If the node has still not answered such an attempt after overdueAfter, the next node is tried beside it.
	overdueAfter = dialTimeout + connectTimeout
	// maxConnectPause bounds the pause between attempts, but for the spread that the cluster asks for.
	maxConnectPause = time.Second
	// maxSparePause bounds the pause between attempts to get a spare.
	maxSparePause = time.Minute
)

// stretch doubles a timeout for each attempt in a row that has timed out, since it may be too short for this call.
func stretch(timeout time.Duration, timedOut int) time.Duration { return timeout << min(timedOut, 3) }

// jitter draws a time between half of d and all of it.
func jitter(d time.Duration) time.Duration { return d/2 + rand.N(d/2+1) }

// mostlyLate draws a time of up to d, of which only an eighth of the draws are in the first half. A cluster that
// is paused for part of d then wakes to few connections, and a client whose nodes are truly lost waits no longer than d.
func mostlyLate(d time.Duration) time.Duration { return max(rand.N(d+1), rand.N(d+1), rand.N(d+1)) }

// An outage paces connection attempts while no node answers. Each attempt, and the pause
// before it, is in proportion to how long the outage has lasted, so both grow exponentially.
type outage struct {
	began, lastAttempt time.Time
	attempts           int
}

// After so many failed attempts, it is likelier that the whole cluster is down than that each of those nodes is.
const wideAttempts = 3

// wide reports whether every other client of the cluster is probably trying to connect too.
func (o *outage) wide() bool { return o.attempts > wideAttempts }

// begin notes that the client has needed an answer since a time, unless it knows of this outage already.
// An idle client makes no attempt after a failure, and hears no answer that would end its outage. So that is forgotten before it counts as long.
func (o *outage) begin(since time.Time) {
	if o.lastAttempt.IsZero() && time.Since(o.began) > longOutage || !o.lastAttempt.IsZero() && time.Since(o.lastAttempt) > maxConnectTimeout {
		*o = outage{began: since}
	}
}

func (o *outage) end() { *o = outage{} }

// attempt returns the pause before the next attempt, and that attempt's timeout.
//
// When a large fleet connects all at once, its attempts keep the nodes from starting, and then queue
// for their handshakes. An attempt that is given up has wasted its part of one. So they are fewer, and wait longer.
func (o *outage) attempt(leastTimeout, spread time.Duration) (pause, timeout time.Duration) {
	lasted := time.Since(o.began)
	if o.attempts++; !o.lastAttempt.IsZero() {
		pause = jitter(min(time.Millisecond+lasted/2, maxConnectPause+spread)) - time.Since(o.lastAttempt)
	}
	if o.wide() {
		pause = max(pause, rand.N(min(spread/4, 2*maxConnectPause)+1)-time.Since(o.lastAttempt))
		leastTimeout = max(leastTimeout, min(spread, longOutage))
	}
	o.lastAttempt = time.Now().Add(max(pause, 0))
	return pause, min(max(lasted, leastTimeout), maxConnectTimeout)
}

// A writer with fewer than busySends in the last second or two is quiet. Such writers come in
// tens of thousands, so they hold back while the cluster is slow: see [slowAnswer].
const busySends = 20

// activity remembers a writer's count of Sends at the last two turns of a second.
type activity struct {
	turned        time.Time
	before, since uint64
}

func (a *activity) quiet(now time.Time, sends uint64) bool {
	if age := now.Sub(a.turned); age >= time.Second {
		a.turned, a.before, a.since = now, a.since, sends
	}
	return sends-a.before < busySends
}

// A patience is how long a stream waits for a response. Only a whole message counts as hearing from a node, and on a slow link
// a large one takes longer than [silence], at every node alike. So the wait doubles whenever one may have been cut off on its way,
// and halves whenever one comes in half of the time.
type patience struct{ doublings int }

// maxPatience is enough for the largest entry at 100 kbit/s.
const maxPatience = 6

func (p *patience) timeout() time.Duration { return silence << p.doublings }

// ended takes the reason why a stream ended while a large message may have been on its way.
func (p *patience) ended(why error) {
	if errors.Is(why, errSilent) || errors.Is(why, errStalled) {
		p.doublings = min(p.doublings+1, maxPatience)
	}
}

func (p *patience) answered(after time.Duration) {
	if after < p.timeout()/2 {
		p.doublings = max(p.doublings-1, 0)
	}
}
