package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/etcdtest"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// restoreOnOwnEtcd stops the nodes and restores them. It deletes the keys of the store, if it is given that.
func (c *cluster) restoreOnOwnEtcd(t *testing.T, store *etcdtest.Cluster, args ...string) {
	t.Helper()
	c.Kill()
	c.restoreID = localcluster.NewRestoreID()
	for _, p := range c.Nodes() {
		c.restoreDisk(t, p, c.restoreID, args...)
	}
	if store == nil {
		return
	}
	own := must(etcd.NewClient(etcd.Metadata, nil, store.Endpoints(), nil))(t)
	defer own.Close()
	await(t, "the keys are deleted", func() bool {
		_, err := own.Write(bounded(t), &pb.TxnRequest{Success: []*pb.RequestOp{etcd.DeletePrefix("switchyard/")}})
		return err == nil
	})
}

// The store says that a restore without a backup is done, which is true of the first. It may have gone back since, and the nodes no longer have their marks.
func TestASecondRestoreDoesNotTakeTheKeysOfTheFirstForItsOwn(t *testing.T) {
	t.Parallel()
	store := etcdtest.Start(t, etcd.Metadata)
	c := start(t, localcluster.Config{Nodes: 3, Metadata: store.Endpoints()})
	log := c.createLog(t, "orders", nil, "order 0")
	c.awaitAllHealthy(t)
	c.restoreOnOwnEtcd(t, store)
	c.restart(t, c.Nodes()...)
	requireAppend(t, log, "order 1", 1)
	c.awaitAllHealthy(t)

	c.restoreOnOwnEtcd(t, nil)
	for _, p := range c.Nodes() {
		require.NoError(t, p.Start())
		await(t, p.Name+" stops", func() bool { return !p.Running() })
		require.Contains(t, string(must(os.ReadFile(p.Log))(t)), "delete etcd's keys under switchyard/")
	}
	c.restoreOnOwnEtcd(t, store)
	c.restart(t, c.Nodes()...)
	requireAppend(t, log, "order 2", 2)
}

