package client

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// This file has a router's attempts to connect. Its lock is held, but in the goroutines that try starts.

// try makes one attempt at a node. While the router is settled nobody waits for it, so it is not part of an outage.
func (r *router) try(n *node) { r.tryAs(n, false) }

// tryAs is try for a connection that may be meant to take the active one's place.
func (r *router) tryAs(n *node, successor bool) {
	// A large fleet's handshakes queue, and to give one up would only add another.
	patience := connectTimeout + r.sparePause + min(r.nodes.currentSpread(), reconnectTimeout)
	pause, timeout, watched := time.Duration(0), min(patience, maxConnectTimeout), ""
	if r.state != settled {
		pause, timeout = r.outage.attempt(connectTimeout, r.nodes.currentSpread())
	}
	if r.active != nil && !successor {
		watched = r.active.name
	}
	r.drop(&r.candidate)
	c := r.nodes.connect(n, r)
	r.candidate, c.successor = c, successor
	c.longOutage.Store(timeout > longOutage)
	attempt, urgent := r.nodes.attempt, r.state != settled
	if r.heavy && r.state != searching || r.spare != nil && !urgent {
		attempt = r.nodes.choose
	}
	go func() {
		var first *api.WatchNodeResponse
		var greetErr error
		err := attempt(c.ctx, n, pause, timeout, func(ctx context.Context, makeWay func()) error {
			if urgent && timeout > longOutage {
				defer time.AfterFunc(overdueAfter, func() { r.locked(func() { r.passOver(c, makeWay) }) }).Stop()
			}
			first, greetErr = c.greet(ctx, watched)
			return greetErr
		})
		if err == context.Canceled && greetErr != nil { // A failed greeting closes the connection, which says less than why it failed.
			err = greetErr
		}
		r.locked(func() { r.attempted(c, first, err) })
		if c.watch != nil {
			go r.listen(c) // This goroutine's stack has grown, and a spare's watch may wait for days.
		}
	}()
}

// listen ends when the connection is closed, or its watch ends.
func (r *router) listen(c *conn) {
	if err := c.watch.listen(func(next *api.WatchNodeResponse) { r.locked(func() { r.told(c, next) }) }); err != nil {
		r.locked(func() { r.watchFailed(c, err) })
	}
}

func (r *router) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

// passOver goes on to the next node, if a candidate that has accepted its connection is still silent.
//
// After a long outage an attempt has up to ten seconds, because a node may be that busy when thousands of clients come back.
// But a frozen node looks the same, and the others may be idle. So one attempt keeps all its time, and shorter ones are made beside it.
func (r *router) passOver(c *conn, makeWay func()) {
	if c != r.candidate || len(r.nodes.all) == 1 {
		return
	}
	if r.overdue != nil {
		r.attemptFailed(errSilent)
		return
	}
	r.overdue, r.candidate = c, nil
	makeWay()
	if r.nodes.blame(c.node, errSilent); r.state == searching {
		r.search()
	} else {
		r.connect()
	}
}

// attempted acts on the end of an attempt.
func (r *router) attempted(c *conn, first *api.WatchNodeResponse, err error) {
	// Any node may be the active one, since a call may be what mends the cluster. A spare has to be worth moving to.
	if err == nil && r.state != connecting && !r.doesBetter(c, first) {
		err = errCutOff
	}
	switch {
	case c == r.overdue && err != nil:
		r.drop(&r.overdue)
	case c == r.overdue:
		r.drop(&r.candidate)
		r.candidate, r.overdue = c, nil
	}
	if c != r.candidate {
		return
	}
	if err != nil {
		r.attemptFailed(err)
		return
	}
	if r.state == settled && c.name == r.active.name { // A load balancer has chosen the same node again.
		r.settle()
		return
	}
	r.candidate = nil
	if r.state == connecting {
		r.activate(c)
		r.noSpareUntil = time.Now().Add(r.spareDelay(first))
		r.wake(nil)
		r.learn(first)
		c.noteTouch(first)
		r.settle()
		return
	}
	if c.successor {
		r.wentBack(c)
		return
	}
	r.drop(&r.spare)
	r.spare = c
	if r.told(c, first); r.state == settled && r.spare == c {
		r.settle()
	}
}

// spareDelay is how long a router that has just connected leaves the handshakes to clients that have no connection.
// The spread allows for the spares of two nodes' clients. After an outage of the whole cluster, every node's clients need one.
func (r *router) spareDelay(first *api.WatchNodeResponse) time.Duration {
	delay := jitter(min(2*time.Duration(first.GetHandshakeBacklogMs())*time.Millisecond, maxSparePause))
	if spread := r.nodes.currentSpread(); r.outage.wide() {
		delay = max(delay, min(2*spread+rand.N(spread*time.Duration(len(r.nodes.all))/2+1), maxSparePause))
	}
	return delay
}

func (r *router) attemptFailed(why error) {
	r.nodes.blame(r.candidate.node, why)
	second := r.candidate.second
	r.drop(&r.candidate)
	switch r.state {
	case settled:
		// The next turn is too far off for a call that is waiting, whether or not that brought this one forward. So one more node is tried.
		if second || r.spare != nil || !r.active.owesAnswer() {
			r.settle()
		} else if r.improve(); r.candidate != nil {
			r.candidate.second = true
		}
	case searching:
		r.search()
	case connecting:
		if err := r.nodes.trust.verdict(r.nodes.all); err != nil || r.waiters == 0 {
			r.wake(err)
			r.enter(idle, never)
		} else {
			r.connect()
		}
	}
}
