package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// n1 to n3 found the etcd protocol's cluster, n4 and n5 join it, and then the founders' disks are lost with the metadata store.
func TestARestoredNodeReadsFromEtcdMembersThatJoinedAfterTheFounders(t *testing.T) {
	t.Parallel()
	c := start(t, five())
	c.awaitAllHealthy(t)
	founders, later := c.Nodes()[:3], c.Nodes()[3:]
	for _, p := range later {
		p.Kill()
		c.awaitProblem(t, "node "+p.Name+" has been down")
	}
	log := c.createLog(t, "orders", onEtcd, "first")
	c.restart(t, later...)
	await(t, "every node is a member", func() bool { return len(c.etcdMembers(t)) == 5 })
	swap(t, log, "etcd")
	c.awaitAllHealthy(t)
	c.awaitManifests(t, `"orders"`)

	c.Kill()
	for _, p := range founders {
		require.NoError(t, p.Wipe())
	}
	c.restore(t, c.Nodes())
	c.awaitProblem(t, "was restored, and is read-only")
	through := command{t: t, endpoints: c.Endpoints()[:1]}
	await(t, "n1 finds the entry intact", func() bool {
		advice, _, _ := through.run([]string{"log", "accept-loss", "orders", "--from", "0"})
		return strings.Contains(advice, "--from 1 --yes") || strings.Contains(advice, "--from 0 --keep 1 --yes")
	})
}
