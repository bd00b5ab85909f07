package repair_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
)

// The archive's index is intact, so the rebuild takes the archive for whole, and n4's copy for a leftover.
func TestARestoreDeletesNoLeftoverThatIsTheOnlyIntactCopy(t *testing.T) {
	scenario(t, repair.Options{}, nodes(5), func(r *rig) {
		dir := t.TempDir()
		r.keepManifests()
		r.create(chain.Layout{}, "n2", "n3", "n4")
		r.grow(2, 10, "n1", "n2", "n3")
		r.awaitRepaired()
		replaced := r.named("n4")[0]
		r.kill("n4")
		r.Sleep(2 * time.Second)
		r.moveTo(chain.Destination{Protocol: "archive", Location: "file://" + dir})
		r.Sleep(time.Minute)
		part := r.archivedPart(dir, 0)
		data, err := os.ReadFile(part)
		require.NoError(t, err)
		data[len(data)/2] ^= 1
		require.NoError(t, os.WriteFile(part, data, 0o600))
		r.setArchivesFull(true)

		r.restore(metastore.NoBackup())
		require.Equal(t, "archive", r.sealed()[0].Placement.Protocol)
		require.Contains(t, r.nodes["n4"].copies(), replaced)
		r.setArchivesFull(false)
		r.await("the archive is mended", r.readsFirstSegment)
		r.requireReadable()
	})
}
