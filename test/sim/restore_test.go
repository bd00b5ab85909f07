package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// restore loses the store, and starts every machine but the late ones on one that holds a backup, which may be nil.
func (s *scenario) restore(backup *metastore.Backup, late ...*machine) {
	s.record.Restored(s.now, forever)
	s.replaceStore(s.fillStore(s.task, backup))
	for _, m := range s.machines {
		m.absent = slices.Contains(late, m)
		m.start()
	}
	s.soon(rebuildLimit, "the log is found", func() bool { return s.audit.truth.Chain(s.name) != nil })
}

// operate makes an operator's call at n1, which must succeed.
func (s *scenario) operate(f func(*loop.Task, *engine.Engine) error) {
	_, err := ask(s.task, s.n1, forever, func(t *loop.Task, n *node) (any, error) { return nil, f(t, n.engine) })
	s.succeed(err)
}

func (s *scenario) awaitDeletion(p loglet.Placement) {
	s.soon(time.Minute, "the old copies are deleted", func() bool {
		return !slices.ContainsFunc(p.AllMembers(), func(m loglet.Member) bool { return len(s.machine(m.Node).durable(m.Copy)) > 0 })
	})
}

// swapToOnly moves a log that has one replica to a machine.
func (s *scenario) swapToOnly(m *machine) {
	request := chain.SwapRequest{Layout: chain.Layout{Protocol: "quorum", Replicas: 1}, Nodes: []string{m.name}}
	s.succeed(s.swap(s.task, m, request, forever))
}

func TestARestoreFindsASegmentThatHasMovedSinceTheBackup(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		first := s.chain().Open().Placement
		s.swapTo("quorum")
		backup := s.backUpMetadata(s.task)
		s.moveAll(s.n1, "central")
		s.awaitDeletion(first)
		s.restore(backup)
		s.expect(s.awaitRebuild(s.task), "the log does not go on")
	})
}

func TestARestoreRightAfterATrimDoesNotMissWhatWasTrimmed(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		first := s.chain().Open().Placement
		s.swapTo("quorum")
		s.write(s.n1)
		s.wait(15 * time.Second)
		s.trimAll(s.n1)
		s.awaitDeletion(first)
		s.restore(nil)
		s.expect(s.awaitRebuild(s.task), "the log does not go on")
	})
}

func TestAReaderOfARecoveringLogGoesOnWhenALateNodeHasTheRest(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4, replicas: 1}, func(s *scenario) {
		s.write(s.n1)
		s.swapToOnly(s.n4)
		s.write(s.n1)
		s.succeed(s.swap(s.task, s.n1, chain.SwapRequest{Layout: chain.Layout{Replicas: 3}, Nodes: []string{"n1", "n2", "n3"}}, forever))
		s.write(s.n1)
		s.restore(nil, s.n4)
		s.wait(time.Second)
		var next batch.Position
		reader := s.inBackground(func(t *loop.Task) error { return s.read(t, s.n2, gateway.Range{Follow: true}, forever, &next) })
		s.wait(time.Second)
		s.bringBack([]*machine{s.n4})
		s.expect(s.awaitRebuild(s.task), "the log does not go on")
		s.soon(5*time.Second, "the reader has every entry", func() bool { return next == s.tail })
		reader.Cancel()
	})
}

func TestARecoveringLogShowsNoOtherBoundsThanItsSegmentsHad(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4, replicas: 1}, func(s *scenario) {
		for range 2 {
			s.write(s.n1)
			s.swapToOnly(s.n4)
		}
		s.write(s.n1)
		s.succeed(s.swap(s.task, s.n1, chain.SwapRequest{Layout: chain.Layout{Replicas: 3}, Nodes: []string{"n1", "n2", "n3"}}, forever))
		s.write(s.n1)
		before := s.chain()
		s.restore(nil, s.n4)
		s.wait(time.Second)
		compare := func() (provisional []uint64) {
			for shown := range s.chain().Segments.All() {
				if was := before.Segment(shown.Number); s.chain().Provisional(shown) {
					provisional = append(provisional, shown.Number)
				} else if was != nil {
					s.expect(shown.Start == was.Start, "segment %d starts at %d, and started at %d", shown.Number, shown.Start, was.Start)
					s.expect(was.End == nil || *shown.End == *was.End, "segment %d ends at %v, and ended at %v", shown.Number, shown.End, was.End)
				}
			}
			return provisional
		}
		compare()
		s.wait(10 * time.Second) // All the others have answered.
		s.expect(slices.Equal(compare(), []uint64{0, 1, 2}), "segments %v are provisional", compare())
		s.bringBack([]*machine{s.n4})
		s.expect(s.awaitRebuild(s.task), "the log does not go on")
		s.expect(compare() == nil, "segments %v are still provisional", compare())
	})
}

