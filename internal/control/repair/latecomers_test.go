package repair_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// The early nodes take part in a restore, with n4, and the late ones miss it.
var early, late = []string{"n1", "n2", "n3"}, []string{"n5", "n6", "n7"}

// writeOn makes the log, with a sealed segment of ten entries on each group of nodes, and an open one on the early nodes.
func (r *rig) writeOn(layout chain.Layout, groups ...[]string) {
	r.keepManifests()
	r.create(layout, groups[0]...)
	for _, next := range append(groups[1:], early) {
		r.grow(1, 10, next...)
	}
	r.append(2)
	r.awaitRepaired()
}

// goOnWithout restores the cluster without some nodes, and gives up nothing but the log's end.
func (r *rig) goOnWithout(backup *metastore.Backup, absent ...string) {
	for _, name := range r.replaceStore(backup) {
		if !slices.Contains(absent, name) {
			r.start(name)
		}
	}
	r.Sleep(30 * time.Second)
	require.NotNil(r.t, r.chain().Recovery.Missing)
	_, err := r.home().AcceptLoss(r.Task, theLog, r.chain().Open().Number, new(batch.Position))
	require.NoError(r.t, err)
	r.await("the log goes on", func() bool { return r.chain().Open().Restored == nil })
	r.Sleep(10 * time.Second)
}

func (r *rig) startAll(names ...string) {
	for _, name := range names {
		r.start(name)
	}
}

// readRange returns how a read of some positions ends, and checks the entries that it gets.
func (r *rig) readRange(from, to batch.Position) error {
	next := from
	for chunk, err := range r.home().Gateway.Read(r.Task, r.log(), gateway.Range{From: &from, To: &to}) {
		if err != nil {
			return err
		}
		require.Equal(r.t, next, chunk.Position)
		next += batch.Position(chunk.Count)
	}
	require.Equal(r.t, to, next)
	return nil
}

func (r *rig) requireLost(p batch.Position) {
	err := r.readRange(p, p+1)
	require.Equal(r.t, api.Error_LOST, api.AsError(err).GetCode(), "a read at position %d ended with: %v", p, err)
}

func TestEntriesOfLateNodesReturnToALogThatHasGoneOn(t *testing.T) {
	for name, groups := range map[string][][]string{
		"one segment":        {early, late, early},
		"three segments":     {early, late, late, late, early},
		"the log's first":    {late, late, early},
		"two stretches":      {late, early, late, late, early},
		"before the log end": {early, late},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(7), func(r *rig) {
				r.writeOn(chain.Layout{}, groups...)
				r.goOnWithout(metastore.NoBackup(), late...)
				r.startAll(late...)
				r.Sleep(30 * time.Second)
				require.NoError(t, r.readRange(0, batch.Position(10*len(groups))))
				r.awaitRepaired()
				require.False(t, r.home().Store.Restoring())

				for _, name := range late { // A node also sets copies aside when it starts.
					r.kill(name)
					r.start(name)
					r.Sleep(10 * time.Second)
				}
				r.restore(metastore.NoBackup())
				require.NoError(t, r.readRange(0, batch.Position(10*len(groups))))
			})
		})
	}
}

func TestLateNodesBringASegmentThatHadMovedSinceTheBackup(t *testing.T) {
	scenario(t, repair.Options{}, nodes(10), func(r *rig) {
		gone := []string{"n8", "n9", "n10"}
		r.writeOn(chain.Layout{}, early, gone, early)
		backup := r.backUp()
		require.NoError(t, r.home().DrainNode(r.Task, "n1", time.Hour, r.NewID())) // The scenario needs n1, so that must not come late.
		for _, name := range gone {
			require.NoError(t, r.home().Repairer.Retire(r.Task, name))
		}
		r.await("the segment has moved", func() bool {
			return !slices.ContainsFunc(r.sealed()[1].Nodes(), func(name string) bool { return slices.Contains(gone, name) })
		})
		r.Sleep(time.Minute)
		holders := r.sealed()[1].Nodes()
		r.goOnWithout(backup, slices.Concat(holders, gone)...)
		r.startAll(holders...)
		r.Sleep(30 * time.Second)
		require.NoError(t, r.readRange(0, 30))
	})
}

func TestALateNodesSegmentReturnsThoughTheOneAfterItIsLost(t *testing.T) {
	scenario(t, repair.Options{}, nodes(10), func(r *rig) {
		gone := []string{"n8", "n9", "n10"}
		r.writeOn(chain.Layout{}, early, late, gone, early)
		r.goOnWithout(metastore.NoBackup(), slices.Concat(late, gone)...)
		r.startAll(late...)
		r.Sleep(time.Second)
		r.givenUp = nil
		lost, err := r.home().AcceptLoss(r.Task, theLog, 2, new(batch.Position))
		require.NoError(t, err)
		require.EqualValues(t, 30, lost.To)
		require.EqualValues(t, 20, lost.From+batch.Position(lost.Saved), "each entry of the late nodes stays or is saved")
		require.NoError(t, r.readRange(0, lost.From))
		r.requireLost(lost.From)

		r.startAll(gone...)
		r.Sleep(time.Minute)
		r.requireLost(lost.From)
		r.requireLost(29)
		require.True(t, r.nodes["n8"].hasSetAside())
	})
}

