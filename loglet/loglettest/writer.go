package loglettest

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/loglet"
)

// window is how many appends a streaming writer keeps outstanding.
const window = 16

// A writer drives the appender of one segment from the home node, and checks
// every callback that it gets.
type writer struct {
	c    *testCase
	p    loglet.Placement
	data content

	// The rest belongs to the home node's loop.
	progress
	appender  loglet.Appender
	streaming bool
	appending bool // a call of Append is on the stack
	closed    bool
	onAnswer  func()
}

// Progress counts a writer's appends.
type progress struct {
	sent, answered, committed loglet.Offset
	err                       error // the first
}

// open starts a writer on a new segment.
func (c *testCase) open(data content) *writer { return c.openOn(c.prepare(), data) }

func (c *testCase) openOn(p loglet.Placement, data content) *writer {
	w := &writer{c: c, p: p, data: data}
	c.do(c.home, func() { w.appender = c.home.loglet().Open(p) })
	c.cleanups = append(c.cleanups, func() { c.home.Loop.Post(w.close) })
	return w
}

func (w *writer) close() {
	if w.closed {
		return
	}
	for _, node := range loglet.Failing(w.appender) {
		if !slices.Contains(w.p.Nodes(), node) {
			w.c.errorf("Failing named %q, which is not a member", node)
		}
	}
	w.closed = true
	w.appender.Close()
}

func (w *writer) appendOne() {
	offset := w.sent
	w.sent++
	w.appending = true
	w.appender.Append(w.data(offset), func(err error) { w.answer(offset, err) })
	w.appending = false
}

func (w *writer) answer(offset loglet.Offset, err error) {
	switch {
	case w.closed:
		w.c.errorf("done was called after Close")
	case w.appending:
		w.c.errorf("done was called from inside Append")
	case offset != w.answered:
		w.c.errorf("done was called for offset %d when %d was next", offset, w.answered)
	case err == nil && w.err != nil:
		w.c.errorf("offset %d committed after an earlier append failed with: %w", offset, w.err)
	}
	w.answered++
	if err == nil {
		w.committed = max(w.committed, offset+1)
	} else if w.err == nil {
		w.err = err
	}
	if w.onAnswer != nil {
		w.onAnswer()
	}
	if w.streaming && w.err == nil && !w.closed && !w.appending {
		w.appendOne()
	}
}

// send appends n batches in one step of the loop.
func (w *writer) send(n int) {
	w.c.do(w.c.home, func() {
		for range n {
			w.appendOne()
		}
	})
}

// stream appends without pause until an append fails or the writer settles. It
// returns once n batches have committed.
func (w *writer) stream(n loglet.Offset) {
	w.c.do(w.c.home, func() { w.streaming = true })
	w.send(window)
	w.awaitCommitted(n)
}

// commit appends n batches, waits for them to commit, and returns the segment's length.
func (w *writer) commit(n int) loglet.Offset {
	w.send(n)
	sent := w.look().sent
	w.awaitCommitted(sent)
	return sent
}

func (w *writer) look() (now progress) {
	w.c.do(w.c.home, func() { now = w.progress })
	return now
}

// await returns the progress once it is enough, or the time is up.
func (w *writer) await(limit time.Duration, enough func(progress) bool) progress {
	for began := time.Now(); ; time.Sleep(time.Millisecond) {
		if now := w.look(); enough(now) || time.Since(began) > limit {
			return now
		}
	}
}

func (w *writer) awaitCommitted(n loglet.Offset) {
	now := w.await(testTimeout, func(p progress) bool { return p.committed >= n || p.err != nil })
	if now.committed < n {
		w.c.fatalf("with nothing wrong, only %d of %d appends committed; the error was: %v", now.committed, n, now.err)
	}
}

// linger lets a stream run into a fault, which it need not survive.
func (w *writer) linger() {
	target := w.look().sent + 5*window
	w.await(5*quiet, func(p progress) bool { return p.committed >= target || p.err != nil })
}

// settle tempts the loglet with a few more appends, and returns the progress once
// all are answered. They need never be, so it waits only a little.
func (w *writer) settle() progress {
	w.c.do(w.c.home, func() { w.streaming = false })
	w.send(3)
	return w.await(quiet, func(p progress) bool { return p.answered >= p.sent })
}

// expectSealed checks all that follows from a Seal having returned each of tails.
func (w *writer) expectSealed(tails ...loglet.Offset) {
	c := w.c
	sent := w.look().sent
	if tail := slices.Max(tails); tail > sent {
		c.fatalf("Seal returned the tail %d after only %d appends", tail, sent)
	}
	c.onEach(func(_ int, n Node) { c.expectNotOpen(n, w.p) })
	if committed, tail := w.settle().committed, slices.Min(tails); committed > tail {
		c.errorf("%d appends committed, but Seal returned the tail %d", committed, tail)
	}
	c.expect(w.p, w.data, slices.Max(tails))
}

// expectDeleted checks that nothing commits that is appended after a Delete has returned.
func (w *writer) expectDeleted() {
	if sent := w.look().sent; w.settle().committed > sent {
		w.c.errorf("an append committed after Delete")
	}
	w.c.expectGone(w.p)
}
