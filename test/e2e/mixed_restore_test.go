package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// restoredByTheEarlierBuild returns five stopped nodes of a build, of which the first three are the initial members. Their log "orders" has one entry.
func restoredByTheEarlierBuild(t *testing.T, earlier string) *cluster {
	c := start(t, localcluster.Config{Binary: earlier, Nodes: 5})
	c.createLog(t, "orders", nil, "a")
	c.awaitAllHealthy(t)
	c.awaitManifests(t, `"orders"`)
	c.Kill()
	c.prepareRestoreWith(c.command(t).of(earlier), c.Nodes())
	return c
}

// startUpgraded starts every node, and some of them with this build.
func (c *cluster) startUpgraded(t *testing.T, upgraded []*localcluster.Process) {
	for _, p := range upgraded {
		p.Command[0] = localtest.Binary(t)
	}
	for _, p := range c.Nodes() {
		require.NoError(t, p.Start())
	}
}

// requireResumesOnceUpgraded gives the nodes that are no initial members the ID for which they ask, since the earlier build gave them none.
func (c *cluster) requireResumesOnceUpgraded(t *testing.T, outdated []*localcluster.Process) {
	for _, p := range outdated {
		p.Kill()
		p.Command[0] = localtest.Binary(t)
	}
	for _, p := range outdated {
		require.NoError(t, p.Start())
	}
	for _, p := range c.Nodes()[3:] {
		c.restoreDisk(t, p, awaitAdvisedID(t, p))
	}
	c.startReady(t, c.Nodes()[3:])
	require.NoError(t, c.WaitReady(bounded(t)))
	requireAppend(t, dial(t, c.Endpoints()).Log("orders"), "b", 1)
}

func TestARestoreByTheEarlierBuildWaitsUntilAllInitialMembersRunTheSame(t *testing.T) {
	c := restoredByTheEarlierBuild(t, earlierBuild(t))
	c.startUpgraded(t, c.Nodes()[:1])
	for _, p := range c.Nodes() {
		awaitComplaint(t, p, "start every node with that release")
	}
	c.requireResumesOnceUpgraded(t, c.Nodes()[1:])
}

func TestTheStatusOfARestoreNamesTheNodesThatRunTheEarlierBuild(t *testing.T) {
	c := restoredByTheEarlierBuild(t, earlierBuild(t))
	c.startUpgraded(t, c.Nodes()[:3])
	for _, p := range c.Nodes()[3:] {
		c.awaitAdvice(t, p.Name+" is running, but its release is too old")
	}
	status, _, _ := c.command(t).run([]string{"status"})
	require.NotContains(t, status, "accept-loss")
	c.requireResumesOnceUpgraded(t, c.Nodes()[3:])
}

// Only nodes of the earlier build serve a status here.
func TestTheStatusOfARestoreThatTheEarlierBuildHasFoundedNamesTheRelease(t *testing.T) {
	const variable = "EARLIER_BUILD" // A marked test runs again without its flags.
	if os.Getenv(variable) == "" {
		t.Setenv(variable, earlierBuild(t))
	}
	if knownbug.Open(t, "mixed-builds-split-restore", `does not contain "release"`) {
		return
	}
	c := restoredByTheEarlierBuild(t, os.Getenv(variable))
	upgraded := c.Nodes()[3:]
	for _, p := range upgraded {
		c.command(t).of(localtest.Binary(t)).ok("metadata", "restore", "--name", p.Name, "--dir", p.Dir)
	}
	c.startUpgraded(t, upgraded)
	awaitComplaint(t, upgraded[0], "start every node with that release")
	status, _, _ := c.command(t).run([]string{"status"})
	require.Contains(t, status, "release")
}
