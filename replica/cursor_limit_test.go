package replica_test

// If a quiet database's log is trimmed past its newest snapshot, it exists only in its replicas' memory, and is gone when they restart.

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
)

// docs/replica.md: "no trim, by anyone, passes a durable snapshot."
func TestAPolicyThatLimitsCursorsCostsADatabaseNothing(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(t.TempDir()), Trim: true})
		// Seconds stand for days. The policy comes first, so that it needs no --yes.
		require.NoError(t, db.config.Log.SetPolicy(db.ctx, &api.Policy{RetainAge: durationpb.New(7 * time.Second), CursorAge: durationpb.New(2 * time.Second)}))
		a, b := db.start(new(tally)), db.start(new(tally))
		a.add(3)
		snapshot := a.snapshot()
		a.add(3) // That is too little for another snapshot to fall due.
		_, err := db.config.Log.Swap(db.ctx, &api.Layout{})
		require.NoError(t, err)
		require.Equal(t, 6, b.count())

		for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(100 * time.Millisecond) {
			if bounds, _ := db.config.Log.Bounds(db.ctx); bounds.GetTrimPoint() > snapshot {
				break
			}
		}
		time.Sleep(15 * time.Second)                                 // Even if the trim passes the snapshot, the replicas could still write another.
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout) // The waits above are the test's own, and take most of the first.
		defer cancel()
		db.ctx = ctx

		a.Close()
		b.Close()
		m := new(tally)
		r, err := replica.Start(db.ctx, m, db.config)
		require.NoError(t, err, "a restart of the replicas")
		defer r.Close()
		require.Equal(t, 6, member{r, db, m}.count())
	})
}

func TestReplicasWriteASnapshotOnceTheLogIsTrimmedPastTheNewest(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(t.TempDir())})
		a, b := db.start(new(tally)), db.start(new(tally))
		a.add(3)
		a.snapshot()
		a.add(3)
		trimPoint := db.tail()
		require.Equal(t, 6, b.count())
		require.NoError(t, db.config.Log.DeleteCursor(db.ctx, "snapshots"))
		_, err := db.config.Log.Trim(db.ctx, trimPoint)
		require.NoError(t, err)
		db.await("a snapshot beyond the trim point", func() bool {
			objects, _ := db.config.Snapshots.List(db.ctx, "snapshot-")
			return len(objects) > 0 && objects[len(objects)-1].Name >= fmt.Sprintf("snapshot-%020d", trimPoint)
		})
		require.Equal(t, 6, db.start(new(tally)).count())
	})
}

func TestATrimOutlivesTheWriterOfItsSnapshot(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		var stopping atomic.Bool
		stop := grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, call grpc.UnaryInvoker, opts ...grpc.CallOption) error {
			if stopping.Load() && method == api.Log_SetCursor_FullMethodName {
				return api.Errorf(api.Error_FORBIDDEN, "the writer gets no further")
			}
			return call(ctx, method, request, response, conn, opts...)
		})
		db := newDatabase(t, bubbletest.Start(t).Client(client.WithDialOptions(stop)), replica.Config{Snapshots: blob.Directory(t.TempDir()), Trim: true, SingleReplica: true})
		writer := db.start(new(tally))
		writer.add(3)
		older := writer.snapshot()
		writer.add(3)
		stopping.Store(true)
		_, err := writer.Snapshot(db.ctx)
		require.ErrorContains(t, err, "no further")
		writer.Close()
		stopping.Store(false)

		db.start(new(tally))
		db.await("a trim up to the older snapshot", func() bool {
			bounds, _ := db.config.Log.Bounds(db.ctx)
			return bounds.GetTrimPoint() == older
		})
		stopping.Store(true)
		db.start(new(tally)) // The cursor is in place now, so this start does not set it.
	})
}
