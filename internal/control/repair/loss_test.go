package repair_test

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

func TestAnAcceptedLossDoesNotCoverLaterAppends(t *testing.T) {
	scenario(t, repair.Options{}, nodes(5), func(r *rig) {
		// The others do not reach the store either, so n1 cannot tell that they run. The segment has no holder, so it goes on without n1.
		require.NoError(t, r.home().Store.UpdateNode(r.Task, "n1", func(n *metastore.Node) error { n.Metadata = true; return nil }))
		r.create(chain.Layout{Witnessed: true}, "n2", "n3", "n4")
		r.append(3)
		r.isolated, r.soleWriter = "n1", "n1"
		_, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
		require.NoError(t, err)
		require.NotNil(t, r.chain().Segment(0).AcceptedEnd)
		r.isolated, r.soleWriter = "", ""
		r.Sleep(time.Minute)
		r.append(3)

		// For a while no seal can succeed, and there are nodes enough for a new segment.
		open := r.chain().Open()
		away := open.Placement.Filter(func(m loglet.Member) bool { return m.Node != "n1" }).Nodes()[:2]
		for _, name := range away {
			r.kill(name)
		}
		r.Sleep(10 * time.Second)
		for _, name := range away {
			r.start(name)
		}
		r.Sleep(10 * time.Second)
		r.requireReadable()
	})
}

func TestANodeThatIsCutOffAcceptsNoLoss(t *testing.T) {
	scenario(t, repair.Options{}, nodes(5), func(r *rig) {
		for _, name := range []string{"n1", "n2", "n3"} {
			require.NoError(t, r.home().Store.UpdateNode(r.Task, name, func(n *metastore.Node) error { n.Metadata = true; return nil }))
		}
		r.create(chain.Layout{}, "n2", "n3", "n4")
		r.grow(1, 3, "n2", "n3", "n4")
		r.isolated = "n1"
		_, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
		require.ErrorContains(t, err, "n1 may be cut off")
		r.isolated = ""
		r.Sleep(10 * time.Second)
		r.requireReadable()
	})
}

// The store is an operator's own etcd, so its members say nothing of who is cut off. The
// node is the segment's holder, and the log goes on without it while it looks for the loss.
func TestANodeThatHearsNoOtherAcceptsNoLoss(t *testing.T) {
	scenario(t, repair.Options{}, nodes(5), func(r *rig) {
		r.create(chain.Layout{}, "n2", "n3", "n4")
		r.append(3)
		r.isolated = "n1"
		_, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
		require.ErrorContains(t, err, "n1 may be cut off")
		r.isolated = ""
		r.Sleep(10 * time.Second)
		require.Zero(t, r.chain().Trim)
		r.requireReadable()
	})
}

// Each side hears some others, and both reach the store.
func TestNoLossIsAcceptedWhileTheReplicasRunBeyondACut(t *testing.T) {
	for name, side := range map[string]string{"two of five": "n1 n5", "four of seven": "n1 n5 n6 n7"} {
		t.Run(name, func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(3+len(strings.Fields(side))), func(r *rig) {
				r.create(chain.Layout{}, "n2", "n3", "n4")
				r.grow(1, 3, "n2", "n3", "n4")
				r.awaitRepaired()
				r.isolated = side
				r.Sleep(10 * time.Second)
				_, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
				require.ErrorContains(t, err, "answers through the metadata store")

				for _, name := range []string{"n2", "n3", "n4"} {
					r.kill(name)
				}
				lost, err := r.home().AcceptLoss(r.Task, theLog, 0, nil)
				require.NoError(t, err, "their answers to the first call no longer count")
				require.EqualValues(t, 3, lost.To)

				r.start("n3")
				_, err = r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
				require.ErrorContains(t, err, "n3 is running", "it was down when the roll was called")
				r.isolated = ""
				r.start("n2")
				r.start("n4")
				r.Sleep(10 * time.Second)
				r.requireReadable()
			})
		})
	}
}

