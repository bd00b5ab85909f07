package loglettest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// testTimeout is how long something that must happen is given, on a slow machine.
	testTimeout = time.Minute
	// quiet is how long to watch for something that must not happen, and to wait
	// for something that need not.
	quiet = 300 * time.Millisecond
)

// A testCase is one run of one check.
type testCase struct {
	Harness
	// home appends, and away is another node.
	home, away Node

	mu         sync.Mutex
	violations []error
	cleanups   []func()
	placed     []loglet.Placement
}

// run returns the violations that a check finds.
func (h Harness) run(check check) error {
	c := &testCase{Harness: h, home: h.Nodes[0], away: h.Nodes[1]}
	var body sync.WaitGroup
	body.Go(func() { check.body(c) })
	body.Wait()
	for _, cleanup := range slices.Backward(c.cleanups) {
		cleanup()
	}
	for _, p := range c.placed {
		_ = c.home.Loop.Do(context.Background(), func(t *loop.Task) error { return c.home.Store.Delete(t, p) })
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return errors.Join(c.violations[:min(len(c.violations), 5)]...)
}

// errorf records a violation. It may be called from anywhere.
func (c *testCase) errorf(format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.violations = append(c.violations, fmt.Errorf(format, args...))
}

// fatalf records a violation and ends the goroutine, which must not be running a loop.
func (c *testCase) fatalf(format string, args ...any) {
	c.errorf(format, args...)
	runtime.Goexit()
}

// inject starts a fault that lasts until undo is called or the check ends.
func (c *testCase) inject(fault Fault, p loglet.Placement) (undo func()) {
	undo = sync.OnceFunc(fault.Inject(p))
	c.cleanups = append(c.cleanups, undo)
	return undo
}

// onEach runs f for all the nodes at once, and waits.
func (c *testCase) onEach(f func(i int, n Node)) {
	var all sync.WaitGroup
	for i, n := range c.Nodes {
		all.Go(func() { f(i, n) })
	}
	all.Wait()
}

// try makes one call, which may fail but must end.
func (c *testCase) try(n Node, what string, call func(*loop.Task) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	defer cancel()
	err := n.Loop.Do(ctx, call)
	if ctx.Err() != nil {
		c.fatalf("%s did not end within %v", what, testTimeout)
	}
	return err
}

// must repeats a call until it succeeds.
func (c *testCase) must(n Node, what string, call func(*loop.Task) error) {
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		err := c.try(n, what, call)
		if err == nil {
			return
		}
		if time.Since(began) > testTimeout {
			c.fatalf("%s keeps failing: %w", what, err)
		}
	}
}

// do runs one step on n's loop.
func (c *testCase) do(n Node, step func()) {
	c.must(n, "a step of the loop", func(*loop.Task) error {
		step()
		return nil
	})
}

func (c *testCase) request() loglet.Request {
	if c.Request == nil {
		return loglet.Request{}
	}
	return c.Request()
}

// place returns a new placement as it would come back from the metadata store.
func (c *testCase) place() (stored loglet.Placement) {
	request := c.request()
	c.must(c.home, "Place", func(*loop.Task) error {
		p, err := c.home.Store.Place(request)
		if err != nil {
			return err
		}
		encoded, err := json.Marshal(p)
		return errors.Join(err, json.Unmarshal(encoded, &stored))
	})
	c.placed = append(c.placed, stored)
	return stored
}

// prepare returns a placement that is ready for appends. Prepare is called only
// once for each, so a failure starts again with another.
func (c *testCase) prepare() loglet.Placement {
	for began := time.Now(); ; time.Sleep(quiet) {
		p := c.place()
		err := c.try(c.away, "Prepare", func(t *loop.Task) error { return c.away.loglet().Prepare(t, p) })
		if err == nil {
			return p
		}
		if time.Since(began) > testTimeout {
			c.fatalf("Prepare keeps failing: %w", err)
		}
	}
}

func (c *testCase) seal(n Node, p loglet.Placement) (tail loglet.Offset) {
	c.must(n, "Seal", func(t *loop.Task) (err error) {
		tail, err = n.loglet().Seal(t, p)
		return err
	})
	return tail
}

func (c *testCase) fill(n Node, p loglet.Placement, length loglet.Offset, source loglet.Source) {
	c.must(n, "Fill", func(t *loop.Task) error { return n.Store.Fill(t, p, length, source) })
}

func (c *testCase) delete(n Node, p loglet.Placement) {
	c.must(n, "Delete", func(t *loop.Task) error { return n.Store.Delete(t, p) })
}
