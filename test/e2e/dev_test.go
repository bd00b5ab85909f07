package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// manifest is cluster.json as scripts know it.
type manifest struct {
	Endpoints   []string
	Nodes, Etcd []struct {
		Name, Endpoint, HTTP, Dir string
		PID                       int
		Command                   []string
	}
}

func startDev(t *testing.T, dir string, args ...string) (*job, manifest) {
	dev := command{t: t}.start(append([]string{"dev", "--dir", dir}, args...)...)
	dev.skipTo("Ready")
	text, err := os.ReadFile(filepath.Join(dir, "cluster.json"))
	require.NoError(t, err)
	var m manifest
	require.NoError(t, json.Unmarshal(text, &m))
	return dev, m
}

func TestDevOutlivesANodeStopsItsChildrenAndResumes(t *testing.T) {
	t.Parallel()
	dir, port := t.TempDir(), localtest.Ports(t)
	dev, cluster := startDev(t, dir, "--nodes", "4", "--port", fmt.Sprint(port))
	require.Len(t, cluster.Nodes, 4)
	victim := cluster.Nodes[1]
	require.Equal(t, []string{"n2", fmt.Sprint("127.0.0.1:", port+10), fmt.Sprint("http://127.0.0.1:", port+11)}, []string{victim.Name, victim.Endpoint, victim.HTTP})
	require.DirExists(t, victim.Dir)
	sy := command{t: t, endpoints: cluster.Endpoints}
	require.Contains(t, sy.fails("dev", "--dir", dir), "in use")
	sy.ok("log", "create", "orders", "--protocol", "etcd")

	require.NoError(t, syscall.Kill(victim.PID, syscall.SIGKILL))
	dev.skipTo("n2 ended")
	require.Equal(t, "0\n", sy.with("kept\n").ok("append", "orders"))

	revived := sy.start(victim.Command[1:]...)
	require.Equal(t, "kept\n", sy.ok("read", "orders", "--endpoints", victim.Endpoint))
	require.Zero(t, revived.interrupt(), &revived.stderr)

	require.Zero(t, dev.interrupt(), &dev.stderr)
	for _, p := range cluster.Nodes {
		require.ErrorIs(t, syscall.Kill(p.PID, 0), syscall.ESRCH, "%s is still there", p.Name)
	}

	dev, resumed := startDev(t, dir)
	require.Equal(t, cluster.Endpoints, resumed.Endpoints)
	require.Equal(t, "kept\n", sy.ok("read", "orders"))
	require.Zero(t, dev.interrupt(), &dev.stderr)
}

func TestDevResumesWithoutANodeThatHasRetired(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	dev, cluster := startDev(t, dir, "--nodes", "4", "--port", fmt.Sprint(localtest.Ports(t)))
	sy := command{t: t, endpoints: cluster.Endpoints}
	sy.ok("log", "create", "orders")
	sy.with("kept\n").ok("append", "orders")
	require.NoError(t, syscall.Kill(cluster.Nodes[0].PID, syscall.SIGKILL))
	require.Zero(t, sy.start("node", "retire", "n1", "--wait").wait())
	require.Zero(t, dev.interrupt(), &dev.stderr)
	require.NoFileExists(t, filepath.Join(dir, "cluster.json"), "a script would take it for that of the next start")

	dev, resumed := startDev(t, dir)
	require.Equal(t, cluster.Endpoints[1:], resumed.Endpoints)
	require.Equal(t, "kept\n", sy.ok("read", "orders"))
	require.Zero(t, dev.interrupt(), &dev.stderr)
}