func TestARecoveringLogDoesNotEndASegmentWhereADroppedSuccessorSays(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		next := s.standby()
		// One batch is on n2 alone, and the standby's seal finds it. So is the standby's begin.
		s.drop(func(m *message) bool { return messages("quorum.append", "", "")(m) && m.to != "n2" })
		s.drop(messages("quorum.seal", "", "n3"))
		s.stallDisk(s.n1)
		ghost := s.send(s.n1)
		successor := s.audit.dossiers[s.chain().Successor.Placement.ID]
		s.n1.cutPower()
		s.n1.start()
		s.soon(3*time.Second, next.name+" has sent its begin", func() bool { return len(successor.batches) > 0 })
		s.wait(10 * time.Millisecond)
		s.expect(successor.committed == 0 && successor.segment.Start == 2, "the begin is at %d", successor.segment.Start)

		s.restore(nil, s.n3)
		s.heal()
		s.wait(5 * time.Second)
		s.expect(s.chain().Recovering() && s.chain().Open().Restored.Position <= 1, "the log shows an entry that never committed: %v", s.chain().Refusal())
		s.bringBack([]*machine{s.n3})
		s.expect(s.awaitRebuild(s.task), "the log does not go on")
		s.awaitAnswer(ghost)
	})
}

func TestSegmentsThatWereGivenUpDoNotReturnInASecondRestore(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4, replicas: 1}, func(s *scenario) {
		for range 4 { // Their numbers are higher than any that the log will have reached again.
			s.swapToOnly(s.n4)
			s.write(s.n1)
		}
		givenUp := s.chain().Open().ID
		s.restore(nil, s.n4)
		s.expect(!s.awaitRebuild(s.task), "the log goes on without n4")
		s.acceptLosses(s.task, []*workload{{client: s.client}}, []*machine{s.n4})
		for segment := range s.chain().Segments.All() {
			s.expect(segment.ID != givenUp, "segment %d was given up, and is back", segment.Number)
		}
		s.over = true
	})
}

func TestNodesThatComeLateToARestoreCostTheOthersNoRestart(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		late := []*machine{s.n3, s.n4, s.n5}
		s.restore(nil, late...)
		s.wait(time.Second)
		first, second := s.n1.node, s.n2.node
		s.bringBack(late)
		s.expect(s.awaitRebuild(s.task), "the log does not go on")
		s.wait(5 * time.Second)
		s.expect(s.n1.node == first && s.n2.node == second, "a node has lost its witnesses")
	})
}

func TestARecoveringLogDoesNotTellAWriterThatANewerOneIsDeleted(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4}, func(s *scenario) {
		create := func(t *loop.Task, e *engine.Engine) error {
			return e.CreateLog(t, "scratch", chain.SwapRequest{ID: t.NewID(), Layout: chain.Layout{Replicas: 3}})
		}
		s.operate(create)
		s.wait(time.Second)
		s.n4.kill() // It knows only the older log.
		s.operate(func(t *loop.Task, e *engine.Engine) error { return e.DeleteLog(t, "scratch", t.NewID()) })
		s.operate(create)
		ref := engine.Ref{Name: "scratch", ID: s.audit.truth.Chain("scratch").ID}
		s.wait(time.Second)

		s.restore(nil, s.n1, s.n2, s.n3)
		s.wait(time.Second)
		s.expect(s.audit.truth.Chain(ref.Name).ID != ref.ID, "the newer log has been found already")
		_, err := ask(s.task, s.n4, forever, func(t *loop.Task, n *node) (batch.Position, error) { return n.engine.Trim(t, ref, 0) })
		s.expect(api.AsError(err).GetCode() == api.Error_REFUSED, "a call on the newer log was answered: %v", err)

		// Nor does a round that changes its mind know that the log which it drops was deleted.
		older := s.n4.node.engine.Logs.Get(ref.Name)
		s.bringBack(s.machines)
		s.soon(rebuildLimit, "the older log is replaced", func() bool { return older.Deleted })
		_, err = ask(s.task, s.n4, forever, func(t *loop.Task, n *node) (*sequencer.Tail, error) {
			return owe(t, n, n.engine.Gateway.CheckTail, older)
		})
		s.expect(api.AsError(err).GetCode() == api.Error_UNKNOWN, "a call on the older log was answered: %v", err)
		s.expect(s.awaitRebuild(s.task) && s.audit.truth.Chain(ref.Name).ID == ref.ID, "the newer log does not go on")
	})
}