func TestNoLossIsAcceptedOfWhatComesBackWhileTheStoreIsAwaited(t *testing.T) {
	scenario(t, repair.Options{}, nodes(7), func(r *rig) {
		holders := []string{"n2", "n3", "n4"}
		r.create(chain.Layout{}, holders...)
		r.grow(1, 3, "n1", "n5", "n6")
		r.awaitRepaired()
		r.Sleep(10 * time.Second)
		for _, name := range holders {
			r.kill(name)
		}
		r.Sleep(10 * time.Second)
		recordKept := r.home().Repairer.RecordKept
		r.home().Repairer.RecordKept = func(t *loop.Task) error { // This is the last step before the write.
			err := recordKept(t)
			r.soleWriter = "n2"
			r.Go(func(t *loop.Task) {
				t.Sleep(10 * time.Second)
				r.soleWriter = ""
			})
			return err
		}
		asking := loop.Spawn(r.Task, func(t *loop.Task) (repair.Loss, error) { return r.home().AcceptLoss(t, theLog, 0, new(batch.Position)) })
		r.await("the write waits", func() bool { return r.soleWriter != "" })
		r.start("n2")
		_, err := asking.Wait(r.Task)
		require.ErrorContains(t, err, "n2 has come back meanwhile")
		r.requireReadable()
	})
}

func TestNoLossIsAcceptedWhileTheHolderMayBeRestarting(t *testing.T) {
	scenario(t, repair.Options{}, nodes(6), func(r *rig) {
		r.create(chain.Layout{}, "n2", "n3", "n4")
		r.append(3)
		holder := r.chain().Open().Placement.Holder.Node
		asked := r.nodes["n5"]
		if holder == "n5" {
			asked = r.nodes["n6"]
		}
		for _, name := range []string{"n2", "n3", "n4"} {
			r.kill(name)
		}
		r.Sleep(10 * time.Second)
		ask := func() error {
			log := asked.Logs.Get("log")
			_, err := asked.Repairer.AcceptLoss(r.Task, log, log.Chain.Open(), nil, 0)
			return err
		}
		r.kill(holder)
		require.ErrorContains(t, ask(), holder+" may be restarting")
		r.Sleep(10 * time.Second)
		require.NoError(t, ask())
		r.After(time.Second, func() { r.Go(func(t *loop.Task) { back := *r; back.Task = t; back.start(holder) }) })
		require.ErrorContains(t, ask(), holder+" may be restarting", "it has come back since the first read")
		require.NoError(t, ask())
	})
}

func TestNoMoreIsGivenUpThanTheOperatorWasShown(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.create(chain.Layout{Replicas: 1}, "n2")
		r.grow(1, 30, "n1")
		r.awaitRepaired()
		r.nodes["n2"].damage(25)
		lost, err := r.home().AcceptLoss(r.Task, theLog, 0, nil)
		require.NoError(t, err)
		shown := lost.From
		require.NotZero(t, shown)

		r.kill("n2")
		r.Sleep(2 * time.Second)
		_, err = r.home().AcceptLoss(r.Task, theLog, 0, &shown)
		require.ErrorContains(t, err, "cannot be read either")
		require.EqualValues(t, 30, r.sealed()[0].End.Position)

		r.start("n2")
		r.Sleep(2 * time.Second)
		_, err = r.home().AcceptLoss(r.Task, theLog, 0, &shown)
		require.NoError(t, err)
		require.Equal(t, chain.Holes{From: shown, To: lost.To, Batches: lost.Batches}, r.sealed()[0].Holes)
	})
}

