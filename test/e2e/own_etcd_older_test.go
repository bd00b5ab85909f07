//go:build !race

package e2e

// An operator's own etcd can go back, as it does when it is restored from a backup. Nodes that took its old chain for the
// present one would drop every later segment, and give their positions to other entries.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/etcdtest"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

func TestNodesDoNotGoOnFromAnOlderStateOfAnOperatorsOwnEtcd(t *testing.T) {
	t.Parallel()
	store := etcdtest.Start(t, etcd.Metadata)
	c := start(t, localcluster.Config{Nodes: 3, Metadata: store.Endpoints()})
	log := c.createLog(t, "orders", nil, "order 0")
	c.awaitAllHealthy(t)

	// One member is down for maintenance while another's disk is copied.
	late, older, behind := store.Members[0], store.Members[1], store.Members[2]
	behind.Kill()
	older.Freeze()
	require.NoError(t, exec.Command("cp", "-Rp", older.Config.Dir, older.Config.Dir+".copy").Run())
	older.Thaw()

	const acknowledged = 20
	for i := 1; i < acknowledged; i++ {
		if requireAppend(t, log, fmt.Sprint("order ", i), i); i%5 == 1 {
			swap(t, log, "quorum")
		}
	}
	c.awaitAllHealthy(t)
	for _, p := range c.Nodes() {
		p.Stop() // Each saves its manifest as it stops.
	}
	late.Kill()
	older.Kill()
	require.NoError(t, os.RemoveAll(older.Config.Dir))
	require.NoError(t, os.Rename(older.Config.Dir+".copy", older.Config.Dir))
	older.Start()
	behind.Start()
	for _, p := range c.Nodes() {
		require.NoError(t, p.Start())
	}

	// The nodes may wait, or refuse to start.
	ctx, cancel := context.WithTimeout(t.Context(), 2*maxOutage)
	defer cancel()
	log = dial(t, c.Endpoints()).Log("orders")
	if tail, err := log.Tail(ctx); err == nil {
		assert.GreaterOrEqual(t, int(tail), acknowledged, "a tail check does not cover the acknowledged appends")
	}
	if position, err := log.Append(ctx, []byte("a newer entry")); err == nil {
		assert.GreaterOrEqual(t, int(position), acknowledged, "an append got the position of an acknowledged entry")
	}
}

// whileStopped does something to each member's directory while all are down.
func whileStopped(store *etcdtest.Cluster, do func(dir string)) {
	for _, m := range store.Members {
		m.Kill()
	}
	for _, m := range store.Members {
		do(m.Config.Dir)
		m.Start()
	}
	store.AwaitAll()
}

// The whole etcd is put back to a cold backup under nodes that run, and others then take its revision beyond any that the nodes have seen.
func TestNodesStopWhenTheirOwnEtcdGoesBackAndARestoreKeepsEveryEntry(t *testing.T) {
	t.Parallel()
	store := etcdtest.Start(t, etcd.Metadata)
	c := start(t, localcluster.Config{Nodes: 3, Metadata: store.Endpoints()})
	log, want := c.createLog(t, "orders", nil, "order 0"), []string{"order 0"}
	c.awaitAllHealthy(t)
	whileStopped(store, func(dir string) { require.NoError(t, exec.Command("cp", "-Rp", dir, dir+".copy").Run()) })
	for i := 1; i < 4; i++ {
		swap(t, log, "quorum")
		want = append(want, fmt.Sprint("order ", i))
		requireAppend(t, log, want[i], i)
	}
	c.awaitAllHealthy(t)
	for _, p := range c.Nodes() {
		own := at(t, p).Log("orders")
		await(t, p.Name+" has saved its mark", func() bool {
			head := fmt.Sprintf(`"revision": %d,`, must(own.Chain(bounded(t)))(t).Version) // Dating a segment moves it on.
			return strings.Contains(string(must(os.ReadFile(filepath.Join(p.Dir, "node.json")))(t)), head)
		})
	}
	whileStopped(store, func(dir string) {
		require.NoError(t, errors.Join(os.RemoveAll(dir), os.Rename(dir+".copy", dir)))
	})
	other := must(etcd.NewClient(etcd.Metadata, nil, store.Endpoints(), nil))(t)
	defer other.Close()
	write := func(op *pb.RequestOp) {
		await(t, "etcd takes a write", func() bool {
			_, err := other.Write(bounded(t), &pb.TxnRequest{Success: []*pb.RequestOp{op}})
			return err == nil
		})
	}
	for range 200 {
		write(etcd.Put("another program's", nil))
	}
	for _, p := range c.Nodes() {
		for stops := 1; stops <= 2; stops++ {
			await(t, p.Name+" stops", func() bool { return !p.Running() })
			require.Equal(t, stops, strings.Count(string(must(os.ReadFile(p.Log))(t)), "switchyard node: the metadata store has gone back"))
			if stops == 1 {
				require.NoError(t, p.Start())
			}
		}
	}

	write(etcd.DeletePrefix("switchyard/"))
	id := localcluster.NewRestoreID()
	for _, p := range c.Nodes() {
		c.restoreDisk(t, p, id)
		require.NoError(t, p.Start())
	}
	requireAppend(t, log, "after the restore", len(want))
	got, _ := readUntilGap(t, log, 0)
	requireEntries(t, append(want, "after the restore"), got, "a reader")
}

