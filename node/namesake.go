package node

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// A machine that has been replaced may start again, with its old directory and settings, and knows nothing of that.
// If it registered, it would end its replacement. If the replacement runs on a copy of its directory, its first
// word would be enough, since the witnesses would take its count for proof that the other disk has gone back.
// So until a node has registered, it asks all its peers what has become of its name before it says anything,
// and speaks only to those that have answered. The metadata store has the last word.

// nameCheckTimeout is how long a peer has for its answer. After that the node connects and asks again.
const nameCheckTimeout = 5 * time.Second

// A nameCheck is what an incarnation needs for that. It is safe for concurrent use.
type nameCheck struct {
	// found is the disk's record from before this incarnation.
	found vouch.Record
	// passed has the addresses of the peers that have answered, and vacant those at which no namesake did.
	passed, vacant sync.Map
	askedAll       sync.Once
	// silent has the peers whose failure to answer has been logged.
	silent sync.Map
}

// refuseNamesake fails if another process of the cluster answers at the address under this node's name.
func (r *incarnation) refuseNamesake(ctx context.Context, address string) error {
	c := &r.config
	if address == "" || address == c.Advertise {
		return nil
	}
	// The old address may lead to this very process.
	other, err := r.fetchNodeInfo(ctx, address)
	if err == nil && other.Node == c.Name && other.Cluster == r.dataDir.get().Cluster && other.Process != r.dataDir.process {
		return fmt.Errorf("node %s is already running, at %s: stop the one that has been replaced, or give this one another name", c.Name, address)
	}
	return nil
}

// dialPeer connects to a peer's mesh port, once the name has passed the check.
func (r *incarnation) dialPeer(ctx context.Context, address string) (net.Conn, error) {
	conn, err := r.identity.DialNode(ctx, address)
	if err != nil || r.isReady() {
		return conn, err
	}
	r.nameCheck.askedAll.Do(func() { // This peer may have missed a move that another knows of.
		var asking sync.WaitGroup
		for name, peer := range r.dataDir.get().Nodes {
			if name != r.config.Name {
				asking.Go(func() { _ = r.askAboutName(peer, nodeInfoTimeout) })
			}
		}
		asking.Wait()
	})
	if err = r.askAboutName(shift(address, -meshPort), nameCheckTimeout); err != nil && r.ctx.Err() == nil {
		if _, logged := r.nameCheck.silent.LoadOrStore(address, true); !logged {
			r.config.Logger.Warn("this node will not speak to a peer until that answers on its HTTP port", "address", shift(address, httpPort-meshPort), "error", err)
		}
	}
	if err = cmp.Or(context.Cause(r.ctx), err); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// askAboutName fails if a peer does not answer, and ends the incarnation if the answer shows that the name is another's.
func (r *incarnation) askAboutName(peer string, timeout time.Duration) error {
	if _, passed := r.nameCheck.passed.Load(peer); passed {
		return nil
	}
	info, err := r.fetchNodeInfoWithin(r.ctx, peer, timeout)
	if err != nil {
		return err
	}
	if info.Cluster != r.dataDir.get().Cluster {
		return fmt.Errorf("%s is not a node of this cluster", peer)
	}
	if err := r.checkName(info); err != nil {
		r.cancel(err)
		return err
	}
	r.nameCheck.passed.Store(peer, true)
	return nil
}

func (r *incarnation) checkName(info nodeInfo) error {
	c, self := &r.config, r.dataDir.get()
	if there := info.Nodes[c.Name]; there != "" && there != c.Advertise {
		if _, vacant := r.nameCheck.vacant.Load(there); !vacant {
			if err := r.refuseNamesake(r.ctx, there); err != nil {
				return err
			}
			r.nameCheck.vacant.Store(there, true)
		}
		// An operator who has given this directory a new address means it to be used, even if it is older.
		if self.Address == c.Advertise && r.nameCheck.found.Lacks(self.Disk, r.engine.Incarnation, info.Heard[c.Name]) {
			return r.leftBehind(there)
		}
	}
	return nil
}

func (r *incarnation) leftBehind(there string) error {
	return fmt.Errorf("node %s has moved to %s, and left the data directory %s behind: leave this machine off, "+
		"or if that one is gone for good, start this one at another address", r.config.Name, there, r.config.Dir)
}

// moving stands for [memory.Address] while the directory registers at a new one, since the store may have either.
const moving = "moving"

// register records the node in the metadata store, and waits until it has every chain. It fails if the name has moved on.
// An operator's own store answers without any peer, so the peers may not have been asked.
func (r *incarnation) register() error {
	c, self := &r.config, r.dataDir.get()
	n, err := loop.Run(r.ctx, r.loop, func(t *loop.Task) (metastore.Node, error) {
		r.engine.Store.AwaitLoaded(t)
		n, _ := r.engine.Store.Node(c.Name)
		return n, nil
	})
	if err != nil {
		return err
	}
	if n.Address != "" && n.Address != c.Advertise {
		if err := r.refuseNamesake(r.ctx, n.Address); err != nil {
			return err
		}
		// A record that has only come from a backup may be older than the directory.
		if n.Swept != 0 && self.Address == c.Advertise {
			return r.leftBehind(n.Address)
		}
		if err := r.dataDir.update(func(m *memory) { m.Address = moving }); err != nil {
			return err
		}
	}
	if err := r.loop.Do(r.ctx, r.engine.Join); err != nil {
		return err
	}
	return r.dataDir.update(func(m *memory) { m.Address = c.Advertise })
}