// requireAllKept accepts the loss of the first segment. Every entry which could be read must stay in the log, and the others give LOST.
func (r *rig) requireAllKept() {
	s, readable := r.chain().Segment(0), map[batch.Position]bool{}
	for at := range loglet.Offset(r.tail + 8) {
		if batches, err := r.home().Logs.ReadSegment(r.Task, s, loglet.Range{From: at, To: at + 1, Limit: 1}); err == nil {
			for p := batches[0].Start().Position; p < batches[0].End().Position; p++ {
				readable[p] = true
			}
		}
	}
	shown, err := r.home().AcceptLoss(r.Task, theLog, 0, nil)
	require.NoError(r.t, err)
	require.Zero(r.t, r.chain().LostTo, "a dry run changes nothing")
	lost, err := r.home().AcceptLoss(r.Task, theLog, 0, &shown.From)
	require.NoError(r.t, err)
	require.Equal(r.t, shown, lost)
	require.Empty(r.t, r.givenUp)
	if lost.From < lost.To {
		require.EqualValues(r.t, len(readable), uint64(lost.From)+lost.Kept)
	}
	r.requireOnly(readable)

	again, err := r.home().AcceptLoss(r.Task, theLog, 0, &shown.From)
	require.NoError(r.t, err)
	require.Equal(r.t, lost.To-lost.From, again.To-again.From, "a retry is told what was lost")

	// Repair and the archive take it like any other segment.
	r.awaitRepaired()
	to := chain.Destination{Protocol: "archive", Location: "file://" + r.t.TempDir()}
	_, err = r.home().MoveSegments(r.Task, "log", to, &r.chain().Segment(1).Start, "")
	require.NoError(r.t, err)
	r.await("it is archived", func() bool { return to.Holds(r.sealed()[0].Placement) })
	r.requireOnly(readable)
}

// requireOnly reads from each position on, and each alone. Exactly some must have their entries.
func (r *rig) requireOnly(readable map[batch.Position]bool) {
	for from := range r.tail {
		for _, read := range []gateway.Range{{To: &r.tail}, {To: new(from + 1)}, {To: &r.tail, Follow: true, Stripe: true}, {To: &r.tail, Filter: virtuallog.Filter{0}}} {
			next := from
			read.From = &from
			for chunk, err := range r.home().Gateway.Read(r.Task, r.log(), read) {
				if err != nil {
					require.Equal(r.t, api.Error_LOST, api.AsError(err).GetCode(), "from %d: %v", from, err)
					require.Greater(r.t, api.AsError(err).GetValue(), uint64(next))
					for ; uint64(next) < min(api.AsError(err).GetValue(), uint64(r.tail)); next++ {
						require.False(r.t, readable[next], "position %d is intact, and said to be lost", next)
					}
					next = *read.To
				}
				for _, piece := range chunk.Pieces {
					for data := range piece.All() {
						require.True(r.t, readable[next] && bytes.Equal(r.entry(next), data), "position %d has the wrong entry", next)
						next++
					}
				}
			}
			require.Equal(r.t, *read.To, next)
		}
		r.requireShardStops(from, readable)
	}
}

// requireShardStops reads a tag that no entry has. A lost entry may have had it, so the read must not pass one.
func (r *rig) requireShardStops(from batch.Position, readable map[batch.Position]bool) {
	var failure error
	next, firstLost := from, from
	for chunk, err := range r.home().Gateway.Read(r.Task, r.log(), gateway.Range{From: &from, To: &r.tail, Filter: virtuallog.Filter{7}}) {
		next, failure = max(next, chunk.Next()), err
	}
	for firstLost < r.tail && readable[firstLost] {
		firstLost++
	}
	require.Equal(r.t, firstLost, next, "from %d: %v", from, failure)
	require.Equal(r.t, firstLost < r.tail, api.AsError(failure).GetCode() == api.Error_LOST, "from %d: %v", from, failure)
}

func TestWhatIsIntactBehindALostBatchIsSaved(t *testing.T) {
	t.Run("two holes in the last copy", func(t *testing.T) {
		scenario(t, repair.Options{}, nodes(3), func(r *rig) {
			r.create(chain.Layout{Replicas: 1}, "n2")
			r.grow(1, 60, "n1")
			r.awaitRepaired()
			r.kill("n2")
			r.nodes["n2"].damage(20)
			r.nodes["n2"].damage(40)
			r.start("n2")
			r.Sleep(2 * time.Second)
			r.requireAllKept()
		})
	})
	t.Run("a lost stripe", func(t *testing.T) {
		scenario(t, repair.Options{}, nodes(4), func(r *rig) {
			r.create(chain.Layout{Protocol: "striped", Replicas: 1, Stripes: 2}, "n2", "n3")
			r.grow(1, 60, "n1", "n4")
			r.awaitRepaired()
			holders := slices.DeleteFunc(r.sealed()[0].Placement.Nodes(), func(name string) bool { return name == "n1" })
			r.kill(holders[0])
			r.Sleep(2 * time.Second)
			r.requireAllKept()
		})
	})
	t.Run("a damaged block of an archive", func(t *testing.T) {
		scenario(t, repair.Options{}, nodes(3), func(r *rig) {
			r.create(chain.Layout{})
			r.grow(1, 120)
			dir := t.TempDir()
			to := chain.Destination{Protocol: "archive", Location: "file://" + dir}
			_, err := r.home().MoveSegments(r.Task, "log", to, &r.tail, "")
			require.NoError(t, err)
			r.await("it is archived", func() bool { return to.Holds(r.sealed()[0].Placement) })
			parts, _ := filepath.Glob(filepath.Join(dir, "*", "*.000000"))
			require.Len(t, parts, 1)
			data, err := os.ReadFile(parts[0])
			require.NoError(t, err)
			data[len(data)/2]++
			require.NoError(t, os.WriteFile(parts[0], data, 0o600))
			r.requireAllKept()
		})
	})
}

