package client

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/transport/direct"
)

// A conn is the client's way to a node. A call has a direct connection to itself if it
// can, and otherwise shares one HTTP/2 connection. Neither is made until a call needs it.
type conn struct {
	nodes  *nodes
	node   *node
	router *router // nil if the conn belongs to one caller

	ctx    context.Context // ends when it is closed
	cancel context.CancelFunc
	// wanted ends sooner, when the router moves on. No connection is made after that.
	wanted  context.Context
	abandon context.CancelFunc
	direct  direct.Client

	// greeting is set while the router's attempt is under way, which covers whatever that dials.
	greeting     atomic.Bool
	greetingDial sync.Mutex
	// These are set by that attempt.
	watch    *watch
	name     string
	sameZone []string

	mu     sync.Mutex
	shared *grpc.ClientConn
	// left says why the router has moved on, and is nil until then.
	left error
	// waiting are the calls that the node owes a response.
	waiting map[*watchdog]struct{}
	// heard counts the node's responses. Since the last, calls that were given up have waited from silentFrom to silentTo.
	heard                uint64
	silentFrom, silentTo time.Time
	outage               outage
}

// connect returns a new conn, which must be closed. It does not wait for the network.
func (ns *nodes) connect(n *node, r *router) *conn {
	c := &conn{nodes: ns, node: n, router: r}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.wanted, c.abandon = context.WithCancel(c.ctx)
	c.direct = direct.Client{Endpoint: n.endpoint, Dial: ns.dial, Attempt: c.attempt, Transport: ns.transport, Caller: ns.caller, Codec: codec{}}
	ns.mu.Lock()
	open := ns.open != nil
	if open {
		ns.open[c] = struct{}{}
	}
	ns.mu.Unlock()
	if !open {
		c.close()
	}
	return c
}

// attempt makes one more connection to the node. Callers that give up close theirs, so
// the attempts are paced until the node answers. Whether it is silent is for a [watchdog] to say.
func (c *conn) attempt(ctx context.Context, connect func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.wanted, cancel)()
	if c.greeting.Load() {
		c.greetingDial.Lock()
		defer c.greetingDial.Unlock()
		if err := c.wanted.Err(); err != nil {
			return err
		}
		return connect(ctx)
	}
	for {
		spread, least := c.nodes.currentSpread(), reconnectTimeout
		if c.router == nil {
			least = connectTimeout
		}
		c.mu.Lock()
		c.outage.begin(time.Now())
		pause, timeout := c.outage.attempt(least, spread)
		c.mu.Unlock()
		if err := c.nodes.attempt(ctx, pause, timeout, connect); err != errSilent || c.router == nil {
			return err
		}
		c.router.awaitSearch(ctx)
	}
}

func (c *conn) Invoke(ctx context.Context, method string, request, response any, opts ...grpc.CallOption) error {
	if !c.nodes.onlyGRPC && direct.Carries(method) {
		c.watch.end(ctx)
		if err := c.direct.Invoke(ctx, method, request, response); !errors.Is(err, direct.ErrNoConn) {
			return err
		}
	}
	shared, err := c.share()
	if err != nil {
		return err
	}
	return shared.Invoke(ctx, method, request, response, opts...)
}

func (c *conn) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, opts ...grpc.CallOption) (grpc.ClientStream, error) {
	if !c.nodes.onlyGRPC && direct.Carries(method) {
		c.watch.end(ctx)
		if stream, err := c.direct.NewStream(ctx, desc, method); !errors.Is(err, direct.ErrNoConn) {
			return stream, err
		}
	}
	shared, err := c.share()
	if err != nil {
		return nil, err
	}
	return shared.NewStream(ctx, desc, method, opts...)
}

func (c *conn) share() (_ *grpc.ClientConn, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		return nil, errMoving
	}
	if c.shared == nil {
		c.shared, err = c.nodes.newGRPC(c.node.endpoint, c.dialForGRPC)
	}
	return c.shared, err
}

func (c *conn) dialForGRPC(ctx context.Context, endpoint string) (socket net.Conn, err error) {
	err = c.attempt(ctx, func(ctx context.Context) error {
		socket, err = c.nodes.dial(ctx, endpoint)
		return err
	})
	return socket, err
}

// hear notes a response from the node, and what that says of the cluster.
func (c *conn) hear(routing *api.Routing) {
	c.mu.Lock()
	c.heard, c.silentTo = c.heard+1, time.Time{}
	c.outage.end()
	c.mu.Unlock()
	if c.router != nil {
		c.router.heard(c, routing)
	}
}

// fail reports a call's failure, for which the node is to blame. It returns false if the client had left the node already.
func (c *conn) fail(why error) (news bool) {
	if c.router == nil {
		c.nodes.blame(c.node, why)
		return true
	}
	return c.router.failed(c, why)
}

// leave ends the calls that wait for the node, unless the client is only moving to a better one.
//
// Thousands of clients leave a node at once, and most have nothing in flight. So that they
// do not delay those that have, their connections are closed later, at a random time.
func (c *conn) leave(why error, closeAfter time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.left = why
	c.abandon()
	if why != errMoving {
		for d := range c.waiting {
			d.cancel(why)
		}
	}
	time.AfterFunc(closeAfter, c.close)
}

func (c *conn) hasLeft() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.left != nil
}

// close does not block.
func (c *conn) close() {
	c.nodes.mu.Lock()
	delete(c.nodes.open, c)
	c.nodes.mu.Unlock()
	c.cancel()
	c.direct.Close()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.shared != nil {
		go c.shared.Close() // It may wait seconds to say goodbye to a frozen node.
	}
}
