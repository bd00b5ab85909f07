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

// Duty is the percentage of the last second or so for which the loop has had work. It is zero unless the driver has a method Duty.
func (l *Loop) Duty() int {
	if d, ok := l.Driver.(interface{ Duty() int }); ok {
		return d.Duty()
	}
	return 0
}

func (d liveDriver) Duty() int { return int(100 * d.l.duty.average) }

// Worked is how long the loop has run in all, with the time in which it had work and no processor. It must be called on the loop.
func (l *Live) Worked() time.Duration { return l.duty.total }

// A duty is how much of the time a live loop runs. Its times count from the loop's start.
type duty struct {
	// The loop has worked for so long since period, and was last seen to run at seen.
	period, worked, seen time.Duration
	busyUntil, total     time.Duration
	// average is the share of the earlier periods that it worked, each counting less with its age.
	average float64
}

// note takes the time since the last call, in which the loop has either worked or rested.
func (d *duty) note(now time.Duration, worked bool) {
	if worked {
		d.worked, d.total = d.worked+now-d.seen, d.total+now-d.seen
	}
	d.seen = now
	if length := now - d.period; length >= busyPeriod {
		if d.worked > length/100*busyPercent {
			d.busyUntil = now + busyLasts
		}
		d.average += (d.worked.Seconds()/length.Seconds() - d.average) * min(length.Seconds(), 1)
		d.period, d.worked = now, 0
	}
}

func (d *duty) busy() bool { return d.seen < d.busyUntil }
