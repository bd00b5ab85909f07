package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// A machine that has been replaced may start again, with its old directory and settings, and knows nothing of that.
// If it registered, it would end its replacement. If the replacement runs on a copy of its directory, its first
// word would be enough, since the witnesses would take its count for proof that the other disk has gone back.
// So until a node has registered, it asks all its peers what has become of its name before it says anything,
// and waits for a peer's answer before it speaks to that peer. The metadata store has the last word.

// nameCheckTimeout is how long a peer has for its answer. After that the node speaks to it anyway: clients may
// have taken every connection to the peer's HTTP port, and the store may need both nodes.
const nameCheckTimeout = 5 * time.Second

// A nameCheck is what an incarnation needs for that. It is safe for concurrent use.
type nameCheck struct {
	// found is the disk's record from before this incarnation.
	found vouch.Record
	// passed has the addresses of the peers that have answered, and vacant those at which no namesake did.
	passed, vacant sync.Map
	askedAll       sync.Once
	// firstAsked has the time of the first connection to each peer, or of its last answer if that disputed the name.
	firstAsked sync.Map
	// seconded is set once a peer has had the name at this node's address.
	seconded atomic.Bool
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
	// An operator's own store has answered already, in [incarnation.readCharter].
	if err != nil || r.isReady() || len(r.dataDir.get().Metadata) > 0 {
		return conn, err
	}
	r.nameCheck.askedAll.Do(func() { r.askAllAboutName(nodeInfoTimeout) })
	err = r.awaitAnswer(shift(address, -meshPort))
	if err = cmp.Or(context.Cause(r.ctx), err); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// awaitAnswer is [incarnation.askAboutName], but passes a peer that has given no answer for [nameCheckTimeout].
func (r *incarnation) awaitAnswer(peer string) error {
	first, again := r.nameCheck.firstAsked.LoadOrStore(peer, time.Now())
	err := r.askAboutName(r.ctx, peer, nameCheckTimeout)
	if err == nil || r.ctx.Err() != nil {
		return err
	}
	if !again {
		r.config.Logger.Warn("this node does not speak to a peer yet, as it cannot check there that no other machine has its name", "asked", shift(peer, httpPort), "error", err)
	}
	if errors.Is(err, errDisputed) {
		r.nameCheck.firstAsked.Store(peer, time.Now())
		return err
	}
	if time.Since(first.(time.Time)) < nameCheckTimeout {
		return err
	}
	r.nameCheck.passed.Store(peer, true)
	return nil
}

// askAllAboutName asks every peer, since one may have missed a move that another knows of. A majority of the
// store's voters record a move, so it waits only while those that have not answered could have been one.
func (r *incarnation) askAllAboutName(timeout time.Duration) {
	self := r.dataDir.get()
	unheard := map[string]bool{}
	for _, m := range self.Members.Memberships {
		if !m.Learner {
			unheard[m.Name] = true
		}
	}
	majority := len(unheard)/2 + 1

	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	var (
		asking sync.WaitGroup
		mu     sync.Mutex
	)
	for name, peer := range self.Nodes {
		asking.Go(func() {
			if name == r.config.Name || r.askAboutName(ctx, peer, timeout) != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if delete(unheard, name); len(unheard) < majority {
				cancel()
			}
		})
	}
	asking.Wait()
}

// askAboutName fails if a peer does not answer, and ends the incarnation if the answer shows that the name is another's.
func (r *incarnation) askAboutName(ctx context.Context, peer string, timeout time.Duration) error {
	if _, passed := r.nameCheck.passed.Load(peer); passed {
		return nil
	}
	info, err := r.fetchNodeInfoWithin(ctx, peer, timeout)
	if err != nil {
		return err
	}
	if info.Cluster != r.dataDir.get().Cluster {
		return fmt.Errorf("%s is not a node of this cluster", peer)
	}
	if err := r.checkName(info); err != nil {
		if !errors.Is(err, errDisputed) {
			r.cancel(err)
		}
		return err
	}
	r.nameCheck.passed.Store(peer, true)
	return nil
}

// errDisputed means that a peer has heard from this node's name at an address that the directory has left. Either the name has
// moved back there, or the peer has missed the move and then met the old machine. The node waits for another peer, or for the store.
var errDisputed = errors.New("the peer has this node at a former address")

func (r *incarnation) checkName(info nodeInfo) error {
	c, self := &r.config, r.dataDir.get()
	if there := info.Nodes[c.Name]; there == c.Advertise {
		r.nameCheck.seconded.Store(true)
	} else if there != "" {
		if _, vacant := r.nameCheck.vacant.Load(there); !vacant {
			if err := r.refuseNamesake(r.ctx, there); err != nil {
				return err
			}
			r.nameCheck.vacant.Store(there, true)
		}
		// An operator who has given this directory a new address means it to be used, even if it is older.
		if self.Address == c.Advertise && r.nameCheck.found.Lacks(self.Disk, r.engine.Incarnation, info.Heard[c.Name]) {
			if !slices.Contains(self.FormerAddresses, there) {
				return r.leftBehind(there)
			} else if !r.nameCheck.seconded.Load() {
				return errDisputed
			}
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

// keptAddresses bounds [memory.FormerAddresses].
const keptAddresses = 16

// refuseMovedName fails if the store's record shows that this node's name has moved on.
func (r *incarnation) refuseMovedName(n metastore.Node) error {
	c := &r.config
	if n.Name != c.Name || n.Address == "" || n.Address == c.Advertise {
		return nil
	}
	if err := r.refuseNamesake(r.ctx, n.Address); err != nil {
		return err
	}
	// A record that has only come from a backup may be older than the directory.
	if n.Swept != 0 && r.dataDir.get().Address == c.Advertise {
		return r.leftBehind(n.Address)
	}
	return nil
}

// register records the node in the metadata store, and waits until it has every chain. It fails if the name has moved on.
func (r *incarnation) register() error {
	c := &r.config
	n, err := loop.Run(r.ctx, r.loop, func(t *loop.Task) (metastore.Node, error) {
		r.engine.Store.AwaitLoaded(t)
		n, _ := r.engine.Store.Node(c.Name)
		return n, nil
	})
	if err != nil {
		return err
	}
	if err := r.refuseMovedName(n); err != nil {
		return err
	}
	if n.Address != "" && n.Address != c.Advertise {
		err := r.dataDir.update(func(m *memory) {
			former := append([]string{n.Address}, m.FormerAddresses...)
			m.Address, m.FormerAddresses = moving, former[:min(len(former), keptAddresses)]
		})
		if err != nil {
			return err
		}
	}
	if err := r.loop.Do(r.ctx, r.engine.Join); err != nil {
		return err
	}
	return r.dataDir.update(func(m *memory) { m.Address, m.Witness = c.Advertise, c.Witness })
}
