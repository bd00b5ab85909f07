package rpc

import (
	"fmt"
	"time"

	"github.com/switchyard-log/switchyard/loop"
)

// Suppose that this process is paused for longer than a call's timeout. When it wakes, the reply is just behind
// the timer. So the last part of a long timeout is timed by itself, and starts only then.
const lastChance = 1500 * time.Millisecond

// maxSpareCalls bounds what an endpoint keeps after a burst of calls.
const maxSpareCalls = 1024

// A call waits for its reply.
type call struct {
	endpoint   *Endpoint
	id         uint64
	method, to string
	done       outcome
	timer      *loop.Timer
	// hasLastChance is set until the last part of a long timeout begins.
	hasLastChance bool
	// older and newer link the calls to one node in a ring. See [Endpoint.callsTo].
	older, newer *call
}

// An outcome ends a call. It hides the type of the reply without a closure for each call.
type outcome interface {
	decode(c *call, body []byte, p Payload)
	fail(c *call, err error)
}

type callback[Resp any] func(*Resp, error)

func (done callback[Resp]) decode(c *call, body []byte, p Payload) {
	resp, err := decode[Resp](body, p)
	done.finish(c, resp, err)
}

func (done callback[Resp]) fail(c *call, err error) { done.finish(c, nil, err) }

func (done callback[Resp]) finish(c *call, resp *Resp, err error) {
	if err != nil {
		resp, err = nil, fmt.Errorf("%s on %s: %w", c.method, c.to, err)
	}
	e := c.endpoint
	delete(e.calls, c.id)
	c.unlink()
	c.timer.Stop()
	if c.done = nil; len(e.spareCalls) < maxSpareCalls {
		e.spareCalls = append(e.spareCalls, c)
	}
	done(resp, err)
}

// begin makes a call wait for its reply, and returns its number.
func (e *Endpoint) begin(method, to string, timeout time.Duration, done outcome) uint64 {
	var c *call
	if last := len(e.spareCalls) - 1; last >= 0 {
		c, e.spareCalls = e.spareCalls[last], e.spareCalls[:last]
	} else {
		c = &call{endpoint: e}
		c.timer = e.NewTimer(c.expire)
	}
	e.lastCall++
	c.id, c.method, c.to, c.done = e.lastCall, method, to, done
	if c.hasLastChance = timeout > 2*lastChance; c.hasLastChance {
		timeout -= lastChance
	}
	c.timer.Reset(timeout)
	e.calls[c.id] = c
	c.link()
	return c.id
}

func (c *call) expire() {
	if c.hasLastChance {
		c.hasLastChance = false
		c.timer.Reset(lastChance)
	} else {
		c.done.fail(c, loop.ErrTimeout)
	}
}

// link makes the call the newest of those to its node.
func (c *call) link() {
	head := c.endpoint.callsTo[c.to]
	if head == nil {
		head = new(call)
		head.older, head.newer = head, head
		c.endpoint.callsTo[c.to] = head
	}
	c.older, c.newer = head.older, head
	c.older.newer, head.older = c, c
}

func (c *call) unlink() {
	c.older.newer, c.newer.older = c.newer, c.older
	c.older, c.newer = nil, nil
}

// Broken fails the calls that are out to a node whose connection was lost, oldest first. It leaves those that their callers make in response.
//
// Each attempt to dial a node that is down ends here, so the calls to other nodes must cost nothing.
func (e *Endpoint) Broken(node string) {
	head, last := e.callsTo[node], e.lastCall
	for head != nil && head.newer != head && head.newer.id <= last {
		head.newer.done.fail(head.newer, ErrBroken)
	}
}
