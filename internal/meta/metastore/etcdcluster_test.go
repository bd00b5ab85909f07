package metastore_test

import (
	"testing"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// A swap prepares a segment on the etcd protocol, and its node stalls. Meanwhile the cluster,
// which holds no segment yet, begins to retire. Its members may delete their data at any moment.
func TestNoSegmentLandsOnAnEtcdClusterThatIsRetiring(t *testing.T) {
	scenario(t, func(s *stage) {
		serving := metastore.EtcdCluster{Generation: 1, Token: "first"}
		s.must(nil, s.a.ReplaceEtcdCluster(s.Task, s.a.EtcdCluster(), serving))
		s.must(nil, s.b.Sync(s.Task))
		s.deafen(s.b, "b")
		retiring := serving
		retiring.State = metastore.Retiring
		s.must(nil, s.a.ReplaceEtcdCluster(s.Task, s.a.EtcdCluster(), retiring))

		next := segment(2)
		next.Placement = metastore.EtcdPlacement(next.Placement.ID, 1)
		swap := func() error {
			_, err := s.b.Update(s.Task, "log", 1, func(c *chain.Chain) (*chain.Change, error) {
				return extend(c, 1, batch.Boundary{}, chain.Layout{}, next), nil
			})
			return err
		}
		if swap() == nil {
			t.Error("the segment landed")
		}

		s.must(nil, s.b.ReplaceEtcdCluster(s.Task, s.b.EtcdCluster(), serving))
		s.must(nil, swap())
	})
}
