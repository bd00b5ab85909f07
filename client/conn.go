package client

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/transport/dial"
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
	// session keeps all the connections at one node, if the endpoint's name stands for several.
	session dial.Session

	// greeting is set while the router's attempt is under way, which covers whatever that dials.
	greeting     atomic.Bool
	greetingDial sync.Mutex
	// longOutage is set if the latest attempt was given long, because the outage has lasted.
	longOutage atomic.Bool
	// These are set by the router's attempt.
	watch    *watch
	name     string
	sameZone []string
	// outOfTouch is set while the watch's last response says so, and is closed by one that does not. The router's lock guards it.
	outOfTouch chan struct{}
	// second is set if it is the second attempt of one [turn]. The router's lock guards it.
	second bool
	// successor is set on a candidate that is to become the active connection: see [router.goBack].
	successor bool
	// invited is set on a spare that has been asked whether it would take the client off a busy node. The router's lock guards it.
	invited bool
	// awaited counts the writers that wait for the node to start. Meanwhile the router makes no spare.
	awaited atomic.Int32
	// trusted is set while the router is settled here and knows of no outage. An ordinary response then tells it nothing.
	trusted atomic.Bool

	mu     sync.Mutex
	shared []*sharedConn
	// left says why the router has moved on, and is nil until then.
	left error
	// waiting are the calls that the node owes a response, and the streams that it will owe more.
	waiting map[*watchdog]struct{}
	// heard counts the node's responses. Since the last, calls that were given up have waited from silentFrom to silentTo.
	heard                uint64
	silentFrom, silentTo time.Time
	outage               outage
	turn                 turn
	// usual is about how long an answer takes, and lateUntil is set if the last took much longer.
	usual     time.Duration
	lateUntil time.Time
}

// connect returns a new conn, which must be closed. It does not wait for the network.
func (ns *nodes) connect(n *node, r *router) *conn {
	c := &conn{nodes: ns, node: n, router: r}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.wanted, c.abandon = context.WithCancel(c.ctx)
	c.direct = direct.Client{Endpoint: n.endpoint, Dial: c.dial, Attempt: c.attempt, Transport: ns.transport, Caller: ns.caller, Codec: codec{}, Checksums: true}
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
		c.longOutage.Store(timeout > longOutage)
		if err := c.nodes.attempt(ctx, c.node, pause, timeout, func(ctx context.Context, _ func()) error { return connect(ctx) }); err != errSilent || c.router == nil {
			return err
		}
		c.router.awaitSearch(ctx)
	}
}

// dial keeps a machine without power from taking all the time that an attempt has after a long outage.
func (c *conn) dial(ctx context.Context, endpoint string) (net.Conn, error) {
	if c.longOutage.Load() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, dialTimeout, errSilent)
		defer cancel()
	}
	connect := c.session.TCP
	if c.nodes.dial != nil {
		connect = c.nodes.dial
	}
	var socket net.Conn
	err := c.nodes.doors.Load().knock(endpoint, func() (err error) {
		socket, err = connect(ctx, endpoint)
		return err
	})
	if err != nil {
		return nil, cmp.Or(dial.LookupFailure(endpoint), reason(ctx, err))
	}
	if c.nodes.dial == nil { // A caller's dialer may keep its connections, to close them.
		socket = direct.Own(socket)
	} else if _, ok := socket.(syscall.Conn); ok {
		c.nodes.doors.Store(&processDoors)
	}
	return socket, nil
}

func (c *conn) Invoke(ctx context.Context, method string, request, response any, opts ...grpc.CallOption) error {
	if err := checkRequest(request); err != nil {
		return err
	}
	if !c.nodes.onlyGRPC && direct.Carries(method) {
		c.watch.end()
		if err := c.direct.Invoke(ctx, method, request, response); !errors.Is(err, direct.ErrNoConn) {
			return err
		}
	}
	shared, err := c.share()
	if err != nil {
		return err
	}
	defer shared.calls.Add(-1)
	return shared.Invoke(ctx, method, request, response, opts...)
}

// checkRequest fails if a request cannot be encoded, as when a name is not UTF-8. Both transports report that
// like a broken connection, for which the whole client would leave a healthy node, and try again without end.
func checkRequest(request any) error {
	if message, ok := request.(proto.Message); ok {
		if _, err := proto.Marshal(message); err != nil {
			return api.Errorf(api.Error_INVALID, "the request cannot be encoded: %v", err)
		}
	}
	return nil
}

// duplex describes a call with a stream in each direction.
var duplex = &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}

func (c *conn) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, opts ...grpc.CallOption) (grpc.ClientStream, error) {
	if !c.nodes.onlyGRPC && direct.Carries(method) {
		c.watch.end()
		if stream, err := c.direct.NewStream(ctx, desc, method); !errors.Is(err, direct.ErrNoConn) {
			return stream, err
		}
	}
	shared, err := c.share()
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { shared.calls.Add(-1) }) // Every stream's context ends with it, or soon after.
	return shared.NewStream(ctx, desc, method, opts...)
}

// A sharedConn is an HTTP/2 connection. A call beyond the node's limit for one would wait, without a word, for another to end.
type sharedConn struct {
	*grpc.ClientConn
	calls atomic.Int64
}

// maxSharedCalls leaves some of the node's 4,096 streams for those that have ended here and not yet there.
const maxSharedCalls = 4000

// share returns a connection that has room for one more call, and counts it.
func (c *conn) share() (*sharedConn, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		return nil, errMoving
	}
	i := slices.IndexFunc(c.shared, func(s *sharedConn) bool { return s.calls.Load() < maxSharedCalls })
	if i < 0 {
		another, err := c.nodes.newGRPC(c.node.endpoint, c.dialForGRPC)
		if err != nil {
			return nil, err
		}
		i, c.shared = len(c.shared), append(c.shared, &sharedConn{ClientConn: another})
	}
	c.shared[i].calls.Add(1)
	return c.shared[i], nil
}

func (c *conn) dialForGRPC(ctx context.Context, endpoint string) (socket net.Conn, err error) {
	err = c.attempt(ctx, func(ctx context.Context) error {
		socket, err = c.dial(ctx, endpoint)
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
	if c.router != nil && (routing != nil || !c.trusted.Load()) {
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
			if d.running {
				d.cancel(why)
			}
		}
	}
	time.AfterFunc(closeAfter, c.close)
}

// isIdle reports whether no call is waiting for the node, so that a move by choice would interrupt none.
func (c *conn) isIdle() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for d := range c.waiting {
		if d.running {
			return false
		}
	}
	return true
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
	for _, shared := range c.shared {
		go shared.Close() // It may wait seconds to say goodbye to a frozen node.
	}
}
