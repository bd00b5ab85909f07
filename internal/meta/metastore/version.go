package metastore

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/loop"
)

const clusterVersionKey = livePrefix + "version"

// formatAt is the format of backups and of the nodes' records, which rises by one with each cluster version. All are encoded alike,
// but an older build refuses a later one. It can then neither restore the backup nor load the store, whatever its disk holds.
func formatAt(v version.Version) int { return format + int(v-version.V1) }

func readable(f int) bool { return format <= f && f <= formatAt(version.Newest) }

// nodePair is a node's record as it is stored at a cluster version.
func nodePair(name string, n Node, v version.Version) Pair {
	value := encode(n)
	value[0] = byte('0' + formatAt(v))
	return Pair{Key: nodePrefix + name, Value: value}
}

// ClusterVersion returns the highest cluster version that this node has heard of. The cluster's may be higher already, but is never lower.
func (s *Store) ClusterVersion() version.Version { return max(s.clusterVersion, version.Oldest) }

// OnClusterVersion calls f whenever [Store.ClusterVersion] rises.
func (s *Store) OnClusterVersion(f func()) { s.onClusterVersion = append(s.onClusterVersion, f) }

// LearnClusterVersion tells the mirror that the cluster has reached a version.
func (s *Store) LearnClusterVersion(v version.Version) {
	if v <= s.clusterVersion {
		return
	}
	s.clusterVersion = v
	for _, f := range s.onClusterVersion {
		f()
	}
}

// refuseTooOld fails if the store's first contents are those of a cluster below [version.Oldest].
// The mirror then stays empty, so that this node does nothing which that cluster would misread.
func (s *Store) refuseTooOld(pairs []Pair) error {
	v := version.V1
	if i := slices.IndexFunc(pairs, func(p Pair) bool { return p.Key == clusterVersionKey }); i >= 0 {
		if err := decode(pairs[i], &v); err != nil {
			return err
		}
	} else if !slices.ContainsFunc(pairs, func(p Pair) bool { return strings.HasPrefix(p.Key, nodePrefix) }) {
		return nil // The cluster is yet to be founded.
	}
	if v >= version.Oldest {
		return nil
	}
	err := fmt.Errorf("the cluster is at version %d, and %w", v, version.ErrTooOld)
	if s.OnTooOld != nil {
		s.OnTooOld(err)
	}
	return err
}

func (s *Store) absorbClusterVersion(pair Pair) error {
	var v version.Version
	if err := decode(pair, &v); err != nil {
		return err
	}
	s.clusterVersionAt = max(s.clusterVersionAt, pair.Revision)
	s.LearnClusterVersion(v)
	return nil
}

// nodeTxn writes a node's record if that has not changed. The first record of a new cluster also sets the cluster version.
func (s *Store) nodeTxn(name string, n Node) Txn {
	v := s.ClusterVersion()
	txn := Txn{If: []Pair{{Key: nodePrefix + name, Revision: n.revision}}}
	if len(s.nodes) == 0 && s.clusterVersionAt == 0 {
		v = cmp.Or(s.InitialVersion, version.Newest)
		txn.If = append(txn.If, Pair{Key: clusterVersionKey})
		txn.Then = append(txn.Then, Pair{Key: clusterVersionKey, Value: encode(v)})
	}
	txn.Then = slices.Insert(txn.Then, 0, nodePair(name, n, v))
	return txn
}

// RaiseClusterVersion makes one attempt to record a higher cluster version. The caller must have made sure that every node supports it.
func (s *Store) RaiseClusterVersion(t *loop.Task, to version.Version) error {
	for {
		if err := s.Sync(t); err != nil || s.ClusterVersion() >= to {
			return err
		}
		// No record of a node is ever deleted, so one in the new format keeps older builds out for good.
		self, joined := s.nodes[s.endpoint.Name]
		if !joined {
			return ErrUnreachable
		}
		_, err := s.commit(t, Txn{
			If:   []Pair{{Key: clusterVersionKey, Revision: s.clusterVersionAt}, {Key: nodePrefix + self.Name, Revision: self.revision}},
			Then: []Pair{{Key: clusterVersionKey, Value: encode(to)}, nodePair(self.Name, self, to)},
		})
		if err != nil {
			return unreachable(err)
		}
	}
}
