package e2e

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
)

func TestARestoreWithEveryDiskDoesNotWaitForAnArchiveThatIsNoLongerUsed(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "unused-archive-stops-restore") {
		return
	}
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
	c.Kill()
	require.NoError(t, os.RemoveAll(dir))
	require.NoError(t, os.WriteFile(dir, nil, 0o600))

	c.restore(t, c.Nodes())
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_, err := log.Append(ctx, []byte("restored"))
	require.NoError(t, err)
}
