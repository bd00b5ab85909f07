package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

func TestAClusterRestartsInADirectoryWhoseNameLooksLikeAPattern(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3, Dir: filepath.Join(t.TempDir(), `ssd [1] *?\ 100% #é`)})
	c.createLog(t, "orders", &api.Layout{Protocol: "etcd"}, "kept")
	c.Kill()
	c.restart(t, c.Nodes()...)
	c.requireAgreement(t, "orders", []string{"kept"})
}

func TestABackupGoesToTheDirectoryThatItsURLNamesOrNowhere(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	c.createLog(t, "orders", nil, "kept")
	run, dir := c.command(t), t.TempDir()
	for _, name := range []string{"disk#2", "disk?"} {
		require.Contains(t, run.fails("log", "backup", "orders", "--to", "file://"+dir+"/"+name), "%23 and %3F")
	}
	require.NoDirExists(t, filepath.Join(dir, "disk"))
	run.ok("log", "backup", "orders", "--to", "file://"+dir+"/disk%232")
	require.DirExists(t, filepath.Join(dir, "disk#2"))
}
