package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/local/localtest"
	"github.com/switchyard-log/switchyard/internal/tcp"
	"github.com/switchyard-log/switchyard/replica"
)

func TestNoAppendEndsADatabase(t *testing.T) {
	t.Parallel()
	c := startSecure(t, small)
	log := c.createLog(t, "config", nil)
	run, authority := c.command(t), filepath.Dir(c.Manifest().CA)
	run.ok("certs", "--dir", authority, "--server-only", "db1=127.0.0.1")
	own, endpoint := c.issue(t, "db", "admin:config"), fmt.Sprint("127.0.0.1:", localtest.Ports(t))
	reader, writer, admin := c.issue(t, "app", "db-read:config"), c.issue(t, "app", "db-write:conf*"), c.issue(t, "app", "db-admin:config")
	args := []string{"db", "--log", "config", "--dir", t.TempDir(), "--listen", endpoint, "--certs", filepath.Join(authority, "db1"), "--access-token", own.text}
	operator := []string{"--as-node", c.Node("n1").Certs}
	put := func(token accessToken) (revision int64, err error) {
		conn := dialTLS(t, endpoint, c.trust)
		defer conn.Close()
		resp, err := pb.NewKVClient(conn).Put(token.on(bounded(t)), &pb.PutRequest{Key: []byte("k"), Value: []byte("v")})
		return resp.GetHeader().GetRevision(), err
	}
	awaitPut := func() (revision int64) {
		await(t, "the database takes a write", func() bool {
			revision, _ = put(writer)
			return revision > 0
		})
		return revision
	}
	db := run.start(args...)
	awaitPut()

	// The database's users can use it, and cannot touch its log.
	kv := pb.NewKVClient(dialTLS(t, endpoint, c.trust))
	require.Len(t, must(kv.Range(reader.on(bounded(t)), &pb.RangeRequest{Key: []byte("k")}))(t).Kvs, 1)
	_, err := put(reader)
	require.Equal(t, codes.PermissionDenied, status.Code(err))
	_, err = kv.Compact(writer.on(bounded(t)), &pb.CompactionRequest{Revision: 1})
	require.Equal(t, codes.PermissionDenied, status.Code(err))
	must(kv.Compact(admin.on(bounded(t)), &pb.CompactionRequest{Revision: 1}))(t)
	for _, token := range []accessToken{reader, writer, admin} {
		theirs := c.as(t, token.option()).Log("config")
		_, err := theirs.Append(bounded(t), []byte("entry"))
		requireError(t, api.Error_FORBIDDEN, err)
		_, err = theirs.NewWriter().Append(bounded(t), client.Batch{Fence: 1})
		requireError(t, api.Error_FORBIDDEN, err)
		requireError(t, api.Error_FORBIDDEN, theirs.SetCursor(bounded(t), "app", 0))
		for _, err := range theirs.Read(bounded(t)) {
			requireError(t, api.Error_FORBIDDEN, err)
		}
	}

	// To raise the fence takes a grant of its own. If someone does, the log's admin undoes it.
	raise := func(grants ...string) error {
		_, err := c.as(t, c.issue(t, "app", grants...).option()).Log("config").NewWriter().Append(bounded(t), client.Batch{Fence: 1})
		return err
	}
	requireError(t, api.Error_FORBIDDEN, raise("read:config", "append:config"))
	awaitPut()
	require.NoError(t, raise("admin:config"))
	_, err = put(writer)
	require.ErrorContains(t, err, "fence")
	must(log.ResetFence(bounded(t), 0, 0))(t)
	revision := must(put(writer))(t)

	// Whoever may append can still stop it: with an entry of an unknown kind, or with an unknown operation.
	for _, poison := range []string{"\xffSR\x09" + strings.Repeat("\x00", 16), "\xffSR\x01" + strings.Repeat("\x00", 16) + "\x7f"} {
		position := must(log.Append(bounded(t), []byte(poison)))(t)
		require.Equal(t, 1, db.wait())
		advice := fmt.Sprintf("db skip config --from %d --to %d", position, position+1)
		require.Contains(t, db.stderr.String(), advice)
		require.Contains(t, run.ok(slices.Concat(strings.Fields(advice), operator)...), "nothing has changed")
		db = run.start(args...)
		require.Equal(t, 1, db.wait())
		require.Contains(t, db.stderr.String(), advice)

		run.ok(slices.Concat(strings.Fields(advice+" --yes"), operator)...)
		db = run.start(args...)
		before := revision
		revision = awaitPut()
		require.Greater(t, revision, before)
	}
	await(t, "an entry that the replica has applied is not skipped by a slip", func() bool {
		names, err := replica.AppliedBy(bounded(t), log, 0)
		return err == nil && len(names) > 0
	})
	require.Contains(t, run.fails(slices.Concat(strings.Fields("db skip config --from 0 --yes"), operator)...), "went on beyond position 0")
}

