package client

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/transport/dial"
)

// The reasons for which a client leaves a node, beside a call's own error.
var (
	errLost    = errors.New("the other nodes have lost the node, or it is stopping")
	errSilent  = errors.New("the node is silent")
	errStalled = errors.New("the node is alive but makes no progress")
	errCutOff  = errors.New("the node is starting, or is cut off from the others")
	errMoving  = errors.New("moving to a better node")
)

// nodes is what a client knows of the cluster, and its connections to it. A [router] chooses among them.
type nodes struct {
	options
	all []*node // in the client's own order

	// dialing is held during each connection attempt, so that a client has one under way at most.
	// Heavy writers look for the sequencer's node one at a time too, but apart, since no call waits for that.
	dialing, choosing chan struct{}
	// retries is for the calls that are neither reads nor appends.
	retries retryBudget
	// doors is nil until a program's own dialer has shown that the endpoints are those of the process's network.
	doors atomic.Pointer[doors]

	mu   sync.Mutex
	open map[*conn]struct{} // nil once closed
	// failures has the latest of each of the last few nodes that have failed, newest first, for error messages.
	failures []nodeFailure
	spread   time.Duration // as the cluster last gave it: see [api.WatchNodeResponse]
}

// A node that is up says why it cannot serve, and the failures of two dead ones must not hide that.
const keptFailures = 3

type nodeFailure struct {
	at   *node
	why  error
	when time.Time
}

type node struct {
	endpoint string
	failed   time.Time // when it last did
	passed   int       // how often [nodes.next] has taken a node that had failed since
	// The cluster's last word was that it is up, or that it is down or retired. Neither is set while the client cannot tell which node it is.
	up, gone bool
	greeting
}

func newNodes(endpoints []string, o options) *nodes {
	ns := &nodes{options: o, open: map[*conn]struct{}{}, dialing: make(chan struct{}, 1), choosing: make(chan struct{}, 1)}
	if o.dial == nil {
		ns.doors.Store(&processDoors)
	}
	all := make([]node, len(endpoints))
	for i, endpoint := range endpoints {
		all[i].endpoint = endpoint
		ns.all = append(ns.all, &all[i])
	}
	return ns
}

// find returns the node that advertises an endpoint, or nil if that is not known to be one of the client's.
func (ns *nodes) find(endpoint string) *node {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	return ns.findLocked(endpoint)
}

func (ns *nodes) findLocked(endpoint string) *node {
	if i := slices.IndexFunc(ns.all, func(n *node) bool { return n.known() == endpoint }); i >= 0 {
		return ns.all[i]
	}
	return nil
}

// usable returns the node at an endpoint, unless it is not one of the client's, is gone or has just failed.
func (ns *nodes) usable(endpoint string) *node {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if n := ns.findLocked(endpoint); n != nil && n.usable() {
		return n
	}
	return nil
}

func (n *node) usable() bool { return !n.gone && time.Since(n.failed) >= forgiveAfter }

// next returns the node to try when the client needs one, among the given endpoints if it has any of those.
// That is the one which failed longest ago. A node that is gone counts as having failed a moment ago.
//
// Whoever named the endpoints, or said that a node was gone, may have been cut off. So a node
// is passed over only as many times as there are nodes, and then has its turn whatever was said.
func (ns *nodes) next(among []string) *node {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	candidates := slices.DeleteFunc(slices.Clone(ns.all), func(n *node) bool { return !slices.Contains(among, n.known()) })
	if overdue := slices.DeleteFunc(slices.Clone(ns.all), func(n *node) bool { return n.passed < len(ns.all) }); len(overdue) > 0 {
		candidates = overdue
	} else if len(candidates) == 0 {
		candidates = ns.all
	}
	lately := time.Now().Add(-forgiveAfter)
	failed := func(n *node) time.Time {
		if n.gone && n.failed.Before(lately) {
			return lately
		}
		return n.failed
	}
	next := slices.MinFunc(candidates, func(a, b *node) int { return cmp.Or(failed(a).Compare(failed(b)), a.failed.Compare(b.failed)) })
	next.passed = 0
	for _, n := range ns.all {
		if n.failed.Before(next.failed) {
			n.passed++
		}
	}
	return next
}

// spareFor returns the node at which to keep a spare for a connection, or nil. It is in another zone if it can be.
// A client's only endpoint may be a load balancer, which would take a second connection to another node.
//
// Suppose that a lost node is back within seconds. It is the first choice of all the clients that it left without a spare, and
// cannot make their handshakes as fast as the whole cluster can. So for as long as the spread, the other nodes come first.
//
// An endpoint in another spelling may lead elsewhere by now, so it comes last if its node is gone
// or is the connection's own, but is not ruled out.
func (ns *nodes) spareFor(c *conn) *node {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	var justBack, sameZone, sameZoneJustBack, respelled *node
	for _, n := range ns.all {
		switch near, back := slices.Contains(c.sameZone, n.known()), time.Since(n.failed) < forgiveAfter+ns.spread; {
		case (n.gone && n.respelled() || !n.gone && n.known() == c.node.known()) && n != c.node && time.Since(n.failed) >= forgiveAfter:
			if respelled == nil || n.failed.Before(respelled.failed) {
				respelled = n
			}
		case !n.usable() || n == c.node && (len(ns.all) > 1 || n.up):
		case near && back:
			sameZoneJustBack = cmp.Or(sameZoneJustBack, n)
		case near:
			sameZone = cmp.Or(sameZone, n)
		case back:
			justBack = cmp.Or(justBack, n)
		default:
			return n
		}
	}
	return cmp.Or(justBack, sameZone, sameZoneJustBack, respelled)
}

