package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// The data directory and its segments may each be the top of a volume, whose lost+found only root can enter.
func TestANodeLeavesAStrangersDirectoryAlone(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3})
	c.createLog(t, "orders", nil, "first")
	backup := filepath.Join(t.TempDir(), "backup")
	c.command(t).ok("metadata", "backup", backup)
	c.Kill()
	var strangers []string
	for _, p := range c.Nodes() {
		for _, volume := range []string{".", "segments"} {
			dir := filepath.Join(p.Dir, volume, "lost+found")
			require.NoError(t, os.Mkdir(dir, 0))
			strangers = append(strangers, dir)
		}
	}

	c.restart(t, c.Nodes()...)
	requireAppend(t, c.client.Log("orders"), "second", 1)
	c.Kill()
	c.restore(t, c.Nodes(), backup)
	requireAppend(t, dial(t, c.Endpoints()).Log("orders"), "third", 2)
	for _, dir := range strangers {
		require.Equal(t, os.ModeDir, must(os.Stat(dir))(t).Mode())
	}
}
