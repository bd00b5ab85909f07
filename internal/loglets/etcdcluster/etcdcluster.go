// Package etcdcluster runs the cluster behind the etcd protocol inside the nodes,
// for as long as some segment needs it.
//
// It is a second etcd cluster, apart from the metadata store's, so that a flood of
// entries cannot delay a failover. Package members guards its disks and replaces its
// members, as it does that store's. What is left for this package is when the cluster
// exists. One record in the metadata store says so (lifetime.go), and every node
// follows that record (this file). Until the protocol is first used there is no record,
// and a node has no member, no connection and no timer for it.
package etcdcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/meta/members"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// initialMembers is how many members a cluster starts with, and the least that is full strength.
	initialMembers = 3
	// retryEvery is the pace at which a step that failed is tried again.
	retryEvery = 250 * time.Millisecond
	// diskTimeout bounds work on the node's own disk.
	diskTimeout = time.Minute
)

// State is what a node must remember of the cluster across restarts. With it the
// cluster starts, and serves, while the metadata store is down.
type State struct {
	Cluster metastore.EtcdCluster `json:"cluster,omitzero"`
	Members members.State         `json:"members,omitzero"`
}

// Config is what a [Part] is made from.
type Config struct {
	// Members is for this node's [members.Host]. The part fills in what differs between
	// foundings, each of which gets a directory of its own under the member's.
	Members members.Config
	// Disk is the identity of this node's data directory.
	Disk uint64
	Dial etcd.Dialer

	State State
	// Save makes an edit of the state durable. It blocks.
	Save func(edit func(*State)) error
	// SetAside takes the place of deleting a member's directory, if that may have entries which were given up. It blocks.
	SetAside func(dir string) error
}

// A Part is one node's part in the cluster. It must be used on the loop.
type Part struct {
	config Config
	loop   *loop.Loop
	store  *metastore.Store

	// followed is the record that the data directory remembers.
	followed metastore.EtcdCluster
	// running is nil unless that cluster exists. Close reads it away from the loop.
	running atomic.Pointer[generation]
	// failure says why this node has not caught up with the store's record.
	failure error

	// wanted is set when a placement was refused because there is no cluster.
	wanted bool
	// obstacle says why the last attempt to found one did not.
	obstacle error
	changed  loop.Signal
}

// A generation is what a node runs for one founding.
type generation struct {
	host   *members.Host
	client *etcd.Client
}

// New returns a part that does nothing until it is started.
func New(l *loop.Loop) *Part { return &Part{loop: l} }

// Start resumes the cluster that the node remembers, and follows the store from there.
func (p *Part) Start(config Config) error {
	p.config, p.store = config, config.Members.Store
	members.EtcdProtocol.Abstain(config.Members.Witness.Endpoint)
	if err := p.run(config.State); err != nil {
		return err
	}
	p.store.OnEtcdCluster(p.changed.Broadcast)
	p.store.OnNodes(p.changed.Broadcast)
	p.loop.Go(p.follow)
	p.loop.Go(p.govern)
	return nil
}

// Host returns this node's host, or nil while there is no cluster.
func (p *Part) Host() *members.Host {
	if g := p.running.Load(); g != nil {
		return g.host
	}
	return nil
}

// Close stops the member and the connections. It blocks, and is called once the loop has stopped.
func (p *Part) Close() {
	if g := p.running.Load(); g != nil {
		g.host.Close()
		g.client.Close()
	}
}

// later reports whether a is further on than b. The state before the retired one is not, since it can be undone.
func later(a, b metastore.EtcdCluster) bool {
	return a.Generation > b.Generation || a.Generation == b.Generation && !a.Exists() && b.Exists()
}

// knowsBetter reports whether this node's memory should replace the store's record. It never
// replaces one on which this store may have placed segments, since the node may be late for a restore.
func (p *Part) knowsBetter(record metastore.EtcdCluster) bool {
	if record.Exists() && !record.Recalled {
		return false
	}
	if p.followed.Generation == record.Generation && p.followed.Token != record.Token { // 0.1.0 counted from one again after a restore.
		return p.followed.Exists() && !record.Exists()
	}
	return later(p.followed, record)
}

