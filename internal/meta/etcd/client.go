// Package etcd asks an etcd cluster without waiting on a member that is lost, and keeps the metadata store in it.
// The cluster is an operator's own, or one whose members run inside the nodes. This package uses only
// etcd's public API. Package embedded runs the members.
package etcd

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A Client asks an etcd cluster through whichever member answers. It is safe for
// concurrent use.
//
// etcd forwards a request to the leader and forgets it, so one that meets a dead
// leader, or a frozen member, is never answered. A timeout cannot tell that from
// a slow disk: a short one fails good writes and a long one prolongs a failover.
// So a Client gathers evidence instead. See [race] and [Client.Write].
type Client struct {
	// Slowdown, if it is set before the first request, lengthens the client's waits.
	Slowdown *Slowdown

	closed context.Context
	close  context.CancelFunc
	secure Dialer
	// identity, unless it is nil, is that of the only cluster that is asked.
	identity *Identity
	// guard is set once the client is that of a metadata store with expectations.
	guard atomic.Pointer[guard]
	// check and prefixes are from [Client.CheckWith].
	check    Check
	prefixes bool
	// keyPrefix begins the key that probes read. An operator's own etcd may allow the nodes no other keys.
	keyPrefix string
	// pace says how long a small read may take before it is worth asking elsewhere.
	pace Pace

	mu          sync.Mutex
	local       *route    // may be nil
	remotes     []*route  // those that failed lately come last
	localFailed time.Time // when the local member last failed to answer first
	term        uint64    // the highest Raft term seen
}

const (
	// avoidLocalFor is how long a client prefers others after the local member let it down.
	avoidLocalFor = 2 * time.Second
	// maxHedgeDelay bounds how far a client adapts to a slow cluster.
	maxHedgeDelay = 250 * time.Millisecond
)

// NewClient returns a client that uses local, if it is not nil, and the client
// ports at endpoints. It does not wait for a connection.
func NewClient(profile Profile, local Local, endpoints []string, secure Dialer) (*Client, error) {
	return newClient(profile, nil, local, endpoints, secure)
}

func newClient(profile Profile, identity *Identity, local Local, endpoints []string, secure Dialer) (*Client, error) {
	if local == nil && len(endpoints) == 0 {
		return nil, errors.New("no etcd endpoints were given")
	}
	c := &Client{secure: secure, identity: identity, pace: Pace{Floor: hedgeDelays[profile], Ceiling: maxHedgeDelay}}
	c.closed, c.close = context.WithCancel(context.Background())
	c.SetLocal(local)
	if err := c.SetEndpoints(endpoints); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// NewClientOf returns a client of just the cluster with an ID, whatever else may answer at the endpoints.
func NewClientOf(cluster uint64, profile Profile, endpoints []string, secure Dialer) (*Client, error) {
	identity := new(Identity)
	identity.cluster.Store(cluster)
	return newClient(profile, identity, nil, endpoints, secure)
}

// Recognize tells the client of more memberships that its cluster has had, by which it may know that cluster.
func (c *Client) Recognize(memberships []Membership) { c.identity.recognize(memberships) }

// SetLocal replaces the local member, which may be nil.
func (c *Client) SetLocal(local Local) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if local == nil {
		c.local = nil
	} else if c.local == nil || c.local.member != local {
		c.local = localRoute(local)
		c.local.only = c.identity
	}
}

// SetEndpoints replaces the endpoints, and keeps its connections to those that
// stay. It leaves out, and reports, any that are malformed.
func (c *Client) SetEndpoints(endpoints []string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed.Err() != nil {
		endpoints = nil
	}
	c.remotes = slices.DeleteFunc(c.remotes, func(r *route) bool {
		gone := !slices.Contains(endpoints, r.endpoint) || c.local != nil && c.local.endpoint == r.endpoint
		if gone {
			r.conn.Close()
		}
		return gone
	})
	var errs []error
	for _, i := range rand.Perm(len(endpoints)) {
		same := func(r *route) bool { return r != nil && r.endpoint == endpoints[i] }
		if same(c.local) || slices.ContainsFunc(c.remotes, same) {
			continue
		}
		if r, err := remoteRoute(endpoints[i], c.secure, c.identity != nil); err != nil {
			errs = append(errs, err)
		} else {
			r.only = c.identity
			c.remotes = append(c.remotes, r)
		}
	}
	return errors.Join(errs...)
}

// Close ends the calls in progress and the connections. It leaves the local member running.
func (c *Client) Close() {
	c.close()
	_ = c.SetEndpoints(nil)
}

// routes lists the ways in, the likeliest first.
func (c *Client) routes() []*route {
	c.mu.Lock()
	all := slices.Clone(c.remotes)
	if c.local != nil && time.Since(c.localFailed) < avoidLocalFor {
		all = slices.Insert(all, min(1, len(all)), c.local)
	} else if c.local != nil {
		all = slices.Insert(all, 0, c.local)
	}
	c.mu.Unlock()

	var good, bad []*route
	for _, r := range all {
		if r.promising() {
			good = append(good, r)
		} else {
			bad = append(bad, r)
		}
	}
	return append(good, bad...)
}

// demote sends r to the back of the line.
func (c *Client) demote(r *route) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if r == c.local {
		c.localFailed = time.Now()
	} else if i := slices.Index(c.remotes, r); i >= 0 {
		c.remotes = append(slices.Delete(c.remotes, i, i+1), r)
	}
}

// noteTerm records a Raft term, and returns the highest seen.
func (c *Client) noteTerm(term uint64) uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.term = max(c.term, term)
	return c.term
}
