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
func (c *cluster) confirmUpgrade(t *testing.T) {
	t.Helper()
	c.confirmUpgradeFrom(t, version.Version(*earlierVersion))
}

func (c *cluster) confirmUpgradeFrom(t *testing.T, earlier version.Version) {
	t.Helper()
	c.awaitAllHealthy(t)
	require.EqualValues(t, earlier, must(c.client.Status(bounded(t)))(t).ClusterVersion)
	require.EqualValues(t, version.Newest, c.command(t).json("upgrade", "confirm", "--yes")["cluster_version"])
}

// opensToOlderBuilds reports whether a data directory has the only format that builds up to 110b5a70 take.
func opensToOlderBuilds(p *localcluster.Process) bool {
	return fileHas(filepath.Join(p.Dir, "node.json"), `"format": 7,`)
}

func TestTheClusterVersionRisesOnlyWhenConfirmedWithEveryNodeUp(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3, NodeArgs: []string{"--initial-cluster-version", "1"}})
	run, absent := c.command(t), c.Node("n3")
	c.awaitAllHealthy(t)
	require.Contains(t, run.ok("status"), "switchyard upgrade confirm")
	require.Contains(t, run.fails("upgrade", "confirm"), "--yes")
	require.Contains(t, run.fails("quota", "set", "*", "--stored-bytes", "1GiB"), "needs cluster version 2")
	absent.Kill()
	require.Contains(t, run.fails("upgrade", "confirm", "--yes"), "n3")
	c.restart(t, absent)
	for _, p := range c.Nodes() {
		require.True(t, opensToOlderBuilds(p), p.Name)
	}

	c.confirmUpgrade(t)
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

func TestTheSegmentsAloneShutRelease020OutOnceTheUpgradeIsConfirmed(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3, NodeArgs: []string{"--initial-cluster-version", "2"}})
	c.awaitAllHealthy(t)
	for _, p := range c.Nodes() {
		require.NoFileExists(t, filepath.Join(p.Dir, "segments", disk.WideMark))
	}
	c.confirmUpgradeFrom(t, version.V2)
	for _, p := range c.Nodes() {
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
	c := start(t, localcluster.Config{Nodes: 3, NodeArgs: []string{"--initial-cluster-version", "1"}})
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
	c.confirmUpgrade(t)
}

// Those builds would delete the copies that are given up, or take a raise of the fence for a retry.
func TestALossShutsBuildsOfVersion1OutThoughANodeIsDown(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 4, NodeArgs: []string{"--initial-cluster-version", "1"}})
	run := command{t: t, endpoints: c.Endpoints()[:1]}
	c.awaitAllHealthy(t)
	run.ok("log", "create", "orders", "--replicas", "1", "--nodes", "n4", "--yes")
	must(c.client.Log("orders").Append(bounded(t), []byte("entry")))(t)
	require.Contains(t, run.fails("log", "reset-fence", "orders", "--yes"), "needs cluster version 2")
	run.ok("log", "accept-loss", "orders", "--from", "0", "--yes")
	require.True(t, opensToOlderBuilds(c.Node("n1")), "nothing was lost")

	c.Node("n4").Kill()
	log := at(t, c.Node("n1")).Log("orders")
	segments := must(log.Chain(bounded(t)))(t).Segments
	await(t, "the loss is accepted", func() bool {
		lost, err := log.AcceptLoss(bounded(t), segments[len(segments)-1].Number, 0)
		return err == nil && lost.From < lost.To
	})
	require.EqualValues(t, version.V2, must(log.ClusterVersion(bounded(t)))(t))
	require.False(t, opensToOlderBuilds(c.Node("n1")))
}
