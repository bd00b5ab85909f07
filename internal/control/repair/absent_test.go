package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
)

func (r *rig) n4HasRetired() bool {
	n, _ := r.home().Store.Node("n4")
	return n.State == metastore.Retired
}

// requireN4Stays asks n4 to retire, and checks that it has not done so a minute later.
func (r *rig) requireN4Stays() {
	require.NoError(r.t, r.home().Repairer.Retire(r.Task, "n4"))
	r.Sleep(time.Minute)
	require.False(r.t, r.n4HasRetired(), "the machine was said to be safe to remove")
}

// archiveWhileN4IsDead leaves a stale copy of each of some segments on n4.
func (r *rig) archiveWhileN4IsDead(segments int, to chain.Destination) {
	r.create(chain.Layout{}, "n2", "n3", "n4")
	r.grow(segments-1, 10, "n2", "n3", "n4")
	r.grow(1, 10, "n1", "n2", "n3")
	r.awaitRepaired()
	r.kill("n4")
	r.Sleep(2 * time.Second)
	r.moveTo(to)
	r.Sleep(time.Minute)
}

func TestADeadNodeDoesNotRetireWhileBothSidesOfAMirrorAreDamaged(t *testing.T) {
	for _, named := range []bool{true, false} {
		t.Run(fmt.Sprint("its garbage names the segment: ", named), func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(4), func(r *rig) {
				first, second := t.TempDir(), t.TempDir()
				r.archiveWhileN4IsDead(1, chain.Destination{Protocol: "archive", Location: "file://" + first, Mirror: "file://" + second})
				if store := r.home().Store; !named {
					garbage, err := store.Garbage(r.Task, metastore.NodeBin("n4"))
					require.NoError(t, err)
					for _, g := range garbage {
						require.NoError(t, store.CondemnAgain(r.Task, g.Placement))
					}
					require.NoError(t, store.Collected(r.Task, garbage))
					r.Sleep(time.Minute)
				}
				r.halve(r.archivedPart(first, 0))
				mend := r.halve(r.archivedPart(second, 0))
				r.requireN4Stays()
				mend()
				r.await("n4 has retired", r.n4HasRetired)
			})
		})
	}
}

func TestADeadNodeDoesNotRetireWhileTheOnlyLiveReplicaIsDamaged(t *testing.T) {
	scenario(t, repair.Options{}, nodes(5), func(r *rig) {
		r.create(chain.Layout{}, "n2", "n3", "n4")
		r.grow(1, 10, "n1", "n2", "n3")
		r.awaitRepaired()
		r.kill("n4")
		r.Sleep(time.Minute)
		var away []string
		for _, name := range r.sealed()[0].Placement.Nodes() {
			if r.kill(name); name == "n2" || name == "n3" {
				away = append(away, name)
			} else {
				r.nodes[name].damage(5)
				r.start(name)
			}
		}
		require.Len(t, away, 2)
		r.Sleep(3 * time.Second)
		r.requireN4Stays()
		r.start("n2")
		r.await("n4 has retired", r.n4HasRetired)
	})
}

func TestARetirementThatWaitsForOneArchivedSegmentReadsNoOtherAgain(t *testing.T) {
	scenario(t, repair.Options{}, nodes(4), func(r *rig) {
		dir := t.TempDir()
		r.archiveWhileN4IsDead(3, chain.Destination{Protocol: "archive", Location: "file://" + dir})
		mend := r.halve(r.archivedPart(dir, 2))
		r.requireN4Stays()
		before := r.home().archivedBatchesRead
		r.Sleep(time.Minute)
		require.Equal(t, before, r.home().archivedBatchesRead)
		mend()
		r.await("n4 has retired", r.n4HasRetired)
	})
}

// The chain says that the three copies are whole, since no scrub has come by. The damage follows the repair at once, or much later.
func TestADeadNodeDoesNotRetireWhileAllLiveReplicasShareDamage(t *testing.T) {
	for _, after := range []time.Duration{2 * repairAfter, time.Minute} {
		t.Run(after.String(), func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(4), func(r *rig) {
				r.growWithCaches()
				r.kill("n4")
				r.Sleep(after)
				r.awaitRepaired()
				for _, name := range r.sealed()[0].Placement.Nodes() {
					require.NoError(t, r.readFirst(r.sealed()[0].Placement.On(name)))
					r.nodes[name].damage(20)
				}
				require.True(t, r.sealed()[0].Whole)
				r.requireN4Stays()
				progress, err := r.home().Repairer.Retirement(r.Task, "n4")
				require.NoError(t, err)
				require.Contains(t, fmt.Sprint(progress.Stuck), "in case its own is the only one intact")
			})
		})
	}
}

// At this rate it takes ten seconds to read a segment. Of n4's garbage, three copies were trimmed and three were repaired.
func TestTheLiveReplicasShareTheReadsForADeadNodesRetirement(t *testing.T) {
	scenario(t, repair.Options{Rate: entryBytes}, nodes(4), func(r *rig) {
		r.create(chain.Layout{}, "n2", "n3", "n4")
		r.grow(6, 10, "n2", "n3", "n4")
		r.swap("n1", "n2", "n3")
		r.awaitRepaired()
		r.kill("n4")
		r.Sleep(2 * time.Second)
		r.trim(30)
		r.Sleep(3 * time.Minute)
		require.NotEmpty(t, r.garbage())
		require.NoError(t, r.home().Repairer.Retire(r.Task, "n4"))
		r.Sleep(13 * time.Second)
		require.True(t, r.n4HasRetired())
	})
}

func TestADeadNodeRetiresWithoutAReadOfAnArchiveOfWhichItHasNoCopy(t *testing.T) {
	scenario(t, repair.Options{}, nodes(4), func(r *rig) {
		r.create(chain.Layout{}, "n2", "n3", "n4")
		r.grow(1, 10, "n2", "n3", "n4")
		r.moveTo(chain.Destination{Protocol: "archive", Location: "file://" + t.TempDir()})
		r.swap("n2", "n3", "n4")
		r.grow(1, 10, "n1", "n2", "n3")
		r.awaitTidy()
		r.kill("n4")
		r.Sleep(time.Minute)
		require.NotEmpty(t, r.garbage())
		before := r.home().archivedBatchesRead
		require.NoError(t, r.home().Repairer.Retire(r.Task, "n4"))
		r.await("n4 has retired", r.n4HasRetired)
		require.Equal(t, before, r.home().archivedBatchesRead)
	})
}