// list takes note of which endpoints a node says are up. Unless the client spells one of them
// in the same way, that says nothing of its endpoints at which no node has said who it is.
func (ns *nodes) list(up []string) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	spelledAlike := slices.ContainsFunc(ns.all, func(n *node) bool { return !n.respelled() && slices.Contains(up, n.endpoint) })
	for _, n := range ns.all {
		if spelledAlike || n.respelled() && len(up) > 0 {
			n.up = slices.Contains(up, n.known())
			n.gone = !n.up
		}
	}
}

func (ns *nodes) othersFailedSince(but *node, t time.Time) bool {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	return !slices.ContainsFunc(ns.all, func(n *node) bool { return n != but && n.failed.Before(t) })
}

func (ns *nodes) isGone(n *node) bool {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	return n.gone
}

// setSpread takes a node's word for the spread, which goes by its number of clients. A node that
// has just started has none yet, though the fleet is as large as ever, so one response can lower it only a little.
func (ns *nodes) setSpread(spread time.Duration) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	ns.spread = max(spread, ns.spread-ns.spread/8)
}

func (ns *nodes) currentSpread() time.Duration {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	return ns.spread
}

// blame has the whole client try the other nodes before this one.
func (ns *nodes) blame(n *node, why error) {
	ns.noteFailure(n, why)
	ns.mu.Lock()
	defer ns.mu.Unlock()
	n.failed = time.Now()
}

func (ns *nodes) noteFailure(n *node, why error) {
	if why == errSilent { // Without an address, the node has not even been asked.
		why = cmp.Or(dial.LookupFailure(n.endpoint), why)
	}
	ns.mu.Lock()
	defer ns.mu.Unlock()
	others := slices.DeleteFunc(ns.failures, func(f nodeFailure) bool { return f.at == n })
	ns.failures = slices.Insert(others[:min(len(others), keptFailures-1)], 0, nodeFailure{n, why, time.Now()})
}

func (ns *nodes) lastFailure() string {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	var recent []string
	for _, f := range ns.failures {
		if time.Since(f.when) > maxConnectTimeout {
			continue
		}
		why := api.AsError(f.why).Message
		if i := strings.Index(why, api.NeedsOperator); i >= 0 {
			return why[i:]
		}
		recent = append(recent, f.at.endpoint+": "+why)
	}
	if len(recent) == 0 {
		return ""
	}
	return "the last failure was at " + strings.Join(recent, "; before that at ")
}

// A connector makes a connection. It may call makeWay, to let the next attempt begin beside it.
type connector func(ctx context.Context, makeWay func()) error

// attempt makes one connection attempt, after a pause and once no other is under way.
func (ns *nodes) attempt(ctx context.Context, n *node, pause, timeout time.Duration, connect connector) error {
	// A timeout is in proportion to the outage, which has gone on meanwhile.
	return ns.inTurn(ctx, n, ns.dialing, pause, func(queued time.Duration) time.Duration { return min(timeout+queued, maxConnectTimeout) }, connect)
}

// choose is [nodes.attempt] for a connection that no call needs. Its timeout does not grow with the queue.
func (ns *nodes) choose(ctx context.Context, n *node, pause, timeout time.Duration, connect connector) error {
	return ns.inTurn(ctx, n, ns.choosing, pause, func(time.Duration) time.Duration { return timeout }, connect)
}

func (ns *nodes) inTurn(ctx context.Context, n *node, turn chan struct{}, pause time.Duration, timeout func(queued time.Duration) time.Duration, connect connector) error {
	if !sleep(ctx, pause) {
		return ctx.Err()
	}
	due := time.Now()
	select {
	case turn <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	makeWay := sync.OnceFunc(func() { <-turn })
	defer makeWay()
	limit := timeout(time.Since(due))
	return ns.doors.Load().pass(ctx, n.endpoint, min(limit, overdueAfter), func() error {
		ctx, cancel := context.WithTimeoutCause(ctx, limit, errSilent)
		defer cancel()
		if err := connect(ctx, makeWay); err != nil {
			return reason(ctx, err)
		}
		return nil
	})
}

func (ns *nodes) close() {
	ns.mu.Lock()
	open := slices.Collect(maps.Keys(ns.open))
	ns.open = nil
	ns.mu.Unlock()
	for _, c := range open {
		c.close()
	}
}
