package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
)

// Each of these commands makes a log, and none may take the rule from another log.
func TestALogHasTheWitnessedRuleOnlyIfItIsAskedFor(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(3))
	run, backup := c.command(t), "file://"+t.TempDir()
	c.createLog(t, "careful", &api.Layout{Commit: api.CommitWitnessed}, "an entry")
	run.ok("log", "create", "new")
	run.ok("log", "copy", "careful", "fork")
	run.ok("log", "backup", "careful", "--to", backup)
	run.ok("log", "restore", "restored", "--from", backup)
	require.Regexp(t, `commit rule: +witnessed`, run.ok("log", "describe", "careful"))
	for _, name := range []string{"new", "fork", "restored"} {
		require.Regexp(t, `commit rule: +fast`, run.ok("log", "describe", name), name)
	}
}
