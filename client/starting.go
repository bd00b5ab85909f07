package client

import (
	"context"
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// Suppose that every node is restarted under thousands of writers. A node that is starting accepts connections, and ends
// each append stream, which ends its connection too. Each writer would then connect again and again, and that slows the
// nodes' start. So a writer that meets a second such node in a row keeps its connection, and asks the watch until the node is in touch.
// A writer that has lost every node does so at the first, for at most as long as it has been without them.

// awaitStart waits until the active node says that it is in touch, but no longer than a call would wait for a node that does nothing.
func (c *conn) awaitStart(ctx context.Context, retry *retrier) {
	started := c.starting()
	if started == nil {
		return
	}
	patience := stall
	if retry.starting++; retry.starting == 1 { // The other nodes may well be serving, unless they have just been down.
		if patience = min(c.router.blackout(), stall); patience < api.Keepalive {
			return
		}
	}
	c.awaited.Add(1)
	defer c.awaited.Add(-1)
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for ; started != nil; started = c.starting() {
		select {
		case <-time.After(jitter(api.Keepalive)):
			c.watch.ask()
		case <-started:
		case <-c.wanted.Done():
			return
		case <-ctx.Done():
			return
		}
	}
}

// blackout is how long the present outage has lasted, if every other node has failed in it, and otherwise zero.
func (r *router) blackout() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.active == nil || r.outage.began.IsZero() || !r.nodes.othersFailedSince(r.active.node, r.outage.began) {
		return 0
	}
	return time.Since(r.outage.began)
}

// starting returns nil unless the node has last said that it is out of touch, and can be asked again. The channel is closed when it says otherwise.
func (c *conn) starting() <-chan struct{} {
	c.router.mu.Lock()
	defer c.router.mu.Unlock()
	if c != c.router.active || c.outOfTouch == nil || c.watch.closed.Load() {
		return nil
	}
	return c.outOfTouch
}
