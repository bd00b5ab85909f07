package client

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/silence"
)

// These are all the client's timeouts. A node owes a sign of life by a known time (see
// [api.NextHeartbeat]), and the client acts when it is late by more than a margin:
//
//	waiting                              owed after   the client hedges after
//	a follower, or a tail check          20 ms        60 ms
//	a busy writer                        20 ms        60 ms
//	a quiet writer                       60 ms        100 ms
//	a writer that the standby will tell  80 ms        120 ms
//	another query                        80 ms        120 ms
//	anything on a new connection         80 ms        120 ms
//	a quiet writer that reconnects       1 s          the silence timeout
//	the first response of a read         250 ms       290 ms
//
// A hedge leaves a node only for one that answers first (see hedge.go), so a wrong guess is cheap.
type timeouts struct {
	// margin is the least that the margin can be. A [silence.Estimator] raises it on a slow or unsteady network.
	margin time.Duration
	// silence ends a call that has had no sign of life, though no other node has answered either.
	silence time.Duration
	// stall ends a call that has had only signs of life. A node that knows why says so much sooner.
	stall time.Duration
	// retry is how soon a node that has failed is tried again on another's advice, such as that it is the sequencer's.
	retry time.Duration
}

var defaultTimeouts = timeouts{margin: 40 * time.Millisecond, silence: time.Second, stall: 2 * time.Second, retry: 2 * time.Second}

// unhurried is when a sign of life is owed to a call for which an early hedge would gain little.
const unhurried = 4 * api.FirstHeartbeat

// lateness is what the nodes' answers have shown of how late they may be. It is the whole
// client's, since the usual causes are its network and its own process.
type lateness struct {
	mu        sync.Mutex
	estimator silence.Estimator
	earned    atomic.Int64 // the estimator's timeout, for the calls that are on time and take no lock
}

// currentMargin is how late a sign of life may be before the client hedges.
func (ns *nodes) currentMargin() time.Duration {
	return max(ns.margin, time.Duration(ns.lateness.earned.Load()))
}

// observe notes how late a sign of life was, which is zero or less if it was on time.
func (ns *nodes) observe(late time.Duration) {
	l := &ns.lateness
	if late <= 0 && time.Duration(l.earned.Load()) <= ns.margin {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	// The estimator ignores a very long silence as an outage. A client may be that far away, so it counts as a shorter one.
	l.estimator.Observe(min(late, ns.currentMargin()), ns.margin, time.Now())
	l.earned.Store(int64(l.estimator.Timeout(0)))
}

// probeTimeout is how long a node has to answer a health check.
func (ns *nodes) probeTimeout(timedOut int) time.Duration {
	return ns.stretch(unhurried+ns.currentMargin(), timedOut)
}

// silenceTimeout has jitter, so that clients which lost a node together do not reconnect together.
func (ns *nodes) silenceTimeout(timedOut int) time.Duration {
	limit := ns.stretch(max(ns.silence, api.SlowestHeartbeat+2*ns.currentMargin()), timedOut)
	return limit + rand.N(limit/2)
}

// stretch doubles a timeout for every few attempts that have timed out in a row: one or
// two silent nodes are frozen, but more suggest that the timeout is too short.
func (ns *nodes) stretch(timeout time.Duration, timedOut int) time.Duration {
	return timeout << min(timedOut/min(len(ns.all), 3), 4)
}

// A writer with fewer than busySends in the last second or two is quiet. Such writers come in
// tens of thousands, so they ask for their first heartbeat later.
const busySends = 20

// activity remembers a writer's count of Sends at the last two turns of a second.
type activity struct {
	turned        time.Time
	before, since uint64
}

func (a *activity) quiet(sends uint64) bool {
	if age := time.Since(a.turned); age >= time.Second {
		a.turned, a.before, a.since = time.Now(), a.since, sends
	}
	return sends-a.before < busySends
}
