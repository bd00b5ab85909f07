package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
)

// confirmUpgrade raises the cluster version, which must not have risen by itself.
func (c *cluster) confirmUpgrade(t *testing.T, from version.Version) {
	t.Helper()
	c.awaitAllHealthy(t)
	require.EqualValues(t, from, must(c.client.Status(bounded(t)))(t).ClusterVersion)
	require.EqualValues(t, version.Newest, c.command(t).json("upgrade", "confirm", "--yes")["cluster_version"])
}

// opensToOlderBuilds reports whether a data directory has a format that 0.2.1 takes.
func opensToOlderBuilds(p *localcluster.Process) bool {
	return fileHas(filepath.Join(p.Dir, "node.json"), `"format": 9,`)
}

func TestTheClusterVersionRisesOnlyWhenConfirmedWithEveryNodeUp(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3, NodeArgs: []string{"--initial-cluster-version", "3"}})
	run, absent := c.command(t), c.Node("n3")
	c.awaitAllHealthy(t)
	require.Contains(t, run.ok("status"), "switchyard upgrade confirm")
	require.Contains(t, run.fails("upgrade", "confirm"), "--yes")
	absent.Kill()
	require.Contains(t, run.fails("upgrade", "confirm", "--yes"), "n3")
	c.restart(t, absent)
	for _, p := range c.Nodes() {
		require.True(t, opensToOlderBuilds(p), p.Name)
	}

	c.confirmUpgrade(t, version.V3)
	c.Kill()
	for _, p := range c.Nodes() {
		require.False(t, opensToOlderBuilds(p), p.Name)
	}
	c.restart(t, c.Nodes()...)
	newcomer := c.Join(c.Node("n1"))
	c.restart(t, newcomer)
	require.False(t, opensToOlderBuilds(newcomer))
	for _, p := range c.Nodes() {
		require.EqualValues(t, version.Newest, must(at(t, p).Status(bounded(t)))(t).ClusterVersion, p.Name)
	}
	run.ok("upgrade", "confirm")
}

func TestTheSegmentsAloneShutRelease020Out(t *testing.T) {
	t.Parallel()
	for _, p := range start(t, localcluster.Config{Nodes: 3, NodeArgs: []string{"--initial-cluster-version", "3"}}).Nodes() {
		require.FileExists(t, filepath.Join(p.Dir, "segments", disk.WideMark))
	}
}

func TestANewClusterShutsOlderBuildsOut(t *testing.T) {
	t.Parallel()
	for _, p := range start(t, small).Nodes() {
		require.False(t, opensToOlderBuilds(p), p.Name)
		require.EqualValues(t, version.Newest, must(at(t, p).Status(bounded(t)))(t).ClusterVersion, p.Name)
	}
}

// n3 answers, but cannot write that it shuts older builds out. The others have done so by then.
func TestAConfirmationThatIsCutShortSaysThatThereIsNoWayBack(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3, NodeArgs: []string{"--initial-cluster-version", "3"}})
	run, n3 := command{t: t, endpoints: c.Endpoints()[:1]}, c.Node("n3")
	c.awaitAllHealthy(t)
	require.NoError(t, os.Rename(n3.Dir, n3.Dir+".away"))
	await(t, "n1 has shut older builds out", func() bool {
		run.fails("upgrade", "confirm", "--yes", "--timeout", "1s")
		return !opensToOlderBuilds(c.Node("n1"))
	})
	n3.Kill()
	c.awaitProblem(t, "n3 has been down")
	require.Contains(t, run.fails("upgrade", "confirm", "--yes"), "refuse older builds already")
	require.Contains(t, run.ok("status"), "refuse older builds already")

	require.NoError(t, errors.Join(os.RemoveAll(n3.Dir), os.Rename(n3.Dir+".away", n3.Dir)))
	c.restart(t, n3)
	c.confirmUpgrade(t, version.V3)
}

// Release 0.2.1 cannot read format 7, and a cluster may go back to it until the upgrade is confirmed.
func TestAnArchiveGetsTheNewFormatOnlyOnceTheUpgradeIsConfirmed(t *testing.T) {
	t.Parallel()
	config := tolerantCluster(3)
	config.NodeArgs = append(config.NodeArgs, "--initial-cluster-version", "3")
	c := start(t, config)
	archive := func(name string) (firstParts []string) {
		dir := t.TempDir()
		appendShipments(t, c.createLog(t, name, nil), nil)
		c.command(t).finishes("archive", name, "--to", "file://"+dir, "--yes")
		firstParts = must(filepath.Glob(dir + "/??/*.000000"))(t)
		require.NotEmpty(t, firstParts)
		return firstParts
	}
	for _, part := range archive("before") {
		require.Contains(t, part, ".f6.")
	}
	c.confirmUpgrade(t, version.V3)
	for _, part := range archive("after") {
		require.Contains(t, part, ".f7.")
	}
}
