package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// runCloneAndLive runs the cluster twice from the same disks, and leaves it stopped with those of the second run. Each run adds one entry to "orders".
func (c *cluster) runCloneAndLive(t *testing.T) (clone, live func(...*localcluster.Process)) {
	c.createLog(t, "orders", nil, "first")
	c.awaitAllHealthy(t)
	shared := c.copyDisks(t)
	serve := func(entry string) func(...*localcluster.Process) {
		shared(c.Nodes()...)
		c.restart(t, c.Nodes()...)
		requireAppend(t, dial(t, c.Endpoints()).Log("orders"), entry, 1)
		c.awaitAllHealthy(t)
		outliveTheWindow()
		return c.copyDisks(t)
	}
	return serve("cloned"), serve("second")
}

// The first restore has the live n1, a new n2, and a clone's n3. The second has the live n3 instead.
func TestANewMachineThatHasMetACloneRefutesNoLiveDisk(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(3))
	n2, n3 := c.Node("n2"), c.Node("n3")
	clone, live := c.runCloneAndLive(t)
	clone(n3)
	require.NoError(t, n2.Wipe())
	c.prepareRestore(t, c.Nodes())
	for _, p := range c.Nodes() {
		require.NoError(t, p.Start())
	}
	awaitComplaint(t, n3, "are of two histories")
	outliveTheWindow()
	c.Kill()

	var attempt struct{ Cluster string }
	require.NoError(t, json.Unmarshal(must(os.ReadFile(filepath.Join(n3.Dir, "node.json")))(t), &attempt))
	live(n3)
	c.restore(t, c.Nodes(), "--from", attempt.Cluster)
	require.NotContains(t, string(must(os.ReadFile(n3.Log))(t)), "this data directory is an older copy")
}

// The restore has resumed without n5. The clone's n5 and the live disks have each heard counts that the other side lacks.
func TestAClonesMachineThatComesLateStopsNoNodeThatServes(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(5))
	clone, _ := c.runCloneAndLive(t)
	n5, others := c.Node("n5"), c.Nodes()[:4]
	clone(n5)
	c.prepareRestore(t, c.Nodes())
	c.startReady(t, others)
	log := dial(t, localcluster.Endpoints(others)).Log("orders")
	requireAppend(t, log, "restored", 2)

	requireStaysOut(t, n5, c.history(t).ClusterId)
	outliveTheWindow()
	requireAppend(t, log, "still", 3)
	for _, p := range others {
		require.False(t, fileHas(p.Log, "two histories") || fileHas(p.Log, "is an older copy"), p.Name)
	}
}
