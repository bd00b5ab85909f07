package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// n5's first disk is taken out while the node is down, so no count refutes it when it is put back.
func TestARestoreCountsADiskThatHadBeenReplacedAsLost(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(5))
	c.awaitAllHealthy(t)
	alone := &api.Layout{Replicas: 1, Nodes: []string{"n4"}}
	log, n5 := c.createLog(t, "orders", alone, "first"), c.Node("n5")
	c.awaitManifests(t, `"orders"`, `"n5"`)
	n5.Kill()
	require.NoError(t, os.Rename(n5.Dir, n5.Dir+".former"))
	c.startReady(t, c.Nodes()[4:])
	alone.Nodes = []string{"n5"}
	must(log.Swap(bounded(t), alone, client.Confirmed))(t)
	requireAppend(t, log, "only on the second disk", 1)

	c.Kill()
	require.NoError(t, os.RemoveAll(n5.Dir))
	require.NoError(t, os.Rename(n5.Dir+".former", n5.Dir))
	c.prepareRestore(t, c.Nodes())
	c.startReady(t, c.Nodes())
	c.awaitProblem(t, "n5 may have held a later part of it")
	requireNoAppend(t, log)
}
