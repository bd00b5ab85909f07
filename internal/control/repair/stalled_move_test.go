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
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
)

// loseNodesOfStalledMove sends a segment to an archive whose mirror takes nothing, and kills the segment's nodes once the archive has it.
func (r *rig) loseNodesOfStalledMove(meanwhile func()) (dir, mirror string, mendMirror func()) {
	dir, mirror = r.t.TempDir(), r.t.TempDir()
	for i := range 256 { // A file stands in the place of each of the mirror's folders.
		require.NoError(r.t, os.WriteFile(filepath.Join(mirror, fmt.Sprintf("%02x", i)), nil, 0o600))
	}
	r.create(chain.Layout{}, "n5", "n6", "n7")
	r.grow(2, 10, "n1", "n2", "n3")
	r.sendFirst(chain.Destination{Protocol: "archive", Location: "file://" + dir, Mirror: "file://" + mirror})
	r.await("the first location has the segment", func() bool { return len(objectFiles(r.t, dir)) == 2 })
	meanwhile()
	for _, name := range []string{"n5", "n6", "n7"} {
		r.kill(name)
	}
	r.Sleep(time.Minute)
	return dir, mirror, func() {
		for i := range 256 {
			require.NoError(r.t, os.Remove(filepath.Join(mirror, fmt.Sprintf("%02x", i))))
		}
	}
}

func (r *rig) sendFirst(to chain.Destination) {
	_, err := r.home().Repairer.Send(r.Task, r.log(), to, 10)
	require.NoError(r.t, err)
}

func (r *rig) requireNotLost() {
	_, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
	require.ErrorContains(r.t, err, "is not lost")
}

func TestAMoveThatWaitsForItsMirrorOutlivesTheSegmentsNodes(t *testing.T) {
	scenario(t, repair.Options{}, nodes(7), func(r *rig) {
		_, mirror, mendMirror := r.loseNodesOfStalledMove(func() {})
		r.requireNotLost()

		mendMirror()
		r.await("the move has ended", func() bool { return r.sealed()[0].Moving == nil })
		require.Len(t, objectFiles(t, mirror), 2)
		r.requireReadable()
	})
}

func TestANodeThatReturnsEmptyIsFilledFromTheArchiveOfAStalledMove(t *testing.T) {
	scenario(t, repair.Options{ArchiveDeleteAfter: time.Hour}, nodes(7), func(r *rig) {
		r.loseNodesOfStalledMove(func() {})
		r.nodes["n5"].fs, r.nodes["n5"].identity = memfs.New(), r.NewID()
		r.start("n5")
		r.Sleep(time.Minute)
		require.True(t, r.readsFirstSegment())
		r.requireReadable()
	})
}

func TestAStalledMoveWhoseNodesAreLostCanTakeAnotherMirror(t *testing.T) {
	scenario(t, repair.Options{ArchiveDeleteAfter: time.Hour}, nodes(7), func(r *rig) {
		dir, _, _ := r.loseNodesOfStalledMove(func() {})
		r.sendFirst(chain.Destination{Protocol: "archive", Location: "file://" + dir, Mirror: "file://" + t.TempDir()})
		r.await("the move has ended", func() bool { return r.sealed()[0].Moving == nil })
		r.requireReadable()
	})
}

func TestNoLossIsAcceptedOfWhatAnAbandonedMoveHasArchived(t *testing.T) {
	scenario(t, repair.Options{ArchiveDeleteAfter: time.Hour}, nodes(7), func(r *rig) {
		r.loseNodesOfStalledMove(func() {
			r.sendFirst(chain.Destination{Protocol: "quorum"})
			r.await("the move is called off", func() bool { return r.sealed()[0].Moving == nil })
		})
		r.requireNotLost()
		r.Sleep(time.Minute)
		require.True(t, r.readsFirstSegment())
	})
}
