// Package rpctest connects endpoints that share one loop.
package rpctest

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// Latency is how long a frame takes.
const Latency = 100 * time.Microsecond

// A Network delivers frames in order, unless it is told otherwise.
type Network struct {
	// Intercept, if set, is given each frame that is sent, to deliver as often
	// and as late as it likes.
	Intercept func(from, to string, f rpc.Frame, deliver func())
	// Queue, if set, says how long frames wait on the path from a node: see [rpc.Endpoint.Queued].
	Queue func(from string) time.Duration

	loop      *loop.Loop
	endpoints map[string]*rpc.Endpoint
}

// New returns a network with no nodes.
func New(l *loop.Loop) *Network { return &Network{loop: l, endpoints: map[string]*rpc.Endpoint{}} }

// Join returns the endpoint of a new node, or of a new incarnation: the old one is heard no more.
func (n *Network) Join(name string) *rpc.Endpoint {
	p := &port{Network: n}
	p.own = rpc.NewEndpoint(n.loop, name, p)
	n.endpoints[name] = p.own
	return p.own
}

// Isolate loses all frames to and from a node, until Intercept is changed.
func (n *Network) Isolate(name string) {
	n.Intercept = func(from, to string, _ rpc.Frame, deliver func()) {
		if from != name && to != name {
			deliver()
		}
	}
}

type port struct {
	*Network
	own *rpc.Endpoint
}

func (p *port) Queued(string) time.Duration {
	if p.Queue == nil {
		return 0
	}
	return p.Queue(p.own.Name)
}

func (p *port) Send(to string, f rpc.Frame) {
	from, delivery := p.own.Name, f.Deliveries()
	deliver := func() {
		p.loop.After(Latency, func() {
			if e := p.endpoints[to]; e != nil {
				e.Receive(from, delivery())
			}
		})
	}
	switch {
	case p.endpoints[from] != p.own:
	case p.Intercept != nil:
		p.Intercept(from, to, f, deliver)
	default:
		deliver()
	}
}
