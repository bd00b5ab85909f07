package loop

import (
	"container/heap"
	"time"
)

// A Timer runs one function after a delay, as often as it is set. On a live loop, setting it allocates nothing.
type Timer struct {
	loop *Loop
	f    func()

	// A live loop keeps the timer in its heap.
	at    time.Duration
	index int // in the heap, plus one
	// Any other driver gives a function that stops it.
	stop func()
}

// NewTimer returns a timer for f that is not set.
func (l *Loop) NewTimer(f func()) *Timer { return &Timer{loop: l, f: f} }

// Reset has the function run once d has passed, and not at the time for which the timer was set before.
func (t *Timer) Reset(d time.Duration) {
	t.Stop()
	if live, ok := t.loop.Driver.(liveDriver); ok {
		live.l.timers.add(t, d)
		return
	}
	t.stop = t.loop.After(d, func() {
		t.stop = nil
		t.f()
	})
}

// Stop keeps the function from running. It does nothing to a timer that is nil or not set.
func (t *Timer) Stop() {
	switch {
	case !t.IsSet():
	case t.stop != nil:
		t.stop()
		t.stop = nil
	default:
		heap.Remove(&t.loop.Driver.(liveDriver).l.timers.due, t.index-1)
	}
}

// IsSet reports whether the function is yet to run.
func (t *Timer) IsSet() bool { return t != nil && (t.index > 0 || t.stop != nil) }

// timers keeps a live loop's timers behind a single one of the runtime's. Nearly
// all are the timeouts of calls, and are stopped long before they are due; giving
// each to the runtime would wake a thread for nothing.
type timers struct {
	due   timerHeap
	alarm *time.Timer
	// Times count from began, which needs only the monotonic clock.
	began time.Time
	// armed is when the alarm goes off, or never.
	armed time.Duration
}

const never = time.Duration(1<<63 - 1)

func (ts *timers) add(t *Timer, delay time.Duration) {
	now := time.Since(ts.began)
	t.at = now + min(delay, never-now)
	heap.Push(&ts.due, t)
	ts.arm()
}

func (ts *timers) arm() {
	if len(ts.due) > 0 && ts.due[0].at < ts.armed {
		ts.armed = ts.due[0].at
		ts.alarm.Reset(ts.armed - time.Since(ts.began))
	}
}

func (ts *timers) fire() {
	for now := time.Since(ts.began); len(ts.due) > 0 && ts.due[0].at <= now; {
		heap.Pop(&ts.due).(*Timer).f()
	}
	ts.armed = never
	ts.arm()
}

type timerHeap []*Timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].at < h[j].at }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i+1, j+1
}

func (h *timerHeap) Push(x any) {
	*h = append(*h, x.(*Timer))
	x.(*Timer).index = len(*h)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h, t.index = nil, (*h)[:last], 0
	return t
}
