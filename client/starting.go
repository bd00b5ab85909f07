package client

import (
	"context"
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// Suppose that every node is restarted under thousands of writers. A node that is starting accepts connections, and ends
// each append stream, which ends its connection too. Each writer would then connect again and again, and that slows the
// nodes' start. So a writer that meets a second such node in a row keeps its connection, and asks the watch until the node is in touch.

// awaitStart waits until the active node says that it is in touch, but no longer than a call would wait for a node that does nothing.
func (c *conn) awaitStart(ctx context.Context, retry *retrier) {
	if !c.mayBeStarting() {
		return
	}
	if retry.starting++; retry.starting == 1 { // The other nodes may well be serving.
		return
	}
	c.awaited.Add(1)
	defer c.awaited.Add(-1)
	for began := time.Now(); time.Since(began) < stall && c.mayBeStarting() && sleep(ctx, jitter(api.Keepalive-linger)); {
		c.watch.ask()
		sleep(ctx, linger)
	}
}

// mayBeStarting reports whether the node has last said that it is out of touch, and can be asked again.
func (c *conn) mayBeStarting() bool {
	c.router.mu.Lock()
	defer c.router.mu.Unlock()
	return c == c.router.active && c.outOfTouch && c.watch.closed.Load() == nil
}
