package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob/blobtest"
)

// These are an operator's mix-ups: data that is sound, but is another node's or another cluster's.

// An operator "repairs" a member with a copy of a healthy one's data. etcd would run it as that other member.
func TestAMemberDoesNotRunOnAnotherMembersData(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(3))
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
	c := start(t, tolerantCluster(3))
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

// Staging and production both have a node n1. The same goes for a volume that is attached to a new machine of the wrong cluster.
func TestANodeRefusesTheSegmentsOfItsNamesakeInAnotherCluster(t *testing.T) {
	t.Parallel()
	c, staging := start(t, tolerantCluster(3)), start(t, small)
	c.awaitAllHealthy(t)
	c.createLog(t, "orders", nil, "first")
	c.Kill()
	n1, namesake := c.Node("n1"), staging.Node("n1")
	namesake.Kill()
	home, away := filepath.Join(n1.Dir, "segments"), filepath.Join(namesake.Dir, "segments")
	label := must(os.ReadFile(filepath.Join(home, "identity")))(t)
	for _, empty := range []func() error{func() error { return os.RemoveAll(away) }, namesake.Wipe} {
		require.NoError(t, empty())
		require.NoError(t, os.MkdirAll(namesake.Dir, 0o700))
		require.NoError(t, os.Rename(home, away))
		require.Contains(t, staging.command(t).dies(namesake.Command[1:]...), "belong to node n1 of cluster")
		require.NoError(t, os.Rename(away, home))
	}

	require.Equal(t, label, must(os.ReadFile(filepath.Join(home, "identity")))(t), "the volume would pass for an older copy")
	c.restart(t, c.Nodes()...)
	c.requireAgreement(t, "orders", []string{"first"})
}

// An operator rehearses a restore on spare machines. The likelier mistake is that a node of the old cluster was not stopped.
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

// The rehearsal is on a network of its own, with the live cluster's credentials for the archive.
func TestARehearsalThatCannotSeeTheLiveClusterLeavesItsArchiveAlone(t *testing.T) {
	t.Parallel()
	c, spare, file := start(t, small), start(t, shortNotice), filepath.Join(t.TempDir(), "backup")
	archive, mirror, rehearse := blobtest.Directory(t), blobtest.Directory(t), spare.command(t)
	log := c.createLog(t, "orders", on())
	want := grow(t, log, grow(t, log, nil, on()), on())
	c.command(t).finishes("archive", "orders", "--to", archive, "--mirror", mirror)
	c.command(t).ok("metadata", "backup", file)
	archived := slices.Concat(objects(t, archive), objects(t, mirror))
	restoreOnSpares := func(args ...string) {
		spare.Kill()
		for _, p := range spare.Nodes() {
			require.NoError(t, p.Wipe())
		}
		spare.restore(t, spare.Nodes(), args...)
	}

	c.Kill() // To the spare machines that is the same as a network between them.
	restoreOnSpares(file)
	spare.awaitProblem(t, "accept-loss orders")
	c.restart(t, c.Nodes()...)
	require.Equal(t, strings.Join(want, "\n")+"\n", rehearse.ok("read", "orders", "--to", fmt.Sprint(len(want))))
	rehearse.ok("log", "delete", "orders", "--yes")
	await(t, "the rehearsal has tried to delete the segments", func() bool {
		return strings.Contains(strings.Join(spare.status(t).Warnings, ""), "switchyard metadata take-archives")
	})
	require.Contains(t, rehearse.fails("metadata", "take-archives"), "owns the segments of a deleted log in "+min(archive, mirror))
	require.Equal(t, archived, slices.Concat(objects(t, archive), objects(t, mirror)))
	c.requireAgreement(t, "orders", want)

	// An operator says by mistake that the live cluster is gone. That one then changes nothing either, until it has its archives back.
	restoreOnSpares("--archive", archive)
	spare.awaitProblem(t, `log "orders"`)
	rehearse.ok("metadata", "take-archives", "--yes")
	spare.Kill()
	want = grow(t, log, want, on())
	must(log.ArchiveMirrored(bounded(t), uint64(len(want)), archive, mirror))(t)
	awaitStuck(t, "switchyard metadata take-archives", func() (*api.Progress, error) { return log.Moving(bounded(t)) })
	c.command(t).ok("metadata", "take-archives", "--yes")
	c.command(t).finishes("archive", "orders", "--to", archive, "--mirror", mirror)
	c.requireAgreement(t, "orders", want)
}

// The other cluster's logs, archives, access tokens and retirements would all become this one's.
func TestAnotherClustersBackupIsRefused(t *testing.T) {
	t.Parallel()
	staging, c, file := start(t, small), start(t, small), filepath.Join(t.TempDir(), "backup")
	staging.createLog(t, "orders", nil, "a test")
	staging.command(t).ok("metadata", "backup", file)
	staging.Kill()
	c.createLog(t, "orders", nil, "first")
	c.awaitManifests(t, `"orders"`)

	c.Kill()
	require.Contains(t, c.command(t).fails("metadata", "restore", file, "--name", "n1", "--dir", c.Node("n1").Dir), "another cluster")
	c.restart(t, c.Nodes()...)
	c.requireAgreement(t, "orders", []string{"first"})
}
