package loop

import "context"

// A goroutine that ends offloaded work often goes on to run the loop, whose calls are deep. A new
// goroutine would copy its stack several times on the way down, so a few are kept for the next work.
const maxIdleWorkers = 8

// A job is offloaded work and what the loop does after it, or else what the loop has put aside.
type job struct {
	work  func(context.Context)
	done  func()
	aside sequel
}

// start gives a job to an idle worker or to a new one, so that no job waits for another.
func (l *Live) start(j job) {
	select {
	case l.jobs <- j:
	default:
		go l.work(j)
	}
}

// work does jobs until enough workers are idle or the loop stops. The zero job is to take over the running of the loop.
func (l *Live) work(j job) {
	for {
		if j.aside != nil {
			j.aside()
		} else if j.work == nil {
			l.drain(-1)
		} else {
			j.work(l.ctx)
			l.offloaded.Done()
			l.Post(j.done)
		}
		if l.idleWorkers.Add(1) > maxIdleWorkers {
			l.idleWorkers.Add(-1)
			return
		}
		select {
		case j = <-l.jobs:
			l.idleWorkers.Add(-1)
		case <-l.ctx.Done():
			return
		}
	}
}

// keepTime posts the timers that are due, until the loop stops.
func (l *Live) keepTime() {
	for fire := l.timers.fire; ; {
		select {
		case <-l.timers.alarm.C:
			l.Post(fire)
		case <-l.ctx.Done():
			return
		}
	}
}
