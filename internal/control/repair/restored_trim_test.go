package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
)

// holdTrim asks for a trim to position 6, which a cursor holds at 2.
func (r *rig) holdTrim() {
	r.keepManifests()
	r.create(chain.Layout{}, "n1", "n2", "n3")
	r.append(10)
	require.NoError(r.t, r.home().SetCursor(r.Task, theLog, "reader", 2))
	r.trim(6)
}

// releaseTrim confirms the restored log, moves the cursor to its tail, and returns the trim point that comes of it.
func (r *rig) releaseTrim() batch.Position {
	require.NoError(r.t, r.home().ConfirmLog(r.Task, theLog))
	require.NoError(r.t, r.home().SetCursor(r.Task, theLog, "reader", r.tail))
	r.Sleep(15 * time.Second)
	r.requireReadable()
	return r.chain().Trim
}

func TestAHeldTrimGoesOnAfterARestoreOnceTheLogIsConfirmed(t *testing.T) {
	scenario(t, repair.Options{}, nodes(5), func(r *rig) {
		r.holdTrim()
		r.restore(metastore.NoBackup())
		r.restore(metastore.NoBackup())
		require.Empty(t, r.home().Problems(r.Task), "only the cursor holds the trim back")

		require.NoError(t, r.home().SetCursor(r.Task, theLog, "reader", 4))
		r.Sleep(15 * time.Second)
		require.EqualValues(t, 2, r.chain().Trim)
		require.Contains(t, fmt.Sprint(r.home().Problems(r.Task)), "log confirm")
		require.EqualValues(t, 6, r.releaseTrim())
	})
}

func TestACancelledTrimStaysCancelledThoughTheBackupAndAnAbsentNodeHaveIt(t *testing.T) {
	scenario(t, repair.Options{}, nodes(5), func(r *rig) {
		r.holdTrim()
		backup := r.backUp()
		r.kill("n5")
		r.Sleep(time.Second)
		_, err := r.home().CancelTrim(r.Task, theLog)
		require.NoError(t, err)
		r.restore(backup)
		require.EqualValues(t, 2, r.releaseTrim())
	})
}

// Only n1 and n2 have recorded the cancellation, and both lose their disks.
func TestAHeldTrimIsDroppedIfItsCancellationMayBeOnMissingMachines(t *testing.T) {
	scenario(t, repair.Options{}, nodes(5), func(r *rig) {
		r.holdTrim()
		for _, name := range []string{"n3", "n4", "n5"} {
			r.kill(name)
		}
		r.Sleep(time.Second)
		_, err := r.home().CancelTrim(r.Task, theLog)
		require.NoError(t, err)
		for _, name := range []string{"n1", "n2"} {
			r.kill(name)
			n := r.nodes[name]
			n.fs, n.identity, n.manifest = memfs.New(), r.NewID(), nil
		}
		r.restore(metastore.NoBackup())
		require.True(t, r.chain().Recovering())
		require.EqualValues(t, 2, r.chain().TrimTarget)
		_, err = r.home().CancelTrim(r.Task, theLog)
		require.Error(t, err, "a node that answers later could undo this")
	})
}

// The manifests are those of earlier copies of the disks.
func TestABackupThatIsLaterThanTheDisksDecidesWhatIsTrimmed(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.holdTrim()
		require.NoError(t, r.home().SetCursor(r.Task, theLog, "other", 9))
		require.NoError(t, r.home().SetPolicy(r.Task, theLog, chain.Policy{Retain: chain.Limit{Age: time.Hour}}))
		r.Sleep(time.Second)
		earlier := map[string][]byte{}
		for name, n := range r.nodes {
			earlier[name] = n.manifest
		}

		_, err := r.home().CancelTrim(r.Task, theLog)
		require.NoError(t, err)
		require.NoError(t, r.home().SetCursor(r.Task, theLog, "other", 7))
		require.NoError(t, r.home().SetPolicy(r.Task, theLog, chain.Policy{}))
		for _, name := range r.replaceStore(r.backUp()) {
			r.nodes[name].manifest = earlier[name]
			r.start(name)
		}
		r.Sleep(30 * time.Second)

		assert.Zero(t, r.chain().Policy)
		assert.EqualValues(t, 7, r.home().Store.Cursors.Of(r.chain().ID, "other")[0].Position)
		assert.EqualValues(t, 2, r.releaseTrim())
	})
}

// A store whose disks have all gone back counts its revisions again, so an earlier backup can have a higher one.
func TestABackupThatOnlySeemsLaterThanTheDisksHasNothingMoreTrimmed(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.holdTrim()
		require.NoError(t, r.home().SetPolicy(r.Task, theLog, chain.Policy{Retain: chain.Limit{Age: time.Hour}}))
		backup := r.backUp()
		backup.Revision += 1000
		require.NoError(t, r.home().SetPolicy(r.Task, theLog, chain.Policy{}))
		require.NoError(t, r.home().SetCursor(r.Task, theLog, "other", 3))
		r.restore(backup)

		assert.Zero(t, r.chain().Policy)
		assert.EqualValues(t, 3, r.releaseTrim())
	})
}
