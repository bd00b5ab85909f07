package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// appendFenced appends as a leader that has picked its own fence.
func (r *rig) appendFenced(fence uint64) api.Error_Code {
	record := batch.Record{Writer: batch.NameWriter("", fmt.Sprint(r.NewID())), Fence: fence, HasGeneration: true, Count: 1, Entries: batch.PackEntries([][]byte{{1}})}
	record.Sign()
	answers, err := loop.Await(r.Task, func(done func([]dedup.Answer, error)) {
		r.home().Gateway.Append(r.log(), []batch.Record{record}, done)
	})
	require.NoError(r.t, err)
	return answers[0].Code
}

// leadAndDelete makes the log, raises its fence, and deletes it.
func (r *rig) leadAndDelete(fence uint64) {
	r.create(chain.Layout{})
	require.Zero(r.t, r.appendFenced(fence))
	require.NoError(r.t, r.home().DeleteLog(r.Task, "log", r.NewID()))
	r.Sleep(15 * time.Second)
}

func TestADeletedLogsFenceOutlastsRestores(t *testing.T) {
	for name, story := range map[string]func(*rig){
		"in the manifests": func(r *rig) {
			r.leadAndDelete(7)
			r.restore(metastore.NoBackup())
			r.restore(metastore.NoBackup())
		},
		"in a backup that is newer than they are": func(r *rig) {
			var earlier [][]byte
			for _, name := range early {
				earlier = append(earlier, r.nodes[name].manifest)
			}
			r.leadAndDelete(7)
			r.replaceStore(r.backUp())
			for i, name := range early {
				r.nodes[name].manifest = earlier[i]
			}
			r.startAll(early...)
			r.Sleep(30 * time.Second)
		},
		"though the backup has a lower one": func(r *rig) {
			r.leadAndDelete(3)
			backup := r.backUp()
			r.leadAndDelete(7)
			r.restore(backup)
		},
		"though the backup has an earlier log of the name": func(r *rig) {
			r.create(chain.Layout{})
			backup := r.backUp()
			require.NoError(r.t, r.home().DeleteLog(r.Task, "log", r.NewID()))
			r.leadAndDelete(7)
			r.restore(backup)
			require.NoError(r.t, r.home().DeleteLog(r.Task, "log", r.NewID()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(3), func(r *rig) {
				r.keepManifests()
				story(r)
				r.create(chain.Layout{})
				require.Equal(t, api.Error_FENCED, r.appendFenced(7))
			})
		})
	}
}

func TestADeletedLogsFenceDoesNotKeepARestoreFromItsSuccessor(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.keepManifests()
		r.leadAndDelete(7)
		backup := r.backUp()
		r.create(chain.Layout{})
		r.append(2)
		r.restore(backup)
		r.requireReadable()
		require.Equal(t, api.Error_FENCED, r.appendFenced(7))
	})
}