// ended reports whether a record shows that no segment needs the data of the founding that this node has followed.
func (p *Part) ended(record metastore.EtcdCluster) bool {
	if record.Recalled {
		return false
	}
	return record.Token == p.followed.Token && !record.Exists() || slices.Contains(record.Ended, p.followed.Token) ||
		p.store.Restoration().ID == 0 && record.Generation > p.followed.Generation
}

// follow keeps this node on the founding that the store names.
func (p *Part) follow(t *loop.Task) {
	p.store.AwaitLoaded(t)
	for {
		switch record := p.store.EtcdCluster(); {
		case p.knowsBetter(record):
			// The store began as a backup, which does not have the record, but the members still have the entries.
			recalled := p.followed
			recalled.Recalled = true
			p.failure = p.store.ReplaceEtcdCluster(t, record, recalled)
		case record.Token != p.followed.Token || record.Exists() != p.followed.Exists():
			p.failure = p.adopt(t, record)
		default:
			p.failure, p.config.Members.Unused = nil, true // Any founding from now on is news.
			p.await(t)
		}
		if p.failure != nil {
			t.Sleep(retryEvery)
		}
	}
}

// await waits for news. A node that was away while all the members were replaced
// finds the new ones meanwhile, in the nodes' records. Those of a restored store
// name no member until the cluster has had a majority, so there it tries every node.
func (p *Part) await(t *loop.Task) {
	host := p.Host()
	if host == nil {
		p.changed.Wait(t)
		return
	}
	if host.Lost() {
		var memberships []etcd.Membership
		for _, n := range p.store.Nodes() {
			if n.EtcdMember || p.store.Restoration().ID != 0 && n.State != metastore.Retired {
				memberships = append(memberships, etcd.Membership{Peer: host.Peer(cmp.Or(host.Address(n.Name), n.Address))})
			}
		}
		host.Hear(memberships)
	}
	p.changed.WaitFor(t, t.UntilBeat(time.Second))
}

// adopt gives up another founding for the one in the record. It deletes the data only of one that has ended.
func (p *Part) adopt(t *loop.Task, record metastore.EtcdCluster) error {
	ended, discard := p.ended(record), os.RemoveAll
	if ended && p.followed.Token != "" {
		kept, err := p.store.Kept(t)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(kept, func(k metastore.Kept) bool { return metastore.EtcdGeneration(k.Placement) == p.followed.Generation }) {
			discard = p.config.SetAside
		}
	}
	if g := p.running.Load(); g != nil {
		g.host.Stop(t)
		g.client.Close()
		p.running.Store(nil)
	}
	state := State{Cluster: record}
	if record.Exists() {
		state.Members.Size = len(record.InitialMembers)
		// A node that has gone beyond this founding may have had a member in it, and has forgotten its votes.
		state.Members.Founding = record.Generation > p.followed.Generation && record.MayFound(p.config.Members.Member.Name, p.config.Disk)
		for _, f := range record.InitialMembers {
			state.Members.Memberships = append(state.Members.Memberships, etcd.Membership{Name: f.Name, Peer: p.config.Members.Peer(f.Address)})
		}
	}
	err := t.Block(diskTimeout, func(context.Context) error {
		switch dir := p.dir(p.followed); {
		case p.followed.Token == "":
		case ended:
			if err := discard(dir); err != nil {
				return err
			}
		default:
			if _, err := os.Stat(dir); err == nil {
				p.config.Members.Logger.Warn("the restored cluster does not use this node's earlier member of the etcd protocol; "+
					"its data has been kept, so remove that if no log lacks entries", "dir", dir)
			}
		}
		return p.config.Save(func(s *State) { *s = state })
	})
	if err != nil {
		return err
	}
	return p.run(state)
}

func (p *Part) dir(c metastore.EtcdCluster) string {
	return filepath.Join(p.config.Members.Member.Dir, c.Token)
}

