package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/transport/direct"
)

// A conn is the client's way to a node. Whoever acquires one releases it.
//
// A call goes by a line of its own if it can, and otherwise shares one HTTP/2
// connection. Neither is made until a call needs it.
type conn struct {
	nodes *nodes
	node  *node
	users int

	lines direct.Client

	// left ends when the client moves its calls to another node: see hedge.go.
	left     context.Context
	markLeft context.CancelCauseFunc
	heard    atomic.Uint64 // counts the node's signs of life
	silent   atomic.Int64  // how long calls that were given up had waited since the last
	hedging  atomic.Bool
	paidFor  atomic.Uint64 // one more than heard, as it was when a query last paid for a hedge

	mu      sync.Mutex
	shared  *grpc.ClientConn
	closed  bool
	probing *probing
}

func newConn(ns *nodes, n *node) *conn {
	c := &conn{nodes: ns, node: n, lines: direct.Client{
		Endpoint: n.endpoint, Dial: ns.dial, Transport: ns.transport, Caller: ns.caller, Codec: codec{},
	}}
	c.left, c.markLeft = context.WithCancelCause(context.Background())
	return c
}

func (c *conn) Invoke(ctx context.Context, method string, request, response any, opts ...grpc.CallOption) error {
	if !c.nodes.onlyGRPC {
		if err := c.lines.Invoke(ctx, method, request, response); !errors.Is(err, direct.ErrNoLine) {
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
	if !c.nodes.onlyGRPC {
		if stream, err := c.lines.NewStream(ctx, desc, method); !errors.Is(err, direct.ErrNoLine) {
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
	if c.closed {
		return nil, errHungUp
	}
	if c.shared == nil {
		if c.shared, err = grpc.NewClient("passthrough:///"+c.node.endpoint, c.nodes.forGRPC()...); err != nil {
			return nil, api.Errorf(api.Error_INVALID, "dial %s: %v", c.node.endpoint, err)
		}
	}
	return c.shared, nil
}

func (c *conn) close() {
	c.lines.Close()
	c.mu.Lock()
	shared := c.shared
	c.closed = true
	c.mu.Unlock()
	if shared != nil {
		shared.Close()
	}
}
