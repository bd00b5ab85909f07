package disk

import "github.com/switchyard-log/switchyard/loop"

// A limiter bounds how much of one kind of work runs at once.
//
// Suppose that a thousand logs keep the disk full. A handover's begin, for which its log has stopped, would wait behind a write of each. And a burst of
// appends to idle logs would hold up the logs that are in steady use. So each rank has a queue of its own, which is first come, first served.
type limiter struct {
	free    int
	waiting [ranks][]func()
	// steadyRun counts the turns of steady work since the last of ordinary work.
	steadyRun int
}

// A rank says which queue of a limiter some work waits in.
type rank int

const (
	// forHandover is for [Store.WriteUrgently], and goes first. Only a few handovers and repairs are under way, so they starve nothing.
	forHandover rank = iota
	// steady is the work of a copy in steady use. It gets steadyTurns for each turn of ordinary work.
	steady
	ordinary
	ranks

	steadyTurns = 3
)

// enter calls f once there is room. Every enter is followed by one leave.
func (g *limiter) enter(f func()) { g.enterAs(ordinary, f) }

// enterAs is enter for work of any rank.
func (g *limiter) enterAs(r rank, f func()) {
	if g.free > 0 {
		g.free--
		f()
	} else {
		g.waiting[r] = append(g.waiting[r], f)
	}
}

// wait is enter for a task.
func (g *limiter) wait(t *loop.Task) { g.waitAs(ordinary, t) }

func (g *limiter) waitAs(r rank, t *loop.Task) {
	_ = t.Wait(func(done func(error)) { g.enterAs(r, func() { done(nil) }) })
}

func (g *limiter) leave() {
	switch {
	case len(g.waiting[forHandover]) > 0:
		shift(&g.waiting[forHandover])()
	case len(g.waiting[steady]) > 0 && (g.steadyRun < steadyTurns || len(g.waiting[ordinary]) == 0):
		g.steadyRun++
		shift(&g.waiting[steady])()
	case len(g.waiting[ordinary]) > 0:
		g.steadyRun = 0
		shift(&g.waiting[ordinary])()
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
