package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The first restore has the live n1, a new n2, and a clone's n3. The second has the live n3 instead.
func TestANewMachineThatHasMetACloneRefutesNoLiveDisk(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(3))
	log, n2, n3 := c.createLog(t, "orders", nil, "first"), c.Node("n2"), c.Node("n3")
	serve := func(entry string) {
		c.restart(t, c.Nodes()...)
		requireAppend(t, log, entry, 1)
		outliveTheWindow()
	}
	shared := c.copyDisks(t)
	serve("cloned")
	clone := c.copyDisks(t)
	shared(c.Nodes()...)
	log = dial(t, c.Endpoints()).Log("orders")
	serve("second")
	live := c.copyDisks(t)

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