// The only copy is on a node that is up, and one kind of request to it is lost for a while.
func TestNothingIsGivenUpWhileWhatLiesBehindALostBatchIsOnlyOutOfReach(t *testing.T) {
	for _, method := range []string{"quorum.stored", "quorum.bulkread"} {
		t.Run(method, func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(3), func(r *rig) {
				r.create(chain.Layout{Replicas: 1}, "n2")
				r.grow(1, 60, "n1")
				r.awaitRepaired()
				r.kill("n2")
				r.nodes["n2"].damage(0)
				r.start("n2")
				r.Sleep(2 * time.Second)
				r.lost = method
				_, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
				require.ErrorContains(t, err, "may be intact")
				r.lost = ""
				r.requireAllKept()
			})
		})
	}
}

func TestTheIntactEntriesBehindALostBatchStayInTheLog(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.create(chain.Layout{Replicas: 1}, "n2")
		r.grow(1, 60, "n1")
		r.awaitRepaired()
		r.kill("n2")
		r.nodes["n2"].damage(20)
		r.start("n2")
		r.Sleep(2 * time.Second)
		lost, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
		require.NoError(t, err)
		require.Zero(t, lost.Saved, "entries that can be read have been moved from the log to a file")
		require.EqualValues(t, 60, r.sealed()[0].End.Position)
		r.awaitTidy()
	})
}

// Every node restarts, so the next sequencer has no table, and its replay comes to the hole.
func TestAnOpenSegmentKeepsWhatIsIntactBehindALostBatch(t *testing.T) {
	for _, entries := range []int{0, 20} {
		t.Run(fmt.Sprint("damage after ", entries, " entries"), func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(3), func(r *rig) {
				r.create(chain.Layout{Replicas: 1}, "n2")
				r.append(60)
				r.restartAll(func() { r.nodes["n2"].damage(entries) })
				r.requireAllKept()
			})
		})
	}
}

// The next sequencer crosses the hole of a sealed segment in its replay, and stops at that of one which was open.
func TestAFenceThatWasRaisedBehindALostBatchHolds(t *testing.T) {
	for name, sealed := range map[string]bool{"open": false, "sealed": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(3), func(r *rig) {
				underFence := func(fence uint64) dedup.Answer {
					record := batch.Record{Writer: batch.NameWriter("", fmt.Sprint(fence)), Fence: fence, HasEpoch: true}
					tail, err := r.home().Gateway.Tail(r.Task, r.log())
					require.NoError(t, err)
					record.Epoch = tail.Epoch
					record.Sign()
					answers, err := loop.Await(r.Task, func(done func([]dedup.Answer, error)) { r.home().Gateway.Append(r.log(), []batch.Record{record}, done) })
					require.NoError(t, err)
					return answers[0]
				}
				r.create(chain.Layout{Replicas: 1}, "n2")
				r.append(60)
				require.Zero(t, underFence(7).Code)
				if sealed {
					r.swap("n1")
				}
				r.restartAll(func() { r.nodes["n2"].damage(20) })
				r.requireAllKept()
				r.restartAll(func() {})
				require.Equal(t, api.Error_FENCED, underFence(3).Code)
			})
		})
	}
}

