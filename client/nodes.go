package client

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// The client's own verdicts on a node.
var (
	errSilent     = errors.New("the node is silent")
	errStalled    = errors.New("the node is alive but makes no progress")
	errOvertaken  = errors.New("the node was silent while another answered")
	errCutOff     = errors.New("the node is cut off from the others")
	errNotServing = errors.New("the node is starting, or is cut off from the others")
	errHungUp     = errors.New("another call has given up on the node")
)

// nodes chooses which node to talk to. It keeps a connection to the current
// one, and to any other only while a call is using it.
type nodes struct {
	options
	all []*node

	lateness lateness
	// retries is for hedges, and for the calls that are neither reads nor appends.
	retries retryBudget

	mu      sync.Mutex
	current *node
	open    map[*conn]struct{} // nil once closed
	failure string             // the latest, for error messages
}

type node struct {
	endpoint string
	conn     *conn     // what new calls get; nil if they must dial
	failed   time.Time // when it last did
	gone     bool      // the cluster's last word was that it is down or retired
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
// the client's or has failed within the given time.
func (ns *nodes) acquireAt(endpoint string, unlessFailedWithin time.Duration) *conn {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	for _, n := range ns.all {
		if n.endpoint == endpoint && !n.failedWithin(unlessFailedWithin) {
			if c, err := ns.connect(n); err == nil {
				return c
			}
		}
	}
	return nil
}

// acquireBesides returns a connection to a node, other than the given one.
func (ns *nodes) acquireBesides(c *conn, n *node) (*conn, error) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if n.conn == c {
		defer func() { n.conn = c }()
		n.conn = nil
	}
	return ns.connect(n)
}

func (n *node) failedWithin(d time.Duration) bool {
	return !n.failed.IsZero() && time.Since(n.failed) < d
}

func (n *node) noteFailure(ns *nodes) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	n.failed = time.Now()
}

// list takes note of which endpoints a node says are up. If none is the client's, it reaches the nodes by other names.
func (ns *nodes) list(up []string) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if slices.ContainsFunc(ns.all, func(n *node) bool { return slices.Contains(up, n.endpoint) }) {
		for _, n := range ns.all {
			n.gone = !slices.Contains(up, n.endpoint)
		}
		if ns.current.gone { // Some other node is not.
			ns.makeCurrent(ns.best([]*node{ns.current}))
		}
	}
}

// ranked lists the nodes but for the given ones, in the order in which to try them. After the current
// one come those that have never failed, and then the others by how long ago they did. A node
// that is gone counts as having failed a moment ago, so it is tried only once the rest have failed again.
func (ns *nodes) ranked(except []*node) []*node {
	from := slices.Index(ns.all, ns.current)
	order := slices.Concat(ns.all[from:], ns.all[:from])
	lately := time.Now().Add(-ns.stall)
	failed := func(n *node) time.Time {
		if n.gone && n.failed.Before(lately) {
			return lately
		}
		return n.failed
	}
	slices.SortStableFunc(order[1:], func(a, b *node) int { return failed(a).Compare(failed(b)) })
	return slices.DeleteFunc(order, func(n *node) bool { return slices.Contains(except, n) })
}

func (ns *nodes) best(except []*node) *node {
	if !slices.Contains(except, ns.current) {
		return ns.current
	}
	return ns.ranked(except)[0]
}

// alternatives ranks the nodes that a hedge may try instead of one: those with the given endpoints, if there are any.
// A client's only endpoint is its own alternative, since a load balancer may send a new connection to another node.
func (ns *nodes) alternatives(instead *node, among []string) []*node {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if len(ns.all) == 1 {
		return ns.all
	}
	others := ns.ranked([]*node{instead})
	if named := slices.DeleteFunc(slices.Clone(others), func(n *node) bool { return !slices.Contains(among, n.endpoint) }); len(named) > 0 {
		return named
	}
	return others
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

// fail has the whole client try the other nodes before this one. Its next use dials
// afresh, rather than wait out gRPC's backoff or TCP's. Silence also ends the
// other calls on the connection, so that each need not find it out for itself.
func (c *conn) fail(why error) {
	ns := c.nodes
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if errors.Is(why, errSilent) {
		defer ns.hangUp(c)
	}
	ns.avoid(c, why)
}

// leave moves the client, with its streams and queries, to a connection that has just answered. A change
// that is in progress stays, since sending it again may make it twice, and its own probes will judge.
func (c *conn) leave(why error, to *conn) {
	ns := c.nodes
	ns.mu.Lock()
	defer ns.mu.Unlock()
	ns.avoid(c, why)
	if _, open := ns.open[to]; open && to.node.conn == nil && to.left.Err() == nil {
		to.node.conn = to
	}
	ns.makeCurrent(to.node)
	c.markLeft(why)
}

func (ns *nodes) makeCurrent(n *node) {
	if old := ns.current.conn; ns.current != n && old != nil && old.users == 0 {
		ns.hangUp(old)
	}
	ns.current = n
}

func (ns *nodes) avoid(c *conn, why error) {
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
		c.markLeft(errHungUp)
		go c.close()
	}
}

func (ns *nodes) lastFailure() string {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if !slices.ContainsFunc(ns.all, func(n *node) bool { return n.failedWithin(2 * ns.stall) }) {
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
