package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// With three of five disks gone, n1 and n2 have too few of their witnesses left, and each begins a new incarnation two
// seconds after the restore. It takes both to decide the log's tail. n1 gets the operator's word before, and n2 after.
func TestAnOperatorsWordForADiskOutlastsTheLossOfItsWitnesses(t *testing.T) {
	t.Parallel()
	config := tolerantCluster(5)
	config.NodeArgs = append(config.NodeArgs, localtest.NoFalseFailovers...) // A false failover would move the log to the nodes that are to be lost.
	c := start(t, config)
	c.awaitAllHealthy(t)
	c.createLog(t, "orders", on("n1", "n2", "n5"), "first")
	c.awaitManifests(t, `"orders"`, `"n5"`)
	gone, file := c.Nodes()[2:], filepath.Join(t.TempDir(), "backup")
	freeze(t, gone...)
	for _, p := range gone {
		p.Kill()
		require.NoError(t, p.Wipe())
	}
	cmd := command{t: t, endpoints: c.Endpoints()[:2]}
	require.EqualValues(t, 1, cmd.json("metadata", "backup", file, "--store-lost")["whole"])

	c.restore(t, c.Nodes()[:3], file, "--store-lost")
	cmd.ok("node", "vouch", "n1")
	for _, p := range c.Nodes()[:2] {
		await(t, p.Name+" has begun again", func() bool {
			_, since, _ := bytes.Cut(must(os.ReadFile(p.Log))(t), []byte("witnesses were replaced"))
			return bytes.Contains(since, []byte("msg=ready"))
		})
	}
	cmd.ok("node", "vouch", "n2")
	require.Equal(t, "first\n", cmd.ok("read", "orders"))
}
