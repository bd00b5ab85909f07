package loop

import (
	"container/heap"
	"time"
)

// timers keeps a live loop's timers behind a single one of the runtime's. Nearly
// all are the timeouts of calls, and are stopped long before they are due; giving
// each to the runtime would wake a thread for nothing.
type timers struct {
	due   timerHeap
	alarm *time.Timer
	armed time.Time // when the alarm goes off, or zero
}

type timer struct {
	at    time.Time
	f     func()
	index int // in the heap, or -1
}

func (ts *timers) add(delay time.Duration, f func()) (stop func()) {
	t := &timer{at: time.Now().Add(delay), f: f}
	heap.Push(&ts.due, t)
	ts.arm()
	return func() {
		if t.index >= 0 {
			heap.Remove(&ts.due, t.index)
		}
	}
}

func (ts *timers) arm() {
	if len(ts.due) > 0 && (ts.armed.IsZero() || ts.due[0].at.Before(ts.armed)) {
		ts.armed = ts.due[0].at
		ts.alarm.Reset(time.Until(ts.armed))
	}
}

func (ts *timers) fire() {
	for now := time.Now(); len(ts.due) > 0 && !ts.due[0].at.After(now); {
		heap.Pop(&ts.due).(*timer).f()
	}
	ts.armed = time.Time{}
	ts.arm()
}

type timerHeap []*timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].at.Before(h[j].at) }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *timerHeap) Push(x any) {
	x.(*timer).index = len(*h)
	*h = append(*h, x.(*timer))
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h, t.index = nil, (*h)[:last], -1
	return t
}
