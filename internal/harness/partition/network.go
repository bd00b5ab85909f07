// Package partition cuts the links between the processes of a local cluster. It needs
// Linux's /proc, and not root.
package partition

import (
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

const (
	// A node's last four ports are two for the metadata store, and two for the etcd protocol.
	portsPerNode, firstMetadataPort, firstEtcdPort = 7, 3, 5
	// outsider is the origin of a connection that a client made. It is never cut.
	outsider = "client"
)

// A Link is one direction between two nodes, for the metadata store's traffic, the etcd protocol's, or the rest.
type Link struct {
	From, To       string
	Metadata, Etcd bool
}

// Links lists every link from some nodes to others.
func Links(from, to []*localcluster.Process) (all []Link) {
	for _, a := range from {
		for _, b := range to {
			all = append(all, Link{From: a.Name, To: b.Name}, Link{From: a.Name, To: b.Name, Metadata: true}, Link{From: a.Name, To: b.Name, Etcd: true})
		}
	}
	return all
}

// A Network is a TCP proxy in front of every port of every node.
//
// A cut link is silent. What is sent on it, a close included, is held back until
// the sender's buffers fill, and arrives late when the link heals: all that TCP
// shows of lost packets. Unlike a real cut, it lets a new connection open.
type Network struct {
	ports     *localcluster.Ports
	listeners []net.Listener
	workers   sync.WaitGroup

	mu      sync.Mutex
	changed *sync.Cond
	cuts    map[Link]int // how many faults hold each link cut
	narrows map[Link]*narrow
	pids    map[string]int
	relays  map[*relay]bool
	tracing bool // one search of /proc at a time
	closed  bool
}

// A relay is one proxied connection.
type relay struct {
	caller, callee net.Conn
	link           Link // From is empty until it has been traced
}

// mayUse errs towards yes for a relay that is still being traced.
func (r *relay) mayUse(l Link) bool {
	calls := func(from, to string) bool { return r.link.To == to && (r.link.From == from || r.link.From == "") }
	return r.link.Metadata == l.Metadata && r.link.Etcd == l.Etcd && (calls(l.From, l.To) || calls(l.To, l.From))
}

// New returns a network with no nodes.
func New() (*Network, error) {
	if _, err := findSockets([]addressPair{{}}); err != nil {
		return nil, fmt.Errorf("cutting links needs Linux's /proc and sock_diag: %w", err)
	}
	ports, err := localcluster.ReservePorts()
	if err != nil {
		return nil, err
	}
	n := &Network{ports: ports, cuts: map[Link]int{}, narrows: map[Link]*narrow{}, pids: map[string]int{}, relays: map[*relay]bool{}}
	n.changed = sync.NewCond(&n.mu)
	return n, nil
}

// Front starts to proxy the ports of a node, and returns the first of the proxy's.
func (n *Network) Front(name string, port int) (int, error) {
	first := n.ports.First + len(n.listeners)
	for i := range portsPerNode {
		listener, err := net.Listen("tcp4", fmt.Sprint("127.0.0.1:", first+i))
		if err != nil {
			return 0, err
		}
		n.listeners = append(n.listeners, listener)
		n.workers.Go(func() {
			for {
				caller, err := listener.Accept()
				if err != nil {
					return
				}
				n.workers.Go(func() {
					n.relay(caller, Link{To: name, Metadata: i >= firstMetadataPort && i < firstEtcdPort, Etcd: i >= firstEtcdPort}, port+i)
				})
			}
		})
	}
	return first, nil
}

// Know says which process is a node now.
func (n *Network) Know(name string, pid int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.pids[name] = pid
}

func (n *Network) relay(caller net.Conn, l Link, port int) {
	callee, err := net.Dial("tcp4", fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		caller.Close()
		return
	}
	r := &relay{caller: caller, callee: callee, link: l}
	n.mu.Lock()
	n.relays[r] = true
	if n.closed {
		n.drop(r)
	}
	n.mu.Unlock()
	n.workers.Go(func() { n.pump(r, callee, caller) })
	n.pump(r, caller, callee)
}

func (n *Network) pump(r *relay, from, to net.Conn) {
	buffer := make([]byte, 128<<10)
	for {
		size, err := from.Read(buffer)
		if way, exists := n.pass(r, from == r.caller); exists && err == nil {
			if way.write(to, buffer[:size]) == nil {
				continue
			}
			// The other pump has met the same end, and passes it on if its link allows.
			return
		}
		n.mu.Lock()
		n.drop(r)
		n.mu.Unlock()
		return
	}
}

// pass waits until one direction of a relay is whole. It returns what narrows that, if anything, and whether the relay still exists.
func (n *Network) pass(r *relay, fromCaller bool) (*narrow, bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for len(n.cuts)+len(n.narrows) > 0 && r.link.From == "" && n.relays[r] {
		n.trace()
	}
	l := r.link
	if !fromCaller {
		l.From, l.To = l.To, l.From
	}
	for n.cuts[l] > 0 && n.relays[r] {
		n.changed.Wait()
	}
	return n.narrows[l], n.relays[r]
}

func (n *Network) drop(r *relay) {
	r.caller.Close()
	r.callee.Close()
	delete(n.relays, r)
	n.changed.Broadcast()
}

// trace finds the origin of every relay that lacks one, or else waits for the search
// that is under way. That is slow, so it is left until a cut needs it, and lets go
// of n.mu meanwhile. A relay whose origin is gone is dropped, so that none gets
// around a cut.
func (n *Network) trace() {
	if n.tracing {
		n.changed.Wait()
		return
	}
	untraced := slices.DeleteFunc(slices.Collect(maps.Keys(n.relays)), func(r *relay) bool { return r.link.From != "" })
	var calls []addressPair
	for _, r := range untraced {
		calls = append(calls, addressesOf(r.caller))
	}
	pids := maps.Clone(n.pids)

	n.tracing = true
	n.mu.Unlock()
	origin := origins(calls, pids)
	n.mu.Lock()
	n.tracing = false

	for i, r := range untraced {
		if r.link.From = origin[calls[i]]; r.link.From == "" {
			n.drop(r)
		}
	}
	n.changed.Broadcast()
}

// Cut cuts links until the function that it returns is called. If that is told
// to reset, what was held back is lost with its connections, as when a cut
// outlasts TCP's timeout.
func (n *Network) Cut(links []Link) (heal func(reset bool)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.tracing {
		n.changed.Wait()
	}
	n.trace()
	for _, l := range links {
		n.cuts[l]++
	}
	return func(reset bool) {
		n.mu.Lock()
		defer n.mu.Unlock()
		for _, l := range links {
			if n.cuts[l]--; n.cuts[l] == 0 {
				delete(n.cuts, l)
			}
		}
		for r := range n.relays {
			if reset && slices.ContainsFunc(links, r.mayUse) {
				n.drop(r)
			}
		}
		n.changed.Broadcast()
	}
}

// Close ends every connection.
func (n *Network) Close() {
	for _, listener := range n.listeners {
		listener.Close()
	}
	n.mu.Lock()
	n.closed = true
	for r := range n.relays {
		n.drop(r)
	}
	n.mu.Unlock()
	n.workers.Wait()
	n.ports.Release()
}
