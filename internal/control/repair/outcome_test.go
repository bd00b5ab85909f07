package repair_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

func TestALossIsNotReportedIfTheEndIsFoundAfterAll(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.create(chain.Layout{Replicas: 1}, "n2")
		r.append(5)
		r.lost = "quorum.prepare"
		r.kill("n2")
		r.Sleep(5 * time.Second)
		answer := loop.Spawn(r.Task, func(t *loop.Task) (repair.Loss, error) { return r.home().AcceptLoss(t, theLog, 0, new(batch.Position)) })
		r.await("the loss is accepted", func() bool { return r.chain().Open().AcceptedEnd != nil })
		r.lost = ""
		r.start("n2")
		lost, err := answer.Wait(r.Task)
		require.NoError(t, err)
		r.append(1)
		r.requireReadable()
		require.False(t, lost.Any(), "%+v", lost)
	})
}

func TestALossIsPendingUntilTheLogHasGoneOn(t *testing.T) {
	scenario(t, repair.Options{}, nodes(7), func(r *rig) {
		r.create(chain.Layout{}, "n2", "n3", "n4")
		r.append(5)
		r.lost = "quorum.prepare" // No new segment can be made.
		for _, name := range []string{"n2", "n3", "n4"} {
			r.kill(name)
		}
		r.Sleep(5 * time.Second)
		lost, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
		require.NoError(t, err)
		require.True(t, lost.Pending)
		r.lost = ""
		r.await("the log has gone on", func() bool { return r.chain().Open().Number > 0 })
		again, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
		require.NoError(t, err)
		require.Equal(t, repair.Loss{To: r.chain().Open().Start}, again)
		require.Equal(t, lost.To, again.To)
	})
}

func TestAskingWhatIsLostNamesTheArchivesThatAreOutOfReach(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		dir, mirror := filepath.Join(t.TempDir(), "archive"), t.TempDir()
		r.archive(chain.Destination{Protocol: "archive", Location: "file://" + dir, Mirror: "file://" + mirror})
		r.halve(r.archivedPart(mirror, 0))
		require.NoError(t, os.Rename(dir, dir+".away"))
		require.NoError(t, os.WriteFile(dir, nil, 0o600)) // Every request fails, as it does with expired credentials.
		lost, err := r.home().AcceptLoss(r.Task, theLog, 0, nil)
		require.NoError(t, err)
		require.NotContains(t, lost.OutOfReach, mirror)
		require.Contains(t, lost.OutOfReach, dir)
		require.Contains(t, lost.OutOfReach, "not a directory")
	})
}
