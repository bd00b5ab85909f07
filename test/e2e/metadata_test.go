package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/etcdtest"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

func TestAClusterRunsOnAnOperatorsOwnEtcd(t *testing.T) {
	t.Parallel()
	store := etcdtest.Start(t, etcd.Metadata)
	c := start(t, localcluster.Config{Nodes: 4, Metadata: store.Endpoints()})
	log := c.createLog(t, "orders", nil)
	load := startLoad(t, c.Endpoints(), "orders")
	swap(t, log, "quorum")
	load.advance()

	status, err := c.client.Status(bounded(t))
	require.NoError(t, err)
	require.Empty(t, status.MetadataLeader)
	require.Len(t, status.Nodes, 4)
	for _, node := range status.Nodes {
		require.False(t, node.MetadataMember)
	}

	// The store is off the path of appends.
	for _, member := range store.Members {
		member.Kill()
	}
	load.advance()
	for _, member := range store.Members {
		member.Start()
	}

	c.Node(openSegment(t, log).Sequencer).Kill()
	load.advance()
	c.requireAgreement(t, "orders", load.finish())
}

func TestMain(m *testing.M) { etcdtest.Main(m) }