// run starts what a state calls for.
func (p *Part) run(state State) error {
	if record := state.Cluster; record.Exists() {
		config := p.config.Members
		config.Kind, config.State = members.EtcdProtocol, state.Members
		config.Member.Dir, config.Member.Token, config.Member.Profile = p.dir(record), record.Token, etcd.Data
		config.Member.Peers = map[string]string{}
		for _, f := range record.InitialMembers {
			config.Member.Peers[f.Name] = config.Peer(f.Address)
		}
		config.Save = func(saved members.State) error {
			return p.config.Save(func(s *State) {
				if s.Cluster.Exists() && s.Cluster.Token == record.Token {
					s.Members = saved
				}
			})
		}
		var err error
		config.Client, err = embedded.NewClientOf(config.Member, members.Endpoints(state.Members.Memberships, config.Endpoint), p.config.Dial)
		if err != nil {
			return err
		}
		config.Client.CheckWith(config.Check, true)
		p.running.Store(&generation{members.Start(p.loop, config), config.Client})
	}
	p.followed = state.Cluster
	return nil
}

// Known returns the generation that this node's data directory remembers, or zero if that has retired.
func (p *Part) Known() uint64 {
	if !p.followed.Exists() {
		return 0
	}
	return p.followed.Generation
}

// Client returns the way to a generation of the cluster. For one that has retired, it returns [loglet.ErrCorrupt].
func (p *Part) Client(generation uint64) (*etcd.Client, error) {
	if later(p.followed, metastore.EtcdCluster{Generation: generation}) {
		return nil, fmt.Errorf("%w: generation %d of its cluster has retired", loglet.ErrCorrupt, generation)
	}
	if g := p.running.Load(); g != nil && p.followed.Generation == generation {
		return g.client, nil
	}
	return nil, errors.Join(fmt.Errorf("this node does not know generation %d of its cluster", generation), p.failure)
}

// memberNodes lists the nodes whose records say that they have a member.
func (p *Part) memberNodes() []metastore.Node {
	return slices.DeleteFunc(p.store.Nodes(), func(n metastore.Node) bool { return !n.EtcdMember })
}

// Holders says which nodes have a generation's entries.
func (p *Part) Holders(generation uint64) loglet.Holders {
	host := p.Host()
	if host == nil || generation != p.followed.Generation {
		return loglet.Holders{}
	}
	holders, voters := loglet.Holders{Majority: !host.Lost(), Full: host.Full()}, 0
	for _, n := range p.memberNodes() {
		holders.Nodes = append(holders.Nodes, n.Name)
	}
	for _, s := range host.State.Memberships {
		if !s.Learner && p.config.Members.Peers.Get(s.Name).Up {
			voters++
		}
	}
	holders.Whole = holders.Majority && voters >= max(initialMembers, host.Fillable())
	mayBeUp := func(name string) bool { return name == "" || p.config.Members.Peers.Get(name).Up }
	holders.AllDown = !holders.Majority && len(holders.Nodes) > 0 && !slices.ContainsFunc(holders.Nodes, mayBeUp) &&
		!slices.ContainsFunc(host.State.Memberships, func(m etcd.Membership) bool { return mayBeUp(m.Name) })
	return holders
}

// Absent lists the endpoints of a generation's members whose nodes are down.
func (p *Part) Absent(generation uint64) []string {
	if p.Host() == nil || generation != p.followed.Generation {
		return nil
	}
	return p.Host().Absent()
}

// Swamped reports whether some member holds too many entries in memory.
func (p *Part) Swamped() bool { return p.Host() != nil && p.Host().AnySwamped() }

// Problems says what is wrong with the cluster, as this node sees it.
func (p *Part) Problems() []finding.Finding {
	var problems []finding.Finding
	if p.failure != nil && !errors.Is(p.failure, metastore.ErrUnreachable) {
		problems = append(problems, finding.MemberFailed.With(p.config.Members.Member.Name, p.failure))
	}
	host := p.Host()
	if host == nil {
		return problems
	}
	if host.Lost() {
		problems = append(problems, finding.EtcdProtocolDown.With(p.config.Members.Member.Name, strings.Join(p.Holders(p.followed.Generation).Nodes, ", ")))
	}
	return append(problems, host.Problems()...)
}
