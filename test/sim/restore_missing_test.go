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
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/recovery"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// In these scenarios the metadata store is lost together with one machine.

// restoreWithout loses the store and some machines, and requires the log to go on where it was. It must do so by
// itself, unless there are no witnesses to vouch for the disks in place of a machine that is absent.
func (s *scenario) restoreWithout(absent ...*machine) {
	tail := s.tail
	s.restore(nil, absent...)
	goesOn := func() bool { return s.chain().Recovery == nil }
	if len(absent) > 0 && !hasWitnesses(s.machines) {
		s.wait(rebuildLimit)
		s.waitsForTheOperator(s.n2, "the log goes on", goesOn)
	}
	s.soon(rebuildLimit, "the log goes on", goesOn)
	s.expect(s.write(s.n2).position() == tail, "the log does not go on at %d", tail)
}

// expectRecovering gives a restored log time to go on, and requires it not to.
func (s *scenario) expectRecovering(because string) {
	s.wait(rebuildLimit)
	s.expect(s.chain().Recovering() && strings.Contains(s.chain().Recovery.Undecided, because), "the log is not recovering because %s: %v", because, s.chain().Refusal())
}

func TestARestoreWithoutAnyOneMachineLosesNothing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		nodes int
		lost  string
		wiped bool
	}{
		"it had no copy":             {nodes: 5, lost: "n5"},
		"it was a replica":           {nodes: 5, lost: "n3"},
		"it was the sequencer":       {nodes: 5, lost: "n1"},
		"it was one of three":        {nodes: 3, lost: "n1"},
		"it is back on a blank disk": {nodes: 3, lost: "n1", wiped: true},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{nodes: c.nodes}, func(s *scenario) {
				s.wait(3 * time.Second)
				s.write(s.n1) // No disk has a commit point for this one.
				lost := s.machine(c.lost)
				if lost.cutPower(); c.wiped {
					lost.wipe()
					s.restore(nil)
					s.resumesOnTheOperatorsWord()
					return
				}
				s.restoreWithout(lost)
				s.bringBack(s.machines)
			})
		})
	}
}

func TestALogGoesOnFiveSecondsAfterAllButOneNodeHaveAnswered(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.wait(3 * time.Second)
		lost := s.machine("n5")
		lost.cutPower()
		s.restore(nil, lost)
		s.soon(5500*time.Millisecond, "the log goes on", func() bool { return s.chain().Recovery == nil })
		s.bringBack(s.machines)
	})
}

func TestARestoreWithoutTwoMachinesSavesWhatItGivesUp(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.wait(15 * time.Second)
		s.write(s.n1)
		s.restore(nil, s.n4, s.n5)
		s.expectRecovering("n4 or n5 may hold a later part")
		s.acceptLosses(s.task, []*workload{{client: s.client}}, []*machine{s.n4, s.n5})
		s.expect(s.result.Reached[UnprovenSaved] == 1, "%d entries were saved", s.result.Reached[UnprovenSaved])
		s.over = true
	})
}

// The last entry is on n1, whose chain says so. That is replaced by the chain of a node that cannot list n1's copies.
func TestWhatOnlyAnEarlierRoundHasFoundIsSavedToo(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.wait(15 * time.Second)
		s.drop(messages("quorum.append", "", "n3"))
		s.write(s.n1)
		s.drop(func(m *message) bool { return m.method == "rebuild.account" && across("n1")(m) })
		s.restore(nil, s.n2, s.n5)
		s.expectRecovering("may hold a later part")
		s.acceptLosses(s.task, []*workload{{client: s.client}}, []*machine{s.n2, s.n5})
		s.expect(s.result.Reached[UnprovenSaved] == 1, "%d entries were saved", s.result.Reached[UnprovenSaved])
		s.over = true
	})
}

func TestALogCannotGoDownToOneReplica(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		_, err := ask(s.task, s.n1, forever, func(t *loop.Task, n *node) (*chain.Segment, error) {
			return n.engine.Swap(t, s.name, chain.SwapRequest{ID: t.NewID(), Layout: chain.Layout{Replicas: 1}})
		})
		s.expect(api.AsError(err).GetCode() == api.Error_INVALID, "the swap was answered: %v", err)
	})
}

