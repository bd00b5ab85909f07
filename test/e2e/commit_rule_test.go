//go:build !race

package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// Without -upgrade-from, this build stands in for the earlier one, at cluster version 4.
func TestARollingUpgradeGivesLogsTheFourthCopyUnlessTheyChoseWitnesses(t *testing.T) {
	t.Parallel()
	config := localcluster.Config{Binary: *upgradeFrom, Nodes: 5}
	if *upgradeFrom == "" {
		config.NodeArgs = []string{"--initial-cluster-version", "4"}
	}
	c := start(t, config)
	run := c.command(t).of(localtest.Binary(t))
	requireRule := func(log, rule string) {
		t.Helper()
		require.Regexp(t, `commit rule: +`+rule, run.ok("log", "describe", log))
	}
	log := c.createLog(t, "orders", &api.Layout{SegmentBytes: 64 << 10})
	load := startLoad(t, c.Endpoints(), "orders")
	requireRule("orders", api.CommitWitnessed)
	c.rollToPrevious(t, load.advance)
	for _, p := range c.Nodes() {
		p.Stop()
		p.Command[0] = localtest.Binary(t)
		c.restart(t, p)
		c.awaitAllHealthy(t)
		load.advance()
	}
	run.ok("log", "create", "early")
	run.ok("log", "create", "kept")
	run.ok("swap", "kept", "--commit", "witnessed")
	requireRule("early", api.CommitWitnessed)
	require.Contains(t, run.fails("upgrade", "confirm"), "(early, orders)")
	require.NotContains(t, run.ok("log", "describe", "orders"), "fourth copy:")
	c.confirmUpgrade(t, versionBeforeUpgrade())
	run.ok("upgrade", "confirm", "--yes", "--keep-fast", "orders") // A script for 94f429be may give that flag.
	deadline := bounded(t)
	for !strings.Contains(run.ok("log", "describe", "orders"), "fourth copy:") {
		require.NoError(t, deadline.Err(), "the log has got no holder")
		load.advance()
	}

	run.ok("log", "create", "new")
	run.ok("log", "create", "careful", "--commit", "witnessed")
	run.ok("log", "create", "hasty", "--commit", "fast")
	require.Contains(t, run.fails("log", "create", "odd", "--commit", "quick"), "fast or witnessed")
	sequencer := c.Node(openSegment(t, log).Sequencer)
	sequencer.Kill()
	load.advance()
	c.restart(t, sequencer)
	c.awaitAllHealthy(t)
	swap(t, log, "striped")
	for name, rule := range map[string]string{
		"orders": api.CommitFast, "early": api.CommitFast, "kept": api.CommitWitnessed, "careful": api.CommitWitnessed, "new": api.CommitFast, "hasty": api.CommitFast,
	} {
		requireRule(name, rule)
	}

	run.ok("swap", "orders", "--commit", "witnessed")
	load.advance()
	requireRule("orders", api.CommitWitnessed)
	c.requireAgreement(t, "orders", load.finish())
}

// All five are killed just after some appends, of which the witnesses have seldom heard. One replica loses those, and the sequencer stays away.
func TestAReplicaThatLosesWritesThatNoWitnessHeardOfLosesNoEntry(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(5))
	c.awaitAllHealthy(t)
	want, nodes := []string{"order 0"}, []string{"n1", "n2", "n3"}
	c.createLog(t, "orders", &api.Layout{Nodes: nodes, Commit: api.CommitFast}, want...)
	log := at(t, c.Node("n1")).Log("orders")
	// A count that rests goes on at the next write, so the log is kept in use.
	for began := time.Now(); time.Since(began) < time.Second; time.Sleep(poll) {
		want = append(want, fmt.Sprint("order ", len(want)))
		requireAppend(t, log, want[len(want)-1], len(want)-1)
	}

	rollBack := keepCountAndCopies(t, c.Node("n2"))
	for range 3 {
		i := len(want)
		want = append(want, fmt.Sprint("order ", i))
		requireAppend(t, log, want[i], i)
	}
	c.Kill()
	rollBack()
	for _, p := range c.Nodes()[1:] {
		require.NoError(t, p.Start())
	}
	askTheUninformed(t, len(want), c.Nodes()[1:]...)

	require.NoError(t, c.Node("n1").Start())
	require.NoError(t, c.WaitReady(bounded(t)))
	c.requireLogBegins(t, want)
}
