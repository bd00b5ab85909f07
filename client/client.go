// Package client is the Go client for Switchyard.
//
// A [Client] talks to one node at a time. It keeps an idle connection to a second, which
// tells it to move there when the first dies, freezes or is cut off. Every call retries what is retryable, across
// nodes, until its context ends, so give contexts a deadline. Appends carry
// tokens, so however often one is retried, it lands at most once. Retries after
// an overloaded node's refusals are rationed, so a call may wait for its turn.
//
// Everything here is safe for concurrent use.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"weak"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/switchyard-log/switchyard/api"
)

// A Client is a handle on one cluster. Share it: its logs, writers and readers
// use one node, and what one of them learns of a failed node helps all.
type Client struct {
	// Handles are held weakly, so whatever an answer rests on is kept here.
	terms  terms
	moves  sync.Map // of *api.Move, by the log's name
	shared sharedWriters

	nodes  *nodes
	router *router

	ctx     context.Context // ends at Close
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu   sync.Mutex
	logs map[string]weak.Pointer[Log]
}

// An Option configures a [Client].
type Option func(*options)

type options struct {
	dial     func(ctx context.Context, endpoint string) (net.Conn, error) // nil for the client's own
	grpc     []grpc.DialOption
	onlyGRPC bool
	inOrder  bool

	tls       func() *tls.Config
	trust     *trust // nil in the clear
	transport credentials.TransportCredentials
	caller    credentials.PerRPCCredentials // nil without an access token
}

// WithDialer makes every connection with dial, which is given the endpoint unresolved, and half a second at first.
// The client's own dialer copes with slow lookups and with names that have several addresses, and uses no proxy.
//
// A process's clients take turns to connect to an endpoint, so dialers that return sockets should agree on what it means.
func WithDialer(dial func(ctx context.Context, endpoint string) (net.Conn, error)) Option {
	return func(o *options) { o.dial = dial }
}

// WithDialOptions sends every call by gRPC, with options that override the
// client's own. Otherwise appends, reads and tail checks take a lighter framing
// on the same port, if the node answers to it.
//
// Use it for interceptors, or behind a proxy that speaks only gRPC. It is off because it gains no speed, and 60,000 connections
// at 150,000 appends a second collapsed by gRPC. See journal/direct-transport.md.
func WithDialOptions(opts ...grpc.DialOption) Option {
	return func(o *options) { o.grpc, o.onlyGRPC = append(o.grpc, opts...), true }
}

func (o *options) newGRPC(endpoint string, dial func(context.Context, string) (net.Conn, error)) (*grpc.ClientConn, error) {
	opts := []grpc.DialOption{
		grpc.WithContextDialer(dial),
		grpc.WithTransportCredentials(o.transport),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(api.MaxMessageBytes)),
		// A window costs memory only while a reader is behind. This one carries
		// more than a node can send over a round trip of a few milliseconds.
		grpc.WithStaticStreamWindowSize(8 << 20),
		grpc.WithStaticConnWindowSize(64 << 20),
		grpc.WithWriteBufferSize(256 << 10),
		grpc.WithDisableRetry(),
	}
	if o.caller != nil {
		opts = append(opts, grpc.WithPerRPCCredentials(o.caller))
	}
	shared, err := grpc.NewClient("passthrough:///"+endpoint, append(opts, o.grpc...)...)
	if err != nil {
		return nil, api.Errorf(api.Error_INVALID, "dial %s: %v", endpoint, err)
	}
	return shared, nil
}

// InOrder tries the endpoints in the order given. By default each client draws
// its own order, which spreads many clients over the nodes.
//
// Use it to prefer a near node, or in a test; the gain was not measured. It is off because a fleet with one list would all use
// its first node. No entry weighs this by itself: journal/spare-connection.md has how a client changes nodes.
func InOrder() Option {
	return func(o *options) { o.inOrder = true }
}

