package node

import (
	"context"
	"fmt"
	"net"
	"sync"

	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/loop"
)

// A machine that has been replaced may start again, with its old directory and settings, and knows nothing of that.
// If it registered, it would end its replacement. If the replacement runs on a copy of its directory, its first
// word would be enough, since the witnesses would take its count for proof that the other disk has gone back.
// So until a node has registered, it asks each peer what has become of its name before it says anything there.

// A nameCheck is what an incarnation needs for that. It is safe for concurrent use.
type nameCheck struct {
	// found is the disk's record from before this incarnation.
	found vouch.Record
	// passed has the addresses of the peers that have been asked, and vacant those at which no namesake answered.
	passed, vacant sync.Map
}

// refuseNamesake fails if another process answers at the address under this node's name.
func (r *incarnation) refuseNamesake(ctx context.Context, address string) error {
	c := &r.config
	if address == "" || address == c.Advertise {
		return nil
	}
	// The old address may lead to this very process.
	if other, err := r.fetchNodeInfo(ctx, address); err == nil && other.Node == c.Name && other.Process != r.dataDir.process {
		return fmt.Errorf("node %s is already running, at %s: stop the one that has been replaced, or give this one another name", c.Name, address)
	}
	return nil
}

// dialPeer connects to a peer's mesh port. It ends the incarnation if that peer shows that the name is another's.
func (r *incarnation) dialPeer(ctx context.Context, address string) (net.Conn, error) {
	conn, err := r.identity.DialNode(ctx, address)
	if _, passed := r.nameCheck.passed.Load(address); err != nil || passed || r.isReady() {
		return conn, err
	}
	if err := r.checkName(address); err != nil {
		r.cancel(err)
	}
	if r.ctx.Err() != nil {
		conn.Close()
		return nil, context.Cause(r.ctx)
	}
	return conn, nil
}

func (r *incarnation) checkName(peer string) error {
	c, self := &r.config, r.dataDir.get()
	info, err := r.fetchNodeInfo(r.ctx, shift(peer, -meshPort))
	if err != nil || info.Cluster != self.Cluster {
		return nil // A peer that is slow to answer must not be cut off for that.
	}
	if there := info.Nodes[c.Name]; there != "" && there != c.Advertise {
		if _, vacant := r.nameCheck.vacant.Load(there); !vacant {
			if err := r.refuseNamesake(r.ctx, there); err != nil {
				return err
			}
			r.nameCheck.vacant.Store(there, true)
		}
		// An operator who has given this directory a new address means it to be used, even if it is older.
		if self.Address == c.Advertise && r.nameCheck.found.Lacks(self.Disk, r.engine.Incarnation, info.Heard[c.Name]) {
			return fmt.Errorf("node %s has moved to %s, and the data directory %s is an older copy of the one there: leave this machine off, "+
				"or if that one is gone for good, start this one at another address, or on an empty directory", c.Name, there, c.Dir)
		}
	}
	r.nameCheck.passed.Store(peer, true)
	return nil
}

// register records the node in the metadata store, and waits until it has every chain. It fails if a namesake runs where the store has the node.
func (r *incarnation) register() error {
	recorded, err := loop.Run(r.ctx, r.loop, func(t *loop.Task) (string, error) {
		r.engine.Store.AwaitLoaded(t)
		n, _ := r.engine.Store.Node(r.config.Name)
		return n.Address, nil
	})
	if err == nil {
		err = r.refuseNamesake(r.ctx, recorded)
	}
	if err == nil {
		err = r.loop.Do(r.ctx, r.engine.Join)
	}
	if err != nil {
		return err
	}
	return r.dataDir.update(func(m *memory) { m.Address = r.config.Advertise })
}
