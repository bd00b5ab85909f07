package repair_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/meta/metastore/metastoretest"
	"github.com/switchyard-log/switchyard/internal/recovery"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

func (r *rig) manifestFile(n *node) recovery.File {
	if !r.restorable {
		return recovery.File{}
	}
	return recovery.File{Found: n.manifest, Save: func(manifest []byte) error { n.manifest = manifest; return nil }}
}

// keepManifests restarts the nodes, which from then on save what a restore needs.
func (r *rig) keepManifests() {
	r.restorable = true
	for _, name := range slices.Sorted(maps.Keys(r.nodes)) {
		r.kill(name)
		r.start(name)
	}
	r.Sleep(15 * time.Second)
}

// backUp returns a backup that has been through its file.
func (r *rig) backUp() *metastore.Backup {
	backup, err := r.home().Backup(r.Task, false)
	require.NoError(r.t, err)
	var file bytes.Buffer
	require.NoError(r.t, backup.Write(&file))
	backup, err = metastore.ReadBackup(&file)
	require.NoError(r.t, err)
	return backup
}

// restore stops every node, replaces the metadata store, and starts them all.
func (r *rig) restore(backup *metastore.Backup) {
	for _, name := range r.replaceStore(backup) {
		r.start(name)
	}
	r.Sleep(30 * time.Second)
}

// replaceStore leaves every node stopped, and returns their names.
func (r *rig) replaceStore(backup *metastore.Backup) []string {
	names := slices.Sorted(maps.Keys(r.nodes))
	for _, name := range names {
		r.kill(name)
	}
	r.store = metastoretest.Store{}
	require.NoError(r.t, metastore.Restore(r.Task, &metastoretest.Client{Store: &r.store}, "backup", backup))
	return names
}

func (r *rig) givenUpNames() (names []string) {
	listed, _, err := r.home().Repairer.ListGivenUp(r.Task)
	require.NoError(r.t, err)
	for _, g := range listed {
		names = append(names, g.Name)
	}
	return names
}

// eachSource runs a scenario whose restore has only the manifests to say what is kept, and one whose restore has only the backup.
func eachSource(t *testing.T, options repair.Options, zones []string, body func(r *rig, restore func())) {
	for _, fromBackup := range []bool{false, true} {
		t.Run(fmt.Sprint("from a backup: ", fromBackup), func(t *testing.T) {
			scenario(t, options, zones, func(r *rig) {
				r.keepManifests()
				body(r, func() {
					backup := metastore.NoBackup()
					if fromBackup {
						backup = r.backUp()
						r.forgetKept()
					}
					r.restore(backup)
				})
			})
		})
	}
}

// forgetKept stops the nodes, and leaves their manifests as a version that records no given-up copies would.
func (r *rig) forgetKept() {
	for _, name := range slices.Sorted(maps.Keys(r.nodes)) {
		r.kill(name)
		var fields map[string]json.RawMessage
		require.NoError(r.t, json.Unmarshal(r.nodes[name].manifest, &fields))
		delete(fields, "kept")
		delete(fields, "sum")
		manifest, err := json.Marshal(fields)
		require.NoError(r.t, err)
		r.nodes[name].manifest = manifest
	}
}

func TestADeletedLogsGivenUpCopyIsSetAsideWhenItReturnsInARestore(t *testing.T) {
	eachSource(t, repair.Options{}, nodes(5), func(r *rig, restore func()) {
		r.create(chain.Layout{Replicas: 1}, "n5")
		r.append(10)
		r.Sleep(time.Second)
		r.kill("n5")
		r.Sleep(3 * time.Second)
		_, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
		require.NoError(r.t, err)
		require.NoError(r.t, r.home().DeleteLog(r.Task, "log", r.NewID()))
		r.Sleep(2 * time.Second)

		restore()
		require.Error(r.t, r.chain().Readable(), "the copy brings the log back, disabled")
		require.NoError(r.t, r.home().DeleteLog(r.Task, "log", r.NewID()))
		r.Sleep(time.Minute)
		require.True(r.t, r.nodes["n5"].hasSetAside(), "the only copy has been deleted")
	})
}

func TestADeletedLogsGivenUpArchiveCanBeSavedAndPurgedAfterARestore(t *testing.T) {
	eachSource(t, repair.Options{ArchiveDeleteAfter: time.Second}, nodes(3), func(r *rig, restore func()) {
		dir := r.t.TempDir()
		r.create(chain.Layout{})
		r.append(5)
		r.moveTo(chain.Destination{Protocol: "archive", Location: "file://" + dir})
		r.awaitTidy()
		part := r.archivedPart(dir, 0)
		intact, err := os.ReadFile(part)
		require.NoError(r.t, err)
		r.loseArchived(dir, 0)
		require.NoError(r.t, os.WriteFile(part, intact, 0o600))
		require.NoError(r.t, r.home().DeleteLog(r.Task, "log", r.NewID()))
		require.NoError(r.t, r.home().CreateLog(r.Task, "other", chain.SwapRequest{ID: r.NewID()}))
		r.Sleep(15 * time.Second)
		names := r.givenUpNames()
		require.Len(r.t, names, 1)

		restore()
		require.Equal(r.t, names, r.givenUpNames())
		saved, err := r.home().Repairer.SaveGivenUp(r.Task, names[0])
		require.NoError(r.t, err)
		require.EqualValues(r.t, 5, saved.Entries)
		r.home().Repairer.VouchOriginal(r.Task)
		require.NoError(r.t, r.home().Repairer.PurgeGivenUp(r.Task, names[0]))
		r.Sleep(time.Minute)
		require.NoFileExists(r.t, part)

		r.restore(metastore.NoBackup())
		require.Empty(r.t, r.givenUpNames(), "what was purged has returned")
	})
}

func TestNothingIsGivenUpUntilTwoNodesHaveRecordedWhatIsKept(t *testing.T) {
	scenario(t, repair.Options{}, nodes(5), func(r *rig) {
		r.create(chain.Layout{Replicas: 1}, "n5")
		r.append(10)
		r.kill("n5")
		r.Sleep(3 * time.Second)
		r.lost = "rebuild.flush"
		_, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
		require.Equal(t, api.Error_REFUSED, api.AsError(err).GetCode(), err)
		require.Zero(t, r.chain().LostTo)
		require.Nil(t, r.chain().Open().AcceptedEnd)
	})
}