func (r *rig) restartAll(meanwhile func()) {
	names := slices.Sorted(maps.Keys(r.nodes))
	for _, name := range names {
		r.kill(name)
	}
	meanwhile()
	for _, name := range names {
		r.start(name)
	}
	r.Sleep(3 * time.Second)
}

// The node with the lost stripe returns, and its copy is set aside.
func TestWhatWasGivenUpInsideASegmentDoesNotComeBack(t *testing.T) {
	scenario(t, repair.Options{}, nodes(4), func(r *rig) {
		r.create(chain.Layout{Protocol: "striped", Replicas: 1, Stripes: 2}, "n2", "n3")
		r.grow(1, 20, "n1", "n4")
		r.awaitRepaired()
		for _, err := range r.home().Gateway.Read(r.Task, r.log(), gateway.Range{To: &r.tail, Follow: true}) { // This fills the cache.
			require.NoError(t, err)
		}
		away := slices.DeleteFunc(r.sealed()[0].Placement.Nodes(), func(name string) bool { return name == "n1" })[0]
		r.kill(away)
		r.Sleep(2 * time.Second)
		lost, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
		require.NoError(t, err)
		r.start(away)
		r.awaitTidy()
		readable := map[batch.Position]bool{}
		for p := range r.tail {
			readable[p] = p%2 != lost.From%2
		}
		r.requireOnly(readable)
	})
}

func TestACopyWithFillersThatItsNodeLeavesHalfDoneLosesNothing(t *testing.T) {
	scenario(t, repair.Options{}, nodes(4), func(r *rig) {
		r.create(chain.Layout{Protocol: "striped", Replicas: 1, Stripes: 2}, "n2", "n3")
		r.grow(1, 60, "n1", "n4")
		r.awaitRepaired()
		away := slices.DeleteFunc(r.sealed()[0].Placement.Nodes(), func(name string) bool { return name == "n1" || name == "n4" })[0]
		r.kill(away)
		r.Sleep(2 * time.Second)
		asked := r.nodes["n4"].Engine
		asked.Go(func(t *loop.Task) { _, _ = asked.AcceptLoss(t, theLog, 0, new(batch.Position)) })
		r.await("the copy has begun", func() bool { return r.sealed()[0].Salvager != nil })
		r.kill("n4")
		r.start("n4")
		r.start(away)
		r.awaitRepaired()
		r.awaitTidy()
		r.requireReadable()
	})
}

// Repair wants to replace the node that is down, and would call the copy off for that.
func TestRepairLeavesASegmentAloneWhileItIsCopiedWithFillers(t *testing.T) {
	scenario(t, repair.Options{}, nodes(5), func(r *rig) {
		r.create(chain.Layout{}, "n2", "n3", "n4")
		r.grow(1, 60, "n1", "n4", "n5")
		r.awaitRepaired()
		for _, name := range []string{"n2", "n3", "n4"} {
			r.kill(name)
			r.nodes[name].damage(20)
		}
		r.start("n3")
		r.start("n4")
		r.Sleep(2 * repairAfter)
		r.delayed = "quorum.fill"
		_, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
		require.NoError(t, err)
		require.Equal(t, 1, r.sealed()[0].Salvages)
	})
}

// One stripe is gone for good. The node of the other is only away, and the first lost position is the same without it.
func TestNothingIsGivenUpThatTheOperatorWasToldWouldStay(t *testing.T) {
	scenario(t, repair.Options{}, nodes(5), func(r *rig) {
		r.create(chain.Layout{Protocol: "striped", Replicas: 1, Stripes: 2}, "n2", "n3")
		r.grow(1, 20, "n1", "n4")
		r.awaitRepaired()
		stripes := r.sealed()[0].Placement.Children
		r.kill(stripes[0].Nodes()[0])
		r.Sleep(2 * time.Second)
		shown, err := r.home().AcceptLoss(r.Task, theLog, 0, nil)
		require.NoError(t, err)
		require.NotZero(t, shown.Kept)

		r.kill(stripes[1].Nodes()[0])
		r.Sleep(2 * time.Second)
		_, err = r.home().AcceptLossKeeping(r.Task, theLog, 0, new(batch.Position), shown.Kept)
		require.ErrorContains(t, err, "nothing of segment 0 was given up")
		r.start(stripes[1].Nodes()[0])
		r.Sleep(2 * time.Second)
		for range 2 {
			_, err = r.home().AcceptLossKeeping(r.Task, theLog, 0, new(batch.Position), shown.Kept)
			require.NoError(t, err)
		}
	})
}