// A database starts from the snapshots of a cluster that the tail check names as an ancestor.
func TestANewDiskLearnsFromWhichClusterAnOwnEtcdWasRestored(t *testing.T) {
	t.Parallel()
	store := etcdtest.Start(t, etcd.Metadata)
	c := start(t, localcluster.Config{Nodes: 3, Metadata: store.Endpoints()})
	c.createLog(t, "orders", nil, "order 0")
	c.awaitAllHealthy(t)
	n1 := c.Node("n1")
	tail := func() *api.TailResponse {
		conn := must(grpc.NewClient(n1.Endpoint, grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
		defer conn.Close()
		var answer *api.TailResponse
		await(t, "n1 answers a tail check", func() bool {
			answer, _ = api.NewLogClient(conn).Tail(bounded(t), &api.TailRequest{Log: "orders"})
			return answer != nil
		})
		return answer
	}
	old := tail().ClusterId
	c.restoreOnOwnEtcd(t, store)
	c.restart(t, c.Nodes()...)
	c.awaitAllHealthy(t)

	n1.Kill()
	require.NoError(t, n1.Wipe())
	c.restart(t, n1)
	require.Equal(t, []string{old}, tail().AncestorIds)
}

// n1 and n2 may have had a later segment. They lose their disks, and etcd goes back to before that, so by its chains they lack nothing.
func TestEmptyDisksThatHaveJoinedAnOlderEtcdStillCountAsLostInARestore(t *testing.T) {
	t.Parallel()
	t.Run("all start together", func(t *testing.T) { restoreEmptyDisksOfAnOlderEtcd(t, false) })
	t.Run("an empty one starts first", func(t *testing.T) { restoreEmptyDisksOfAnOlderEtcd(t, true) })
}

func restoreEmptyDisksOfAnOlderEtcd(t *testing.T, oneFirst bool) {
	t.Parallel()
	store := etcdtest.Start(t, etcd.Metadata)
	c := start(t, localcluster.Config{Nodes: 3, Metadata: store.Endpoints()})
	c.awaitAllHealthy(t)
	eachMember := func(do func(dir string) error) {
		for _, m := range store.Members {
			m.Kill()
		}
		for _, m := range store.Members {
			require.NoError(t, do(m.Config.Dir))
			m.Start()
		}
		store.AwaitAll()
	}
	eachMember(func(dir string) error { return exec.Command("cp", "-Rp", dir, dir+".copy").Run() })
	c.createLog(t, "orders", nil, "order 0")
	awaitInManifests(t, c.Nodes(), `"orders"`)
	await(t, "n3 has the entry too, or the log would count as deleted", func() bool { return holdsEntry(t, c.Node("n3"), "order 0") })
	c.Kill()
	eachMember(func(dir string) error { return errors.Join(os.RemoveAll(dir), os.Rename(dir+".copy", dir)) })
	emptied := c.Nodes()[:2]
	for _, p := range emptied {
		require.NoError(t, p.Wipe())
	}
	c.restart(t, emptied...)
	awaitInManifests(t, emptied, `"format":2,"disk"`)

	backup := filepath.Join(t.TempDir(), "backup")
	c.command(t).ok("metadata", "backup", backup)
	c.restoreOnOwnEtcd(t, store, backup)
	rest := c.Nodes()
	if oneFirst { // It finds no log, and so the restore takes it to lack nothing.
		require.NoError(t, os.Truncate(rest[0].Log, 0))
		require.NoError(t, rest[0].Start())
		awaitComplaint(t, rest[0], "msg=ready")
		outliveTheWindow()
		c.startReady(t, rest[1:])
	} else {
		c.restart(t, rest...)
	}
	awaitProblem(t, dial(t, c.Endpoints()), "n1 or n2 may have held a later part of it")
}

// n3 has lost its disk, and is started without a restore. n1 was killed when it had only begun to fill the store.
func TestANodeThatWasNotRestoredWaitsUntilAnOwnEtcdHasBeenFilled(t *testing.T) {
	restoreBesideAWaitingNode(t, false)
}

// n3 has waited for seconds, which says nothing about the restore to n2.
func TestARestoredDiskJoinsAnOwnEtcdAfterANodeThatHasWaitedForIt(t *testing.T) {
	restoreBesideAWaitingNode(t, true)
}

func restoreBesideAWaitingNode(t *testing.T, inTurn bool) {
	t.Parallel()
	store := etcdtest.Start(t, etcd.Metadata)
	c := start(t, localcluster.Config{Nodes: 3, Metadata: store.Endpoints()})
	c.createLog(t, "orders", nil, "order 0")
	c.awaitAllHealthy(t)
	backup := filepath.Join(t.TempDir(), "backup")
	c.command(t).ok("metadata", "backup", backup)
	c.restoreOnOwnEtcd(t, store, backup)
	id := regexp.MustCompile(`"backup": ?"(\w+)"`).FindSubmatch(must(os.ReadFile(filepath.Join(c.Node("n1").Dir, "node.json")))(t))[1]
	own := must(etcd.NewClient(etcd.Metadata, nil, store.Endpoints(), nil))(t)
	defer own.Close()
	await(t, "the filling has begun", func() bool {
		_, err := own.Write(bounded(t), &pb.TxnRequest{Success: []*pb.RequestOp{etcd.Put("switchyard/restore", fmt.Appendf(nil, `2{"backup":%q}`, id))}})
		return err == nil
	})

	n3 := c.Node("n3")
	require.NoError(t, n3.Wipe())
	require.NoError(t, n3.Start())
	logs := api.NewLogClient(dialBare(t, n3))
	await(t, "n3 says that it waits", func() bool {
		soon, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := logs.Tail(soon, &api.TailRequest{Log: "orders"})
		require.NotEqual(t, api.Error_NO_SUCH_LOG, api.AsError(err).GetCode())
		return bytes.Contains(must(os.ReadFile(n3.Log))(t), []byte("waiting for a restored node"))
	})

	restored := c.Nodes()[:2]
	if inTurn {
		require.NoError(t, restored[0].Start())
		require.NoError(t, n3.WaitReady(bounded(t)))
		restored[0].Kill() // Only n3 is left to answer.
	}
	c.restart(t, restored...)
	require.NoError(t, n3.WaitReady(bounded(t)))
	require.Equal(t, []string{"n1", "n2"}, c.vouchAsTold(t, "orders", c.Nodes()...))
	log := dial(t, c.Endpoints()).Log("orders")
	requireAppend(t, log, "order 1", 1)
	require.Equal(t, []string{"order 0", "order 1"}, readAll(t, log))
}
