package loop

import (
	"slices"
	"time"
)

// A Signal wakes the tasks that wait for something to change. It remembers
// nothing: check the condition, then wait, in a loop. The zero value is ready.
type Signal struct {
	waiters []*waiter
}

type waiter struct {
	task     *Task
	woken    bool // by a broadcast, and so no longer listed
	timedOut bool
}

// Broadcast wakes every task that is waiting now.
func (s *Signal) Broadcast() {
	for _, w := range s.waiters {
		w.woken = true
		if !w.timedOut {
			w.task.wake()
		}
	}
	clear(s.waiters)
	s.waiters = s.waiters[:0]
}

// Wait waits for the next broadcast.
func (s *Signal) Wait(t *Task) {
	defer s.forget(s.add(t))
	t.park()
}

// WaitFor waits up to d for the next broadcast, and reports whether it came.
func (s *Signal) WaitFor(t *Task, d time.Duration) bool {
	w := s.add(t)
	defer s.forget(w)
	if t.timer == nil {
		t.timer = t.NewTimer(w.timeOut)
	}
	t.timer.Reset(d)
	defer t.timer.Stop()
	t.park()
	return !w.timedOut
}

func (s *Signal) add(t *Task) *waiter {
	t.waiter = waiter{task: t}
	s.waiters = append(s.waiters, &t.waiter)
	return &t.waiter
}

func (w *waiter) timeOut() {
	if !w.woken {
		w.timedOut = true
		w.task.wake()
	}
}

func (s *Signal) forget(w *waiter) {
	if w.woken {
		return
	}
	if i := slices.Index(s.waiters, w); i >= 0 {
		s.waiters = slices.Delete(s.waiters, i, i+1)
	}
}

// A Backoff spaces out retries: each wait is about twice the last, from Min to Max.
type Backoff struct {
	Min, Max time.Duration

	last time.Duration
}

// Next is how long to wait now.
func (b *Backoff) Next(l *Loop) time.Duration {
	b.last = min(max(b.Min, 2*b.last), b.Max)
	return b.last/2 + time.Duration(l.Rand.Int64N(int64(b.last/2)+1))
}

// Wait sleeps before the next attempt.
func (b *Backoff) Wait(t *Task) { t.Sleep(b.Next(t.Loop)) }

// Reset starts again from Min.
func (b *Backoff) Reset() { b.last = 0 }
