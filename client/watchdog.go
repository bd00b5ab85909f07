package client

import (
	"context"
	"sync"
	"time"
)

// A watchdog times one stream's waits for a sign of life. When one is late it has the client
// hedge, and when the silence has gone on for far too long it ends the stream with errSilent.
//
// It counts ticks instead of reading the clock, so that a pause of this process,
// however long, counts as one tick and is not blamed on the node.
type watchdog struct {
	conn   *conn
	cancel context.CancelCauseFunc

	mu      sync.Mutex
	timer   *time.Timer
	running bool
	// These count from when the wait began, with what earlier calls waited for the same silence.
	waited, owedAt, hedgeAt, limit time.Duration
	inherited                      time.Duration // that part of waited
	tick                           time.Duration // the one that is running, since tickBegan
	tickBegan                      time.Time
	heard                          uint64 // the connection's count, when last looked at
}

const ticksPerMargin = 4

// start waits for a sign of life that is owed after the given time. It does nothing if the watchdog is running.
func (d *watchdog) start(owedAfter time.Duration, timedOut int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.running {
		return
	}
	ns := d.conn.nodes
	margin, owedAfter := ns.currentMargin(), d.conn.owedAfter(owedAfter)
	d.running, d.heard, d.inherited = true, d.conn.heard.Load(), d.conn.silentFor()
	d.waited, d.owedAt, d.hedgeAt, d.limit = d.inherited, owedAfter, owedAfter+margin, ns.silenceTimeout(timedOut)
	d.schedule(max(owedAfter-d.waited, 0) + margin/ticksPerMargin)
}

func (d *watchdog) schedule(tick time.Duration) {
	d.tick, d.tickBegan = min(tick, max(d.limit-d.waited, time.Millisecond)), time.Now()
	if d.timer == nil {
		d.timer = time.AfterFunc(d.tick, d.onTick)
	} else {
		d.timer.Reset(d.tick)
	}
}

// stop returns how long the node has been silent, or zero if the watchdog was not running.
func (d *watchdog) stop() (silent time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.stopLocked()
}

func (d *watchdog) stopLocked() time.Duration {
	if !d.running {
		return 0
	}
	d.running = false
	d.timer.Stop()
	return d.waited + min(time.Since(d.tickBegan), d.tick)
}

// hear stops the watchdog because a response has come.
func (d *watchdog) hear() {
	d.mu.Lock()
	late := d.stopLocked() - d.inherited - d.owedAt
	d.mu.Unlock()
	d.conn.hear(late)
}

// abandon stops the watchdog at the stream's end, and leaves any silence for the next call to go on from.
func (d *watchdog) abandon() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.conn.wasSilent(d.stopLocked(), d.heard)
}

func (d *watchdog) onTick() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.running || time.Since(d.tickBegan) < d.tick { // The tick is of an earlier wait.
		return
	}
	margin := d.conn.nodes.currentMargin()
	d.waited += d.tick
	if heard := d.conn.heard.Load(); heard != d.heard { // The node has answered another call, so it was alive just now.
		d.heard, d.hedgeAt = heard, max(d.hedgeAt, d.waited+margin)
	}
	switch {
	case d.waited >= d.limit:
		d.cancel(errSilent)
	case d.waited < d.hedgeAt:
		d.schedule(margin / ticksPerMargin)
	default:
		d.conn.hedge(errOvertaken, nil)
		d.schedule(d.waited)
	}
}

// reason is why an attempt failed: what ended its context, or else err.
func reason(attempt context.Context, err error) error {
	if cause := context.Cause(attempt); cause != nil {
		return cause
	}
	return err
}