// No node can save a mark from some moment on, so the disks are those that a kill of all just then would leave.
func TestAWriteThatAnOwnEtcdLosesBeforeAnyNodeHasSavedItsMarkIsMissed(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"swapped", "created"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := etcdtest.Start(t, etcd.Metadata)
			c := start(t, localcluster.Config{Nodes: 3, Metadata: store.Endpoints()})
			c.createLog(t, "swapped", nil, "order 0")
			c.awaitAllHealthy(t)
			whileStopped(store, func(dir string) { require.NoError(t, exec.Command("cp", "-Rp", dir, dir+".copy").Run()) })
			for _, p := range c.Nodes() {
				path := filepath.Join(p.Dir, "node.json")
				await(t, "a directory is in the way of "+path, func() bool { return os.Rename(path, path+".last") == nil && os.Mkdir(path, 0o700) == nil })
			}

			briefly := func() context.Context {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				t.Cleanup(cancel)
				return ctx
			}
			log, acknowledged := c.client.Log(name), 0
			_ = c.client.CreateLog(briefly(), name, nil)
			for range 3 {
				_, _ = log.Swap(briefly(), &api.Layout{Protocol: "quorum"})
				if position, err := log.Append(briefly(), []byte("another order")); err == nil {
					acknowledged = int(position) + 1
				}
			}

			c.Kill()
			whileStopped(store, func(dir string) { require.NoError(t, errors.Join(os.RemoveAll(dir), os.Rename(dir+".copy", dir))) })
			for _, p := range c.Nodes() {
				path := filepath.Join(p.Dir, "node.json")
				require.NoError(t, errors.Join(os.Remove(path), os.Rename(path+".last", path), p.Start()))
			}
			ctx, cancel := context.WithTimeout(t.Context(), 2*maxOutage)
			defer cancel()
			if tail, err := dial(t, c.Endpoints()).Log(name).Tail(ctx); err == nil || errors.Is(err, client.ErrNoSuchLog) {
				require.GreaterOrEqual(t, int(tail), acknowledged)
			}
		})
	}
}

// The node that was down has no mark of what etcd has lost, and the others have not come back to say so.
func TestANodeThatSawNothingDoesNotAnswerAloneForAnOwnEtcdThatHasGoneBack(t *testing.T) {
	t.Parallel()
	store := etcdtest.Start(t, etcd.Metadata)
	c := start(t, localcluster.Config{Nodes: 3, Metadata: store.Endpoints()})
	c.awaitAllHealthy(t)
	whileStopped(store, func(dir string) { require.NoError(t, exec.Command("cp", "-Rp", dir, dir+".copy").Run()) })
	away := c.Node("n3")
	away.Kill()
	c.createLog(t, "orders", nil, "order 0")
	c.Kill()
	whileStopped(store, func(dir string) { require.NoError(t, errors.Join(os.RemoveAll(dir), os.Rename(dir+".copy", dir))) })
	require.NoError(t, away.Start())
	await(t, "it has started", func() bool { return strings.Count(string(must(os.ReadFile(away.Log))(t)), "msg=ready") == 2 })

	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err := at(t, away).Log("orders").Tail(ctx)
	require.Error(t, err)
	require.NotErrorIs(t, err, client.ErrNoSuchLog)
	awaitProblem(t, at(t, away), "confirm that etcd has lost no write")
}

func TestTheLastNodeOnAnOwnEtcdGoesOnOnceTheOthersAreRetired(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3, Metadata: etcdtest.Start(t, etcd.Metadata).Endpoints()})
	c.awaitAllHealthy(t)
	c.Node("n2").Kill()
	c.Node("n3").Kill()
	awaitProblem(t, c.client, "start or retire those that are down")
	c.command(t).ok("node", "retire", "n2")
	c.command(t).ok("node", "retire", "n3")
	c.createLog(t, "orders", &api.Layout{Replicas: 1}, "order 0")
}
