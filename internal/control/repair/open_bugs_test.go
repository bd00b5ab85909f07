package repair_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

func TestAHeaderThatFormat4LosesBeforeItsFirstScrubCostsNoIntactBatch(t *testing.T) {
	if knownbug.Open(t, "batch-within-an-entry") {
		return
	}
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.format4, r.entryBytes = true, 3000
		dir := t.TempDir()
		r.archive(chain.Destination{Protocol: "archive", Location: "file://" + dir})
		harm{".000000", func(data []byte) []byte {
			clear(data[bytes.Index(data, r.entry(40))+r.entryBytes-10 : bytes.Index(data, r.entry(41))])
			return data
		}}.do(t, dir)

		lost, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
		require.NoError(t, err)
		require.EqualValues(t, 42, lost.To)
	})
}

func TestARestoreRemembersTheGarbageInAnArchiveThatItsLogHasLeft(t *testing.T) {
	if knownbug.Open(t, "archives-leave-space") {
		return
	}
	scenario(t, repair.Options{ArchiveDeleteAfter: time.Hour}, nodes(5), func(r *rig) {
		r.keepManifests()
		dir := t.TempDir()
		r.archive(chain.Destination{Protocol: "archive", Location: "file://" + dir})
		r.moveTo(chain.Destination{Protocol: "archive", Location: "file://" + t.TempDir()})
		r.Sleep(time.Minute)
		r.restore(metastore.NoBackup())
		garbage, err := r.home().Repairer.ArchivedGarbage(r.Task)
		require.NoError(t, err)
		require.True(t, len(garbage) > 0 || len(objectFiles(t, dir)) == 0, "nothing will delete the objects")
	})
}
