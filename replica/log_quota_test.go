package replica_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/replica"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

// atItsQuota returns a replica with a tiny state, whose commands have used up its log's quota.
func atItsQuota(t *testing.T) member {
	db := newDatabase(t, switchyardtest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(t.TempDir()), Trim: true, SingleReplica: true})
	m := db.start(new(tally))
	for range 48 {
		m.addLarge()
	}
	_, err := db.cluster.SetQuota(db.ctx, db.config.Log.Name(), client.StoredBytes(1<<20))
	require.NoError(t, err)
	db.await("the log refuses commands", func() bool {
		soon, cancel := context.WithTimeout(db.ctx, 3*time.Second)
		defer cancel()
		_, err := m.Propose(soon, nil)
		return err != nil
	})
	return m
}

func TestADatabaseAtItsLogsQuotaCanStillTakeASnapshot(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "database-at-log-quota", "has reached the quota") {
		return
	}
	m := atItsQuota(t)
	soon, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_, err := m.Snapshot(soon)
	require.NoError(t, err)
}

func TestADatabaseTrimsOnceItsLogsQuotaIsLifted(t *testing.T) {
	t.Parallel()
	m := atItsQuota(t)
	require.NoError(t, m.db.cluster.DeleteQuota(m.db.ctx, m.db.config.Log.Name()))
	oldest := m.snapshot()
	m.snapshot()
	m.db.await("the log is trimmed", func() bool {
		bounds, _ := m.db.config.Log.Bounds(m.db.ctx)
		return bounds.GetTrimPoint() == oldest
	})
}
