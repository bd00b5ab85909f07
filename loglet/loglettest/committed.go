package loglettest

import (
	"errors"

	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// proven returns how much of p the store proves to be committed.
func (c *testCase) proven(p loglet.Placement) (commit loglet.Offset) {
	var unsupported error
	c.must(c.away, "Committed", func(t *loop.Task) (err error) {
		if commit, err = loglet.Proven(t, c.away.Store, p); errors.Is(err, errors.ErrUnsupported) {
			unsupported, err = err, nil
		}
		return err
	})
	if unsupported != nil {
		c.fatalf("Committed: %w", unsupported)
	}
	return commit
}

func checkCommittedFilled(c *testCase) {
	const length = 300
	if got := c.proven(c.filled(small(), length)); got > length {
		c.errorf("Committed returned %d for a placement of %d batches", got, length)
	}
}

// checkCommitted appends one batch at a time, so that a later write can carry the news of each
// commit. The appender is then closed from inside a done, and what it had written beyond that
// must not count. The fault is optional.
func checkCommitted(c *testCase, fault Fault) {
	const alone, unproven = 100, 32
	w := c.open(small())
	for range alone {
		w.commit(1)
	}
	c.do(c.home, func() {
		w.onAnswer = w.close
		for range 50 {
			w.appendOne()
		}
	})
	w.awaitCommitted(alone + 1)
	if fault.Inject != nil {
		c.inject(fault, w.p)
	}
	if got := c.proven(w.p); got > alone+1 {
		c.errorf("Committed returned %d, but only %d batches were reported committed", got, alone+1)
	} else if got < alone-unproven {
		c.errorf("Committed returned %d, though %d batches committed one after another", got, alone)
	}
}