// The second and fourth of six blocks are damaged in both locations. Another is intact only in the mirror, which the node that is asked cannot see.
func TestNoHoleIsGivenUpThatAnotherNodeCanRead(t *testing.T) {
	for name, block := range map[string]int{"between two that are lost": 2, "later": 4} {
		t.Run(name, func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(3), func(r *rig) {
				r.create(chain.Layout{})
				r.grow(1, 156)
				dir, mirror := t.TempDir(), t.TempDir()
				to := chain.Destination{Protocol: "archive", Location: "file://" + dir, Mirror: "file://" + mirror}
				_, err := r.home().MoveSegments(r.Task, "log", to, &r.tail, "")
				require.NoError(t, err)
				r.await("it is archived", func() bool { return to.Holds(r.sealed()[0].Placement) })
				for dir, blocks := range map[string][]int{dir: {1, 3, block}, mirror: {1, 3}} {
					parts, _ := filepath.Glob(filepath.Join(dir, "*", "*.000000"))
					data, err := os.ReadFile(parts[0])
					require.NoError(t, err)
					for _, i := range blocks {
						data[(2*i+1)*len(data)/12]++
					}
					require.NoError(t, os.WriteFile(parts[0], data, 0o600))
				}
				r.home().lacksMirrors = true
				_, err = r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
				require.ErrorContains(t, err, "can read what n1 cannot")
				r.home().lacksMirrors = false
				_, err = r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
				require.NoError(t, err)
			})
		})
	}
}

// The log would go on at the sequencer's end, and give out the positions that the operator had been told were lost.
func TestNoEndIsGivenUpThatItsSequencerKnows(t *testing.T) {
	scenario(t, repair.Options{}, nodes(5), func(r *rig) {
		r.create(chain.Layout{Protocol: "striped", Replicas: 1, Stripes: 5}, "n1")
		away := slices.DeleteFunc([]string{"n2", "n3", "n4", "n5"}, func(name string) bool { return name == r.chain().Open().Standby })
		for r.append(5); ; r.append(1) {
			_, err := r.home().Gateway.Tail(r.Task, r.log())
			require.NoError(t, err)
			if last := r.chain().Open().Placement.Children[(r.log().CommitPoint().Offset-1)%5]; slices.Contains(away, last.Nodes()[0]) {
				break
			}
		}
		r.lost = "quorum.prepare" // No new segment can be made, as on the etcd protocol without its members.
		for _, name := range away {
			r.kill(name)
		}
		r.Sleep(5 * time.Second)
		_, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
		require.ErrorContains(t, err, "n1 is up, and knows where segment 0 ends")
		r.lost = ""
		for _, name := range away {
			r.start(name)
		}
		r.Sleep(10 * time.Second)
		r.append(1)
		r.requireReadable()
	})
}

// The first attempt's answer is lost. The retry arrives as the log goes on, and before the holes are filled.
func TestARetryThatFindsTheLogGoingOnIsToldOfTheHolesToo(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.create(chain.Layout{Replicas: 1}, "n2")
		r.append(60)
		r.restartAll(func() { r.nodes["n2"].damage(20) })
		shown, err := r.home().AcceptLoss(r.Task, theLog, 0, nil)
		require.NoError(t, err)
		first := r.nodes["n3"].Engine
		first.Go(func(t *loop.Task) { _, _ = first.AcceptLoss(t, theLog, 0, &shown.From) })
		for r.chain().Segment(0).AcceptedEnd == nil {
			r.log().Changed.Wait(r.Task)
		}
		r.await("the retry is answered", func() bool {
			lost, err := r.home().AcceptLoss(r.Task, theLog, 0, &shown.From)
			require.True(t, err != nil || lost.From == shown.From && lost.To == shown.To, "it is told %+v, and not %+v", lost, shown)
			return err == nil
		})
	})
}
