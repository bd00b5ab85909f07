package e2e

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/harness/etcdtest"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// A cluster below version.Oldest is refused, and is upgraded by way of the previous release.

const adviceOfThePath = "first run release 0.2.1 on every node"

func previousBuild(t *testing.T) string {
	if *previous == "" {
		t.Skip("it needs release 0.2.1: run 'make upgrade-check'")
	}
	return *previous
}

func earlierBuildIsTooOld() bool { return version.Version(*earlierVersion) < version.Oldest }

// versionBeforeUpgrade is the one that this build first meets. Without -upgrade-from, it stands in for the last release.
func versionBeforeUpgrade() version.Version {
	if *upgradeFrom == "" {
		return version.V4
	}
	return max(version.Version(*earlierVersion), version.Oldest)
}

// confirmWithPrevious raises the version of a cluster whose nodes all run the previous release.
func (c *cluster) confirmWithPrevious(t *testing.T) {
	t.Helper()
	c.awaitAllHealthy(t)
	require.EqualValues(t, version.Oldest, c.command(t).of(previousBuild(t)).json("upgrade", "confirm", "--yes")["cluster_version"])
}

// rollToPrevious takes a cluster that is too old to the previous release, a node at a time.
func (c *cluster) rollToPrevious(t *testing.T, afterEach func()) {
	if !earlierBuildIsTooOld() {
		return
	}
	for _, p := range c.Nodes() {
		p.Stop()
		p.Command[0] = previousBuild(t)
		c.restart(t, p)
		c.awaitAllHealthy(t)
		afterEach()
	}
	c.confirmWithPrevious(t)
}

// passThroughPrevious does the same for a cluster that is stopped, once this build has refused it, and stops it again.
func (c *cluster) passThroughPrevious(t *testing.T) {
	if !earlierBuildIsTooOld() {
		return
	}
	for _, p := range c.Nodes() {
		requireRefusedUntouched(t, p)
	}
	c.install(previousBuild(t))
	c.restart(t, c.Nodes()...)
	c.confirmWithPrevious(t)
	c.Kill()
}

func requireRefusedUntouched(t *testing.T, p *localcluster.Process) {
	t.Helper()
	before := digestsOf(t, p.Dir)
	requireEnds(t, p, localtest.Binary(t), adviceOfThePath)
	require.Equal(t, before, digestsOf(t, p.Dir))
}

// digestsOf describes every file and directory below dir.
func digestsOf(t *testing.T, dir string) map[string]string {
	all := map[string]string{}
	require.NoError(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if all[path] = ""; err == nil && entry.Type().IsRegular() {
			all[path] = fmt.Sprintf("%x", sha256.Sum256(must(os.ReadFile(path))(t)))
		}
		return err
	}))
	return all
}

func TestThisBuildDoesNotJoinAnOlderRelease(t *testing.T) {
	t.Parallel()
	old := earlierBuild(t)
	if !earlierBuildIsTooOld() {
		t.Skip("it needs a build from before 0.2.1")
	}
	c := start(t, localcluster.Config{Binary: old, Nodes: 5})
	run, p := c.command(t).of(old), c.Node("n5")
	run.ok("log", "create", "orders")
	run.with("first\n").ok("append", "orders")
	p.Kill()
	requireRefusedUntouched(t, p)
	run.with("second\n").ok("append", "orders")

	newcomer := c.Join(c.Node("n1"))
	newcomer.Command[0] = localtest.Binary(t)
	require.NoError(t, newcomer.Start())
	awaitComplaint(t, newcomer, adviceOfThePath)
	require.NotContains(t, run.ok("node", "list"), newcomer.Name)

	c.Kill()
	c.install(previousBuild(t))
	c.restart(t, c.Nodes()...)
	c.confirmWithPrevious(t)
	c.Kill()
	c.install(localtest.Binary(t))
	c.restart(t, c.Nodes()...)
	c.requireAgreement(t, "orders", []string{"first", "second"})
}

// An empty directory says nothing of its cluster, so the metadata store must.
func TestANewNodeDoesNotJoinThePreviousBuildUntilItsUpgradeIsConfirmed(t *testing.T) {
	t.Parallel()
	for name, own := range map[string]bool{"embedded store": false, "own etcd": true} {
		t.Run(name, func(t *testing.T) {
			config := localcluster.Config{Binary: previousBuild(t), Nodes: 3, NodeArgs: []string{"--initial-cluster-version", "2"}}
			if own {
				config.Metadata = etcdtest.Start(t, etcd.Metadata).Endpoints()
			}
			c := start(t, config)
			c.createLog(t, "orders", nil, "first")
			p := c.Join(c.Node("n1"))
			p.Command = append(p.Command, "--initial-cluster-version", "0")
			requireEnds(t, p, localtest.Binary(t), adviceOfThePath)
			run := c.command(t).of(previousBuild(t))
			require.NotContains(t, run.ok("node", "list"), p.Name)

			run.eventually("upgrade", "confirm", "--yes")
			c.restart(t, p)
			c.requireAgreement(t, "orders", []string{"first"})
		})
	}
}
