package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// Each of these commands makes a log, and none may take the rule from another log.
func TestALogHasTheFastRuleOnlyIfItIsAskedFor(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(3))
	run, backup := c.command(t), "file://"+t.TempDir()
	c.createLog(t, "hasty", &api.Layout{Commit: api.CommitFast}, "an entry")
	run.ok("log", "create", "new")
	run.ok("log", "copy", "hasty", "fork")
	run.ok("log", "backup", "hasty", "--to", backup)
	run.ok("log", "restore", "restored", "--from", backup)
	require.Regexp(t, `commit rule: +fast`, run.ok("log", "describe", "hasty"))
	for _, name := range []string{"new", "fork", "restored"} {
		require.Regexp(t, `commit rule: +witnessed`, run.ok("log", "describe", name), name)
	}
}

func TestAnUpgradeLeavesOnlyTheNamedLogsOnTheFastRule(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3, NodeArgs: []string{"--initial-cluster-version", "3"}})
	run, fast := c.command(t), &api.Layout{Commit: api.CommitFast}
	orders := c.createLog(t, "orders", fast, "an entry")
	c.createLog(t, "hasty", fast)
	c.awaitAllHealthy(t)
	require.Contains(t, run.ok("status"), `log "orders" has the fast commit rule`)
	require.Contains(t, run.fails("upgrade", "confirm"), "(hasty, orders)")
	require.Contains(t, run.fails("upgrade", "confirm", "--yes", "--keep-fast", "hastie"), `no log "hastie"`)
	require.Regexp(t, `commit rule: +fast`, run.ok("log", "describe", "orders"))

	before := openSegment(t, orders).Number
	run.ok("upgrade", "confirm", "--yes", "--keep-fast", "hasty")
	require.Regexp(t, `commit rule: +witnessed`, run.ok("log", "describe", "orders"))
	require.Greater(t, openSegment(t, orders).Number, before, "a segment keeps the rule that it began with")
	require.Equal(t, []string{"an entry"}, readAll(t, orders))

	run.ok("upgrade", "confirm", "--yes") // The choice has been made.
	status := run.ok("status")
	require.Contains(t, status, `log "hasty" has the fast commit rule`)
	require.NotContains(t, status, `log "orders" has the fast commit rule`)
}

func TestStatusNamesEachOfManyLogsOnTheFastRule(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	names := strings.Split("abcdefghij", "")
	for _, name := range names {
		c.createLog(t, name, &api.Layout{Commit: api.CommitFast})
	}
	c.awaitAllHealthy(t)
	status := c.command(t).ok("status", "--all")
	for _, name := range names[:3] {
		require.Contains(t, status, `log "`+name+`" has the fast commit rule`)
	}
	require.Contains(t, status, "[FAST_COMMIT]\n    All of them: "+strings.Join(names[3:], ", "))
}
