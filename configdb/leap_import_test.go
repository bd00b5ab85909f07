package configdb_test

// An import brings revisions that no position accounts for. The jump after a correction must pass those even if it leaves the import out.

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

// docs/configdb.md: "the revision jumps beyond any that was given out ... every watcher lists again."
func TestNoRevisionIsReusedAfterALossThatTakesTheImport(t *testing.T) {
	t.Parallel()
	etcd, file := connect(t, startEtcd(t)), filepath.Join(t.TempDir(), "etcd.snapshot")
	for range 5000 {
		must(etcd.Put(t.Context(), "role", "admin"))(t)
	}
	ctx := testContext(t) // How long etcd has taken says nothing of the database.
	saved := must(etcd.SnapshotWithVersion(ctx))(t).Snapshot
	require.NoError(t, os.WriteFile(file, must(io.ReadAll(saved))(t), 0o600))
	saved.Close()

	cluster := switchyardtest.Start(t, switchyardtest.Nodes(4))
	require.NoError(t, cluster.Client().CreateLog(ctx, "imported", &api.Layout{Replicas: 1, Nodes: []string{"n4"}}, client.Confirmed))
	log, config := cluster.Client().Log("imported"), configdb.Config{Replica: replica.Config{RecoveryDelay: 100 * time.Millisecond}}
	db, endpoint := serveDB(t, log, config)
	must(db.Import(ctx, file))(t)
	seen := must(connect(t, endpoint).Get(ctx, "role"))(t).Header.Revision
	db.Close()

	lost := must(log.Chain(ctx))(t).Segments[0].Number
	require.Eventually(t, func() bool {
		segment, _ := log.Swap(ctx, &api.Layout{Replicas: 1, Nodes: []string{"n1"}}, client.Confirmed)
		return segment != nil && segment.Nodes[0] == "n1"
	}, testTimeout, 10*time.Millisecond)
	cluster.Kill("n4")
	require.Eventually(t, func() bool {
		_, err := log.AcceptLoss(ctx, lost, 0)
		return err == nil
	}, testTimeout, 10*time.Millisecond)
	cluster.Restart("n1", "n2", "n3") // No node has the lost entries in memory any longer.
	// The log's only replica cannot compare its disk with what n4 heard of it.
	require.Eventually(t, func() bool { return cluster.Client().VouchNode(ctx, "n1") == nil }, testTimeout, 10*time.Millisecond)

	config.Replica.Name = "fresh"
	vouchFor(t, log, "fresh")
	consentToAll(t, log) // The operator has forgotten the import. The clock covers the revisions of any etcd.
	c := connect(t, serve(t, log, config))
	watch := c.Watch(ctx, "role", clientv3.WithRev(seen+1))
	put := must(c.Put(ctx, "role", "nobody"))(t)
	select {
	case <-watch:
	case <-time.After(5 * time.Second):
		t.Errorf("a watcher that resumes at %d is told nothing, and keeps its old value", seen+1)
	}
	require.Greater(t, put.Header.Revision, seen, "the revision of a new write, against one that was given out before")
}

// etcdFileAt writes a snapshot of an etcd that has one key, with the revision given.
func etcdFileAt(t *testing.T, revision int64) (path string) {
	path = filepath.Join(t.TempDir(), "etcd.snapshot")
	file := must(bolt.Open(path, 0o600, nil))(t)
	require.NoError(t, errors.Join(file.Update(func(tx *bolt.Tx) error {
		must(tx.CreateBucket([]byte("meta")))(t)
		must(tx.CreateBucket([]byte("lease")))(t)
		key := append(binary.BigEndian.AppendUint64(nil, uint64(revision)), '_', 0, 0, 0, 0, 0, 0, 0, 0)
		version := must(proto.Marshal(&mvccpb.KeyValue{Key: []byte("role"), CreateRevision: revision, ModRevision: revision, Version: 1}))(t)
		return must(tx.CreateBucket([]byte("key")))(t).Put(key, version)
	}), file.Close()))
	data := must(os.ReadFile(path))(t)
	sum := sha256.Sum256(data)
	require.NoError(t, os.WriteFile(path, append(data, sum[:]...), 0o600))
	return path
}

