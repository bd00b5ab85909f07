package repair_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
	"github.com/switchyard-log/switchyard/loglet"
)

func TestADamagedArchiveIsMendedFromTheCopiesThatItReplaced(t *testing.T) {
	for name, c := range map[string]struct {
		layout      chain.Layout
		away        []string
		newIdentity bool
	}{
		"quorum":                           {chain.Layout{}, []string{"n4"}, false},
		"after an empty disk has stood in": {chain.Layout{}, []string{"n4"}, true},
		"stripes on several nodes":         {chain.Layout{Protocol: "striped", Stripes: 4}, []string{"n3", "n4"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(4), func(r *rig) {
				dir := t.TempDir()
				r.create(c.layout, "n2", "n3", "n4")
				r.grow(1, 10, "n1", "n2", "n3")
				r.grow(1, 1, "n1", "n2", "n3") // No sequencer replays the first segment.
				r.awaitRepaired()
				for _, name := range c.away {
					r.kill(name)
				}
				_, err := r.home().Repairer.Send(r.Task, r.log(), chain.Destination{Protocol: "archive", Location: "file://" + dir}, 10)
				require.NoError(t, err)
				r.Sleep(time.Minute)
				r.halve(r.archivedPart(dir, 0))

				if n := r.nodes["n4"]; c.newIdentity {
					old := n.fs
					n.fs, n.identity = memfs.New(), r.NewID()
					r.start("n4")
					r.Sleep(3 * time.Second)
					r.kill("n4")
					n.fs, n.identity = old, r.NewID()
				}
				for _, name := range c.away {
					r.start(name)
				}
				r.Sleep(time.Minute)
				require.True(t, r.readsFirstSegment())
				r.awaitTidy()
				r.requireReadable()
			})
		})
	}
}

func (r *rig) readsFirstSegment() bool {
	s := r.sealed()[0]
	for at := loglet.Offset(0); at < s.End.Offset; {
		batches, err := r.home().Logs.ReadSegment(r.Task, s, loglet.Range{From: at, To: s.End.Offset, Limit: 1 << 20})
		if err != nil {
			return false
		}
		at += loglet.Offset(len(batches))
	}
	return true
}

func TestASegmentWhoseHoldersAreAllLostIsMadeAgainFromAReplacedCopy(t *testing.T) {
	scenario(t, repair.Options{}, nodes(9), func(r *rig) {
		r.create(chain.Layout{}, "n2", "n3", "n4")
		r.grow(1, 10, "n2", "n3", "n4")
		r.grow(1, 1, "n1", "n5", "n6")
		r.awaitRepaired()
		require.NoError(t, r.home().DrainNode(r.Task, "n1", time.Hour, r.NewID())) // The scenario needs n1, so that must not be the new holder.
		r.kill("n4")
		r.Sleep(time.Minute)
		require.NotContains(t, r.sealed()[0].Placement.Nodes(), "n4")
		for _, name := range r.sealed()[0].Placement.Nodes() {
			r.kill(name)
		}
		r.Sleep(time.Minute)
		require.False(t, r.readsFirstSegment())

		r.start("n4")
		r.Sleep(time.Minute)
		require.True(t, r.readsFirstSegment())
		require.True(t, r.sealed()[0].Whole)
	})
}

// loseSecondArchive moves a segment to one archive and then to another, which loses it.
func (r *rig) loseSecondArchive() (first string) {
	first, second := r.t.TempDir(), r.t.TempDir()
	r.create(chain.Layout{})
	r.append(5)
	r.moveTo(chain.Destination{Protocol: "archive", Location: "file://" + first})
	r.moveTo(chain.Destination{Protocol: "archive", Location: "file://" + second})
	require.NoError(r.t, os.Remove(r.archivedPart(second, 0)))
	return first
}

func TestRepairReadsAnEarlierArchiveWhileItsNoticeRuns(t *testing.T) {
	scenario(t, repair.Options{ArchiveDeleteAfter: time.Hour, ScrubArchiveEvery: 10 * time.Second}, nodes(3), func(r *rig) {
		r.loseSecondArchive()
		r.Sleep(time.Minute)
		require.True(t, r.readsFirstSegment())
	})
}

func TestNoLossIsAcceptedOfWhatAnEarlierArchiveHas(t *testing.T) {
	scenario(t, repair.Options{ArchiveDeleteAfter: time.Hour}, nodes(3), func(r *rig) {
		r.loseSecondArchive()
		r.requireNotLost()
		r.Sleep(time.Minute)
		require.True(t, r.readsFirstSegment())
	})
}

func TestAPurgeJustAfterAMoveKeepsTheOnlyIntactCopy(t *testing.T) {
	scenario(t, repair.Options{ArchiveDeleteAfter: time.Hour}, nodes(3), func(r *rig) {
		first := r.loseSecondArchive()
		garbage, err := r.home().Repairer.ArchivedGarbage(r.Task)
		require.NoError(t, err)
		require.NoError(t, r.home().Repairer.Purge(r.Task, garbage))
		require.True(t, r.readsFirstSegment())
		require.Empty(t, objectsIn(t, first))
	})
}

func TestAnArchiveThatASegmentHasLeftMendsTheNewOne(t *testing.T) {
	scenario(t, minutesNotice, nodes(3), func(r *rig) {
		first := r.loseSecondArchive()
		r.Sleep(3 * time.Minute)
		require.True(t, r.readsFirstSegment())
		require.Empty(t, objectsIn(t, first))
	})
}
