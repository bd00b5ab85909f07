package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARestoreWithoutAnArchiveThatIsNoLongerUsedLosesNothing(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(3))
	dir, cmd := filepath.Join(t.TempDir(), "archive"), c.command(t)
	require.NoError(t, os.Mkdir(dir, 0o700))
	log := c.createLog(t, "orders", nil, "archived")
	cmd.finishes("archive", "orders", "--to", "file://"+dir, "--yes")
	requireAppend(t, log, "trimmed", 1)
	swap(t, log, "quorum")
	requireAppend(t, log, "kept", 2)
	cmd.ok("trim", "orders", "--before", "2")
	await(t, "the archived segment has left the chain", func() bool { return chain(t, log)[0].Start > 0 })
	c.awaitAllHealthy(t)
	requireAppend(t, log, "last", 3)
	c.Kill()
	require.NoError(t, os.RemoveAll(dir))
	require.NoError(t, os.WriteFile(dir, nil, 0o600))

	c.restore(t, c.Nodes())
	c.awaitProblem(t, "--without-archive file://"+dir)
	require.NotContains(t, strings.Join(c.status(t).Problems, "\n"), "accept-loss")
	require.Contains(t, cmd.fails("log", "accept-loss", "orders", "--from", "2"), "--without-archive")

	c.restore(t, c.Nodes(), "--without-archive", "file://"+dir)
	requireAppend(t, log, "restored", 4)
	require.Equal(t, "kept\nlast\nrestored\n", cmd.ok("read", "orders", "--from", "2"))
}
