package metastore

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/loop"
)

// A Node is a member of the cluster.
type Node struct {
	Name string `json:"name"`
	// Address is where clients reach it. Its other ports follow that one.
	Address string `json:"address"`
	Zone    string `json:"zone,omitempty"`
	Version string `json:"version,omitempty"`
	// Disk is the identity of its data directory.
	Disk uint64 `json:"disk"`
	// DiskChanges counts how often the node has joined this store with another disk than before.
	DiskChanges uint64 `json:"disk_changes,omitempty"`
	// Rejoined is set if it has done so after it had been admitted, so that a majority knows its name.
	Rejoined bool `json:"rejoined,omitempty"`
	// Witness is set for a node that only votes and witnesses. It takes no segment, sequencer or client, for good.
	Witness bool `json:"witness,omitempty"`
	// Metadata is set if it embeds a member of the metadata store.
	Metadata bool `json:"metadata,omitempty"`
	// EtcdMember is set if it embeds a member of the etcd protocol's cluster.
	EtcdMember bool      `json:"etcd_member,omitempty"`
	State      NodeState `json:"state,omitempty"`
	// Joining is set until the recovery manifests of a majority name the node and its disk, so that a restore would wait for that disk. It takes no copy meanwhile.
	Joining bool `json:"joining,omitempty"`
	// Swept is the last identity under which the directory was cleared of copies that no chain names.
	// It is zero until the node has joined this store, which cannot answer for what came before.
	Swept uint64 `json:"swept,omitempty"`
	// Rescued is the ID of the last restore after which it has set aside what only the ring on this disk had.
	Rescued uint64 `json:"sifted,omitempty"`
	// Scrubbed is the time, in seconds since 1970, before which its scrub has read every copy that was due.
	Scrubbed int64 `json:"scrubbed,omitempty"`
	// ScrubbedArchives is the same for its share of the archived segments.
	ScrubbedArchives int64 `json:"scrubbed_archives,omitempty"`
	// Counts names the nodes, with spaces between, of which it must hear half in order to take access tokens without the store. See hearsay.go.
	Counts string `json:"counts,omitempty"`

	revision Revision
}

// AdmittedWith reports whether the node may take copies on the disk that it reports. A node
// answers its peers before it has joined, and its record is then still that of its former disk.
func (n Node) AdmittedWith(disk uint64) bool { return !n.Joining && n.Disk == disk }

// A NodeState is a step on the way out of the cluster.
type NodeState string

// A node gets no new segments once it is retiring, and holds none once it is retired.
const (
	Serving  NodeState = ""
	Retiring NodeState = "retiring"
	Retired  NodeState = "retired"
)

// OnNodes calls f whenever a node is added or changed, or its drain is.
func (s *Store) OnNodes(f func()) { s.onNodes = append(s.onNodes, f) }

// Nodes returns the nodes that are not retired, in order of name.
func (s *Store) Nodes() []Node {
	return slices.Clone(s.present)
}

// StorageNodes is [Store.Nodes] without the witness nodes.
func (s *Store) StorageNodes() []Node {
	return slices.DeleteFunc(s.Nodes(), func(n Node) bool { return n.Witness })
}

// IsWitness reports whether a node is a witness node.
func (s *Store) IsWitness(name string) bool { return s.nodes[name].Witness }

// Retired names the other nodes, in order.
func (s *Store) Retired() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.nodes)), func(name string) bool { return s.nodes[name].State != Retired })
}

// Node returns the node with a name, even if it is retired.
func (s *Store) Node(name string) (Node, bool) {
	n, ok := s.nodes[name]
	return n, ok
}

// UpdateNode edits a node's record by compare-and-swap. The record is zero if
// there is none. Like [Store.Update], it goes on until the store answers.
func (s *Store) UpdateNode(t *loop.Task, name string, edit func(*Node) error) error {
	for {
		if err := Persist(t, func() error { return s.Sync(t) }); err != nil {
			return err
		}
		n := s.nodes[name]
		if err := edit(&n); err != nil || n == s.nodes[name] {
			return err
		}
		// The next round finds out what became of it.
		if _, err := s.commit(t, s.nodeTxn(name, n)); errors.Is(err, errStale) {
			return err
		}
	}
}

func (s *Store) absorbNode(pair Pair) error {
	n := Node{revision: pair.Revision}
	if err := decode(pair, &n); err != nil || n.revision <= s.nodes[n.Name].revision {
		return err
	}
	s.nodes[n.Name] = n
	all := slices.SortedFunc(maps.Values(s.nodes), func(a, b Node) int { return strings.Compare(a.Name, b.Name) })
	s.present = slices.DeleteFunc(all, func(n Node) bool { return n.State == Retired })
	for _, f := range s.onNodes {
		f()
	}
	return nil
}

// ReadNodes lists the nodes, retired or not, for one that has no mirror yet.
func ReadNodes(t *loop.Task, kv KV) (nodes []Node, err error) {
	err = Persist(t, func() error {
		pairs, _, err := kv.Range(t, nodePrefix, 0)
		if err != nil {
			return unreachable(err)
		}
		nodes = make([]Node, len(pairs))
		for i, pair := range pairs {
			if err := decode(pair, &nodes[i]); err != nil {
				return err
			}
		}
		return nil
	})
	return nodes, err
}

// ClusterKey holds the identity of a cluster whose store is an operator's own.
const ClusterKey = "cluster"

// ClusterID returns the cluster's identity, drawing one if the store is new, and the pair that holds it.
func ClusterID(t *loop.Task, kv KV) (id string, pair Pair, err error) {
	err = Persist(t, func() error {
		for {
			pairs, _, err := kv.Range(t, ClusterKey, 0)
			if err != nil {
				return unreachable(err)
			}
			if len(pairs) > 0 {
				pair = pairs[0]
				return decode(pair, &id)
			}
			_, _ = kv.Commit(t, Txn{If: []Pair{{Key: ClusterKey}}, Then: []Pair{{Key: ClusterKey, Value: encode(fmt.Sprintf("%016x", t.NewID()))}}})
		}
	})
	return id, pair, err
}
