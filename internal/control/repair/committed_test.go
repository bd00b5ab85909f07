package repair_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/loglets/quorum"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// loseOpenSegment kills the majority of the open segment and of its successor. The other nodes
// restart, so that only their disks remember what was committed.
func (r *rig) loseOpenSegment(protocol string, entries int, meanwhile func()) {
	r.create(chain.Layout{Protocol: protocol}, "n2", "n3", "n4")
	r.await("the log has a standby", func() bool { return r.chain().Successor != nil })
	r.appendsAt = "n2"
	r.append(entries)
	meanwhile()
	r.kill("n2")
	r.kill("n3")
	for _, name := range []string{"n1", "n4", "n5"} {
		r.restartWithClock(name, 0)
	}
	r.Sleep(10 * time.Second)
	require.Zero(r.t, r.chain().Open().Number)
}

func TestAnAcceptedLossKeepsWhatTheRemainingCopiesProveCommitted(t *testing.T) {
	for protocol, unproven := range map[string]int{"quorum": 1, "striped": 4} {
		t.Run(protocol, func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(5), func(r *rig) {
				r.loseOpenSegment(protocol, 40, func() {})
				lost, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
				require.NoError(t, err)
				require.EqualValues(t, 40-unproven, lost.From)
				require.Equal(t, unproven, bytes.Count(r.givenUp, []byte("\n")))
			})
		})
	}
}

func TestAnAcceptedLossKeepsWhatAnotherNodeHasHeardToBeCommitted(t *testing.T) {
	for name, onDisk := range map[string]bool{"in memory": false, "on its disk": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(5), func(r *rig) {
				r.restorable = onDisk
				r.restartWithClock("n5", 0)
				var commitPoint batch.Boundary
				hear := func() { r.nodes["n5"].Logs.Get("log").Publish(r.chain().Open().ID, commitPoint) }
				r.loseOpenSegment("striped", 40, func() {
					commitPoint = r.nodes["n2"].Logs.Get("log").CommitPoint()
					hear()
					r.nodes["n5"].Recorder.Flush(r.Task)
				})
				if !onDisk {
					hear()
				}
				r.lost = "repair.heard"
				_, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
				require.ErrorContains(t, err, "does not say what it has heard")

				r.lost = ""
				lost, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
				require.NoError(t, err)
				require.EqualValues(t, 40, lost.From)
				require.Empty(t, r.givenUp)
			})
		})
	}
}

// A plain protocol has only the methods that it needs to compile, and a listing one is a Lister too.
type (
	plain   struct{ loglet.Loglet }
	listing struct {
		plain
		loglet.Lister
	}
)

func (listing) Locations() []string { return nil }

func (l listing) Inspect(t *loop.Task, p loglet.Placement) (loglet.Extent, error) {
	commit, err := loglet.Proven(t, l.Loglet, p)
	return loglet.Extent{Tail: commit, Commit: commit}, err
}

func TestAProtocolLosesNothingForLackingCommitted(t *testing.T) {
	run := func(name string, build func(*quorum.Loglet) loglet.Loglet, check func(*rig, repair.Loss, error)) {
		t.Run(name, func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(5), func(r *rig) {
				r.outside = build
				r.restartAll(func() {})
				r.loseOpenSegment("outside", 40, func() {})
				lost, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
				check(r, lost, err)
			})
		})
	}
	run("a lister", func(q *quorum.Loglet) loglet.Loglet { return listing{plain: plain{q}} }, func(r *rig, lost repair.Loss, err error) {
		require.NoError(r.t, err)
		require.EqualValues(r.t, 39, lost.From)
	})
	run("no lister", func(q *quorum.Loglet) loglet.Loglet { return plain{q} }, func(r *rig, _ repair.Loss, err error) {
		require.ErrorContains(r.t, err, "add the method Committed")
		require.Nil(r.t, r.chain().Open().AcceptedEnd)
	})
}
