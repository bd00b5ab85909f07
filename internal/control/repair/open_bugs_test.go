package repair_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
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

func TestARestoreWithNoManifestRemembersTheGarbageInAnArchiveThatItsLogHasLeft(t *testing.T) {
	if knownbug.Open(t, "archives-leave-space") {
		return
	}
	scenario(t, repair.Options{ArchiveDeleteAfter: time.Hour}, nodes(5), func(r *rig) {
		r.leaveArchive()
		for _, name := range r.replaceStore(r.backUp()) {
			r.nodes[name].manifest = nil
			r.start(name)
		}
		r.Sleep(time.Minute)
		require.NotEmpty(t, r.archivedGarbage(), "nothing will delete the objects")
	})
}
