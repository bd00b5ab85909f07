package loglettest

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// filled returns a new placement that holds data.
func (c *testCase) filled(data content, length loglet.Offset) loglet.Placement {
	p := c.place()
	c.fill(c.home, p, length, c.source(data, length))
	return p
}

func checkPlace(c *testCase) {
	candidates := c.request().Candidates
	ids, copies := make(map[uint64]bool), make(map[loglet.Member]bool)
	for range 10 {
		p := c.place()
		if ids[p.ID] {
			c.errorf("Place used the ID %d twice", p.ID)
		}
		ids[p.ID] = true
		for _, m := range p.AllMembers() {
			if !slices.ContainsFunc(candidates, func(o loglet.Member) bool { return o.Node == m.Node && o.Disk == m.Disk }) {
				c.errorf("Place chose %+v, which is not a candidate", m)
			}
			if copies[m] {
				c.errorf("Place used the copy %+v twice", m)
			}
			copies[m] = true
		}
	}
}

func checkReadLimits(c *testCase) {
	const length = 600
	data := small()
	p := c.filled(data, length)
	for _, from := range []loglet.Offset{0, 1, 15, 255, 256, length - 1} {
		for _, to := range []loglet.Offset{from + 1, min(from+10, length), length} {
			for _, limit := range []int{1, 100, 101, 5000, 1 << 30} {
				c.read(c.away, p, data, from, to, limit)
			}
		}
	}
}

// Offsets come from chains and from other nodes, and a salvage asks for all that there is.
// So a range may be empty, or lie near where an offset or an int overflows.
func checkReadAbsurdRanges(c *testCase) {
	const length = 10
	data := small()
	p := c.filled(data, length)
	offsets := []loglet.Offset{0, 3, length, math.MaxInt64 - 1, math.MaxInt64, 1 << 63, 1<<63 + 1, math.MaxUint64 - 1, math.MaxUint64}
	for _, from := range offsets {
		for _, to := range offsets {
			for _, limit := range []int{0, 1 << 20, math.MaxInt} {
				var batches [][]byte
				err := c.try(c.away, "Read", func(t *loop.Task) (err error) {
					batches, err = c.away.Store.Read(t, p, loglet.Range{From: from, To: to, Limit: limit})
					return err
				})
				if err != nil && from < min(to, length) {
					c.fatalf("Read of [%d, %d) failed, though the segment has %d batches: %v", from, to, length, err)
				} else if err != nil {
					continue
				}
				if len(batches) == 0 || from >= to || from >= length || loglet.Offset(len(batches)) > min(to, length)-from {
					c.fatalf("Read of [%d, %d) returned %d batches, of a segment that has %d", from, to, len(batches), length)
				}
				for i, batch := range batches {
					if offset := from + loglet.Offset(i); !bytes.Equal(batch, data(offset)) {
						c.fatalf("Read returned the wrong batch at offset %d", offset)
					}
				}
			}
		}
	}
}

func checkFillLargest(c *testCase) {
	data := largest()
	c.expectEveryCopy(c.filled(data, 7), data, 7)
}

func checkFillRepeated(c *testCase) {
	for _, length := range []loglet.Offset{0, 1, 300} {
		data := small()
		p := c.filled(data, length)
		c.expectEveryCopy(p, data, length)
		c.fill(c.away, p, length, c.source(data, length))
		c.expectEveryCopy(p, data, length)
	}
}

// A fill is interrupted by its source, and then by the end of its task.
func checkFillInterrupted(c *testCase) {
	const length = 600
	data, p := small(), c.place()
	whole := c.source(data, length)
	upTo := func(end loglet.Offset, interrupt func(*loop.Task) error) loglet.Source {
		return func(t *loop.Task, from, to loglet.Offset) ([][]byte, error) {
			if from >= end {
				return nil, interrupt(t)
			}
			return whole(t, from, min(to, end))
		}
	}

	failing := upTo(length/3, func(*loop.Task) error { return errors.New("the source is gone") })
	if c.try(c.home, "Fill", func(t *loop.Task) error { return c.home.Store.Fill(t, p, length, failing) }) == nil {
		c.errorf("Fill succeeded although its source failed")
	}

	_ = c.try(c.away, "Fill", func(t *loop.Task) error {
		// When this returns, the child is cancelled wherever it waits.
		return t.Wait(func(done func(error)) {
			stalling := upTo(2*length/3, func(t *loop.Task) error {
				done(nil)
				t.Sleep(testTimeout)
				return loop.ErrTimeout
			})
			loop.Spawn(t, func(t *loop.Task) (any, error) {
				done(c.away.Store.Fill(t, p, length, stalling))
				return nil, nil
			})
		})
	})

	c.fill(c.home, p, length, whole)
	c.expectEveryCopy(p, data, length)
}