func TestARestorePrefersAnArchiveToTheCopiesThatWereBeingDeletedForIt(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, replicas: 5}, func(s *scenario) {
		first := s.chain().Open()
		s.succeed(s.swap(s.task, s.n1, chain.SwapRequest{Layout: chain.Layout{Replicas: 3}, Nodes: []string{"n1", "n2", "n3"}}, forever))
		s.soon(time.Minute, "the segment is whole", func() bool { return s.chain().Segment(0).Whole })
		// Two copies of five are left, which would be a majority of the three that the log has now.
		reconnect := s.drop(func(m *message) bool { return m.to == storeName && (m.from == "n4" || m.from == "n5") })
		s.n4.kill()
		s.n5.kill()
		s.moveAll(s.n1, archiveName)
		s.awaitDeletion(first.Placement.Filter(func(m loglet.Member) bool { return m.Node < "n4" }))
		reconnect()
		s.restore(nil)
		s.expect(s.awaitRebuild(s.task), "the log does not go on")
		s.expect(s.chain().Segment(0).Placement.Protocol == archiveName, "the segment is on %v", s.chain().Segment(0).Placement.Nodes())
	})
}

func TestNoCursorIsSetWhereALateNodeShowsTheLogToBeTrimmed(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.swapTo("quorum")
		s.write(s.n1)
		s.wait(time.Second)
		s.n3.kill() // It never hears of the trim, and keeps its copies.
		s.trimAll(s.n1)
		s.wait(time.Second)
		s.restore(nil, s.n1, s.n2)
		s.soon(rebuildLimit, "the log can be read from its start", func() bool { return s.chain().Readable() == nil && s.chain().Trim == 0 })
		setCursor := func() error {
			_, err := ask(s.task, s.n3, forever, func(t *loop.Task, n *node) (any, error) {
				return nil, n.engine.SetCursor(t, engine.Ref{Name: s.name}, "reader", s.chain().Trim)
			})
			return err
		}
		err := setCursor()
		s.expect(api.AsError(err).GetCode() == api.Error_REFUSED, "a cursor at position 0 was answered: %v", err)
		s.bringBack(s.machines)
		s.expect(s.awaitRebuild(s.task) && s.chain().Trim > 0, "the log does not go on from its trim point")
		s.succeed(setCursor())
	})
}

func TestADeletedLogStaysDisabledWhenTheNodesThatRememberedItAreGone(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.operate(func(t *loop.Task, e *engine.Engine) error {
			return e.CreateLog(t, "scratch", chain.SwapRequest{ID: t.NewID(), Layout: chain.Layout{Protocol: centralName}})
		})
		s.drop(messages("central.delete", "", "")) // Its segment outlives it.
		s.operate(func(t *loop.Task, e *engine.Engine) error { return e.DeleteLog(t, "scratch", t.NewID()) })
		for _, old := range slices.Clone(s.machines) {
			s.replace(old)
			s.soon(time.Minute, old.name+" has retired", func() bool {
				n, _ := s.audit.truth.Node(old.name)
				return n.State == metastore.Retired
			})
			s.plan.Nodes++
		}
		s.wait(time.Second)
		s.restore(nil, s.n1, s.n2, s.n3)
		s.soon(rebuildLimit, "the deleted log is found, and disabled", func() bool {
			c := s.audit.truth.Chain("scratch")
			return c != nil && c.Recovery != nil && c.Recovery.Disabled != ""
		})
		s.expect(s.awaitRebuild(s.task), "the other log does not go on")
	})
}

