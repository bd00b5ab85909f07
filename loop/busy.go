package loop

import "time"

// A loop is busy for busyLasts after it has run for over busyPercent of a busyPeriod. That counts the time in which
// it had work and no processor. The verdict outlasts its cause, because whoever acts on it takes work off the loop.
const (
	busyPeriod  = 40 * time.Millisecond
	busyPercent = 75
	busyLasts   = time.Second
)

// Busy reports whether the loop has lately had little rest. Work then queues for it, so whatever it times
// takes milliseconds longer, and by a varying amount. A loop is never busy unless its driver has a method Busy.
func (l *Loop) Busy() bool {
	d, ok := l.Driver.(interface{ Busy() bool })
	return ok && d.Busy()
}

func (d liveDriver) Busy() bool { return d.l.duty.busy() }

// A duty is how much of the time a live loop runs. Its times count from the loop's start.
type duty struct {
	// The loop has worked for so long since period, and was last seen to run at seen.
	period, worked, seen time.Duration
	busyUntil            time.Duration
}

// note takes the time since the last call, in which the loop has either worked or rested.
func (d *duty) note(now time.Duration, worked bool) {
	if worked {
		d.worked += now - d.seen
	}
	d.seen = now
	if length := now - d.period; length >= busyPeriod {
		if d.worked > length/100*busyPercent {
			d.busyUntil = now + busyLasts
		}
		d.period, d.worked = now, 0
	}
}

func (d *duty) busy() bool { return d.seen < d.busyUntil }