// Whichever fill returns first, everything must be there already.
func checkFillConcurrent(c *testCase) {
	const length = 1000
	data, p := small(), c.place()
	c.onEach(func(_ int, n Node) {
		c.fill(n, p, length, c.source(data, length))
		c.expectOn(n, p, data, length)
	})
	c.expectEveryCopy(p, data, length)
}

func checkDeleteFilled(c *testCase) {
	data := small()
	p, neighbour := c.filled(small(), 50), c.filled(data, 50)
	c.expect(neighbour, data, 50)
	c.onEach(func(_ int, n Node) { c.delete(n, p) })
	c.expectGone(p)
	c.delete(c.home, p)
	c.delete(c.home, c.place())
	c.expect(neighbour, data, 50)
}

// The fault strikes in the middle of a fill, and again once it is complete.
func checkFillUnder(c *testCase, fault Fault) {
	const length = 600
	data, p := small(), c.place()
	whole := c.source(data, length)

	var (
		reached, struck = make(chan struct{}), false
		reach           = sync.OnceFunc(func() { close(reached) })
		first           sync.WaitGroup
		err             error
	)
	pausing := func(t *loop.Task, from, to loglet.Offset) ([][]byte, error) {
		for from > 0 && !struck {
			reach()
			t.Sleep(quiet / 100)
		}
		return whole(t, from, to)
	}
	first.Go(func() {
		defer reach()
		err = c.try(c.home, "Fill", func(t *loop.Task) error { return c.home.Store.Fill(t, p, length, pausing) })
	})
	<-reached
	undo := c.inject(fault, p)
	c.do(c.home, func() { struck = true })
	first.Wait()
	undo()
	if err != nil {
		c.fill(c.away, p, length, whole)
	}
	c.expectEveryCopy(p, data, length)

	c.inject(fault, p)
	c.expect(p, data, length)
}

// deleteUnder deletes p, during the fault if that succeeds. Then the part that
// was away must not bring p back.
func (c *testCase) deleteUnder(fault Fault, p loglet.Placement) {
	undo := c.inject(fault, p)
	err := c.try(c.away, "Delete", func(t *loop.Task) error { return c.away.Store.Delete(t, p) })
	undo()
	if err != nil {
		c.delete(c.away, p)
	}
}

func checkDeleteUnder(c *testCase, fault Fault) {
	p := c.filled(small(), 50)
	c.deleteUnder(fault, p)
	c.expectGone(p)
}

// In an outage every call ends, and one that claims success has had its effect.
func checkStoreOutage(c *testCase, outage Fault) {
	const length = 50
	data := small()
	kept, doomed, fresh := c.filled(data, length), c.filled(data, length), c.place()

	undo := c.inject(outage, kept)
	var (
		calls              sync.WaitGroup
		deleteErr, fillErr error
	)
	calls.Go(func() {
		_ = c.try(c.away, "Read", func(t *loop.Task) error {
			_, err := c.away.Store.Read(t, kept, loglet.Range{To: length, Limit: 1})
			return err
		})
	})
	calls.Go(func() {
		deleteErr = c.try(c.away, "Delete", func(t *loop.Task) error { return c.away.Store.Delete(t, doomed) })
	})
	calls.Go(func() {
		fillErr = c.try(c.home, "Fill", func(t *loop.Task) error { return c.home.Store.Fill(t, fresh, length, c.source(data, length)) })
	})
	calls.Wait()
	undo()

	c.expectEveryCopy(kept, data, length)
	if deleteErr == nil {
		c.expectGone(doomed)
	}
	if fillErr == nil {
		c.expectEveryCopy(fresh, data, length)
	}
}
