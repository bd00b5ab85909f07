package repair_test

import (
	"fmt"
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

// resume reads to the tail from a position, for a reader whose last entry was from the segment with that ID.
func (r *rig) resume(from batch.Position, after uint64) error {
	for _, err := range r.home().Gateway.Read(r.Task, r.log(), gateway.Range{From: &from, After: &after}) {
		if err != nil {
			return err
		}
	}
	return nil
}

func TestAReaderAtTheTrimPointIsNotBeyondAFork(t *testing.T) {
	for idle := range 4 {
		t.Run(fmt.Sprint("after ", idle, " segments without entries"), func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(3), func(r *rig) {
				r.create(chain.Layout{})
				r.grow(1, 3)
				last := r.sealed()[0].ID
				r.grow(idle, 0)
				r.grow(1, 1)
				r.trim(3)
				r.await("the segments are dropped", func() bool { return r.chain().First > uint64(idle) })
				require.NoError(t, r.resume(3, last))
				require.Equal(t, api.Error_FORKED, api.AsError(r.resume(3, last+1)).GetCode())
			})
		})
	}
}

// The reader has had positions 3 to 7 from the first segment, as if the disks had been copied when that had three entries.
func TestAReaderIsToldOfAForkThoughItsPositionIsLostOrTrimmed(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		requireCode := func(code api.Error_Code, value uint64, err error) {
			t.Helper()
			require.Equal(t, code, api.AsError(err).GetCode(), "%v", err)
			require.Equal(t, value, api.AsError(err).GetValue())
		}
		r.create(chain.Layout{Replicas: 1}, "n1")
		r.grow(1, 3, "n1")
		r.grow(1, 3, "n2")
		r.grow(1, 3, "n1")
		r.append(3)
		r.awaitRepaired()
		first, lost, open := r.sealed()[0].ID, r.sealed()[2].ID, r.chain().Open().ID
		r.kill("n2")
		r.Sleep(2 * time.Second)
		_, err := r.home().AcceptLoss(r.Task, theLog, 2, new(batch.Position))
		require.NoError(t, err)

		requireCode(api.Error_LOST, 9, r.resume(7, lost))
		require.NoError(t, r.resume(9, lost))
		require.NoError(t, r.resume(9, r.sealed()[1].ID), "a reader may skip the gap, and keep its ID")
		requireCode(api.Error_FORKED, 3, r.resume(7, first))
		requireCode(api.Error_FORKED, 3, r.resume(9, first))

		r.trim(11)
		requireCode(api.Error_TRIMMED, 11, r.resume(10, open))
		requireCode(api.Error_FORKED, 0, r.resume(10, open+1))
	})
}

// The log is restored at position 3. One reader had gone on from there in a segment that the restore missed, and another reads the restored log.
func TestAReaderOfAMissedSegmentIsToldOfTheForkThoughItsPositionIsLostOrTrimmed(t *testing.T) {
	scenario(t, repair.Options{}, nodes(5), func(r *rig) {
		code := func(from batch.Position, after uint64) api.Error_Code {
			return api.AsError(r.resume(from, after)).GetCode()
		}
		r.keepManifests()
		r.create(chain.Layout{Replicas: 1}, "n1")
		r.append(3)
		shared, missed := r.chain().Open().ID, r.NewID()
		r.restore(metastore.NoBackup())
		r.swap("n1")
		r.grow(1, 3, "n2")
		lost := r.chain().Open().ID
		r.grow(1, 3, "n1")
		r.grow(2, 3, "n1")
		r.awaitRepaired()
		r.kill("n2")
		r.Sleep(2 * time.Second)
		_, err := r.home().AcceptLoss(r.Task, theLog, r.chain().Holding(6).Number, new(batch.Position))
		require.NoError(t, err)
		r.start("n2")

		require.Equal(t, api.Error_LOST, code(7, lost))
		require.NoError(t, r.resume(9, lost))
		require.Equal(t, api.Error_FORKED, code(7, missed))
		require.Equal(t, api.Error_FORKED, code(9, missed))

		require.NoError(t, r.home().ConfirmLog(r.Task, theLog))
		r.trim(12)
		r.await("the segments are dropped", func() bool { return r.sealed()[0].Start == 12 })
		for range 2 {
			require.Equal(t, api.Error_TRIMMED, code(3, shared))
			require.Equal(t, api.Error_TRIMMED, code(7, lost))
			require.Equal(t, api.Error_FORKED, code(7, missed))
			require.Equal(t, api.Error_FORKED, code(4, shared))
			r.Sleep(5 * time.Second)
			r.restore(metastore.NoBackup())
		}
	})
}

func TestAReaderAtTheTrimPointIsCheckedAfterARestore(t *testing.T) {
	scenario(t, repair.Options{}, nodes(5), func(r *rig) {
		r.keepManifests()
		r.create(chain.Layout{})
		r.grow(2, 3)
		last := r.sealed()[0].ID
		r.trim(3)
		r.awaitTidy()
		r.Sleep(15 * time.Second)
		r.restore(metastore.NoBackup())
		require.NoError(t, r.resume(3, last))
		require.Equal(t, api.Error_FORKED, api.AsError(r.resume(3, last+1)).GetCode())
	})
}

