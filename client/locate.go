package client

import (
	"cmp"
	"context"
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// The cluster names its nodes by the endpoints that they advertise, which a client may spell in another way. So each node
// says who it is when it is greeted, and a client's endpoint then stands for the one that the node advertises.
//
// A light client learns that from the connections that it makes anyway. Only a heavy writer or reader greets the other endpoints.

// askAgainAfter is how long an endpoint is left alone once it has been asked who it is.
const askAgainAfter = 30 * time.Second

// A greeting is what the node at one of the client's endpoints has said of itself. The lock of [nodes] guards it.
type greeting struct {
	// Both are empty until a node has said.
	name, advertised string
	// several is set for good once different nodes have answered, as behind a load balancer. The endpoint then stands for none.
	several bool
	asked   time.Time
}

// known returns the endpoint by which the cluster knows the node, as far as the client can tell.
func (n *node) known() string { return cmp.Or(n.advertised, n.endpoint) }

func (n *node) respelled() bool { return n.known() != n.endpoint }

// introduce notes who has answered at an endpoint. A client's only endpoint may well be a load balancer, and leaves it no choice anyway.
func (ns *nodes) introduce(n *node, response *api.WatchNodeResponse) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if len(ns.all) == 1 || n.several || response.Endpoint == "" {
		return
	}
	before := n.known()
	// A node may move, and another may take its place. Only a change of both shows that the endpoint leads to several.
	if n.several = n.name != "" && n.name != response.Node && n.advertised != response.Endpoint; n.several {
		n.name, n.advertised = "", ""
	} else {
		n.name, n.advertised = response.Node, response.Endpoint
	}
	if n.known() != before {
		n.up, n.gone = false, false // That was said of another.
	}
}

// knownAs is [node.known] for a caller without the lock.
func (ns *nodes) knownAs(n *node) string {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	return n.known()
}

// same reports whether a connection, which may be nil, is to the node at an endpoint. A client may have several endpoints for one node.
func (ns *nodes) same(c *conn, n *node) bool {
	return c != nil && n != nil && ns.knownAs(c.node) == ns.knownAs(n)
}

// locate counts the wanted nodes that the client has found. If any is missing, it greets the endpoints that might be that one. It does not block.
func (ns *nodes) locate(wanted ...string) (found int) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	missing := false
	for _, endpoint := range wanted {
		if ns.findLocked(endpoint) != nil {
			found++
		} else if endpoint != "" {
			missing = true
		}
	}
	if !missing || len(ns.all) == 1 {
		return found
	}
	for _, n := range ns.all {
		// A node that seems to be gone may only have moved.
		if unsure := n.advertised == "" && !n.up || n.respelled() && n.gone; unsure && !n.several && time.Since(n.asked) >= askAgainAfter {
			n.asked = time.Now()
			go ns.askWho(n)
		}
	}
	return found
}

// askWho ends with the client at the latest. It does not wait its turn to connect, since a frozen node would then hold up the client's calls.
func (ns *nodes) askWho(n *node) {
	c := ns.connect(n, nil)
	defer c.close()
	ctx, cancel := context.WithTimeout(c.ctx, maxConnectTimeout)
	defer cancel()
	_, _ = c.greet(ctx, "") // A node that fails stays unknown.
}
