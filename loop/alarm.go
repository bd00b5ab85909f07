package loop

import "time"

// An Alarm runs a function once, however often it is asked to before then.
// It lets a sender gather what arrives in one turn of the loop, or within a delay.
// An Alarm must not be copied or overwritten once it has been set.
type Alarm struct {
	_     noCopy
	f     func()
	soon  bool
	timer *Timer
}

// noCopy has go vet report a copy.
type noCopy struct{}

func (*noCopy) Lock()   {}
func (*noCopy) Unlock() {}

// Set has f run after a delay or, if that is zero, after whatever is already due. If the
// alarm is set already, only a delay of zero brings it forward.
//
// A method value is allocated wherever it is written, so a busy caller keeps f in a field.
func (a *Alarm) Set(l *Loop, delay time.Duration, f func()) {
	if a.soon || a.timer.IsSet() && delay > 0 {
		return
	}
	if a.timer == nil {
		a.timer = l.NewTimer(a.ring)
	}
	if a.f, a.soon = f, delay == 0; a.soon {
		a.timer.Stop()
		l.Soon(a.timer.f)
	} else {
		a.timer.Reset(delay)
	}
}

func (a *Alarm) ring() {
	f := a.f
	a.f, a.soon = nil, false
	f()
}
