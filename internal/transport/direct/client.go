package direct

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
)

// maxConns bounds a client's connections to one server. More calls than this at
// once do better to share one.
const maxConns = 8

// ErrNoConn means that nothing was sent, and that the call should go by HTTP/2:
// no connection carries its method, all are in use, or the server has none.
var ErrNoConn = errors.New("no connection is to be had")

var (
	errClosed     = status.Error(codes.Canceled, "the connection is closed")
	errNoResponse = status.Error(codes.Internal, "the call ended without a response")
)

// A Client makes calls to one server. It is a [grpc.ClientConnInterface] that takes no call options.
type Client struct {
	Endpoint string
	Dial     func(ctx context.Context, endpoint string) (net.Conn, error)
	// Attempt, if set, runs each attempt to connect, which it may delay or bound.
	Attempt   func(ctx context.Context, connect func(context.Context) error) error
	Transport credentials.TransportCredentials
	// Caller, if set, gives each call its headers.
	Caller credentials.PerRPCCredentials
	Codec  encoding.CodecV2
	// Checksums has messages checked both ways, unless TLS does that. See checksum.go.
	Checksums bool

	// answered is set once the server has shown that it takes direct connections.
	answered atomic.Bool

	mu      sync.Mutex
	all     []*clientConn
	idle    []*clientConn
	refused bool // the server did not answer as a direct connection
	closed  bool
	// There is one attempt to connect at a time. It belongs to no call, so one that gives up leaves it running for the next.
	abandon context.CancelFunc // nil unless an attempt is under way
	// news is what the calls that need a direct connection are waiting for, and is nil if there are none.
	news *news
}

// news is that a direct connection may be idle, or that an attempt has failed.
type news struct {
	arrived chan struct{}
	err     error
}

type clientConn struct {
	framedConn
	client *Client
	// The parts that each message passes through lie side by side. Among thousands of connections, every other object costs a cache miss.
	reader   bufio.Reader // behind in
	outlet   outlet
	sender   Sender
	stamping stamping
	secure   bool // whether TLS lies between the frames and the outlet
	// yielded is the call that has given up the connection and may not have had its status yet. See [Stream.Yield].
	yielded *Stream
	// broken is set once the connection takes no more calls, and closed once it need not be closed any more.
	broken, closed atomic.Bool
	expiry         *time.Timer // runs while it is idle
}

// close waits until the connection's reader and writer have woken. It leaves out TLS, which would wait to say goodbye to a frozen server.
func (l *clientConn) close() {
	if l.broken.Store(true); !l.closed.Swap(true) {
		l.outlet.Close()
	}
}

// hangUp is close for a caller that must not wait.
func (l *clientConn) hangUp() {
	if l.broken.Store(true); !l.closed.Load() {
		go l.close()
	}
}

// setAside is hangUp for a connection whose server has closed it, or is lost. It is closed here with the client, or by the next attempt to connect.
//
// When a node dies, thousands of connections may break in one process at once, and a close costs more than an append. Most of
// them have nothing in flight, and should not delay those that have.
func (l *clientConn) setAside() {
	l.broken.Store(true)
	if l.outlet.SetDeadline(time.Unix(1, 0)) != nil { // That wakes the reader and the writer, but a dialer's own connection may have no deadlines.
		l.hangUp()
	}
}

// isHungUp reports whether a read or a write has failed because the other end has closed the connection.
func isHungUp(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

// Close fails the calls in progress, and all later ones. It does not block.
func (c *Client) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	for _, l := range c.all {
		l.hangUp()
	}
	if c.abandon != nil {
		c.abandon()
	}
	c.announce(errClosed)
}

// announce wakes the calls that wait for a connection. The lock is held.
func (c *Client) announce(err error) {
	if c.news != nil {
		c.news.err = err
		close(c.news.arrived)
		c.news = nil
	}
}

// take waits for an idle connection.
func (c *Client) take(ctx context.Context) (*clientConn, error) {
	for {
		l, news, err := c.tryTake()
		if news == nil {
			return l, err
		}
		select {
		case <-news.arrived:
			if news.err != nil {
				return nil, news.err
			}
		case <-ctx.Done():
			return nil, status.FromContextError(ctx.Err()).Err()
		}
	}
}