// Dial returns a client for the cluster that has nodes at the given host:port
// endpoints, and never uses any others. It does not block: the first call
// connects. An endpoint need not be spelled as its node advertises it.
func Dial(endpoints []string, opts ...Option) (*Client, error) {
	if len(endpoints) == 0 {
		return nil, api.Errorf(api.Error_INVALID, "no endpoints: give the host:port of at least one node")
	}
	endpoints = slices.Clone(endpoints)
	for i, endpoint := range endpoints {
		endpoints[i] = strings.TrimSpace(endpoint) // It may have come from a list such as "a:1, b:1".
		if _, _, err := net.SplitHostPort(endpoints[i]); err != nil {
			return nil, api.Errorf(api.Error_INVALID, "endpoint %q is not a host:port", endpoint)
		}
	}
	o := options{transport: insecure.NewCredentials()}
	for _, opt := range opts {
		opt(&o)
	}
	if err := o.secure(); err != nil {
		return nil, err
	}
	if !o.inOrder {
		rand.Shuffle(len(endpoints), func(i, j int) { endpoints[i], endpoints[j] = endpoints[j], endpoints[i] })
	}
	if o.onlyGRPC { // Options that gRPC rejects are reported here rather than by every call.
		unused, err := o.newGRPC(endpoints[0], o.dial)
		if err != nil {
			return nil, err
		}
		unused.Close()
	}
	c := &Client{nodes: newNodes(endpoints, o), logs: map[string]weak.Pointer[Log]{}}
	c.router, c.shared.of = &router{nodes: c.nodes}, map[sharedKey]*sharedSlot{}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c, nil
}

// Close closes the client's writers, as [Writer.Close] does, and its
// connections. Calls that are in progress fail.
func (c *Client) Close() error {
	c.mu.Lock()
	c.cancel()
	c.mu.Unlock()
	c.router.close()
	c.nodes.close()
	c.running.Wait()
	return nil
}

// spawn runs f in a goroutine that Close waits for, unless the client is closed.
func (c *Client) spawn(f func()) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		return false
	}
	c.running.Go(f)
	return true
}

// Log returns the handle on the named log, the same one each time. It does not
// check that the log exists.
func (c *Client) Log(name string) *Log {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.logs[name].Value()
	if l == nil {
		l = &Log{client: c, name: name, closed: new(closedWriters)}
		c.logs[name] = weak.Make(l)
		runtime.AddCleanup(l, c.forgetLog, name)
	}
	return l
}

// forgetLog drops the entry of a handle that nobody holds any more, unless the name has a new one.
func (c *Client) forgetLog(name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.logs[name].Value() == nil {
		delete(c.logs, name)
	}
}

// CreateLog creates a log, and returns once it takes appends. A nil layout asks
// for the defaults. It fails with [ErrLogExists] if another call made the log.
// A layout with one replica must be [Confirmed].
func (c *Client) CreateLog(ctx context.Context, name string, layout *api.Layout, options ...ChangeOption) error {
	request := &api.CreateLogRequest{Log: name, Layout: layout, RequestId: rand.Uint64() | 1, Confirmed: confirmed(options)}
	_, err := changeCluster(ctx, c, func(ctx context.Context, to *conn, a *api.Attempt) (*api.CreateLogResponse, error) {
		if err := requireLayout(ctx, to, layout); err != nil {
			return nil, err
		}
		request.Attempt = a
		return api.NewAdminClient(to).CreateLog(ctx, request)
	})
	return err
}

// DeleteLog deletes a log and all its entries. Calling it is the confirmation.
func (c *Client) DeleteLog(ctx context.Context, name string) error {
	request, tried := &api.DeleteLogRequest{Log: name, RequestId: rand.Uint64() | 1, Confirmed: true}, false
	_, err := changeCluster(ctx, c, func(ctx context.Context, to *conn, a *api.Attempt) (*api.DeleteLogResponse, error) {
		request.Attempt = a
		response, err := api.NewAdminClient(to).DeleteLog(ctx, request)
		if tried && err != nil && errors.Is(api.AsError(err), ErrNoSuchLog) {
			return response, nil // an earlier attempt did it
		}
		tried = true
		return response, err
	})
	return err
}

// Do makes a call for which the client has no method, with the client's
// credentials and retries. It may call f more than once, one call at a time.
func (c *Client) Do(ctx context.Context, f func(context.Context, grpc.ClientConnInterface) error) error {
	_, err := change(ctx, c, func(ctx context.Context, to *conn) (struct{}, error) {
		return struct{}{}, f(ctx, to)
	})
	return err
}

// gaveUp is the error of a call whose context ended before it had an answer.
func (c *Client) gaveUp(ctx context.Context) error {
	message := "no answer in time"
	if errors.Is(ctx.Err(), context.Canceled) {
		message = "canceled before an answer came"
	}
	if last := c.nodes.lastFailure(); last != "" {
		message = fmt.Sprintf("%s; %s", message, last)
	}
	return because(api.Errorf(api.Error_UNKNOWN, "%s", message), ctx.Err())
}
