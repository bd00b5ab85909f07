package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/internal/logcopy"
	"github.com/switchyard-log/switchyard/replica"
)

func TestACopyOfACopyInheritsOnlyTheSnapshotsOfItsOwnHistory(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		cluster := bubbletest.Start(t).Client()
		// Both databases have the same commands, and each log is trimmed to its snapshot, so the entry before that is gone.
		fill := func() (*database, uint64) {
			db := newDatabase(t, cluster, replica.Config{Snapshots: blob.Directory(t.TempDir()), SingleReplica: true})
			m := db.start(new(tally))
			m.add(3)
			position := m.snapshot()
			m.add(2)
			_, err := db.config.Log.Trim(db.ctx, position)
			require.NoError(t, err)
			db.awaitTrim(position)
			return db, position
		}
		db, position := fill()
		stranger, _ := fill()

		name := db.config.Log.Name()
		for _, next := range []string{"first", "second"} {
			copier := logcopy.Copier{
				Source: &logcopy.Log{Client: cluster, Name: name}, Target: &logcopy.Log{Client: cluster, Name: next},
				Timeout: testTimeout, OnProgress: func(logcopy.Progress) {}, OnWarning: func(error) {},
			}
			_, err := copier.Run(db.ctx)
			require.NoError(t, err)
			name = next
		}
		log, own := cluster.Log(name), blob.Directory(t.TempDir())
		_, err := replica.Inherit(db.ctx, log, stranger.config.Snapshots, own)
		require.ErrorIs(t, err, replica.ErrNoSnapshot)
		inherited, err := replica.Inherit(db.ctx, log, db.config.Snapshots, own)
		require.NoError(t, err)
		require.Equal(t, position, inherited)

		require.NoError(t, replica.Fork(db.ctx, log))
		db.config.Log, db.config.Snapshots = log, own
		m := db.start(new(tally))
		require.NoError(t, m.Sync(db.ctx))
		require.Equal(t, 5, m.count())
	})
}
