package replica_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/internal/logcopy"
	"github.com/switchyard-log/switchyard/replica"
)

// standbyOf copies a log to a standby, whose copier then stops.
func (db *database) standbyOf(source *client.Log, name string) *client.Log {
	ctx, stop := context.WithCancel(db.ctx)
	defer stop()
	tail, err := source.Tail(ctx)
	require.NoError(db, err)
	copier := logcopy.Copier{
		Source: &logcopy.Log{Client: db.cluster, Name: source.Name()}, Target: &logcopy.Log{Client: db.cluster, Name: name},
		Follow: true, Timeout: testTimeout, OnProgress: func(logcopy.Progress) {}, OnWarning: func(error) {},
	}
	ended := make(chan error)
	go func() {
		_, err := copier.Run(ctx)
		ended <- err
	}()
	standby := db.cluster.Log(name)
	db.await("the standby has caught up", func() bool {
		copied, err := standby.Tail(ctx)
		return err == nil && copied >= tail
	})
	stop()
	require.NoError(db, <-ended)
	return standby
}

func TestEachCopyIsServedOnlyOnceItIsPromotedAndForked(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(t.TempDir()), SingleReplica: true})
		m := db.start(new(tally))
		m.add(3)
		require.ErrorContains(t, replica.Fork(db.ctx, db.config.Log), "neither a fork")

		// The second is a copy of a fork, and so has all the entries that the first has taken since.
		for i, name := range []string{"first", "second"} {
			require.NoError(t, m.Close())
			db.config.Log, db.config.Snapshots = db.standbyOf(db.config.Log, name), blob.Directory(t.TempDir())
			_, err := replica.Start(db.ctx, new(tally), db.config)
			require.ErrorIs(t, err, replica.ErrStandby)
			require.ErrorContains(t, replica.Fork(db.ctx, db.config.Log), "neither a fork")

			_, err = db.config.Log.Promote(db.ctx, nil, client.Confirmed)
			require.NoError(t, err)
			_, err = replica.Submit(db.ctx, db.config.Log, []byte("an entry of the log's own"))
			require.NoError(t, err)
			_, err = replica.Start(db.ctx, new(tally), db.config)
			require.ErrorIs(t, err, replica.ErrUnforked)
			require.ErrorContains(t, err, "switchyard db fork "+name+" --custom")

			require.NoError(t, replica.Fork(db.ctx, db.config.Log))
			m = db.start(new(tally))
			require.Equal(t, 4+i, m.count())
		}

		// The fork holds no trim back, and outlives one.
		position := m.snapshot()
		require.NoError(t, m.Close())
		require.NoError(t, db.config.Log.SetCursor(db.ctx, "snapshots", position))
		_, err := db.config.Log.Trim(db.ctx, position)
		require.NoError(t, err)
		db.awaitTrim(position)
		require.Equal(t, 5, db.start(new(tally)).count())
	})
}

func TestARunningReplicaDoesNotServeACopyThatTakesItsLogsName(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{})
		m, name := db.start(new(tally)), db.config.Log.Name()
		m.add(3)
		spare := db.standbyOf(db.config.Log, "spare")
		require.NoError(t, db.cluster.DeleteLog(db.ctx, name))
		db.standbyOf(spare, name)
		require.ErrorIs(t, m.Sync(db.ctx), client.ErrNoSuchLog)
	})
}
