package loop

import (
	"sync"
	"time"
)

// A Stopwatch times one blocking call in offloaded work. It leaves out the wait for a processor
// before the call, and the wait for the loop after it, so a busy node is not mistaken for a slow disk.
type Stopwatch struct {
	driver Driver

	mu           sync.Mutex
	began, ended time.Time
}

// NewStopwatch returns a stopwatch for work that is about to be offloaded.
func (l *Loop) NewStopwatch() *Stopwatch {
	w := &Stopwatch{driver: l.Driver}
	if _, live := l.Driver.(liveDriver); !live {
		w.began = l.Now() // A simulated driver lets the call's time pass first, and then runs the work in an instant.
	}
	return w
}

// Time makes the call. It is for the offloaded work, away from the loop.
func (w *Stopwatch) Time(call func() error) error {
	w.mark(&w.began)
	defer w.mark(&w.ended)
	return call()
}

func (w *Stopwatch) mark(moment *time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if moment.IsZero() {
		*moment = w.driver.Now()
	}
}

// Blocked is how long the call has been running. It is zero before the call begins, and after it returns.
func (w *Stopwatch) Blocked() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.began.IsZero() || !w.ended.IsZero() {
		return 0
	}
	return w.driver.Now().Sub(w.began)
}

// Took is how long the call took, once it has returned.
func (w *Stopwatch) Took() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.ended.Sub(w.began)
}