func TestARestoreDoesNotForgetARetirementThatTheManifestsHave(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.replace(s.n3)
		s.plan.Nodes++
		s.soon(time.Minute, "n3 has retired", func() bool {
			n, _ := s.audit.truth.Node("n3")
			return n.State == metastore.Retired
		})
		s.wait(time.Second)
		s.restore(nil, s.n3)
		s.expect(s.awaitRebuild(s.task) && s.n3.retiredForGood, "the log does not go on, or some manifest lacks the retirement")
		s.settle(s.task) // It requires n3 to have retired, and does not ask again.
	})
}

func TestARestoreDoesNotGoOnFromAnOlderDiskThatOnlyALateNodeRefutes(t *testing.T) {
	t.Parallel()
	tell(t, setting{replicas: 1}, func(s *scenario) {
		earlier := s.n1.backUp()
		s.n2.kill() // It hears no more of n1's disk.
		s.swapToOnly(s.n1)
		s.wait(time.Second) // The manifests have the swap, and will not have the entry.
		s.write(s.n1)
		s.wait(3 * vouch.Tick)
		s.n1.cutPower()
		s.n1.restore(earlier)
		s.restore(nil, s.n3)
		s.wait(5 * time.Second)

		// All have now listed their copies, and the word that refutes n1 is slow to reach it.
		release := s.hold(func(m *message) bool { return strings.HasPrefix(m.method, "vouch.") && m.from == "n3" })
		s.bringBack(s.machines)
		s.wait(10 * time.Second)
		s.expect(s.chain().Recovering(), "the log goes on from a disk that nobody has compared with what n3 heard")
		release()
		s.expect(!s.awaitRebuild(s.task), "the log goes on without its last segment")
		s.record.GaveUp(0)
		s.over = true
	})
}

func TestARestoreThatFindsAReplacedCopyMakesNoGroupOfFour(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, upkeep: repair.Options{RepairAfter: time.Second}}, func(s *scenario) {
		s.succeed(s.swap(s.task, s.n1, chain.SwapRequest{Layout: chain.Layout{Replicas: 5}}, forever))
		s.soon(time.Minute, "the segment is whole", func() bool { return s.chain().Segment(0).Whole })
		s.n3.kill()
		s.soon(time.Minute, "n3's copy is replaced", func() bool { return !slices.Contains(s.chain().Segment(0).Nodes(), "n3") })
		s.restore(nil)
		s.expect(s.awaitRebuild(s.task), "the log does not go on")
		nodes := s.chain().Segment(0).Placement.Nodes()
		s.expect(len(nodes)%2 == 1, "the segment is on %v", nodes)
	})
}

func TestTheCopiesThatARebuildNamedAreNoTestOfASeal(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, replicas: 5}, func(s *scenario) {
		earlier := s.n5.backUp()
		s.wait(3 * vouch.Tick)
		// The last batch is on a bare majority, of which one disk goes back as the restored log goes on.
		s.drop(messages("quorum.stored", "", "")) // Repair has not got round to it.
		mend := s.drop(func(m *message) bool { return m.method == "quorum.append" && (m.to == "n3" || m.to == "n4") })
		s.write(s.n1)
		failOver := s.hold(messages("quorum.check", "", "")) // The store is lost before the standby has sealed.
		s.n1.cutPower()
		mend()
		sealed := s.chain().Open().Placement
		s.at(messages("quorum.prepare", "", ""), func() bool {
			s.n5.cutPower()
			s.n5.restore(earlier)
			s.n5.start()
			return false
		})
		s.hold(func(m *message) bool { return m.method == "quorum.seal.reply" && (m.from == "n1" || m.from == "n2") })
		s.restore(nil)
		failOver()
		s.expect(s.awaitRebuild(s.task), "the log does not go on")
		s.wait(time.Second)
		s.expect(len(s.audit.dossiers[sealed.ID].tails) == 0, "the rebuilt segment has been sealed")
	})
}

