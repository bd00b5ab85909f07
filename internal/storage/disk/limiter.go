package disk

import "github.com/switchyard-log/switchyard/loop"

// A limiter bounds how much of one kind of work runs at once.
//
// Suppose that thousands of idle logs get an append at once. In one queue, the logs that are in steady use would wait behind
// all of those. So their work has a queue of its own, and the two take turns. Each is first come, first served.
type limiter struct {
	free            int
	waiting, steady []func()
	steadyWasLast   bool
}

// enter calls f once there is room. Every enter is followed by one leave.
func (g *limiter) enter(f func()) { g.enterAs(false, f) }

// enterAs is enter for work that may be of a copy in steady use.
func (g *limiter) enterAs(steady bool, f func()) {
	switch {
	case g.free > 0:
		g.free--
		f()
	case steady:
		g.steady = append(g.steady, f)
	default:
		g.waiting = append(g.waiting, f)
	}
}

// wait is enter for a task.
func (g *limiter) wait(t *loop.Task) { g.waitAs(false, t) }

func (g *limiter) waitAs(steady bool, t *loop.Task) {
	_ = t.Wait(func(done func(error)) { g.enterAs(steady, func() { done(nil) }) })
}

func (g *limiter) leave() {
	g.steadyWasLast = len(g.steady) > 0 && (!g.steadyWasLast || len(g.waiting) == 0)
	switch {
	case g.steadyWasLast:
		shift(&g.steady)()
	case len(g.waiting) > 0:
		shift(&g.waiting)()
	default:
		g.free++
	}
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
