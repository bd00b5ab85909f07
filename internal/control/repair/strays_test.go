package repair_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
)

func (r *rig) archivedGarbage() []loglet.Placement {
	garbage, err := r.home().Repairer.ArchivedGarbage(r.Task)
	require.NoError(r.t, err)
	return garbage
}

// leaveArchive moves a segment from one directory to another, and returns both.
func (r *rig) leaveArchive() (left, used string) {
	r.keepManifests()
	left, used = r.t.TempDir(), r.t.TempDir()
	r.archive(chain.Destination{Protocol: "archive", Location: "file://" + left})
	r.moveTo(chain.Destination{Protocol: "archive", Location: "file://" + used})
	r.Sleep(time.Minute)
	return left, used
}

func TestARestoreRemembersTheGarbageInAnArchiveThatItsLogHasLeft(t *testing.T) {
	scenario(t, repair.Options{ArchiveDeleteAfter: time.Hour}, nodes(5), func(r *rig) {
		left, _ := r.leaveArchive()
		r.restore(metastore.NoBackup())
		require.Len(t, r.archivedGarbage(), 1)
		require.NoError(t, r.home().Repairer.Purge(r.Task, r.archivedGarbage()))
		require.Empty(t, objectFiles(t, left))
		r.requireReadable()
	})
}

func TestARestoreForgetsTheGarbageInAnArchiveThatIsGone(t *testing.T) {
	scenario(t, repair.Options{ArchiveDeleteAfter: time.Hour}, nodes(5), func(r *rig) {
		left, _ := r.leaveArchive()
		require.NoError(t, os.RemoveAll(left))
		r.restore(metastore.NoBackup())
		require.Empty(t, r.archivedGarbage())
	})
}

func TestARestoreCondemnsNoGarbageThatMayBeALastCopy(t *testing.T) {
	scenario(t, repair.Options{ArchiveDeleteAfter: time.Hour}, nodes(5), func(r *rig) {
		_, used := r.leaveArchive()
		r.loseArchived(used, 0)
		r.restore(metastore.NoBackup())
		_, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
		require.NoError(t, err)
		r.await("the restore has ended", func() bool { return !r.home().Store.Restoring() })
		require.Empty(t, r.archivedGarbage())
	})
}

func TestAClosedArchiveThatHasOnlyGarbageStopsNoTakeover(t *testing.T) {
	scenario(t, repair.Options{ArchiveDeleteAfter: time.Hour}, nodes(5), func(r *rig) {
		left, _ := r.leaveArchive()
		r.restore(metastore.NoBackup())
		require.NoError(t, os.RemoveAll(left))
		require.NoError(t, os.WriteFile(left, nil, 0o600))
		_, err := r.home().Repairer.ClaimArchives(r.Task, "old")
		require.NoError(t, err)
	})
}
