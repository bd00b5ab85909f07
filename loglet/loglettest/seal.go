package loglettest

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// rounds is how often a check repeats a race.
const rounds = 8

// sealAll seals p from every node at once.
func (c *testCase) sealAll(p loglet.Placement) []loglet.Offset {
	tails := make([]loglet.Offset, len(c.Nodes))
	c.onEach(func(i int, n Node) { tails[i] = c.seal(n, p) })
	return tails
}

// expectNotOpen asks about a sealed segment until the answer is that it is sealed.
func (c *testCase) expectNotOpen(n Node, p loglet.Placement) {
	c.must(n, "CheckOpen of a sealed segment", func(t *loop.Task) error {
		err := n.loglet().CheckOpen(t, p)
		if err == nil {
			c.errorf("CheckOpen succeeded after Seal had returned")
		} else if errors.Is(err, loglet.ErrSealed) {
			return nil
		}
		return err
	})
}

func (c *testCase) expectOpen(p loglet.Placement) {
	c.must(c.home, "CheckOpen of an open segment", func(t *loop.Task) error { return c.home.loglet().CheckOpen(t, p) })
}

// An empty segment is sealed after it is opened, and before.
func checkSealEmpty(c *testCase) {
	w := c.open(small())
	w.expectSealed(c.sealAll(w.p)...)

	p := c.prepare()
	tail := c.seal(c.away, p)
	c.openOn(p, small()).expectSealed(tail)
}

func checkSealIdle(c *testCase) {
	for _, n := range []Node{c.home, c.away} {
		w := c.open(small())
		w.commit(20)
		w.expectSealed(c.seal(n, w.p))
		w.expectSealed(c.sealAll(w.p)...)
	}
}

func checkSealInFlight(c *testCase) {
	for round := range rounds {
		w := c.open(small())
		w.stream(loglet.Offset(round * 20))
		w.expectSealed(c.seal(c.Nodes[round%len(c.Nodes)], w.p))
	}
}

func checkSealRacing(c *testCase) {
	for round := range rounds {
		w := c.open(small())
		w.stream(loglet.Offset(round * 20))
		w.expectSealed(append(c.sealAll(w.p), c.seal(c.away, w.p))...)
	}
}

func checkSealSparesOthers(c *testCase) {
	before, w, after := c.open(small()), c.open(small()), c.open(small())
	c.seal(c.away, w.p)
	c.delete(c.away, w.p)
	for _, w := range []*writer{before, after} {
		c.expectOpen(w.p)
		c.expect(w.p, w.data, w.commit(5))
	}
}

// The appender's node keeps asking while another seals, with no append to tell
// it. Several checks overlap, so that one cannot borrow the answer to an earlier.
func checkCheckOpen(c *testCase) {
	for round := range rounds {
		w := c.open(small())
		w.commit(round)
		c.expectOpen(w.p)

		var (
			sealed atomic.Bool
			askers sync.WaitGroup
		)
		for range 4 {
			askers.Go(func() {
				for !sealed.Load() {
					_ = c.try(c.home, "CheckOpen", func(t *loop.Task) error { return c.home.loglet().CheckOpen(t, w.p) })
				}
				c.expectNotOpen(c.home, w.p)
			})
		}
		askers.Go(func() {
			defer sealed.Store(true)
			c.seal(c.away, w.p)
			c.expectNotOpen(c.home, w.p)
		})
		askers.Wait()
	}
}

// A sealed segment is filled in place, which leaves it sealed, and then moved.
func checkFillSealed(c *testCase) {
	w := c.open(small())
	w.stream(200)
	tail := c.seal(c.away, w.p)
	c.fill(c.away, w.p, tail, c.source(w.data, tail))
	c.expectEveryCopy(w.p, w.data, tail)
	w.expectSealed(tail)

	moved := c.place()
	c.fill(c.away, moved, tail, func(t *loop.Task, from, to loglet.Offset) ([][]byte, error) {
		return c.away.Store.Read(t, w.p, loglet.Range{From: from, To: to, Limit: 64 << 10})
	})
	c.delete(c.away, w.p)
	c.expectEveryCopy(moved, w.data, tail)
}

// The seal happens during the fault. What was away must not reopen the segment,
// all below the tail must survive a second fault, and a fill repairs the first.
func checkSealUnder(c *testCase, fault Fault) {
	w := c.open(small())
	w.stream(100)
	undo := c.inject(fault, w.p)
	w.linger()
	tails := c.sealAll(w.p)
	w.expectSealed(tails...)
	undo()
	w.expectSealed(tails...)

	tail := slices.Max(tails)
	undo = c.inject(fault, w.p)
	c.expect(w.p, w.data, tail)
	undo()
	c.fill(c.away, w.p, tail, c.source(w.data, tail))
	c.expectEveryCopy(w.p, w.data, tail)
}

// The seal meets a part that has missed some appends.
func checkSealAfterReturn(c *testCase, fault Fault) {
	w := c.open(small())
	w.stream(100)
	undo := c.inject(fault, w.p)
	w.linger()
	undo()
	w.expectSealed(c.sealAll(w.p)...)
}

// In an outage every call ends, and a seal that claims success holds.
func checkOutage(c *testCase, outage Fault) {
	w, unprepared := c.open(small()), c.place()
	w.stream(100)
	undo := c.inject(outage, w.p)
	var (
		calls sync.WaitGroup
		tails []loglet.Offset
	)
	calls.Go(func() {
		_ = c.try(c.home, "CheckOpen", func(t *loop.Task) error { return c.home.loglet().CheckOpen(t, w.p) })
	})
	calls.Go(func() {
		_ = c.try(c.home, "Prepare", func(t *loop.Task) error { return c.home.loglet().Prepare(t, unprepared) })
	})
	calls.Go(func() {
		_ = c.try(c.away, "Seal", func(t *loop.Task) error {
			tail, err := c.away.loglet().Seal(t, w.p)
			if err == nil {
				tails = append(tails, tail)
			}
			return err
		})
	})
	calls.Wait()
	undo()
	w.expectSealed(append(tails, c.sealAll(w.p)...)...)
}
