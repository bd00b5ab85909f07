package replica_test

// Replicas that are beyond a gap hold the only copy of what the log has lost. Neither a later restart nor a failed
// write to the store may end in a correction that takes it from them.

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/replica"
)

// passALoss has seven commands acknowledged, of which the log then loses two in its middle.
func passALoss(db *fragile, members ...member) {
	members[0].add(3)
	db.expose()
	members[0].add(2)
	db.secure()
	members[0].add(2)
	for _, m := range members {
		require.Equal(db, 7, m.count())
	}
	require.NotEmpty(db, db.lose())
	db.nodes.Restart("n1", "n2", "n3") // No node has the lost entries in memory any longer.
	db.awaitServing(members...)
}

// docs/replica.md: "Two replicas are beyond the gap ... The database loses nothing."
func TestARestartLongAfterALossThatTwoReplicasHadPassedCostsNothing(t *testing.T) {
	t.Parallel()
	db := newFragile(t, replica.Config{Snapshots: blob.Directory(t.TempDir()), RecoveryDelay: 3 * time.Second})
	a, b := db.start(new(tally)), db.start(new(tally))
	passALoss(db, a, b)

	time.Sleep(3 * db.config.RecoveryDelay) // Both run on, as the operator is told to let them, and nothing looks wrong.
	require.Equal(t, 7, a.count())
	require.Equal(t, 7, b.count())

	b.Close()
	b = db.start(new(tally))
	db.awaitServing(a, b)
	require.Equal(t, 7, a.count(), "the acknowledged commands at the replica that never stopped")
}

// A hiccupStore fails one Put after it is armed.
type hiccupStore struct {
	blob.Store
	armed *atomic.Bool
}

func (s hiccupStore) Put(ctx context.Context, name string, r io.Reader) error {
	if s.armed.Swap(false) {
		return errors.New("503 Slow Down")
	}
	return s.Store.Put(ctx, name, r)
}

func TestOneFailedSnapshotAfterALossThatThreeReplicasHavePassedCostsNothing(t *testing.T) {
	t.Parallel()
	store := hiccupStore{blob.Directory(t.TempDir()), new(atomic.Bool)}
	db := newFragile(t, replica.Config{Snapshots: store, RecoveryDelay: 5 * time.Second})
	store.armed.Store(true)
	a, b, c := db.start(new(tally)), db.start(new(tally)), db.start(new(tally))
	passALoss(db, a, b, c)

	fresh := db.start(new(tally))
	db.awaitServing(a, b, c, fresh)
	require.False(t, store.armed.Load(), "no replica has tried to write a snapshot")
	require.Equal(t, 7, a.count(), "the acknowledged commands at a replica that never stopped")
}
