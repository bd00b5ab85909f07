package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
)

func TestARestoreWithNoManifestRemembersTheGarbageInAnArchiveThatItsLogHasLeft(t *testing.T) {
	if knownbug.Open(t, "archives-leave-space", "nothing will delete the objects") {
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
