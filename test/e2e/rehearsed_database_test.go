//go:build !race

package e2e

// A rehearsal of a restore leaves snapshots in the live database's store, which lie inside or beyond any gap that
// the live log later has. There nothing in the log can show that they are not the live database's.

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/transport/tcp"
	"github.com/switchyard-log/switchyard/replica"
)

func TestADatabaseCrossesAGapAfterARestoreHasBeenRehearsed(t *testing.T) {
	t.Parallel()
	for _, rehearsal := range []string{"nowhere", "on empty machines", "on copies of the disks"} {
		t.Run(rehearsal, func(t *testing.T) { crossAGapAfterARehearsal(t, rehearsal, true) })
	}
	t.Run("with no replica left running", func(t *testing.T) { crossAGapAfterARehearsal(t, "on copies of the disks", false) })
}

func crossAGapAfterARehearsal(t *testing.T, rehearsal string, leftRunning bool) {
	c, file, store := start(t, localcluster.Config{Nodes: 5}), filepath.Join(t.TempDir(), "backup"), blob.Directory(t.TempDir())
	c.createLog(t, "config", on("n1", "n2", "n3"))
	type database struct {
		*configdb.DB
		kv pb.KVClient
	}
	open := func(on *cluster, every int64) database {
		config := replica.Config{
			Log: dial(t, on.Endpoints()).Log("config"), Snapshots: store, Trim: true, SnapshotBytes: every,
			RecoveryDelay: 2 * time.Second, ReportInterval: 200 * time.Millisecond, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		}
		db := must(configdb.Start(bounded(t), configdb.Config{Replica: config}))(t)
		server, listener := db.NewServer(), must(tcp.Listen("127.0.0.1:0"))(t)
		go server.Serve(listener)
		conn := must(grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
		t.Cleanup(func() {
			conn.Close()
			server.Stop()
			db.Close()
		})
		return database{db, pb.NewKVClient(conn)}
	}
	snapshots := func() int { return len(must(store.List(bounded(t), "snapshot-"))(t)) }
	put := func(db database, value string) {
		must(db.kv.Put(bounded(t), &pb.PutRequest{Key: []byte("role"), Value: []byte(value)}))(t)
	}
	// The put comes before any replica that writes snapshots, since a gap after an empty snapshot rightly stops for another question.
	first := open(c, 0)
	put(first, "admin")
	first.Close()
	a, b := open(c, 1), open(c, 1)
	await(t, "the live database has a snapshot", func() bool { return snapshots() > 0 })
	a.Close()
	b.Close()
	c.command(t).ok("metadata", "backup", file)

	switch rehearsal {
	case "on copies of the disks": // The same machines stand in for the others, and then get their disks back.
		c.Kill()
		var rollBacks []func() error
		for _, p := range c.Nodes() {
			rollBacks = append(rollBacks, must(p.Snapshot())(t))
		}
		commands, before := make([][]string, len(c.Nodes())), snapshots()
		for i, p := range c.Nodes() {
			commands[i] = slices.Clone(p.Command)
		}
		c.restore(t, c.Nodes(), file)
		c.command(t).ok("log", "confirm", "config")
		x, y := open(c, 2000), open(c, 2000)
		await(t, "the rehearsal's database has written a snapshot", func() bool {
			put(x, "a test of the rehearsal")
			return snapshots() > before
		})
		x.Close()
		y.Close()
		c.Kill()
		for i, p := range c.Nodes() {
			require.NoError(t, rollBacks[i]())
			p.Command = commands[i]
		}
		c.restart(t, c.Nodes()...)
	case "on empty machines":
		spare, before := start(t, localcluster.Config{Nodes: 5}), snapshots()
		c.Kill() // To the spare machines that is the same as a network between them.
		spare.Kill()
		for _, p := range spare.Nodes() {
			require.NoError(t, p.Wipe())
		}
		spare.restore(t, spare.Nodes(), file)
		spare.awaitProblem(t, "log confirm config")
		spare.command(t).ok("log", "confirm", "config")
		spare.command(t).acceptLoss("config")
		var x database
		spare.command(t).whileVouching("config", 1, func() { x = open(spare, 0) })
		y := open(spare, 0)
		await(t, "the rehearsal's database has written a snapshot, as any does after a gap", func() bool { return snapshots() > before })
		x.Close()
		y.Close()
		spare.Kill()
		c.restart(t, c.Nodes()...)
	}

	// The day comes. The operator follows docs/restore.md, and leaves the replicas running.
	a, b = open(c, 0), open(c, 0)
	put(a, "nobody")
	must(b.kv.Range(bounded(t), &pb.RangeRequest{Key: []byte("role")}))(t)
	if !leftRunning {
		a.Close()
		b.Close()
	}
	c.restore(t, c.Nodes()[:3], file)
	c.command(t).acceptLoss("config")
	c.command(t).ok("log", "confirm", "config")

	if rehearsal != "nowhere" {
		c.placeSnapshots(t, store, "--ignore")
	}

	// A new replica has only the cluster's word for whose snapshots it may use.
	if !leftRunning {
		c.command(t).whileVouching("config", 1, func() { a = open(c, 0) })
		resp := must(a.kv.Range(bounded(t), &pb.RangeRequest{Key: []byte("role")}))(t)
		require.Contains(t, []string{"admin", "nobody"}, string(resp.Kvs[0].Value), "the last write may be among those lost")
		return
	}
	c.command(t).vouchOnceAlike("config", 2)
	await(t, "the database serves again", func() bool {
		require.NoError(t, a.Err(), "a replica that ran through the restore")
		soon, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		resp, err := a.kv.Range(soon, &pb.RangeRequest{Key: []byte("role")})
		if err == nil {
			require.Equal(t, "nobody", string(resp.Kvs[0].Value))
		}
		return err == nil
	})
	resp := must(open(c, 0).kv.Range(bounded(t), &pb.RangeRequest{Key: []byte("role")}))(t)
	require.Equal(t, "nobody", string(resp.Kvs[0].Value))
}

// placeSnapshots checks that a new replica asks about one unknown cluster's snapshots, and gives the answer.
func (c *cluster) placeSnapshots(t *testing.T, store blob.Directory, answer string) {
	log := dial(t, c.Endpoints()).Log("config")
	_, err := configdb.Start(bounded(t), configdb.Config{Replica: replica.Config{Log: log, Snapshots: store}})
	require.ErrorIs(t, err, replica.ErrUnplacedSnapshots)
	unplaced := slices.DeleteFunc(must(replica.Origins(bounded(t), log, store))(t), func(o replica.Origin) bool { return o.Standing != replica.Unplaced })
	require.Len(t, unplaced, 1)
	position := fmt.Sprint(unplaced[0].Snapshots[0])
	require.ErrorContains(t, err, answer+" "+position)
	c.command(t).ok("db", "snapshots", "config", "--snapshots", "file://"+string(store), answer, position)
}

// The snapshots are those of a cluster that neither the backup nor any machine knows of, just as a rehearsal's are.
func TestADatabaseStartsAfterEveryMachineOfARestoredClusterIsLost(t *testing.T) {
	t.Parallel()
	c, file, store := start(t, localcluster.Config{Nodes: 3}), filepath.Join(t.TempDir(), "backup"), blob.Directory(t.TempDir())
	c.createLog(t, "config", nil)
	open := func() (*configdb.DB, error) {
		return configdb.Start(bounded(t), configdb.Config{Replica: replica.Config{
			Log: dial(t, c.Endpoints()).Log("config"), Snapshots: store, Trim: true, SingleReplica: true, SnapshotBytes: 1,
			RecoveryDelay: 2 * time.Second, ReportInterval: 200 * time.Millisecond, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		}})
	}
	c.command(t).ok("metadata", "backup", file)
	c.restore(t, c.Nodes(), file)
	await(t, "the log has gone on", func() bool { _, err := c.client.Log("config").Tail(bounded(t)); return err == nil })
	c.command(t).ok("log", "confirm", "config")
	kv := func(db *configdb.DB) pb.KVClient {
		server, listener := db.NewServer(), must(tcp.Listen("127.0.0.1:0"))(t)
		go server.Serve(listener)
		conn := must(grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
		t.Cleanup(func() {
			conn.Close()
			server.Stop()
			db.Close()
		})
		return pb.NewKVClient(conn)
	}
	first := must(open())(t)
	writes := kv(first)
	await(t, "the database has two snapshots", func() bool {
		must(writes.Put(bounded(t), &pb.PutRequest{Key: []byte("role"), Value: []byte("admin")}))(t)
		return len(must(store.List(bounded(t), "snapshot-"))(t)) > 1
	})
	first.Close()

	c.Kill()
	for _, p := range c.Nodes() {
		require.NoError(t, p.Wipe())
	}
	c.restore(t, c.Nodes(), file)
	c.awaitProblem(t, "log confirm config")
	c.command(t).ok("log", "confirm", "config")
	c.command(t).acceptLoss("config")
	c.placeSnapshots(t, store, "--use")
	var second *configdb.DB
	c.command(t).whileVouching("config", 1, func() { second = must(open())(t) })
	resp := must(kv(second).Range(bounded(t), &pb.RangeRequest{Key: []byte("role")}))(t)
	require.Len(t, resp.Kvs, 1, "the key that the snapshots have")
}