func TestALogWithOneReplicaWaitsForEveryMachine(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4, replicas: 1}, func(s *scenario) {
		s.wait(15 * time.Second)
		s.swapToOnly(s.n4)
		s.write(s.n1)
		s.restore(nil, s.n4)
		s.expectRecovering("n4 may hold a later part")
		s.bringBack(s.machines)
		s.expect(s.awaitRebuild(s.task), "the log does not go on")
	})
}

// The last segment was on n1 and n2 alone. One is gone, and the other is back from a snapshot that only the first could refute.
func TestARestoreWithoutOneMachineNeedsTheOthersVouchedFor(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.drop(func(m *message) bool { return across("n3")(m) })
		s.wait(5 * time.Second)
		earlier := s.n2.backUp()
		s.swapTo("quorum", "n1", "n2")
		s.write(s.n1)
		s.wait(3 * vouch.Tick)
		s.n1.cutPower()
		s.n2.cutPower()
		s.n2.restore(earlier)
		s.n1.absent = true
		s.heal()
		s.restore(nil, s.n1)
		s.expectRecovering("switchyard node vouch n2")
		s.record.GaveUp(0)
		s.over = true
	})
}

// A begin reaches only n1, which misses the restore. The log goes on with another segment of the same number.
func TestABeginThatAMissingMachineHidDoesNotWinTheNextRestore(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.wait(3 * time.Second)
		hidden := s.chain().Successor
		s.drop(func(m *message) bool { return m.method == "quorum.append" && m.to != "n1" })
		s.inBackground(func(t *loop.Task) error {
			return s.swap(t, s.n1, chain.SwapRequest{Nodes: []string{"n1"}}, time.Second)
		})
		s.soon(time.Second, "n1 has a begin", func() bool {
			hidden = s.chain().Successor
			return hidden != nil && hidden.Sequencer == "n1" && len(s.n1.durable(hidden.Placement.Members[0].Copy)) > 0
		})
		for _, m := range s.machines {
			m.cutPower()
			m.absent = true
		}
		s.heal()
		s.restoreWithout(s.n1)
		s.awaitSegment(hidden.Number)
		s.expect(s.chain().Open().Number == hidden.Number, "the log has gone on to segment %d", s.chain().Open().Number)
		s.restoreWithout()
	})
}

func TestANodeTakesNoCopyUntilAMajorityHasNotedIt(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		mend := s.drop(func(m *message) bool { return m.method == "rebuild.flush" && (m.to == "n2" || m.to == "n3") })
		newcomers := []*machine{s.addMachine(), s.addMachine()}
		for _, m := range newcomers {
			m.start()
		}
		s.wait(10 * time.Second)
		s.awaitProblemWith(s.n1, "n4 takes no copies until")
		s.expect(s.swap(s.task, s.n1, chain.SwapRequest{Nodes: []string{"n1", "n4"}}, forever) != nil, "a swap to n4 has succeeded")
		s.n3.kill() // Neither the next segment nor the repair of this one may use a newcomer.
		s.wait(time.Minute)
		s.write(s.n1)
		for segment := range s.chain().Segments.All() {
			for _, member := range segment.Placement.Members {
				m := s.machine(member.Node)
				s.expect(!slices.Contains(newcomers, m) || len(m.durable(member.Copy)) == 0, "%s has a copy of segment %d", m.name, segment.Number)
			}
		}
		mend()
		s.wait(5 * time.Second)
		s.swapTo("quorum", "n1", "n4", "n5")
		s.write(s.n1)
		s.expect(slices.Contains(s.chain().Open().Placement.Nodes(), "n4"), "the log is on %v", s.chain().Open().Placement.Nodes())
	})
}

