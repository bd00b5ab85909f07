package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// timing says how long the client waits for a node. Moving is cheap and always
// safe, so these are a few times what a healthy node needs and no more.
type timing struct {
	silence     time.Duration // for any sign of life; a node gives one every 25 ms
	readSilence time.Duration // the same for a reader, which gets one every 250 ms
	stall       time.Duration // for progress from a node that is alive
	avoid       time.Duration // before going back to a node that failed
}

var defaultTiming = timing{
	silence:     120 * time.Millisecond,
	readSilence: time.Second,
	stall:       2 * time.Second,
	avoid:       5 * time.Second,
}

// patience stretches a wait to suit the network, and doubles it for every few
// attempts that have timed out in a row: one or two silent nodes are frozen,
// but more suggest that the wait is too short.
func (ns *nodes) patience(base time.Duration, timeouts int) time.Duration {
	return max(base, 4*time.Duration(ns.delay.Load())) << min(timeouts/min(len(ns.all), 3), 5)
}

// observe notes how long a node took to give a first sign of life. The estimate
// rises fast and falls slowly.
func (ns *nodes) observe(took time.Duration) {
	delay := ns.delay.Load()
	if step := int64(took) - delay; step > 0 {
		ns.delay.Store(delay + step/2)
	} else {
		ns.delay.Store(delay + step/8)
	}
}

// A writer with fewer than busySends in the last second or two waits patientFactor
// times as long for a silent node, and far longer for the next. Such writers come in tens of thousands, and if
// they all reconnected whenever a node was slow, it would never catch up.
const (
	busySends     = 20
	patientFactor = 8
	maxPatience   = 15 * time.Second
)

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

// A retrier follows the failures of one call since it last made progress.
type retrier struct {
	failures, timeouts, refusals int
	// owes is set if the next attempt needs a token of a [retryBudget], and paid if the last had one.
	owes, paid bool
}

// failed blames the node as far as it deserves, and returns how long to wait
// before the next attempt: nothing while there is another node to try.
func (r *retrier) failed(at *conn, why error) time.Duration {
	refused := errors.Is(api.AsError(why), ErrRefused)
	r.owes = refused || errors.Is(why, errStalled)
	if refused {
		// An overloaded node is likely as good as any, unless it keeps refusing.
		if r.refusals++; r.refusals%3 == 0 {
			at.fail(why)
		}
		return backoff(r.refusals)
	}
	at.fail(why)
	if errors.Is(why, errSilent) || errors.Is(why, errStalled) {
		r.timeouts++
		return 0
	}
	r.failures++
	return backoff(r.failures - len(at.nodes.all) + 1)
}

// longestBackoff is where the series of waits stops growing.
const longestBackoff = 8

// backoff is the nth of a series of waits that grows to about half a second.
func backoff(n int) time.Duration {
	if n <= 0 {
		return 0
	}
	limit := 2 * time.Millisecond << min(n, longestBackoff)
	return limit/2 + rand.N(limit/2)
}

// sleep reports whether ctx outlasted the wait.
func sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// A watchdog ends an attempt with errSilent when it has run for too long. It
// counts ticks instead of reading the clock, so that a pause of this process,
// however long, counts as one tick and is not blamed on the node.
type watchdog struct {
	cancel context.CancelCauseFunc

	mu    sync.Mutex
	timer *time.Timer
	tick  time.Duration // zero while stopped
	ticks int
}

const ticksOfPatience = 4

// start does nothing if the watchdog is running.
func (d *watchdog) start(patience time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.tick != 0 {
		return
	}
	d.tick, d.ticks = patience/ticksOfPatience, 0
	if d.timer == nil {
		d.timer = time.AfterFunc(d.tick, d.onTick)
	} else {
		d.timer.Reset(d.tick)
	}
}

// stop returns how long the watchdog ran, in whole ticks.
func (d *watchdog) stop() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	ran := time.Duration(d.ticks) * d.tick
	if d.tick != 0 {
		d.timer.Stop()
		d.tick = 0
	}
	return ran
}

func (d *watchdog) onTick() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.tick == 0 {
		return
	}
	if d.ticks++; d.ticks < ticksOfPatience {
		d.timer.Reset(d.tick)
		return
	}
	d.cancel(errSilent)
}

// reason is why an attempt failed: what ended its context, or else err.
func reason(attempt context.Context, err error) error {
	if cause := context.Cause(attempt); cause != nil {
		return cause
	}
	return err
}
