package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// This follows the runbook in docs/copies.md.
func TestADatabaseMovesToItsStandbyAndGoesBackBeforeABadWrite(t *testing.T) {
	t.Parallel()
	east, west := start(t, localcluster.Config{Nodes: 3}), start(t, localcluster.Config{Nodes: 3})
	here, there, log := east.command(t).lasting(), west.command(t).lasting(), east.createLog(t, "config", nil)
	newURL := func() string { return "file://" + t.TempDir() }
	serve := func(run command, name, snapshots string) (*job, pb.KVClient) {
		address := fmt.Sprint("127.0.0.1:", localtest.Ports(t))
		db := run.start("db", "--log", name, "--snapshots", snapshots, "--listen", address, "--single-replica", "--snapshot-every", "64KiB", "--check-every", "100ms")
		conn := must(grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.WaitForReady(true))))(t)
		t.Cleanup(func() { conn.Close() })
		await(t, "the database answers", func() bool {
			_, err := pb.NewKVClient(conn).Range(bounded(t), &pb.RangeRequest{Key: []byte("any")})
			return err == nil
		})
		return db, pb.NewKVClient(conn)
	}
	put := func(kv pb.KVClient, key, value string) int64 {
		return must(kv.Put(bounded(t), &pb.PutRequest{Key: []byte(key), Value: []byte(value)}))(t).Header.Revision
	}

	snapshots, backup := newURL(), newURL()
	follower := here.start("log", "backup", "config", "--to", backup, "--follow")
	await(t, "the backup holds the trims", func() bool { return len(must(log.Cursors(bounded(t), ""))(t)) == 1 })
	db, kv := serve(here, "config", snapshots)
	put(kv, "role", "good")
	await(t, "the database has trimmed its log", func() bool {
		put(kv, "filler", strings.Repeat("x", 8<<10))
		return must(log.Bounds(bounded(t)))(t).TrimPoint > 10
	})
	here.start("log", "copy", "config", "config", "--follow", "--target-endpoints", strings.Join(west.Endpoints(), ","))
	mistake := must(log.Tail(bounded(t)))(t)
	seen := put(kv, "role", "bad")
	when := readOne(t, log, mistake).Time.Format(time.RFC3339Nano)
	require.Zero(t, db.interrupt())
	awaitCopied(t, west.client.Log("config"), must(log.Tail(bounded(t)))(t))
	require.Zero(t, follower.interrupt())
	here.ok("log", "backup", "config", "--to", backup)
	east.Kill()

	goOn := func(name, role string) {
		own := newURL()
		there.ok("db", "fork", name, "--from-snapshots", snapshots, "--snapshots", own)
		db, kv := serve(there, name, own)
		got := must(kv.Range(bounded(t), &pb.RangeRequest{Key: []byte("role")}))(t)
		require.Equal(t, role, string(got.Kvs[0].Value))
		require.Greater(t, got.Header.Revision, seen)
		_, err := kv.Range(bounded(t), &pb.RangeRequest{Key: []byte("role"), Revision: seen})
		require.ErrorContains(t, err, "compacted")
		require.Greater(t, put(kv, "role", "new"), got.Header.Revision)
		require.Zero(t, db.interrupt())
	}
	require.Contains(t, there.fails("db", "fork", "config", "--from-snapshots", snapshots, "--snapshots", newURL()), "promoted")
	there.ok("log", "promote", "config", "--yes", "--source-lost")
	require.Contains(t, there.fails("db", "fork", "config"), "needs a snapshot")
	require.Contains(t, there.fails("db", "fork", "config", "--from-snapshots", snapshots, "--snapshots", snapshots), "a store of its own")
	goOn("config", "bad")
	there.ok("log", "restore", "mended", "--from", backup, "--until", when)
	goOn("mended", "good")
}