func TestNothingIsGivenUpUntilALateNodeHasListedItsCopies(t *testing.T) {
	scenario(t, repair.Options{}, nodes(7), func(r *rig) {
		r.writeOn(chain.Layout{}, early, late, early)
		r.goOnWithout(metastore.NoBackup(), late...)
		r.lost = "rebuild.copies"
		r.startAll(late...)
		r.soleWriter = "n1" // Each node can still list its own copies.
		r.Sleep(30 * time.Second)
		_, err := r.home().AcceptLoss(r.Task, theLog, 1, new(batch.Position))
		require.ErrorContains(t, err, "has not yet looked through its copies")

		require.NoError(t, r.home().Repairer.Retire(r.Task, "n5"))
		r.Sleep(time.Minute)
		progress, err := r.home().Repairer.Retirement(r.Task, "n5")
		require.NoError(t, err)
		require.False(t, progress.Done)
		require.Contains(t, fmt.Sprint(progress.Stuck), "has lacked since its restore")

		r.lost, r.soleWriter = "", ""
		r.await("the node has retired", func() bool {
			progress, _ := r.home().Repairer.Retirement(r.Task, "n5")
			return progress.Done
		})
		require.NoError(t, r.readRange(0, 30))
	})
}

// The segment before a stand-in ends at its commit point, and its copies have the stand-in's first entry.
func TestTheSegmentBeforeAStandInKeepsItsLastEntries(t *testing.T) {
	for name, meanwhile := range map[string]func(*rig){
		"through a migration": func(r *rig) {
			_, err := r.home().MoveSegments(r.Task, "log", chain.Destination{Protocol: "striped"}, nil, "")
			require.NoError(r.t, err)
		},
		"through a trim": func(r *rig) {
			require.NoError(r.t, r.home().ConfirmLog(r.Task, theLog))
			r.trim(r.sealed()[0].End.Position)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(7), func(r *rig) {
				r.writeOn(chain.Layout{}, early, late, early)
				r.goOnWithout(metastore.NoBackup(), late...)
				require.EqualValues(t, 9, r.sealed()[0].End.Position)
				meanwhile(r)
				r.Sleep(time.Minute)
				r.startAll(late...)
				r.Sleep(30 * time.Second)
				require.NoError(t, r.readRange(9, 30))
			})
		})
	}
}

func TestAnArchiveThatIsMountedLateBringsItsEntriesBack(t *testing.T) {
	for _, asked := range []bool{false, true} {
		t.Run(fmt.Sprint("as a loss is asked for: ", asked), func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(7), func(r *rig) {
				dir, away := filepath.Join(t.TempDir(), "archive"), filepath.Join(t.TempDir(), "away")
				require.NoError(t, os.Mkdir(dir, 0o700))
				r.writeOn(chain.Layout{}, early, early, early)
				r.moveTo(chain.Destination{Protocol: "archive", Location: "file://" + dir})
				r.awaitTidy()
				require.NoError(t, os.Rename(dir, away))
				require.NoError(t, os.Mkdir(dir, 0o700))
				r.goOnWithout(metastore.NoBackup(), "n6", "n7")
				r.startAll("n6", "n7")
				r.Sleep(time.Minute)
				require.False(t, r.home().Store.Restoring())

				require.NoError(t, os.RemoveAll(dir))
				require.NoError(t, os.Rename(away, dir))
				if asked {
					lost, err := r.home().AcceptLoss(r.Task, theLog, r.chain().First, nil)
					require.NoError(t, err)
					require.False(t, lost.Any())
				} else {
					r.Sleep(time.Minute)
				}
				require.NoError(t, r.readRange(0, 30))
			})
		})
	}
}

func TestWhatWasGivenUpBeforeARestoreDoesNotReturnWithLateNodes(t *testing.T) {
	scenario(t, repair.Options{RepairAfter: time.Hour}, nodes(10), func(r *rig) {
		gone := []string{"n8", "n9", "n10"}
		r.writeOn(chain.Layout{}, early, gone, late, early)
		for _, name := range gone {
			r.kill(name)
		}
		r.Sleep(10 * time.Second)
		_, err := r.home().AcceptLoss(r.Task, theLog, 1, new(batch.Position))
		require.NoError(t, err)
		r.goOnWithout(metastore.NoBackup(), slices.Concat(late, gone)...)
		r.startAll(slices.Concat(gone, late)...)
		r.Sleep(time.Minute)
		require.NoError(t, r.readRange(0, 10))
		r.requireLost(10)
		require.NoError(t, r.readRange(20, 40))
	})
}

