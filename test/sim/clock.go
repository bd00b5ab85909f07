package sim

import (
	"container/heap"
	"time"
)

// A clock runs events in order of time, and of scheduling among equal times.
type clock struct {
	now       time.Duration
	scheduled uint64
	agenda    agenda
}

type event struct {
	at    time.Duration
	order uint64
	index int // in the agenda, or -1
	run   func()
}

func (c *clock) after(d time.Duration, f func()) *event {
	c.scheduled++
	e := &event{at: c.now + max(d, 0), order: c.scheduled, run: f}
	heap.Push(&c.agenda, e)
	return e
}

func (c *clock) cancel(e *event) {
	if e.index >= 0 {
		heap.Remove(&c.agenda, e.index)
	}
}

// step runs the next event. No two share an instant, so a history knows their order.
func (c *clock) step() {
	e := heap.Pop(&c.agenda).(*event)
	c.now = max(c.now+1, e.at)
	e.run()
}

type agenda []*event

func (a agenda) Len() int { return len(a) }

func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].order < a[j].order
}

func (a agenda) Swap(i, j int) {
	a[i], a[j] = a[j], a[i]
	a[i].index, a[j].index = i, j
}

func (a *agenda) Push(x any) {
	e := x.(*event)
	e.index, *a = len(*a), append(*a, e)
}

func (a *agenda) Pop() any {
	last := len(*a) - 1
	e := (*a)[last]
	e.index, *a = -1, (*a)[:last]
	return e
}
