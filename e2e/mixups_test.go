package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// These are an operator's mix-ups: data that is sound, but is another node's or another cluster's.

// An operator "repairs" a member with a copy of a healthy one's data. etcd would run it as that other member.
func TestAMemberDoesNotRunOnAnotherMembersData(t *testing.T) {
	t.Parallel()
	c := start(t, patient(3))
	c.awaitAllHealthy(t)
	log := c.createLog(t, "orders", onEtcd, "first")
	c.awaitEtcdWhole(t)
	n1, n2 := c.Node("n1"), c.Node("n2")
	n1.Kill()
	requireService(t, at(t, n2).Log("orders"), 1) // The copy is not an older one.
	freeze(t, n2)
	for _, part := range []string{"metadata", "etcd"} {
		require.NoError(t, os.RemoveAll(filepath.Join(n1.Dir, part)))
		require.NoError(t, os.CopyFS(filepath.Join(n1.Dir, part), os.DirFS(filepath.Join(n2.Dir, part))))
	}
	require.NoError(t, n2.Signal(syscall.SIGCONT))
	c.restart(t, n1)

	c.awaitMembers(t, "n1", "n2", "n3")
	c.awaitAllHealthy(t)
	c.Node("n3").Kill()
	requireService(t, log, 2)
}

// Two machines come back with each other's volumes of segments. No chain names those copies on them, so each would delete them.
func TestANodeRefusesAnotherNodesSegments(t *testing.T) {
	t.Parallel()
	c := start(t, patient(3))
	c.awaitAllHealthy(t)
	c.createLog(t, "orders", nil, "first")
	n1, n2 := c.Node("n1"), c.Node("n2")
	exchange := func() {
		a, b := filepath.Join(n1.Dir, "segments"), filepath.Join(n2.Dir, "segments")
		require.NoError(t, os.Rename(a, a+".away"))
		require.NoError(t, os.Rename(b, a))
		require.NoError(t, os.Rename(a+".away", b))
	}
	c.Kill()
	exchange()
	require.Contains(t, c.command(t).dies(n1.Command[1:]...), "belong to node n2")
	require.Contains(t, c.command(t).dies(n2.Command[1:]...), "belong to node n1")

	exchange()
	c.restart(t, c.Nodes()...)
	requireService(t, c.client.Log("orders"), 1)
	c.requireAgreement(t, "orders", []string{"first", "after"})
}

// An operator rehearses a restore on spare machines. To delete a log there afterwards would empty the live cluster's archive.
func TestARestoredNodeDoesNotStartBesideTheBackupsCluster(t *testing.T) {
	t.Parallel()
	c, spare, file := start(t, small), start(t, small), filepath.Join(t.TempDir(), "backup")
	c.createLog(t, "orders", nil, "first")
	c.command(t).ok("metadata", "backup", file)
	spare.Kill()
	spare.prepareRestore(t, spare.Nodes(), file)
	require.Contains(t, spare.command(t).dies(spare.Node("n1").Command[1:]...), "is still running")

	c.Kill()
	spare.restart(t, spare.Nodes()...)
	spare.awaitProblem(t, `log "orders"`)
}

// The other cluster's logs, archives, access tokens and retirements would all become this one's.
func TestAnotherClustersBackupIsRefused(t *testing.T) {
	t.Parallel()
	staging, c, file := start(t, small), start(t, small), filepath.Join(t.TempDir(), "backup")
	staging.createLog(t, "orders", nil, "a test")
	staging.command(t).ok("metadata", "backup", file)
	staging.Kill()
	c.createLog(t, "orders", nil, "first")
	c.awaitNotes(t, `"orders"`)

	c.Kill()
	require.Contains(t, c.command(t).fails("metadata", "restore", file, "--name", "n1", "--dir", c.Node("n1").Dir), "another cluster")
	c.restart(t, c.Nodes()...)
	c.requireAgreement(t, "orders", []string{"first"})
}
