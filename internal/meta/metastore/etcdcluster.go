package metastore

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const etcdClusterKey = livePrefix + "etcd"

// An EtcdCluster records the founding of the cluster behind the etcd protocol. Who
// its members are later on is for that cluster itself to say. The record is zero
// until the protocol is first used.
type EtcdCluster struct {
	// Generation counts the foundings, from one. Each placement names its own. A restored store may not know
	// the last, so it goes on from the time in seconds.
	Generation uint64 `json:"generation"`
	// Token is random, and keeps the members of two foundings apart.
	Token string `json:"token"`
	// InitialMembers are the nodes as they were then. Only those very disks may start a first member.
	InitialMembers []InitialMember `json:"initial_members"`
	// State is Retiring while it is being made sure that no segment needs the cluster,
	// and Retired once its members may delete their data.
	State NodeState `json:"state,omitempty"`
	// Recalled is set while the record is only what some node remembered after a restore. Another may remember
	// a later one, so no segment is placed on its word, and no data is deleted.
	Recalled bool `json:"recalled,omitempty"`
	// Ended has the tokens of the last few generations that have retired, for the nodes that were away.
	Ended []string `json:"ended,omitempty"`

	revision Revision
}

// An InitialMember is a node that was chosen to start one of the first members.
type InitialMember struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	Disk    uint64 `json:"disk"`
}

// Exists reports whether the cluster has been founded, and not yet retired.
func (c EtcdCluster) Exists() bool { return c.Generation > 0 && c.State != Retired }

// MayFound reports whether a node may start one of the first members, on no data. An initial member that
// has lost its disk has forgotten that it ever did. It has another identity now, so it may not:
// it waits for a majority of the others to give it a new membership.
func (c EtcdCluster) MayFound(node string, disk uint64) bool {
	return slices.ContainsFunc(c.InitialMembers, func(f InitialMember) bool { return f.Name == node && f.Disk == disk })
}

// EtcdCluster returns the newest record that this node has heard of.
func (s *Store) EtcdCluster() EtcdCluster { return s.etcdCluster }

// OnEtcdCluster calls f whenever the record changes.
func (s *Store) OnEtcdCluster(f func()) { s.onEtcdCluster = append(s.onEtcdCluster, f) }

// ReplaceEtcdCluster makes one attempt to replace a record that the mirror gave, and
// then brings the mirror up to date, which shows whether that worked. The nodes are
// marked as members in the same step, so that none of them can retire in between.
func (s *Store) ReplaceEtcdCluster(t *loop.Task, old, next EtcdCluster, members ...Node) error {
	txn := Txn{If: []Pair{{Key: etcdClusterKey, Revision: old.revision}}, Then: []Pair{{Key: etcdClusterKey, Value: encode(next)}}}
	for _, n := range members {
		n.EtcdMember = true
		txn.If = append(txn.If, Pair{Key: nodePrefix + n.Name, Revision: n.revision})
		txn.Then = append(txn.Then, Pair{Key: nodePrefix + n.Name, Value: encode(n)})
	}
	if _, err := s.kv.Commit(t, txn); err != nil {
		return unreachable(err)
	}
	return s.Sync(t)
}

// EtcdProtocol is the name of the protocol that keeps its batches in that cluster.
const EtcdProtocol = "etcd"

// EtcdPlacement returns a placement on one generation of the etcd protocol's cluster.
func EtcdPlacement(id, generation uint64) loglet.Placement {
	return loglet.Placement{Protocol: EtcdProtocol, ID: id, Private: strconv.FormatUint(generation, 10)}
}

// EtcdGeneration is the inverse of [EtcdPlacement]. It is zero for a placement of any other protocol.
func EtcdGeneration(p loglet.Placement) uint64 {
	if p.Protocol != EtcdProtocol {
		return 0
	}
	generation, _ := strconv.ParseUint(p.Private, 10, 64)
	return generation
}

// guardEtcdCluster lets a change bring in a placement on the etcd protocol only while
// that placement's cluster is serving. So whoever has marked the cluster as retiring,
// and then finds no segment on it, knows that none will come.
func (s *Store) guardEtcdCluster(c *chain.Chain, change *chain.Change) (conditions []Pair, _ error) {
	for segment, old := range change.Touched(c) {
		var before []loglet.Placement
		if old != nil {
			before = old.Placements()
		}
		for _, p := range segment.Placements() {
			generation := EtcdGeneration(p)
			if generation == 0 || slices.ContainsFunc(before, func(old loglet.Placement) bool { return old.ID == p.ID }) {
				continue
			}
			if s.etcdCluster.Generation != generation || s.etcdCluster.State != Serving || s.etcdCluster.Recalled {
				return nil, fmt.Errorf("generation %d of the etcd protocol's cluster has retired meanwhile", generation)
			}
			conditions = []Pair{{Key: etcdClusterKey, Revision: s.etcdCluster.revision}}
		}
	}
	return conditions, nil
}

func (s *Store) absorbEtcdCluster(pair Pair) error {
	c := EtcdCluster{revision: pair.Revision}
	if err := decode(pair, &c); err != nil || c.revision <= s.etcdCluster.revision {
		return err
	}
	s.etcdCluster = c
	for _, f := range s.onEtcdCluster {
		f()
	}
	return nil
}
