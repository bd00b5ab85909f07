package replica_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
)

// The skipped entry lies between the two snapshots, so nobody can go on from the second.
func TestASkipLeavesASnapshotToFallBackOn(t *testing.T) {
	for _, then := range []string{"damage", "another skip", "another snapshot"} {
		t.Run(then, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				db := newSkipDatabase(t)
				m := db.start(new(tally))
				m.add(3)
				oldest := m.snapshot()
				first := db.append(command("first"))
				m.snapshot()
				second := db.append(command("second"))
				correction := db.skip(first, first+1)
				require.Equal(t, 4, m.count())
				db.await("the snapshot that follows a correction", func() bool { return len(db.snapshotsAfter(correction)) > 0 })
				time.Sleep(time.Second) // Its writer lets go of what it takes for needless.

				switch then {
				case "damage":
					m.Close()
					for _, name := range db.snapshotsAfter(correction) {
						require.NoError(t, db.config.Snapshots.Delete(db.ctx, name))
						require.NoError(t, db.config.Snapshots.Put(db.ctx, name, strings.NewReader("rot")))
					}
					require.Equal(t, 4, db.start(new(tally)).count())
				case "another skip":
					m.Close()
					m = db.start(new(tally))
					cursors, err := db.config.Log.Cursors(db.ctx, api.SnapshotsCursor)
					require.NoError(t, err)
					require.Equal(t, oldest, cursors[api.SnapshotsCursor])
					db.skip(second, second+1)
					require.Equal(t, 3, m.count())
				default:
					m.snapshot()
					db.awaitTrim(correction)
					require.Len(t, db.snapshotsAfter(0), 2)
				}
			})
		})
	}
}

func TestASkipFromBeforeEverySnapshotIsRefusedIfTheLogIsNotWhole(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newSkipDatabase(t)
		m := db.start(new(tally))
		m.add(3)
		position := db.append(command("first"))
		require.NoError(t, db.config.Log.SetCursor(db.ctx, "reader", position))
		m.snapshot()
		m.snapshot()
		db.awaitTrim(position)
		_, err := replica.Skip(db.ctx, db.config.Log, position, position+1)
		require.ErrorContains(t, err, "no snapshot")
		require.Equal(t, 4, m.count())
	})
}

// The log is not whole, and no usable snapshot is from before the entry. So no replica could carry the skip out.
func TestASkipStopsNoReplicaForWantOfASnapshot(t *testing.T) {
	for _, flaw := range []string{"a cursor of another name", "a damaged snapshot"} {
		t.Run(flaw, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				db := newSkipDatabase(t)
				damaged := flaw == "a damaged snapshot"
				if !damaged {
					db.config.Cursor = "mine"
				}
				m := db.start(new(tally))
				m.add(3)
				if damaged {
					m.snapshot()
				}
				position := db.append(command("first"))
				require.NoError(t, db.config.Log.SetCursor(db.ctx, "reader", position))
				m.snapshot()
				if !damaged {
					m.snapshot()
				}
				m.Close()
				_, err := db.config.Log.Trim(db.ctx, 1)
				require.NoError(t, err)
				if damaged {
					oldest := slices.Min(db.snapshotsAfter(0))
					require.NoError(t, db.config.Snapshots.Delete(db.ctx, oldest))
					require.NoError(t, db.config.Snapshots.Put(db.ctx, oldest, strings.NewReader("rot")))
				}

				_, err = replica.Skip(db.ctx, db.config.Log, position, position+1)
				require.ErrorContains(t, err, "snapshot", "the skip was not refused")
				_, err = replica.Skip(db.ctx, db.config.Log, position, position+1, db.config.Snapshots)
				require.ErrorContains(t, err, "there is no snapshot")
				require.Equal(t, 4, db.start(new(tally)).count())
			})
		})
	}
}

// The first skip is of an entry from before every snapshot, so it makes the one that the log is then trimmed to useless.
func TestASecondSkipIsRefusedIfTheFirstHasSpoiledItsSnapshot(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newSkipDatabase(t)
		m := db.start(new(tally))
		m.add(3)
		first := db.append(command("first"))
		spoiled := m.snapshot()
		second := db.append(command("second"))
		correction := db.skip(first, first+1)
		require.Zero(t, db.trimAll(), "the replicas need the whole log")
		db.await("the snapshot that follows a correction", func() bool { return len(db.snapshotsAfter(correction)) > 0 })
		m.Close()
		require.NoError(t, db.config.Log.SetCursor(db.ctx, api.SnapshotsCursor, spoiled))
		db.awaitTrim(spoiled)

		_, err := replica.Skip(db.ctx, db.config.Log, second, second+1, db.config.Snapshots)
		require.ErrorContains(t, err, "useless")
		require.Equal(t, 4, db.start(new(tally)).count())
	})
}

// The third snapshot is in the store, and its writer has yet to let go of the first.
func TestASkipIsRefusedIfItsSnapshotIsAboutToBeDeleted(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newSkipDatabase(t)
		store := &hookedStore{Store: db.config.Snapshots}
		db.config.Snapshots = store
		m := db.start(new(tally))
		m.add(3)
		first := m.snapshot()
		position := db.append(command("first"))
		m.snapshot()
		db.awaitTrim(first)

		var refusal error
		store.afterPut.Store(new(func(string) { _, refusal = replica.Skip(db.ctx, db.config.Log, position, position+1, store) }))
		m.snapshot()
		require.ErrorContains(t, refusal, "taking the place")
		require.Equal(t, 4, m.count())
	})
}

func newSkipDatabase(t *testing.T) *database {
	return newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(t.TempDir()), Trim: true, SingleReplica: true})
}

func (db *database) snapshotsAfter(position uint64) (names []string) {
	objects, _ := db.config.Snapshots.List(db.ctx, "snapshot-")
	for _, object := range objects {
		if object.Name > fmt.Sprintf("snapshot-%020d", position) {
			names = append(names, object.Name)
		}
	}
	return names
}
