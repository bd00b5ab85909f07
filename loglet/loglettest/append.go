package loglettest

import (
	"time"

	"github.com/switchyard-log/switchyard/loop"
)

// Two segments take appends side by side, and are read while they are open.
func checkAppendInOrder(c *testCase) {
	writers := []*writer{c.open(small()), c.open(small())}
	for _, burst := range []int{1, 2, 500, 1} {
		for _, w := range writers {
			w.send(burst)
		}
		for _, w := range writers {
			length := w.commit(1)
			c.expect(w.p, w.data, length)
			c.read(c.away, w.p, w.data, length-2, length-1, 1<<20)
		}
	}
}

func checkAppendLargest(c *testCase) {
	w := c.open(largest())
	w.commit(7)
	w.expectSealed(c.seal(c.away, w.p))
}

// An appender is closed with appends outstanding: at once, and from inside a done.
func checkCloseSilences(c *testCase) {
	early, late := c.open(small()), c.open(small())
	c.do(c.home, func() {
		early.appendOne()
		early.close()
		late.onAnswer = late.close
	})
	late.send(50)
	late.awaitCommitted(1)
	time.Sleep(quiet)

	tail := c.seal(c.away, late.p)
	if tail == 0 {
		c.errorf("Close lost a committed batch")
	}
	c.expect(late.p, late.data, tail)
}

func checkDeleteOpen(c *testCase) {
	idle, busy := c.open(small()), c.open(small())
	idle.commit(5)
	busy.stream(100)
	for _, w := range []*writer{idle, busy} {
		c.delete(c.away, w.p)
		w.expectDeleted()
		c.delete(c.home, w.p)
	}

	unopened := c.prepare()
	c.delete(c.away, unopened)
	c.openOn(unopened, small()).expectDeleted()
}

// A node that was slow to prepare a placement does not bring it back.
func checkDeleteBeforePrepare(c *testCase) {
	p := c.place()
	c.delete(c.away, p)
	if c.try(c.home, "Prepare", func(t *loop.Task) error { return c.home.loglet().Prepare(t, p) }) == nil {
		c.openOn(p, small()).expectDeleted()
	}
}

func checkDeleteOpenUnder(c *testCase, fault Fault) {
	w := c.open(small())
	w.commit(20)
	c.deleteUnder(fault, w.p)
	w.expectDeleted()
}