// All that the log took at first after its restore is lost, so a reader comes to position 6 with the ID that it had at position 3.
func TestAReaderThatSkipsAGapAfterARestoreIsNotBeyondAFork(t *testing.T) {
	scenario(t, repair.Options{}, nodes(5), func(r *rig) {
		r.keepManifests()
		r.create(chain.Layout{Replicas: 1}, "n1")
		r.append(3)
		shared := r.chain().Open().ID
		r.restore(metastore.NoBackup())
		r.swap("n2")
		r.grow(3, 3, "n1")
		r.awaitRepaired()
		r.kill("n2")
		r.Sleep(2 * time.Second)
		_, err := r.home().AcceptLoss(r.Task, theLog, r.chain().Holding(3).Number, new(batch.Position))
		require.NoError(t, err)
		require.NoError(t, r.resume(6, shared))

		require.NoError(t, r.home().ConfirmLog(r.Task, theLog))
		r.trim(9)
		r.await("the segments are dropped", func() bool { return r.sealed()[0].Start == 9 })
		require.Equal(t, api.Error_TRIMMED, api.AsError(r.resume(6, shared)).GetCode())
	})
}

// editHead changes the log's head as a node of 0.2.0 would, which drops the fields that it does not know.
func (r *rig) editHead(edit func(*chain.Head)) {
	require.NoError(r.t, r.log().Update(r.Task, func(c *chain.Chain) (*chain.Change, error) {
		change := &chain.Change{Head: c.Head}
		edit(&change.Head)
		return change, nil
	}))
}

// forkUnmarked restores the log at position 3 as 0.2.0 does, and writes on to position 15.
func (r *rig) forkUnmarked() {
	r.keepManifests()
	r.create(chain.Layout{})
	r.append(3)
	r.restore(metastore.NoBackup())
	r.editHead(func(h *chain.Head) { h.Branches = nil })
	r.grow(4, 3)
	require.NoError(r.t, r.home().ConfirmLog(r.Task, theLog))
}

func (r *rig) dropBefore(p batch.Position) {
	r.trim(p)
	r.await("the segments are dropped", func() bool { return r.sealed()[0].Start == p })
}

func TestAReaderIsToldOfAnUnmarkedForkThoughItsPositionIsTrimmed(t *testing.T) {
	scenario(t, repair.Options{}, nodes(5), func(r *rig) {
		missed := r.NewID()
		r.forkUnmarked()
		var wrote []uint64
		for _, end := range []batch.Position{12, 24, 36} {
			for p := batch.Position(len(wrote)); p < end; p++ {
				wrote = append(wrote, r.chain().Holding(p).ID)
			}
			r.dropBefore(end)
			require.Equal(t, api.Error_FORKED, api.AsError(r.resume(7, missed)).GetCode())
			r.grow(4, 3)
		}
		marksFrom := *r.chain().Branches[0].From
		require.Less(t, marksFrom, batch.Position(24), "marks take over, so the doubt ends")
		for range 2 {
			for p := batch.Position(1); p < 36; p++ {
				want := []api.Error_Code{api.Error_TRIMMED}
				if p <= marksFrom { // The log may have nothing left that proves this reader right.
					want = append(want, api.Error_FORKED)
				}
				require.Contains(t, want, api.AsError(r.resume(p, wrote[p-1])).GetCode(), "at %d", p)
				require.Equal(t, api.Error_FORKED, api.AsError(r.resume(p, missed)).GetCode(), "at %d", p)
			}
			r.Sleep(5 * time.Second)
			r.restore(metastore.NoBackup())
		}
	})
}

func TestAReaderIsToldOfAnUnmarkedForkThoughRelease020HasTrimmedItsPosition(t *testing.T) {
	scenario(t, repair.Options{}, nodes(5), func(r *rig) {
		r.forkUnmarked()
		r.dropBefore(12)
		r.editHead(func(h *chain.Head) { h.Branches = nil })
		require.Equal(t, api.Error_FORKED, api.AsError(r.resume(7, r.NewID())).GetCode())
	})
}

// The reader has read on in the segment that was open at the restore, to a position that the log has given out again.
func TestAReaderThatWentOnInTheSegmentOfAnUnmarkedForkIsToldOfIt(t *testing.T) {
	scenario(t, repair.Options{}, nodes(5), func(r *rig) {
		r.forkUnmarked()
		shared := r.chain().Holding(0).ID
		r.dropBefore(12)
		require.Equal(t, api.Error_FORKED, api.AsError(r.resume(7, shared)).GetCode())
	})
}

// The restores' IDs are random, so they say nothing of which came first.
func TestLaterRestoresAddNoDoubtToAnUnmarkedFork(t *testing.T) {
	scenario(t, repair.Options{}, nodes(5), func(r *rig) {
		r.forkUnmarked()
		wrote := map[batch.Position]uint64{}
		restore := func() {
			r.Sleep(15 * time.Second)
			r.restore(metastore.NoBackup())
			r.grow(2, 3)
		}
		for range 5 {
			restore()
			wrote[r.tail] = r.chain().Holding(r.tail - 1).ID
		}
		restore()
		require.NoError(t, r.home().ConfirmLog(r.Task, theLog))
		r.dropBefore(r.tail - 3)
		for p, id := range wrote {
			require.Equal(t, api.Error_TRIMMED, api.AsError(r.resume(p, id)).GetCode(), "at %d", p)
			require.Equal(t, api.Error_FORKED, api.AsError(r.resume(p+1, id)).GetCode(), "at %d", p+1)
		}
	})
}