func TestANodeThatHadNotJoinedTheRestoredStoreIsNotTakenToHaveLostData(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		reconnect := s.drop(messages("", "n3", storeName)) // It lists its copies, and the store never learns of its disk.
		s.restore(nil)
		s.expect(s.awaitRebuild(s.task), "the log does not go on")
		s.n3.kill()
		s.wait(time.Second)
		s.swapTo("quorum")
		s.soon(time.Minute, "a segment has opened with n3 away", func() bool {
			return slices.ContainsFunc(s.chain().Open().Placement.Members, func(m loglet.Member) bool { return m.Node == "n3" && m.Disk == 0 })
		})
		s.write(s.n2)
		s.wait(3 * time.Second)

		// One disk of three is damaged, which the log must survive.
		s.n1.cutPower()
		s.n2.cutPower()
		s.n1.corrupt(1)
		reconnect()
		s.onCall = true
	})
}

func TestARestoreDoesNotReviveALogWhoseCopiesOutlivedItsDeletion(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.operate(func(t *loop.Task, e *engine.Engine) error {
			return e.CreateLog(t, "scratch", chain.SwapRequest{ID: t.NewID(), Layout: chain.Layout{Protocol: centralName}})
		})
		s.wait(time.Second)
		s.n3.kill() // Its manifest still has the log.
		s.drop(messages("central.delete", "", ""))
		s.operate(func(t *loop.Task, e *engine.Engine) error { return e.DeleteLog(t, "scratch", t.NewID()) })
		s.restore(nil)
		s.soon(rebuildLimit, "the deleted log is found, and disabled", func() bool {
			c := s.audit.truth.Chain("scratch")
			return c != nil && c.Recovery != nil && c.Recovery.Disabled != ""
		})
		s.expect(s.awaitRebuild(s.task), "the other log does not go on")
	})
}

func TestANodeThatRemembersNothingDoesNotTakeItselfForTheWholeCluster(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.n1.cutPower()
		s.n1.wipe()
		mend := s.drop(func(m *message) bool { return across("n1")(m) && s.machine(m.from) != nil && s.machine(m.to) != nil })
		s.restore(nil)
		s.wait(20 * time.Second)
		// Or else a log that the others have yet to store is said not to exist, and its name can be taken.
		s.expect(s.audit.truth.Restoration().Stage < metastore.Complete, "the restore is complete, and no node has heard from all the others")
		s.succeed(s.chain().Readable())
		mend()
		s.record.GaveUp(0)
		s.over = true
	})
}

// A replica removes the file of a stripe that has had no batch for a minute.
func TestAStripedLogThatHasBeenIdleSinceItsLastHandoverGoesOnAfterARestore(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, large: true}, func(s *scenario) {
		s.swapTo("striped")
		s.wait(90 * time.Second)
		s.restore(nil)
		s.expect(s.awaitRebuild(s.task), "the log does not go on: %v", s.chain().Refusal())
	})
}

func TestAPolicyOutlivesARestoreThatANodeWhichMissedItAnswersFirst(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.n3.kill()
		policy := chain.Policy{Retain: chain.Limit{Age: time.Hour}}
		s.operate(func(t *loop.Task, e *engine.Engine) error { return e.SetPolicy(t, engine.Ref{Name: s.name}, policy) })
		s.restore(nil, s.n1, s.n2)
		s.bringBack([]*machine{s.n1, s.n2})
		s.expect(s.awaitRebuild(s.task), "the log does not go on")
		s.expect(s.chain().Policy == policy, "the policy is %+v", s.chain().Policy)
	})
}

func TestARestoredLogIsTrimmedOnlyOnceItIsConfirmed(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.write(s.n1)
		s.wait(time.Second)
		s.restoreWithout()
		s.succeed(s.trim(s.task, s.n1, s.tail, forever))
		s.wait(3 * time.Second)
		s.expect(s.chain().Trim == 0, "it has been trimmed to %d", s.chain().Trim)
		s.operate(func(t *loop.Task, e *engine.Engine) error { return e.ConfirmLog(t, engine.Ref{Name: s.name}) })
		s.soon(3*time.Second, "it is trimmed", func() bool { return s.chain().Trim > 0 })
	})
}