func TestALogIsNotDeletedWhileOnlyOneNodeWouldRememberIt(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.operate(func(t *loop.Task, e *engine.Engine) error {
			return e.CreateLog(t, "scratch", chain.SwapRequest{ID: t.NewID()})
		})
		s.drop(messages("rebuild.deletion", "n1", "n2"))
		s.drop(messages("rebuild.deletion", "n1", "n3"))
		_, err := ask(s.task, s.n1, forever, func(t *loop.Task, n *node) (any, error) { return nil, n.engine.DeleteLog(t, "scratch", t.NewID()) })
		s.expect(err != nil && s.audit.truth.Chain("scratch") != nil, "the log has been deleted")
	})
}

func TestANodeThatCannotSaveADeletionHasNotRecordedIt(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.operate(func(t *loop.Task, e *engine.Engine) error {
			return e.CreateLog(t, "scratch", chain.SwapRequest{ID: t.NewID()})
		})
		deleteLog := func(t *loop.Task, e *engine.Engine) error { return e.DeleteLog(t, "scratch", t.NewID()) }
		s.n2.manifestFails, s.n3.manifestFails = true, true
		_, err := ask(s.task, s.n1, forever, func(t *loop.Task, n *node) (any, error) { return nil, deleteLog(t, n.engine) })
		s.expect(err != nil && s.audit.truth.Chain("scratch") != nil, "the log has been deleted")
		s.n3.manifestFails = false
		s.operate(deleteLog)
	})
}

func TestARestoreKeepsTheRepairedCopiesOfANodeThatStartsAMomentLate(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4, upkeep: repair.Options{RepairAfter: time.Second}}, func(s *scenario) {
		s.swapTo("quorum", "n1", "n2", "n3")
		s.n3.kill()
		s.soon(time.Minute, "n4 has a copy", func() bool { return slices.Contains(s.chain().Segment(0).Placement.Nodes(), "n4") })
		s.n3.start()
		repaired := s.chain().Segment(0).Placement.On("n4").Members[0]
		s.awaitDeletion(s.audit.dossiers[s.chain().Segment(0).Placement.ID].placement.On("n3"))
		s.task.After(3*time.Second, func() { s.bringBack(s.machines) })
		s.restore(nil, s.n4)
		s.wait(3 * time.Second)
		s.expect(s.awaitRebuild(s.task) && s.chain().Segment(0).Placement.Has(repaired), "the segment is on %v", s.chain().Segment(0).Nodes())
	})
}

// Two begins never committed. The one on n3 ends the segment before an entry, and the one on n2 after it. A restore
// without n3 shows that entry. The store is lost again before any manifest has been saved, and now n2 is missing.
func TestASecondRestoreWithoutAnotherMachineTakesBackNoEntry(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.wait(3 * time.Second)
		appendsTo, noSealAt := "n2", "n2"
		mend := s.drop(func(m *message) bool {
			return m.method == "quorum.append" && m.to != appendsTo || m.method == "quorum.seal" && m.to == noSealAt
		})
		awaitBegin := func(m *machine) {
			s.soon(20*time.Second, m.name+" has a begin", func() bool {
				next := s.chain().Successor
				return next != nil && slices.ContainsFunc(next.Placement.On(m.name).Members, func(own loglet.Member) bool { return len(m.durable(own.Copy)) > 0 })
			})
		}
		s.stallDisk(s.n1)
		entry := s.send(s.n1)
		appendsTo = "n3"
		s.n1.cutPower()
		s.n1.start()
		awaitBegin(s.n3)
		first := s.chain().Successor
		appendsTo, noSealAt = "nobody", "n3"
		// Another node would write a begin to its own disk, or copy the first one while it seals.
		onlyN2TakesOver := s.drop(func(m *message) bool {
			return (m.method == "quorum.seal" || m.method == "store.commit") && m.from != "n2"
		})
		s.machine(first.Sequencer).kill()
		s.machine(first.Sequencer).start()
		awaitBegin(s.n2) // It needs no network to write its own copy.
		onlyN2TakesOver()

		noSeals := s.drop(messages("quorum.seal", "", ""))
		s.restore(nil, s.n3)
		manifests := map[*machine][]byte{} // as they were before the log went on
		s.mending(s.net.addRule(func(*message) bool {
			for _, m := range s.machines {
				if c := s.audit.truth.Chain(s.name); c != nil && c.Recovery != nil {
					manifests[m] = m.manifest
				}
			}
			return false
		}))
		s.soon(rebuildLimit, "the log goes on", func() bool { return s.chain().Recovery == nil })
		s.expect(s.chain().Open().Start == 2, "the first restore ends the segment at %d", s.chain().Open().Start)
		chosen := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool {
			manifest, _ := recovery.ReadManifest(manifests[m])
			return len(manifest.Choices) != 1 || manifest.Choices[0].ID != s.chain().Open().ID
		})
		s.expect(len(chosen) >= 2, "only %d nodes had recorded the begin before the log went on from it", len(chosen))
		next := batch.Position(1)
		_ = s.read(s.task, s.n2, gateway.Range{From: new(next), Follow: true}, 200*time.Millisecond, &next)
		s.expect(next == 2, "the follower has come to position %d", next)
		for _, m := range s.machines {
			m.cutPower()
			m.manifest = manifests[m]
		}
		mend()
		noSeals()
		s.restore(nil, s.n2)
		defer s.keepVouching(s.present()).Cancel() // Two of their witnesses have each missed a restore.
		s.soon(rebuildLimit, "the log goes on", func() bool { return s.chain().Recovery == nil })
		s.expect(s.chain().Open().Start == 2, "the second restore ends the segment at %d", s.chain().Open().Start)
		s.soon(rebuildLimit, "the append has its answer", entry.answered)
		s.expect(entry.position() == 1, "the entry has moved to position %d", entry.position())
		s.bringBack(s.machines)
	})
}

