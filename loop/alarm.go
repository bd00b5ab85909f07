package loop

import "time"

// An Alarm runs a function once, however often it is asked to before then.
// It lets a sender gather what arrives in one turn of the loop, or within a delay.
type Alarm struct {
	soon bool
	stop func() // of the timer, while that is set
}

// Set has f run after a delay or, if that is zero, after whatever is already due. If the
// alarm is set already, only a delay of zero brings it forward.
func (a *Alarm) Set(l *Loop, delay time.Duration, f func()) {
	if a.soon || a.stop != nil && delay > 0 {
		return
	} else if a.stop != nil {
		a.stop()
	}
	ring := func() {
		*a = Alarm{}
		f()
	}
	*a = (Alarm{soon: delay == 0})
	if a.soon {
		l.Soon(ring)
	} else {
		a.stop = l.After(delay, ring)
	}
}
