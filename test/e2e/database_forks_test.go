package e2e

import (
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/replica"
)

// A servedDB is one replica of a config database.
type servedDB struct {
	*job
	t    *testing.T
	conn *grpc.ClientConn
	url  string
}

func (c *cluster) serveDB(t *testing.T, log, snapshots string) servedDB {
	address := fmt.Sprint("127.0.0.1:", localtest.Ports(t))
	db := servedDB{t: t, url: "http://" + address}
	db.job = c.command(t).lasting().start("db", "--log", log, "--snapshots", "file://"+snapshots, "--listen", address,
		"--single-replica", "--snapshot-every", "64KiB", "--check-every", "100ms")
	db.conn = must(grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.WaitForReady(true))))(t)
	t.Cleanup(func() { db.conn.Close() })
	await(t, "the database answers", func() bool {
		_, err := pb.NewKVClient(db.conn).Range(bounded(t), &pb.RangeRequest{Key: []byte("any")})
		return err == nil
	})
	return db
}

func (db servedDB) put(key, value string) (revision int64) {
	return must(pb.NewKVClient(db.conn).Put(bounded(db.t), &pb.PutRequest{Key: []byte(key), Value: []byte(value)}))(db.t).Header.Revision
}

func (db servedDB) get(key string) *pb.RangeResponse {
	return must(pb.NewKVClient(db.conn).Range(bounded(db.t), &pb.RangeRequest{Key: []byte(key)}))(db.t)
}

// The database moves twice, and then goes back to before the first move, of which that copy has no trace.
func TestTheRevisionRisesWhenADatabaseGoesBackBeforeItsForks(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3})
	run, log := c.command(t), c.createLog(t, "first", nil)
	db := c.serveDB(t, "first", t.TempDir())
	good := db.put("route", "good")
	mistake := must(log.Tail(bounded(t)))(t)
	seen := db.put("route", "bad")
	for _, move := range [][]string{{"first", "second"}, {"second", "third"}, {"third", "mended", "--before", fmt.Sprint(mistake)}} {
		require.Zero(t, db.interrupt())
		run.ok(append([]string{"log", "copy"}, move...)...)
		run.ok("db", "fork", move[1])
		db = c.serveDB(t, move[1], t.TempDir())
		require.Greater(t, db.get("route").Header.Revision, seen, "in %s", move[1])
		_, err := pb.NewKVClient(db.conn).Range(bounded(t), &pb.RangeRequest{Key: []byte("route"), Revision: seen})
		require.ErrorContains(t, err, "compacted")
		seen = db.put("other", "value")
	}
	require.Equal(t, good, db.get("route").Kvs[0].ModRevision)
}

func TestAForkedDatabaseListsOnlyItsOwnReplicas(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3})
	c.createLog(t, "live", nil)
	requireAlone := func(db servedDB) {
		members := must(pb.NewClusterClient(db.conn).MemberList(bounded(t), &pb.MemberListRequest{Linearizable: true}))(t).Members
		require.Len(t, members, 1)
		require.Equal(t, []string{db.url}, members[0].ClientURLs)
	}
	live := c.serveDB(t, "live", t.TempDir())
	requireAlone(live)
	c.command(t).ok("log", "copy", "live", "trial")
	c.command(t).ok("db", "fork", "trial")
	requireAlone(c.serveDB(t, "trial", t.TempDir()))
	requireAlone(live)
}

// The skip leaves out an entry that the newest snapshot has applied, and the log no longer begins at 0.
func TestAForkedDatabaseCanGoBackForASkipOfItsSource(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3})
	run, log, old, own := c.command(t), c.createLog(t, "live", nil), t.TempDir(), t.TempDir()
	db := c.serveDB(t, "live", old)
	db.put("role", "good")
	await(t, "the database has trimmed its log", func() bool {
		db.put("filler", strings.Repeat("x", 8<<10))
		return must(log.Bounds(bounded(t)))(t).TrimPoint > 0
	})
	require.Zero(t, db.interrupt())
	var newest uint64
	for _, name := range must(filepath.Glob(filepath.Join(old, "snapshot-*")))(t) {
		if position, err := strconv.ParseUint(strings.TrimPrefix(filepath.Base(name), "snapshot-"), 10, 64); err == nil {
			newest = max(newest, position)
		}
	}
	must(replica.Skip(bounded(t), log, newest-1, newest, blob.Directory(old)))(t)

	run.ok("log", "copy", "live", "trial")
	for range 2 {
		require.EqualValues(t, newest, run.json("db", "fork", "trial", "--from-snapshots", "file://"+old, "--snapshots", "file://"+own)["snapshot"])
	}
	require.Equal(t, "good", string(c.serveDB(t, "trial", own).get("role").Kvs[0].Value))
}

func TestAForkOfADatabaseThatLostEntriesAsksForItsSnapshots(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3})
	require.NoError(t, c.client.CreateStandby(bounded(t), "config", &api.Source{ClusterId: "elsewhere", Log: "config", LogId: 1}, nil))
	log := c.client.Log("config")
	log = log.Only(must(log.Bounds(bounded(t)))(t).LogId)
	requests := make(chan *api.ImportRequest, 1)
	requests <- &api.ImportRequest{Gap: &api.Gap{From: 0, To: 5}}
	close(requests)
	require.NoError(t, log.Import(bounded(t), requests, func(*api.ImportRequest) {}))
	must(log.Promote(bounded(t), nil))(t)

	require.Contains(t, c.command(t).fails("db", "fork", "config"), "has lost entries before position 5")
	require.EqualValues(t, 5, must(log.Tail(bounded(t)))(t))
	c.command(t).ok("db", "fork", "config", "--without-snapshot")
}
