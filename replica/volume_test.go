package replica_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
)

func TestNoSnapshotIsWrittenBeneathABareMountPoint(t *testing.T) {
	requireRefused := func(db *database, m member, dir string) {
		m.add(1)
		_, err := m.Snapshot(db.ctx)
		require.ErrorContains(db, err, "mount its volume")
		require.NoError(db, os.Remove(dir), "the mount point is still empty")
	}
	t.Run("by a replica that starts there, though it leaves trims to the policy", func(t *testing.T) {
		bubbletest.Run(t, func(t *testing.T) {
			db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(t.TempDir()), SingleReplica: true})
			m := db.start(new(tally))
			m.add(1)
			m.snapshot()
			db.await("the snapshot is announced", db.announcedSnapshot)
			for range 2 { // The first start sets the cursor back.
				m.Close()
				bare := t.TempDir() // This process knows as little of a new path as a new process would of the old one.
				db.config.Snapshots = blob.Directory(bare)
				m = db.start(new(tally))
				requireRefused(db, m, bare)
			}
		})
	})
	t.Run("by a replica that has only seen the store empty", func(t *testing.T) {
		bubbletest.Run(t, func(t *testing.T) {
			dir := t.TempDir()
			db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(dir), SingleReplica: true})
			m := db.start(new(tally))
			require.NoError(t, os.Rename(dir, filepath.Join(t.TempDir(), "away")))
			require.NoError(t, os.Mkdir(dir, 0o700))
			requireRefused(db, m, dir)
		})
	})
}

func TestAFirstStartBeforeTheMountDoesNotMakeTheMountPointAStore(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		dir, bare := t.TempDir(), filepath.Join(t.TempDir(), "bare")
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(dir), SingleReplica: true})
		db.start(new(tally)).Close()
		require.NoError(t, os.Rename(dir, bare))
		db.config.Snapshots = blob.Directory(t.TempDir()) // the volume
		m := db.start(new(tally))
		m.add(1)
		m.snapshot()
		db.await("the snapshot is announced", db.announcedSnapshot)
		m.Close()

		db.config.Snapshots = blob.Directory(bare)
		m = db.start(new(tally))
		m.add(1)
		_, err := m.Snapshot(db.ctx)
		require.Error(t, err, "the snapshot was written beneath the mount point")
	})
}

// The operator has copied the first snapshots to a volume, and mounted that over them.
func TestNoSnapshotIsWrittenBesideThoseThatWereLeftBeneathAMountPoint(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		beneath, volume, d := t.TempDir(), t.TempDir(), &disk{tally: new(tally)}
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(beneath), SingleReplica: true})
		m := db.startDisk("a", d)
		m.add(1)
		m.snapshot()
		m.Close()
		require.NoError(t, os.CopyFS(volume, os.DirFS(beneath)))
		db.config.Snapshots = blob.Directory(volume)
		m = db.startDisk("a", d)
		m.snapshot()
		last := m.snapshot() // Its claim follows the word that the one before is written.

		db.config.Snapshots = blob.Directory(beneath)
		for range 2 { // The second start replays no word of a snapshot.
			m.add(1)
			m.Close()
			m = db.startDisk("a", d)
			_, err := m.Snapshot(db.ctx)
			require.ErrorContains(t, err, "touch "+beneath+"/reached-")
		}
		require.NoError(t, os.WriteFile(filepath.Join(beneath, fmt.Sprint("reached-", last)), nil, 0o600))
		m.snapshot()
	})
}

func TestAReplicaThatHasStartedFromTheNewestSnapshotNoticesAnUnmount(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		dir := filepath.Join(t.TempDir(), "store")
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(dir), SingleReplica: true})
		m := db.start(new(tally))
		require.NoError(t, os.CopyFS(dir+".beneath", os.DirFS(dir)))
		m.add(1)
		m.snapshot()
		m.Close()
		m = db.start(new(tally))
		require.NoError(t, os.Rename(dir, dir+".away"))
		require.NoError(t, os.Rename(dir+".beneath", dir))
		_, err := m.Snapshot(db.ctx)
		require.ErrorContains(t, err, "mount its volume")
	})
}
