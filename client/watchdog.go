package client

import (
	"context"
	"time"
)

// A watchdog stands for one call while its node owes it a response. If the client leaves
// the node meanwhile, it ends the call. If the node is silent for long, it tells the router.
type watchdog struct {
	conn   *conn
	cancel context.CancelCauseFunc
	// mayIdle is set if the node may have nothing to send but keepalives, so that a short silence says nothing of it.
	mayIdle bool
	// probe, if set, asks the node for a sign of life. See [turn].
	probe func()

	// Guarded by the connection's lock.
	timer   *time.Timer
	alarm   time.Time // when the timer goes off; zero if it will not
	listed  bool      // among the connection's waiting calls
	running bool
	probed  bool // in this wait
	// excused is added to the wait for a probe's response, if this process was itself late in sending the probe.
	excused time.Duration
	// extended is set once the timeout has been lengthened because this process was late.
	extended bool
	began    time.Time // less what earlier calls had waited for the same silence
	timeout  time.Duration
	heard    uint64 // the connection's count, when last looked at
}

// start waits for a response, and suspects the node after a timeout. It does nothing if the watchdog is running.
func (d *watchdog) start(timeout time.Duration) { d.startAt(time.Now(), timeout) }

// startAt is start for a caller that has just read the clock.
func (d *watchdog) startAt(now time.Time, timeout time.Duration) {
	c := d.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.left != nil && c.left != errMoving {
		d.cancel(c.left)
	}
	if d.running {
		return
	}
	if c.waiting == nil {
		c.waiting = map[*watchdog]struct{}{}
	}
	if !d.listed {
		c.waiting[d], d.listed = struct{}{}, true
	}
	d.running, d.began, d.timeout, d.heard = true, now, timeout, c.heard
	d.probed, d.excused, d.extended = false, 0, false
	if !c.silentTo.IsZero() {
		uncounted := max(now.Sub(c.silentTo)-silence/2, 0)
		d.began = c.silentFrom.Add(uncounted)
	}
	if due := d.nextAlarm(); d.alarm.IsZero() || due.Before(d.alarm) {
		d.setAlarm(due)
	}
}

// nextAlarm is when the wait times out, calls for a probe, or brings the connection's turn forward. The connection's lock is held.
func (d *watchdog) nextAlarm() time.Time {
	due := d.began.Add(d.timeout)
	early, ok := d.conn.turn.early(d.began, d.probe != nil)
	switch {
	case !ok || d.mayIdle || !early.Before(due):
		return due
	case d.mayProbe():
		return d.began.Add(early.Sub(d.began) / 2)
	}
	return early.Add(min(d.excused, due.Sub(early)))
}

func (d *watchdog) mayProbe() bool { return d.probe != nil && !d.probed }

// setAlarm sets the timer. The connection's lock is held.
func (d *watchdog) setAlarm(at time.Time) {
	now := time.Now()
	wait := max(at.Sub(now), 0)
	if d.alarm = now.Add(wait); d.timer == nil {
		d.timer = time.AfterFunc(wait, d.expire)
	} else {
		d.timer.Reset(wait)
	}
}

// waited is how long the latest wait has lasted.
func (d *watchdog) waited() time.Duration {
	d.conn.mu.Lock()
	defer d.conn.mu.Unlock()
	return time.Since(d.began)
}

// stop ends the wait. If the node has said nothing, the next call goes on from there, however much later it comes.
// Otherwise a caller whose deadline is shorter than the timeout would never leave a silent node.
// The pause between the calls counts for half of the silence at most, since the node owed nothing then.
func (d *watchdog) stop() {
	c := d.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if d.listed {
		d.timer.Stop()
		delete(c.waiting, d)
	}
	if d.running && c.heard == d.heard {
		c.silentFrom, c.silentTo = d.began, time.Now()
	}
	d.running, d.listed, d.alarm = false, false, time.Time{}
}

// answered ends a wait of a stream that will wait again, and that calls stop when it ends. The timer is
// left to go off and see how things stand then, so that a stream sets it once for each timeout, and not for each request.
func (d *watchdog) answered() {
	d.conn.mu.Lock()
	defer d.conn.mu.Unlock()
	if d.running {
		d.conn.noteWait(d.began)
		d.conn.turn.answered(d.began, d.probed)
	}
	d.running = false
}

func (d *watchdog) expire() {
	c := d.conn
	c.mu.Lock()
	waited, late, alive := time.Since(d.began), max(time.Since(d.alarm), 0), c.heard != d.heard
	// If this process is paused or starved, the response may be waiting to be read, and another connection would only give it more to do.
	if d.running && waited >= d.timeout && late > linger && !d.extended {
		d.extended, d.timeout = true, waited+min(late, silence)
	}
	due := d.running && waited >= d.timeout
	overdue := d.running && !due && !time.Now().Before(d.nextAlarm())
	probe := overdue && d.mayProbe()
	if probe {
		d.probed, d.excused = true, (1+slowFactor)*late
	} else if overdue {
		c.turn = turn{}
	}
	switch {
	case due:
		d.heard = c.heard
		d.setAlarm(time.Now().Add(silence))
	case d.running:
		d.setAlarm(d.nextAlarm())
	default:
		d.alarm = time.Time{}
	}
	stalled := waited >= d.timeout+stall
	c.mu.Unlock()
	switch {
	case probe:
		d.probe()
	case overdue:
		c.router.hurry(c)
	case !due:
	case alive && stalled: // The node answers other calls, so it is this one's connection or its log that is stuck.
		d.cancel(errStalled)
	case alive:
	case c.router == nil:
		d.cancel(errSilent)
	default:
		c.router.suspect(c, errSilent, nil)
	}
}

// reason is why an attempt failed: what ended its context, or else err.
func reason(attempt context.Context, err error) error {
	if cause := context.Cause(attempt); cause != nil {
		return cause
	}
	return err
}