// A database whose log has gone on behind a lost end has such a revision.
func TestTheRevisionDoesNotGoBackWhenAnImportFromBeyondTheMicrosecondsIsLeftOut(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, log := testContext(t), newLog(t, bubbletest.Start(t).Client())
		db, endpoint := serveDB(t, log, configdb.Config{LogTimeout: testTimeout})
		from := must(log.Tail(ctx))(t)
		seen := must(db.Import(ctx, etcdFileAt(t, 2*time.Now().UnixMicro())))(t)
		must(replica.Skip(ctx, log, from, must(log.Tail(ctx))(t)))(t)
		c := connect(t, endpoint)
		q := requireAsked(t, log, c)
		require.ErrorContains(t, configdb.BumpRevision(ctx, q, -1), "between 0 and")
		require.NoError(t, configdb.BumpRevision(ctx, q, seen))
		first := insist(t, func(ctx context.Context) (*clientv3.GetResponse, error) {
			return c.Get(ctx, "role", clientv3.WithSerializable())
		})
		require.Empty(t, first.Kvs, "the import is left out")
		require.Greater(t, first.Header.Revision, seen)

		// A later correction counts from the import's revision too, and asks nothing.
		from = must(log.Tail(ctx))(t)
		for range 3 {
			seen = must(c.Put(ctx, "role", "nobody"))(t).Header.Revision
		}
		must(replica.Skip(ctx, log, from, must(log.Tail(ctx))(t)))(t)
		fresh := connect(t, serve(t, log, configdb.Config{LogTimeout: testTimeout}))
		require.Greater(t, must(fresh.Get(ctx, "role"))(t).Header.Revision, seen)
	})
}

func TestKeysBehindAnImportThatIsLeftOutMoveBeyondItsRevision(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ctx, log := testContext(t), newLog(t, bubbletest.Start(t).Client())
		db, endpoint := serveDB(t, log, configdb.Config{LogTimeout: testTimeout})
		from := must(log.Tail(ctx))(t)
		imported := must(db.Import(ctx, etcdFileAt(t, 2*time.Now().UnixMicro())))(t)
		to := must(log.Tail(ctx))(t)
		session := newSession(t, endpoint)
		c, election := session.Client(), concurrency.NewElection(session, "leader")
		require.NoError(t, election.Campaign(ctx, "me"))

		must(replica.Skip(ctx, log, from, to))(t)
		asked := func(ctx context.Context) (*replica.Question, error) { return replica.Asked(ctx, log) }
		require.NoError(t, insist(t, asked).Accept(ctx))
		q := insist(t, asked)
		require.NoError(t, configdb.BumpRevision(ctx, q, imported))
		moved := insist(t, func(ctx context.Context) (*clientv3.GetResponse, error) { return c.Get(ctx, election.Key()) })
		assert.Greater(t, moved.Kvs[0].CreateRevision, election.Rev(), "the leader's fencing token")

		require.NoError(t, configdb.BumpRevision(ctx, q, imported))
		assert.Equal(t, moved.Header.Revision, must(c.Get(ctx, election.Key()))(t).Header.Revision, "a late copy of the answer changes nothing")
		assert.ErrorContains(t, election.Resign(ctx), "campaign again", "a Resign must not succeed and leave its key")
	})
}

// The clock moves each jump on by far more than the keys that the last one has moved, but an import's revision does not.
func TestNoRevisionIsReusedAfterTwoSkipsBeyondTheMicroseconds(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		skipTwiceBeyondTheMicroseconds(t, newLog(t, bubbletest.Start(t).Client()), func() {})
	})
}

func TestAtVersion3TheSecondSkipBeyondTheMicrosecondsWaitsForABump(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		log := newOlderLog(t, bubbletest.Start(t).Client())
		skipTwiceBeyondTheMicroseconds(t, log, func() {
			q := insist(t, func(ctx context.Context) (*replica.Question, error) { return replica.Asked(ctx, log) })
			require.NoError(t, configdb.BumpRevision(testContext(t), q, 0))
		})
	})
}

func skipTwiceBeyondTheMicroseconds(t *testing.T, log *client.Log, answerSecond func()) {
	ctx := testContext(t)
	db, endpoint := serveDB(t, log, configdb.Config{LogTimeout: testTimeout})
	must(db.Import(ctx, etcdFileAt(t, 2*time.Now().UnixMicro())))(t)
	c := connect(t, endpoint)
	revisionAfterSkip := func(from, to uint64, answer func()) int64 {
		must(replica.Skip(ctx, log, from, to))(t)
		answer()
		return insist(t, func(ctx context.Context) (*clientv3.GetResponse, error) { return c.Get(ctx, "key") }).Header.Revision
	}
	from, to := positionsOf(t, log, c, clientv3.OpPut("key", "first"))
	var puts [][]byte
	for i := range 5000 {
		put := must(proto.Marshal(&pb.PutRequest{Key: fmt.Append(nil, i)}))(t)
		puts = append(puts, slices.Concat([]byte("\xffSR\x01"), make([]byte, 16), []byte{1}, put))
	}
	must(log.Append(ctx, puts...))(t)
	seen := revisionAfterSkip(from, to, func() {}) + 1 // The next put takes that.
	from, to = positionsOf(t, log, c, clientv3.OpPut("key", "second"))
	require.Greater(t, revisionAfterSkip(from, to, answerSecond), seen)
}
