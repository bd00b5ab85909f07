package replica_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/replica"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

func TestNoSnapshotIsWrittenBeneathABareMountPoint(t *testing.T) {
	t.Parallel()
	cluster := switchyardtest.Start(t).Client()
	requireRefused := func(db *database, m member, dir string) {
		m.add(1)
		_, err := m.Snapshot(db.ctx)
		require.ErrorContains(db, err, "mount its volume")
		require.NoError(db, os.Remove(dir), "the mount point is still empty")
	}
	t.Run("by a replica that starts there, though it leaves trims to the policy", func(t *testing.T) {
		db := newDatabase(t, cluster, replica.Config{Snapshots: blob.Directory(t.TempDir()), SingleReplica: true})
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
	t.Run("by a replica that has only seen the store empty", func(t *testing.T) {
		dir := t.TempDir()
		db := newDatabase(t, cluster, replica.Config{Snapshots: blob.Directory(dir), SingleReplica: true})
		m := db.start(new(tally))
		require.NoError(t, os.Rename(dir, filepath.Join(t.TempDir(), "away")))
		require.NoError(t, os.Mkdir(dir, 0o700))
		requireRefused(db, m, dir)
	})
}

func TestAFirstStartBeforeTheMountDoesNotMakeTheMountPointAStore(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "replica-begins-store-again") {
		return
	}
	dir, bare := t.TempDir(), filepath.Join(t.TempDir(), "bare")
	db := newDatabase(t, switchyardtest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(dir), SingleReplica: true})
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
}