// Every entry is on n2, which has answered, and the missing machine has none.
func TestALogWithOneReplicaGoesOnWithoutAMachineThatHoldsNoneOfIt(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4, replicas: 1}, func(s *scenario) {
		s.swapToOnly(s.n2)
		s.write(s.n1)
		s.wait(15 * time.Second)
		s.restoreWithout(s.n4)
		s.bringBack(s.machines)
	})
}

// Only one node's manifest is saved before the power fails, apart from that of the machine which the log has moved to.
func TestALogWithOneReplicaDoesNotGoOnWithoutTheMachineThatItHasJustMovedTo(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, replicas: 1}, func(s *scenario) {
		s.wait(15 * time.Second)
		s.n1.manifestFails, s.n2.manifestFails, s.n3.manifestFails, s.n5.manifestFails = true, true, true, true
		s.expect(s.swap(s.task, s.n1, chain.SwapRequest{Nodes: []string{"n4"}}, 5*time.Second) != nil, "the log has moved, and no other node has recorded that")
		s.n3.manifestFails = false
		s.swapToOnly(s.n4)
		s.n3.manifestFails = true
		s.write(s.n1)
		s.restore(nil, s.n4)
		s.n1.manifestFails, s.n2.manifestFails, s.n3.manifestFails, s.n5.manifestFails = false, false, false, false
		defer s.keepVouching(s.present()).Cancel()
		s.expectRecovering("n4 may hold a later part")
		s.bringBack(s.machines)
		s.expect(s.awaitRebuild(s.task), "the log does not go on")
	})
}

func (s *scenario) present() []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.absent })
}

// The first segment was on the missing machine alone. To give that up costs none of the log's last entries.
func TestALogThatLacksOlderEntriesKeepsItsLastOnes(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, replicas: 1}, func(s *scenario) {
		s.swapToOnly(s.n2)
		s.wait(15 * time.Second)
		s.write(s.n2) // No disk has a commit point for this one.
		s.restore(nil, s.n1)
		defer s.keepVouching(s.present()).Cancel()
		s.expectRecovering("n1 may hold a later part")
		accept := func(segment uint64) repair.Loss {
			lost, err := ask(s.task, s.n2, forever, func(t *loop.Task, n *node) (repair.Loss, error) {
				return n.engine.AcceptLoss(t, engine.Ref{Name: s.name}, segment, new(batch.Position))
			})
			s.succeed(err)
			return lost
		}
		s.expect(!accept(1).Any(), "the last segment has been given up")
		s.expect(accept(0) == repair.Loss{To: 1, Batches: 2}, "the first segment has not been given up")
		s.expect(s.goOnAfterLoss(s.task) == s.tail, "the log does not go on at %d", s.tail)
		s.record.GaveUp(0)
		s.over = true
	})
}