// tryTake returns an idle connection, or sees to it that there will be news of one.
func (c *Client) tryTake() (*clientConn, *news, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return nil, nil, errClosed
	}
	for len(c.idle) > 0 {
		l := c.idle[len(c.idle)-1]
		c.idle = slices.Delete(c.idle, len(c.idle)-1, len(c.idle))
		if l.expiry.Stop() && !l.broken.Load() {
			return l, nil, nil
		}
	}
	c.all = slices.DeleteFunc(c.all, func(l *clientConn) bool {
		if !l.broken.Load() {
			return false
		}
		l.hangUp()
		return true
	})
	if c.refused || len(c.all) == maxConns {
		return nil, nil, ErrNoConn
	}
	if c.abandon == nil {
		var ctx context.Context
		ctx, c.abandon = context.WithCancel(context.Background())
		go c.addConn(ctx)
	}
	if c.news == nil {
		c.news = &news{arrived: make(chan struct{})}
	}
	return nil, c.news, nil
}

// addConn makes an attempt to connect.
func (c *Client) addConn(ctx context.Context) {
	var l *clientConn
	connect := func(ctx context.Context) (err error) {
		l, err = c.connect(ctx)
		return err
	}
	var err error
	if c.Attempt != nil {
		err = c.Attempt(ctx, connect)
	} else {
		err = connect(ctx)
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	c.abandon()
	c.abandon = nil
	switch {
	case errors.Is(err, ErrNoConn):
		c.refused = true
		c.announce(err)
	case err != nil:
		c.announce(status.Errorf(codes.Unavailable, "connection error: %v", err))
	case c.closed:
		l.hangUp()
	default:
		c.all = append(c.all, l)
		c.rest(l)
	}
}

// rest keeps a connection for the next call, but not for as long as the server would. The lock is held.
func (c *Client) rest(l *clientConn) {
	limit := idleLimit
	if l.expiry == nil {
		limit = firstCallLimit
	}
	l.expiry = time.AfterFunc(limit/2, l.close)
	c.idle = append(c.idle, l)
	c.announce(nil)
}

func (c *Client) connect(ctx context.Context) (*clientConn, error) {
	raw, err := c.Dial(ctx, c.Endpoint)
	if err != nil {
		return nil, err
	}
	l := &clientConn{client: c, secure: c.Transport.Info().SecurityProtocol != "insecure"}
	raw = l.outlet.open(raw)
	inTime := context.AfterFunc(ctx, l.close)
	if err = l.greet(ctx, raw); !inTime() {
		err = ctx.Err()
	}
	if err != nil {
		l.hangUp()
		return nil, err
	}
	return l, nil
}

func (l *clientConn) greet(ctx context.Context, raw net.Conn) error {
	if l.secure {
		raw = &l.outlet
	}
	conn, _, err := l.client.Transport.ClientHandshake(ctx, l.client.Endpoint, raw)
	if err != nil {
		return err
	}
	if l.framedConn = newFramedConn(conn, l.client.Codec, &l.stamping); !l.secure {
		l.stamping.sends.Store(l.client.Checksums)
		l.in.Reset(&l.outlet) // Writes keep to the socket itself, which can gather them.
	}
	l.reader, l.in = *l.in, &l.reader
	answered := false
	if _, err = io.WriteString(conn, preface); err == nil {
		answered, err = l.readPreface()
	}
	// HAProxy hangs up without a byte on whatever is not HTTP/2. So does a node that is dying, and then gRPC fails too.
	if answered {
		l.client.answered.Store(true)
	} else if err == nil || isHungUp(err) && !l.client.answered.Load() {
		return ErrNoConn
	}
	return err
}

// Invoke makes a unary call.
func (c *Client) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	s, err := c.NewStream(ctx, new(grpc.StreamDesc), method)
	if err != nil {
		return err
	}
	_ = s.SendMsg(request) // RecvMsg says what went wrong.
	switch err := s.RecvMsg(response); err {
	case nil:
	case io.EOF:
		return errNoResponse
	default:
		return err
	}
	if err := s.RecvMsg(response); err != io.EOF {
		return err
	}
	return nil
}

// NewStream begins a call, which is a [Stream] and holds its connection until it has a status or ctx ends.
func (c *Client) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	if !Carries(method) {
		return nil, ErrNoConn
	}
	call := []byte(method)
	if c.Caller != nil {
		headers, err := c.Caller.GetRequestMetadata(ctx)
		if err != nil {
			return nil, err
		}
		for key, value := range headers {
			call = append(call, "\x00"+key+"\x00"+value...)
		}
	}
	l, err := c.take(ctx)
	if err != nil {
		return nil, err
	}
	s := &Stream{conn: l, ctx: ctx, streaming: desc.ClientStreams, reusable: reusable(method)}
	if l.yielded != nil {
		s.unsent, s.after, l.yielded = s.unsent.add(kindEnd), l.yielded.over, nil
	}
	s.unsent = s.unsent.add(kindCall, mem.SliceBuffer(call))
	s.release = context.AfterFunc(ctx, l.close)
	return s, nil
}
