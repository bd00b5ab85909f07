package node

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"sync/atomic"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/transport/dial"
	"github.com/switchyard-log/switchyard/internal/transport/mesh"
	"github.com/switchyard-log/switchyard/loop"
)

// A node records its address in the metadata store as it starts, and the others read it there. But if
// most of the store's members have new addresses, nobody can write to it until they have found each
// other. So a node that cannot reach another also takes that node's own word for where it is: from its
// node info, or as it connects. That holds until the store has a new record for it.

// An addressBook says where each node is. All but shared must be used on the loop.
type addressBook struct {
	transport *mesh.Mesh
	// recorded has the addresses in the metadata store, as last heard, and moved those that differ.
	recorded, moved map[string]string
	// shared is a copy of moved, for this node's [nodeInfo].
	shared atomic.Pointer[map[string]string]
	// leads are the addresses at which other nodes were last said to be.
	leads []string
}

func (b *addressBook) lookup(name string) string { return cmp.Or(b.moved[name], b.recorded[name]) }

func (b *addressBook) record(name, address string) {
	if b.recorded[name] != address {
		b.recorded[name] = address
		b.move(name, address)
	}
}

func (b *addressBook) move(name, address string) {
	b.moved[name] = address
	if address == b.recorded[name] {
		delete(b.moved, name)
	}
	b.shared.Store(new(maps.Clone(b.moved)))
	b.transport.SetAddress(name, shift(address, meshPort))
}

// addressOf returns the address of a node, or nothing if it is unknown or has retired.
func (r *incarnation) addressOf(name string) string {
	if name == r.config.Name {
		return r.config.Advertise
	}
	return r.book.lookup(name)
}

// sighted takes a node's own word for its address, unless a node of that name answers where it was.
func (r *incarnation) sighted(name, address string) {
	if known := r.addressOf(name); known != "" && known != address && name != r.config.Name && !r.engine.Peers.Get(name).Up {
		r.config.Logger.Info("a node has a new address", "name", name, "address", address)
		r.book.move(name, address)
	}
}

// lookAround asks for the node info at each address that might be that of a node which does not answer.
func (r *incarnation) lookAround(t *loop.Task) {
	addresses := slices.Concat(r.config.seeds(), r.book.leads)
	for _, p := range r.engine.Peers.All() {
		if p.Up {
			addresses = slices.DeleteFunc(addresses, func(address string) bool { return address == r.addressOf(p.Name) })
		}
	}
	slices.Sort(addresses)
	r.book.leads = nil
	_ = loop.Each(t, slices.Compact(addresses), func(t *loop.Task, _ int, address string) error {
		r.askAt(t, address)
		return nil
	})
}

// askAt learns what it can from the node info at an address.
func (r *incarnation) askAt(t *loop.Task, address string) {
	nodeInfo, err := loop.Block(t, nodeInfoTimeout, func(ctx context.Context) (nodeInfo, error) { return r.fetchNodeInfo(ctx, address) })
	if err != nil || nodeInfo.Cluster != r.dataDir.get().Cluster || !r.members.Lost() || r.superseded(nodeInfo) {
		return
	}
	r.sighted(nodeInfo.Node, nodeInfo.Address)
	for _, name := range slices.Sorted(maps.Keys(nodeInfo.Nodes)) {
		if lead := cmp.Or(nodeInfo.Moved[name], nodeInfo.Nodes[name]); lead != r.addressOf(name) {
			r.book.leads = append(r.book.leads, lead)
		}
	}
	r.members.Hear(nodeInfo.Memberships)
}

// addressProblems tells the operator what to do for a node that has moved, and cannot say so in the store.
func (r *incarnation) addressProblems() []finding.Finding {
	c := &r.config
	if was := r.book.recorded[c.Name]; was != "" && was != c.Advertise && r.members.Lost() {
		return finding.NodeMoved.Only(c.Name, was, c.Advertise)
	}
	return nil
}

// lookupProblems names the nodes whose host names this one cannot resolve.
func (r *incarnation) lookupProblems() (problems []finding.Finding) {
	for _, p := range r.engine.Peers.All() {
		err := dial.LookupFailure(r.addressOf(p.Name))
		// A machine's name often goes with the machine. That is a fault of its own only if the node still runs.
		failure, _ := errors.AsType[*net.DNSError](err)
		if gone := failure != nil && failure.IsNotFound && !p.Up && len(r.engine.Peers.HeardBy(p.Name)) == 0; err != nil && !gone && p.Name != r.config.Name {
			problems = append(problems, finding.LookupFailed.With(r.config.Name, p.Name, err))
		}
	}
	return problems
}
