package replica_test

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
)

// An unsyncedStore shows objects that it cannot make durable, until it is mended.
type unsyncedStore struct {
	blob.Store
	mended atomic.Bool
}

func (s *unsyncedStore) Confirm(context.Context, string) error {
	if s.mended.Load() {
		return nil
	}
	return syscall.EIO
}

func TestNoLogIsTrimmedBehindSnapshotsThatAreNotDurable(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		store := &unsyncedStore{Store: blob.Directory(t.TempDir())}
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: store, Trim: true, SingleReplica: true})
		m := db.start(new(tally))
		for range 3 {
			m.add(3)
			_, _ = m.Snapshot(db.ctx)
		}
		require.NotEmpty(t, db.snapshotsAfter(0))
		require.Zero(t, db.trimAll())
		store.mended.Store(true)
		m.snapshot()
		require.NotZero(t, db.trimAll())
	})
}
