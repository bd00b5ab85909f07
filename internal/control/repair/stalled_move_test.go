package repair_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

func TestAMoveThatWaitsForItsMirrorOutlivesTheSegmentsNodes(t *testing.T) {
	scenario(t, repair.Options{}, nodes(7), func(r *rig) {
		dir, mirror := t.TempDir(), t.TempDir()
		for i := range 256 { // The mirror takes no segment, since a file stands in the place of each of its folders.
			require.NoError(t, os.WriteFile(filepath.Join(mirror, fmt.Sprintf("%02x", i)), nil, 0o600))
		}
		r.create(chain.Layout{}, "n5", "n6", "n7")
		r.grow(2, 10, "n1", "n2", "n3")
		_, err := r.home().Repairer.Send(r.Task, r.log(), chain.Destination{Protocol: "archive", Location: "file://" + dir, Mirror: "file://" + mirror}, 10)
		require.NoError(t, err)
		r.await("the first location has the segment", func() bool { return len(objectFiles(t, dir)) == 2 })
		for _, name := range []string{"n5", "n6", "n7"} {
			r.kill(name)
		}
		r.Sleep(time.Minute)
		_, err = r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
		require.ErrorContains(t, err, "is not lost")

		for i := range 256 {
			require.NoError(t, os.Remove(filepath.Join(mirror, fmt.Sprintf("%02x", i))))
		}
		r.await("the move has ended", func() bool { return r.sealed()[0].Moving == nil })
		require.Len(t, objectFiles(t, mirror), 2)
		r.requireReadable()
	})
}
