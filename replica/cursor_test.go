package replica_test

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

func TestAReplicaWhoseOlderSnapshotIsTrimmedPastStillHasACursor(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		original, copied := t.TempDir(), t.TempDir()
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(original), Cursor: "snapshots.old", Trim: true, SingleReplica: true})
		old := db.start(new(tally))
		old.snapshot()
		old.add(1)
		newest := old.snapshot()
		require.NoError(t, os.CopyFS(copied, os.DirFS(original)))
		old.add(1)
		old.snapshot()
		db.awaitTrim(newest)
		old.Close()

		db.config.Snapshots, db.config.Cursor = blob.Directory(copied), "snapshots.new"
		db.start(new(tally)).Close()
		require.NoError(t, db.config.Log.DeleteCursor(db.ctx, "snapshots.old"))
		require.Equal(t, newest, db.trimAll())
		require.Equal(t, 2, db.start(new(tally)).count())
	})
}

func TestAReplicaOfADeletedLogNeitherTrimsItsSuccessorNorGivesItACursor(t *testing.T) {
	t.Parallel()
	cluster := switchyardtest.Start(t)
	db := newDatabase(t, cluster.Client(), replica.Config{Snapshots: blob.Directory(t.TempDir()), Trim: true, SingleReplica: true})
	next := db.config.Log
	replace := sync.OnceFunc(func() {
		assert.NoError(t, db.cluster.DeleteLog(db.ctx, next.Name()))
		assert.NoError(t, db.cluster.CreateLog(db.ctx, next.Name(), nil))
		_, err := next.Append(db.ctx, make([][]byte, 100)...)
		assert.NoError(t, err)
	})
	var armed atomic.Bool
	db.config.Log = cluster.Client(client.WithDialOptions(grpc.WithChainUnaryInterceptor(
		func(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
			if method == api.Log_Identify_FullMethodName && armed.Load() {
				replace()
			}
			return invoke(ctx, method, req, reply, conn, opts...)
		}))).Log(next.Name())
	m := db.start(new(tally))
	m.snapshot()
	armed.Store(true)
	_, failure := m.Snapshot(db.ctx)

	cursors, err := next.Cursors(db.ctx, "")
	require.NoError(t, err)
	require.Empty(t, cursors)
	trimPoint, err := next.CancelTrim(db.ctx)
	require.NoError(t, err)
	require.Zero(t, trimPoint)
	require.ErrorIs(t, failure, client.ErrNoSuchLog)
}