func TestALateNodeSetsAsideWhatWasGivenUpBeforeItRetires(t *testing.T) {
	scenario(t, repair.Options{}, nodes(8), func(r *rig) {
		r.writeOn(chain.Layout{}, early, late, early)
		r.goOnWithout(metastore.NoBackup(), "n5", "n6", "n7", "n8")
		_, err := r.home().AcceptLoss(r.Task, theLog, 1, new(batch.Position))
		require.NoError(t, err)
		r.startAll(late...)
		r.Sleep(10 * time.Second)
		require.NoError(t, r.home().Repairer.Retire(r.Task, "n6"))
		r.await("the node has retired", func() bool {
			progress, _ := r.home().Repairer.Retirement(r.Task, "n6")
			return progress.Done
		})
		require.True(t, r.nodes["n6"].hasSetAside())
	})
}

// The segment after the archived ones is lost, so nothing tells them from a clone's.
func TestALateArchivesSegmentsThatNoLinkLeadsToAreSavedBeforeTheyAreGivenUp(t *testing.T) {
	scenario(t, repair.Options{}, nodes(7), func(r *rig) {
		dir, away := filepath.Join(t.TempDir(), "archive"), filepath.Join(t.TempDir(), "away")
		require.NoError(t, os.Mkdir(dir, 0o700))
		r.writeOn(chain.Layout{}, early, early, late)
		_, err := r.home().MoveSegments(r.Task, "log", chain.Destination{Protocol: "archive", Location: "file://" + dir}, new(batch.Position(20)), "")
		require.NoError(t, err)
		r.await("the segments have moved", func() bool { return len(r.sealed()[0].Nodes())+len(r.sealed()[1].Nodes()) == 0 })
		r.awaitTidy()
		require.NoError(t, os.Rename(dir, away))
		require.NoError(t, os.Mkdir(dir, 0o700))
		r.goOnWithout(metastore.NoBackup(), late...)

		require.NoError(t, os.RemoveAll(dir))
		require.NoError(t, os.Rename(away, dir))
		lost, err := r.home().AcceptLoss(r.Task, theLog, 2, nil)
		require.NoError(t, err)
		require.EqualValues(t, 20, uint64(lost.From)+lost.Saved, "each archived entry stays or is saved")
	})
}

// The first stretch that is missing follows a loss, which says nothing of the segment before the second.
func TestAnIntactSegmentIsNotTakenForOneThatWasGivenUp(t *testing.T) {
	scenario(t, repair.Options{RepairAfter: time.Hour}, nodes(10), func(r *rig) {
		gone := []string{"n8", "n9", "n10"}
		r.writeOn(chain.Layout{}, early, gone, late, early, early, late, early, gone, early)
		for _, name := range gone {
			r.kill(name)
		}
		r.Sleep(10 * time.Second)
		for _, number := range []uint64{1, 7} {
			_, err := r.home().AcceptLoss(r.Task, theLog, number, new(batch.Position))
			require.NoError(t, err)
		}
		r.goOnWithout(metastore.NoBackup(), slices.Concat(late, gone)...)
		require.NoError(t, r.readRange(30, 49))
	})
}

func TestANodeThatMissedARestoreDoesNotRetireWhileALogLacksEntries(t *testing.T) {
	scenario(t, repair.Options{}, nodes(7), func(r *rig) {
		r.writeOn(chain.Layout{}, early, late, early)
		r.goOnWithout(metastore.NoBackup(), late...)
		require.NoError(t, r.home().Repairer.Retire(r.Task, "n5"))
		r.Sleep(time.Minute)
		n, _ := r.home().Store.Node("n5")
		require.Equal(t, metastore.Retiring, n.State)
		_, err := r.home().AcceptLoss(r.Task, theLog, 1, new(batch.Position))
		require.NoError(t, err)
		r.await("the node has retired", func() bool { n, _ := r.home().Store.Node("n5"); return n.State == metastore.Retired })
	})
}

func TestALateNodeSetsAsideWhatWasGivenUpThoughAnotherStaysAway(t *testing.T) {
	for name, second := range map[string][]string{"nothing else is missing": early, "the log seeks more": doomed} {
		t.Run(name, func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(10), func(r *rig) {
				r.writeOn(chain.Layout{}, early, late, early, second, early)
				r.goOnWithout(metastore.NoBackup(), slices.Concat(late, doomed)...)
				_, err := r.home().AcceptLoss(r.Task, theLog, 1, new(batch.Position))
				require.NoError(t, err)
				r.startAll(late...)
				r.Sleep(time.Minute)
				require.True(t, r.nodes["n6"].hasSetAside(), "n6 has set nothing aside")
			})
		})
	}
}

func TestWhatWasGivenUpIsKeptOfANodeThatComesBeforeTheLogGoesOn(t *testing.T) {
	scenario(t, repair.Options{}, nodes(10), func(r *rig) {
		r.writeOn(chain.Layout{}, early, late, early)
		r.restoreWithout(metastore.NoBackup(), slices.Concat(late, doomed)...)
		_, err := r.home().AcceptLoss(r.Task, theLog, 1, new(batch.Position))
		require.NoError(t, err)
		r.startAll(late...)
		r.Sleep(30 * time.Second)
		_, err = r.home().AcceptLoss(r.Task, theLog, r.chain().Open().Number, new(batch.Position))
		require.NoError(t, err)
		r.Sleep(time.Minute)
		require.True(t, r.nodes["n6"].hasSetAside(), "n6 has set nothing aside")
	})
}
