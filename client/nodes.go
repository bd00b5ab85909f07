package client

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// The client's own verdicts on a node.
var (
	errSilent  = errors.New("the node is silent")
	errStalled = errors.New("the node is alive but makes no progress")
	errHungUp  = errors.New("another call has given up on the node")
)

// nodes chooses which node to talk to. It keeps a connection to the current
// one, and to any other only while a call is using it.
type nodes struct {
	options
	all []*node

	// How long a healthy node has lately taken to give a first sign of life.
	delay atomic.Int64

	mu      sync.Mutex
	current *node
	open    map[*conn]struct{} // nil once closed
	failure string             // the latest, for error messages
}

type node struct {
	endpoint string
	conn     *conn     // what new calls get; nil if they must dial
	failed   time.Time // when it last did
}

func newNodes(endpoints []string, o options) *nodes {
	ns := &nodes{options: o, open: map[*conn]struct{}{}}
	for _, endpoint := range endpoints {
		ns.all = append(ns.all, &node{endpoint: endpoint})
	}
	ns.current = ns.all[0]
	return ns
}

// acquire returns a connection to the best node but for the given ones, which
// must leave at least one. It does not wait for the network.
func (ns *nodes) acquire(except ...*node) (*conn, error) {
	if err := ns.trust.verdict(ns.all); err != nil {
		return nil, err
	}
	ns.mu.Lock()
	defer ns.mu.Unlock()
	return ns.connect(ns.best(except))
}

// acquireAt returns a connection to an endpoint, or nil if that is not one of
// the client's or is being avoided.
func (ns *nodes) acquireAt(endpoint string) *conn {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	for _, n := range ns.all {
		if n.endpoint == endpoint && !ns.avoided(n) {
			if c, err := ns.connect(n); err == nil {
				return c
			}
		}
	}
	return nil
}

func (ns *nodes) avoided(n *node) bool {
	return !n.failed.IsZero() && time.Since(n.failed) < ns.avoid
}

// best is the current node, or else the next that has not failed lately, or
// else the one that failed longest ago.
func (ns *nodes) best(except []*node) *node {
	if !slices.Contains(except, ns.current) {
		return ns.current
	}
	var oldest *node
	from := slices.Index(ns.all, ns.current)
	for i := range ns.all {
		switch n := ns.all[(from+i)%len(ns.all)]; {
		case slices.Contains(except, n):
		case !ns.avoided(n):
			return n
		case oldest == nil || n.failed.Before(oldest.failed):
			oldest = n
		}
	}
	return oldest
}

func (ns *nodes) connect(n *node) (*conn, error) {
	if ns.open == nil {
		return nil, ErrClosed
	}
	if n.conn == nil {
		n.conn = newConn(ns, n)
		ns.open[n.conn] = struct{}{}
	}
	n.conn.users++
	return n.conn, nil
}

func (c *conn) release() {
	ns := c.nodes
	ns.mu.Lock()
	defer ns.mu.Unlock()
	c.users--
	if c.users == 0 && c != ns.current.conn {
		ns.hangUp(c)
	}
}

// fail has the whole client avoid the node for a while. Its next use dials
// afresh, rather than wait out gRPC's backoff or TCP's. Silence also ends the
// other calls on the connection, so that each need not find it out for itself.
func (c *conn) fail(why error) {
	ns := c.nodes
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if errors.Is(why, errSilent) {
		defer ns.hangUp(c)
	}
	if c.node.conn != c {
		return // old news
	}
	c.node.conn, c.node.failed = nil, time.Now()
	ns.failure = fmt.Sprintf("%s: %v", c.node.endpoint, api.AsError(why))
	if ns.current == c.node && len(ns.all) > 1 {
		ns.current = ns.best([]*node{c.node})
	}
}

// hangUp closes a connection in the background, since gRPC may wait seconds to
// say goodbye to a frozen node.
func (ns *nodes) hangUp(c *conn) {
	if c.node.conn == c {
		c.node.conn = nil
	}
	if _, ok := ns.open[c]; ok {
		delete(ns.open, c)
		go c.close()
	}
}

func (ns *nodes) lastFailure() string {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if !slices.ContainsFunc(ns.all, ns.avoided) {
		return ""
	}
	return ns.failure
}

func (ns *nodes) close() {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	for c := range ns.open {
		ns.hangUp(c)
	}
	ns.open = nil
}
