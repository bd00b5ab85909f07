package metastore

import (
	"cmp"

	"github.com/switchyard-log/switchyard/internal/cluster/version"
)

const clusterVersionKey = livePrefix + "version"

// ClusterVersion returns the highest cluster version that this node has heard of. The cluster's may be higher already, but is never lower.
func (s *Store) ClusterVersion() version.Version { return max(s.clusterVersion, version.V1) }

// OnClusterVersion calls f whenever [Store.ClusterVersion] rises.
func (s *Store) OnClusterVersion(f func()) { s.onClusterVersion = append(s.onClusterVersion, f) }

// LearnClusterVersion tells the mirror that the cluster has reached a version.
func (s *Store) LearnClusterVersion(v version.Version) {
	if v <= s.ClusterVersion() {
		return
	}
	s.clusterVersion = v
	for _, f := range s.onClusterVersion {
		f()
	}
}

func (s *Store) absorbClusterVersion(pair Pair) error {
	var v version.Version
	if err := decode(pair, &v); err != nil {
		return err
	}
	s.LearnClusterVersion(v)
	return nil
}

// foundWith adds the cluster version to the transaction that records a new cluster's first node.
func (s *Store) foundWith(txn *Txn) {
	if initial := cmp.Or(s.InitialVersion, version.Newest); len(s.nodes) == 0 && s.clusterVersion == 0 && initial > version.V1 {
		txn.If = append(txn.If, Pair{Key: clusterVersionKey})
		txn.Then = append(txn.Then, Pair{Key: clusterVersionKey, Value: encode(initial)})
	}
}