// The last entry is on n1 alone. A restore that hears every node copies it to n4, since n3 is not yet admitted and n2 does not
// take it, and shows it. The store is lost again before the log has gone on, and now n1 is missing.
func TestALogGoesOnWithAllThatAnInterruptedRestoreHadCopiedElsewhere(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.drop(func(m *message) bool {
			return strings.HasPrefix(m.method, "quorum.") && m.method != "quorum.prepare" && m.to == "n3"
		})
		s.wait(3 * time.Second)
		s.swapTo("quorum", "n1", "n2", "n3")
		s.write(s.n1)
		s.drop(messages("quorum.append", "", ""))
		entry := s.send(s.n1)
		s.drop(messages("rebuild.flush", "n3", ""))
		s.drop(messages("quorum.fill", "", "n2"))
		s.drop(func(m *message) bool {
			c := s.audit.truth.Chain(s.name)
			return m.method == "store.commit" && c != nil && c.Rebuild != 0 && c.Recovery == nil
		})
		s.restore(nil)
		s.soon(rebuildLimit, "the end is decided", func() bool { return s.chain().Recovery == nil })
		open := s.chain().Open()
		s.expect(open.Restored.Position == s.tail+1 && !slices.Contains(open.Nodes(), "n3"), "the restore has left %+v", open)
		next := s.tail
		_ = s.read(s.task, s.n1, gateway.Range{From: new(next), Follow: true}, 200*time.Millisecond, &next)
		s.expect(next == open.Restored.Position, "the follower has come to position %d", next)
		for _, m := range s.machines {
			m.cutPower()
			m.absent = true
		}
		s.heal()
		entry.task.Cancel()
		s.restore(nil, s.n1)
		defer s.keepVouching(s.present()).Cancel()
		s.soon(rebuildLimit, "the log goes on", func() bool { return s.chain().Recovery == nil })
		s.expect(s.write(s.n2).position() == next, "the log does not go on at %d", next)
		s.bringBack(s.machines)
	})
}

// Its first begin is on the missing machine alone, so it has no entry to lose.
func TestALogThatWasNeverWrittenGoesOnWithoutOneMachine(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.drop(messages("quorum.append", "n4", ""))
		s.drop(messages("quorum.seal", "", ""))
		s.inBackground(func(t *loop.Task) error {
			_, err := ask(t, s.n4, time.Second, func(t *loop.Task, n *node) (any, error) {
				return nil, n.engine.CreateLog(t, "new", chain.SwapRequest{ID: t.NewID(), Nodes: []string{"n4", "n2", "n3"}})
			})
			return err
		})
		s.wait(200 * time.Millisecond)
		s.restore(nil, s.n4)
		s.heal()
		s.wait(rebuildLimit)
		s.succeed(s.audit.truth.Chain("new").Refusal())
		open := s.audit.truth.Chain("new").Open()
		s.expect(open.Number == 1 && open.Start == 0, "it goes on with segment %d, at position %d", open.Number, open.Start)
		s.bringBack(s.machines)
		s.wait(5 * time.Second)
		s.restore(nil) // The first begin is found now, and changes nothing.
		s.expect(s.awaitRebuild(s.task), "the logs do not go on")
	})
}

// The manifests are too old to show its entry.
func TestALogWithOneReplicaIsNotTakenForUnwrittenWithoutItsMachine(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4, replicas: 1}, func(s *scenario) {
		only := s.machine(s.chain().Open().Placement.Nodes()[0])
		s.restore(nil, only)
		defer s.keepVouching(s.present()).Cancel()
		s.wait(20 * time.Second)
		s.expectRecovering("may hold a later part")
		s.bringBack(s.machines)
		s.expect(s.awaitRebuild(s.task), "the log does not go on")
	})
}
