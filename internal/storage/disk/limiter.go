package disk

import "github.com/switchyard-log/switchyard/loop"

// A limiter bounds how much of one kind of work runs at once. First come, first served.
type limiter struct {
	free    int
	waiting []func()
}

// enter calls f once there is room. Every enter is followed by one leave.
func (g *limiter) enter(f func()) {
	if g.free == 0 {
		g.waiting = append(g.waiting, f)
		return
	}
	g.free--
	f()
}

// wait is enter for a task.
func (g *limiter) wait(t *loop.Task) {
	_ = t.Wait(func(done func(error)) { g.enter(func() { done(nil) }) })
}

func (g *limiter) leave() {
	if len(g.waiting) == 0 {
		g.free++
		return
	}
	shift(&g.waiting)()
}

// shift removes and returns the head of a queue, leaving no reference behind.
func shift[T any](queue *[]T) T {
	q := *queue
	head := q[0]
	clear(q[:1])
	*queue = q[1:]
	if len(q) == 1 {
		*queue = nil
	}
	return head
}
