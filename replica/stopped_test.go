package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
)

// The database may have gone on in the log's standby, so a read here could miss an acknowledged command.
func TestAStoppedLogIsNotServedUntilItGoesOn(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{})
		m, log := db.start(new(tally)), db.config.Log
		m.add(3)
		_, err := log.Stop(db.ctx)
		require.NoError(t, err)
		require.ErrorIs(t, m.Read(db.ctx, func() {}), replica.ErrLogStopped)
		require.NoError(t, m.ReadStale(func() {}))
		_, err = replica.Start(db.ctx, new(tally), db.config)
		require.ErrorIs(t, err, replica.ErrLogStopped)

		bounds, err := log.Bounds(db.ctx)
		require.NoError(t, err)
		_, err = log.ResetFence(db.ctx, bounds.Generation, 0)
		require.NoError(t, err)
		m.add(1)
		require.Equal(t, 4, m.count())
	})
}
