//go:build !race

package e2e

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

func TestADatabaseTakesSnapshotsOnAVolumeThatIsMountedAfterItsFirstStart(t *testing.T) {
	t.Parallel()
	if !inOwnNetwork(t) {
		return
	}
	c, dir := start(t, localcluster.Config{Nodes: 3, Binary: localtest.PlainBinary(t)}), t.TempDir()
	c.createLog(t, "config", nil)
	db := c.serveDB(t, "config", filepath.Join(dir, "config"))
	require.NoError(t, syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=64m"))
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	await(t, "the volume has a snapshot", func() bool {
		db.put("key", strings.Repeat("x", 16<<10))
		return len(must(filepath.Glob(filepath.Join(dir, "config", "snapshot-*")))(t)) > 0
	})
	require.Zero(t, db.interrupt())
}
