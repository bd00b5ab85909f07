package loglettest

import (
	"slices"

	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// extent returns what a [loglet.Lister] says that p holds, which is nothing if it does not list p.
func (c *testCase) extent(lister loglet.Lister, p loglet.Placement) (extent loglet.Extent) {
	c.must(c.away, "List", func(t *loop.Task) error {
		locations := lister.Locations()
		if p.Location != "" {
			locations = []string{p.Location}
		}
		for _, location := range locations {
			all, err := lister.List(t, location)
			if i := slices.IndexFunc(all, func(listed loglet.Placement) bool { return listed.ID == p.ID }); i >= 0 && err == nil {
				extent, err = lister.Inspect(t, all[i])
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return extent
}

func checkListFilled(c *testCase) {
	lister, ok := c.away.Store.(loglet.Lister)
	if !ok {
		return
	}
	const length = 300
	p, deleted := c.filled(small(), length), c.filled(small(), length)
	c.delete(c.home, deleted)
	if got := c.extent(lister, p); got.Tail != length || got.Commit > length {
		c.errorf("a placement of %d batches is listed with %+v", length, got)
	}
	if got := c.extent(lister, deleted); got.Tail != 0 {
		c.errorf("a deleted placement is listed with %+v", got)
	}
}

// An appender is closed from inside a done. What it had written beyond that may be cut off by the chain.
func checkListOpen(c *testCase) {
	lister, ok := c.away.Store.(loglet.Lister)
	if !ok {
		return
	}
	w := c.open(small())
	reported := w.commit(20) + 1
	c.do(c.home, func() {
		w.onAnswer = w.close
		for range 50 {
			w.appendOne()
		}
	})
	w.awaitCommitted(reported)
	tail := c.seal(c.away, w.p)
	if got := c.extent(lister, w.p); got.Tail < tail || got.Commit > reported {
		c.errorf("a segment that was sealed at %d, with %d batches reported committed, is listed with %+v", tail, reported, got)
	}
}