func TestADatabaseStartsAgainAfterARestore(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	cmd, file, snapshots := c.command(t), filepath.Join(t.TempDir(), "backup"), blob.Folder(t.TempDir())
	c.createLog(t, "config", nil)
	start := func() *configdb.DB {
		config := replica.Config{Log: dial(t, c.Endpoints()).Log("config"), Snapshots: snapshots, SingleReplica: true, SnapshotBytes: 1}
		db := must(configdb.Start(bounded(t), configdb.Config{Replica: config}))(t)
		t.Cleanup(func() { db.Close() })
		return db
	}
	start().Close()
	log := c.client.Log("config")
	must(log.Append(bounded(t), []byte("an entry")))(t)

	cmd.ok("metadata", "backup", file)
	c.restore(t, c.Nodes(), file)
	_, advice, _ := strings.Cut(cmd.ok("log", "accept-loss", "config", "--from", "0"), "  switchyard ")
	cmd.ok(strings.Fields(advice)...)
	c.awaitHealthy(t)
	resumed := must(log.Tail(bounded(t)))(t)
	db := start()

	await(t, "the log can be trimmed past the gap", func() bool { return must(log.Trim(bounded(t), resumed))(t) == resumed })
	db.Close()
	start()
}

func TestNoFenceEndsADatabase(t *testing.T) {
	t.Parallel()
	c := startSecure(t, small)
	log, run := c.createLog(t, "config", nil), c.command(t)
	snapshots := blob.Folder(t.TempDir())
	startReplica := func() (put func() error) {
		db := must(configdb.Start(bounded(t), configdb.Config{Replica: replica.Config{Log: log, Snapshots: snapshots}}))(t)
		server, listener := db.NewServer(), must(tcp.Listen("127.0.0.1:0"))(t)
		go server.Serve(listener)
		conn := must(grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
		t.Cleanup(func() {
			conn.Close()
			server.Stop()
			db.Close()
		})
		return func() error {
			_, err := pb.NewKVClient(conn).Put(bounded(t), &pb.PutRequest{Key: []byte("k"), Value: []byte("v")})
			return err
		}
	}
	running := []func() error{startReplica(), startReplica()}

	app := c.as(t, c.issue(t, "app", "read:config", "append:config").option()).Log("config")
	_, err := app.NewWriter().Append(bounded(t), client.Batch{Fence: 1})
	require.ErrorIs(t, err, client.ErrForbidden)
	for _, put := range running {
		require.NoError(t, put())
	}

	must(log.NewWriter().Append(bounded(t), client.Batch{Fence: 1<<64 - 1}))(t) // An admin meant another log.
	for _, put := range running {
		require.ErrorContains(t, put(), "fence")
	}
	reset := []string{"log", "reset-fence", "config", "--as-node", c.Node("n1").Certs}
	require.Contains(t, run.fails(reset...), "--yes")
	run.ok(append(reset, "--yes")...)
	swap(t, log, "striped")
	for _, put := range append(running, startReplica()) {
		require.NoError(t, put())
	}
}
