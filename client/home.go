package client

import (
	"math/rand/v2"
	"slices"
	"time"
)

// A node that comes back has no clients. After a rolling restart, the node that has been up longest would have twice its share, and no
// room for those of the next fault. So the clients of a large fleet go back, slowly, to the nodes that they have lost. The new
// connection is made before the old one is closed, so a client has a spare throughout. See journal/going-back.md.
const (
	// A cluster with a shorter spread has so few clients that it does not matter where they are.
	leastSpreadToGoBack = 100 * time.Millisecond
	// A node that keeps failing would cost its clients a failover each time. So they stay away if it fails this soon after their return.
	relapse = time.Minute
)

// homes are the nodes at which a router has lost one of its two connections, the earliest first.
type homes struct {
	lost []*node
	// The router last went back to this one.
	regained *node
	when     time.Time
}

func (h *homes) note(n *node) {
	if !slices.Contains(h.lost, n) && (n != h.regained || time.Since(h.when) > relapse) {
		h.lost = append(h.lost, n)
	}
}

// regain forgets a node, and those that only stood in for it.
func (h *homes) regain(n *node) {
	if i := slices.Index(h.lost, n); i >= 0 {
		h.lost, h.regained, h.when = h.lost[:i], n, time.Now()
	}
}

// firstUp returns the earliest of some nodes that the cluster says is up, or nil.
func (ns *nodes) firstUp(among []*node) *node {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if i := slices.IndexFunc(among, func(n *node) bool { return n.up }); i >= 0 {
		return among[i]
	}
	return nil
}

// The router's lock is held in the rest of this file, and it is settled with a spare.

// home returns the node to go back to, if any, and whether that is for the active connection.
func (r *router) home() (_ *node, active bool) {
	r.activeHomes.regain(r.active.node)
	r.spareHomes.regain(r.active.node)
	r.spareHomes.regain(r.spare.node)
	if r.heavy || r.nodes.currentSpread() < leastSpreadToGoBack {
		return nil, false
	} else if n := r.nodes.firstUp(r.activeHomes.lost); n != nil {
		return n, true
	}
	return r.nodes.firstUp(r.spareHomes.lost), false
}

// untilGoingBack draws the time of that. One node makes all these handshakes, so they are spread more widely than those of new spares.
func (r *router) untilGoingBack() time.Duration {
	if n, _ := r.home(); n == nil {
		return never
	}
	spread := r.nodes.currentSpread()
	return r.sparePause + spread/4 + rand.N(3*spread/2)
}

// goBack begins that, unless it would interrupt a call or leave both connections in one zone.
func (r *router) goBack() {
	switch n, active := r.home(); {
	case n == nil:
	case active && r.nodes.same(r.spare, n):
		r.activeHomes.regain(n)
		r.invite()
	case active && !r.active.onlyWrites():
		r.activeHomes.regain(n)
	case !active && r.nodes.inZoneOf(r.active, n) && !r.nodes.inZoneOf(r.active, r.spare.node):
		r.spareHomes.regain(n)
	default:
		r.sparePause = min(max(2*r.sparePause, linger), maxSparePause)
		r.enter(settled, never)
		r.tryAs(n, active)
		return
	}
	r.settle()
}

// wentBack makes a new connection the active one, and has the spare watch its node.
func (r *router) wentBack(c *conn) {
	defer r.settle()
	if r.activeHomes.regain(c.node); !r.active.onlyWrites() || c.name == r.spare.name {
		c.close()
		return
	}
	if r.nodes.inZoneOf(c, r.spare.node) {
		r.spareHomes.note(r.active.node)
	}
	r.active.leave(errMoving, silence)
	r.activate(c)
	r.spare.watch.turnTo(c.name)
}

func (ns *nodes) inZoneOf(c *conn, n *node) bool { return slices.Contains(c.sameZone, ns.knownAs(n)) }

// onlyWrites reports whether no calls but append streams are waiting for the node. Those move by themselves, once they have their answers.
func (c *conn) onlyWrites() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for d := range c.waiting {
		if d.running && d.probe == nil {
			return false
		}
	}
	return true
}
