package e2e

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// foundAnew stops every node. The initial members lose their disks, are started again, and found a cluster of their own.
func (c *cluster) foundAnew(t *testing.T) []*localcluster.Process {
	t.Helper()
	emptied := c.Nodes()[:3]
	awaitInManifests(t, c.Nodes(), `"orders"`)
	c.Kill()
	c.prepareRestore(t, emptied) // only to make them the initial members
	for _, p := range emptied {
		require.NoError(t, p.Wipe())
	}
	c.restart(t, emptied...)
	return emptied
}

func awaitInManifests(t *testing.T, nodes []*localcluster.Process, text string) {
	t.Helper()
	for _, p := range nodes {
		await(t, p.Name+"'s manifest has "+text, func() bool {
			saved, _ := os.ReadFile(filepath.Join(p.Dir, "manifest.json"))
			return bytes.Contains(saved, []byte(text))
		})
	}
}

// They may have had a later segment, of which the others have not heard.
func TestNodesThatHaveFoundedAnEmptyClusterStillCountAsLostInARestore(t *testing.T) {
	t.Parallel()
	c := start(t, five())
	c.createLog(t, "orders", on("n4", "n5", "n1"), "order 0")
	c.awaitAllHealthy(t)
	awaitInManifests(t, c.foundAnew(t), `"complete":true`)
	c.restore(t, c.Nodes())
	awaitProblem(t, dial(t, c.Endpoints()), "n1 or n2 or n3 may have held a later part of it")
}

func TestARestoreDoesNotPutTheLogOfAnotherClusterInThePlaceOfItsNamesake(t *testing.T) {
	t.Parallel()
	c := start(t, five())
	c.createLog(t, "orders", on("n4", "n5", "n1"), "order 0")
	c.awaitAllHealthy(t)
	emptied := c.foundAnew(t)
	require.NoError(t, dial(t, localcluster.Endpoints(emptied)).CreateLog(bounded(t), "orders", nil))
	awaitInManifests(t, emptied, `"orders"`)

	c.Kill()
	c.prepareRestore(t, c.Nodes())
	c.restart(t, emptied...)
	n4 := c.Node("n4")
	require.NoError(t, n4.Start())
	await(t, "n4 refuses to join", func() bool { return bytes.Contains(must(os.ReadFile(n4.Log))(t), []byte("unrelated clusters")) })

	c.Kill()
	for _, p := range emptied {
		require.NoError(t, p.Wipe())
	}
	c.restore(t, c.Nodes())
	awaitProblem(t, dial(t, c.Endpoints()), `log "orders" was restored, and is read-only`)
}

// A cluster that was restored by 0.1.0, or from an archive alone, cannot name its ancestors. That does not make every other cluster one of them.
func TestAClusterThatKnowsNoAncestorIsNotMergedWithAnother(t *testing.T) {
	t.Parallel()
	c := start(t, five())
	archive := "file://" + t.TempDir()
	c.createLog(t, "old", nil, "entry")
	_, complaint, code := c.command(t).run([]string{"archive", "old", "--to", archive, "--yes"})
	require.Zero(t, code, complaint)
	c.Kill()
	for _, p := range c.Nodes() {
		require.NoError(t, p.Wipe())
	}
	c.restore(t, c.Nodes(), "--archive", archive)
	await(t, "the restore lets a log be made", func() bool {
		err := c.client.CreateLog(bounded(t), "orders", on("n4", "n5", "n1"))
		return err == nil || errors.Is(err, client.ErrLogExists)
	})
	requireAppend(t, c.client.Log("orders"), "order 0", 0)

	emptied := c.foundAnew(t)
	require.NoError(t, dial(t, localcluster.Endpoints(emptied)).CreateLog(bounded(t), "orders", nil))
	awaitInManifests(t, emptied, `"orders"`)
	c.Kill()
	c.prepareRestore(t, c.Nodes())
	c.restart(t, emptied...)
	n4 := c.Node("n4")
	require.NoError(t, n4.Start())
	await(t, "n4 refuses to join", func() bool { return bytes.Contains(must(os.ReadFile(n4.Log))(t), []byte("unrelated clusters")) })
}
