package sim

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// In these scenarios a restore meets a damaged batch, and an accepted loss must keep the intact entries around it.

// writeBatch is write, and returns the batch that has the entry.
func (s *scenario) writeBatch() batch.Batch {
	s.write(s.n1)
	batches := s.open().batches
	return slices.Clone(batches[len(batches)-1])
}

func (s *scenario) awaitGoingOn() {
	s.soon(rebuildLimit, "the log goes on", func() bool { return s.chain().Recovery == nil })
	s.wait(15 * time.Second)
}

// tryToGiveUp is giveUp for a command that may fail.
func (s *scenario) tryToGiveUp(t *loop.Task, number uint64, from batch.Position) error {
	s.audit.givenUpFrom[s.chain().Segment(number).ID] = &from
	_, err := ask(t, s.n1, forever, func(t *loop.Task, n *node) (repair.Loss, error) {
		return n.engine.AcceptLoss(t, engine.Ref{Name: s.name}, number, &from)
	})
	return err
}

// expectSaved requires the files of accepted losses to have the entries at just some positions.
func (s *scenario) expectSaved(want ...batch.Position) {
	saved := map[batch.Position]bool{}
	for _, lines := range s.unproven {
		for line := range bytes.Lines(lines) {
			var e repair.UnprovenEntry
			s.succeed(json.Unmarshal(line, &e))
			saved[e.Position] = true
			s.expect(bytes.Equal(batch.PackEntries([][]byte{e.Data}), s.written(e.Position)), "position %d is saved as %q", e.Position, e.Data)
		}
	}
	got := slices.Sorted(maps.Keys(saved))
	s.expect(slices.Equal(got, want), "positions %v are saved, and not %v", got, want)
}

// restoreARemnant leaves segment 1 on n2 without its description and position 1. It returns the batch of position 3.
// The log ends up with so many replicas, which the remnant's copy will have too.
func (s *scenario) restoreARemnant(replicas int) batch.Batch {
	s.swapToOnly(s.n2)
	s.write(s.n1)
	s.write(s.n1)
	third := s.writeBatch()
	s.write(s.n1)
	s.sealAndDamage(1, true)
	s.succeed(s.swap(s.task, s.n1, chain.SwapRequest{Layout: chain.Layout{Protocol: "quorum", Replicas: replicas}}, forever))
	s.wait(time.Second)
	s.restore(nil)
	s.wait(15 * time.Second)
	return third
}

// keptOfARemnant is the end of a scenario that began with restoreARemnant. Position 0 may have been proven only by the lost description.
func (s *scenario) keptOfARemnant(lost ...batch.Position) {
	s.awaitGoingOn()
	unproven := []batch.Position{0}[s.chain().Segment(1).Start:]
	s.readsAllBut(slices.Concat(unproven, []batch.Position{1}, lost)...)
	s.expectSaved(unproven...)
	for segment := range s.chain().Segments.All() {
		s.expect(!s.chain().Provisional(segment), "segment %d is still provisional", segment.Number)
	}
	s.readKept(s.task, 0)
	s.over = true
}

func TestASegmentThatWasKeptFromARemnantKeepsItsEntriesInALaterLoss(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 3, replicas: 1}, func(s *scenario) {
		third := s.restoreARemnant(1)
		s.giveUp(1, 0)
		s.awaitGoingOn()
		s.restore(nil)
		s.awaitGoingOn()
		s.damage(s.machine(s.chain().Segment(1).Placement.Nodes()[0]), third)
		s.wait(5 * time.Second)
		s.giveUp(1, 0)
		s.keptOfARemnant(3)
	})
}

func TestARemnantIsKeptThoughTheFirstCopyOfItWasCutShortByARestore(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 3, replicas: 1}, func(s *scenario) {
		s.restoreARemnant(3)
		begun := false
		mend := s.drop(func(m *message) bool {
			begun = begun || m.method == "quorum.fill"
			return begun && (m.method == "quorum.read" || m.method == "quorum.bulkread")
		})
		s.inBackground(func(t *loop.Task) error { return s.tryToGiveUp(t, 1, 0) })
		s.soon(time.Minute, "the copy has begun", func() bool { return begun })
		s.wait(100 * time.Millisecond)
		s.restore(nil)
		mend()
		s.wait(15 * time.Second)
		s.expect(s.chain().Segment(1).Unplaced(), "the segment has the description of a copy that was never finished")
		s.giveUp(1, 0)
		s.keptOfARemnant()
	})
}

// Only its first batch tells a rebuild that a copy has fillers, and is yet to be accepted.
func TestACopyWithFillersNeverLacksItsFirstBatch(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 3, replicas: 1}, func(s *scenario) {
		s.restoreARemnant(3)
		var target loglet.Member
		s.at(messages("quorum.fill", "", "n3"), func() bool {
			target = s.chain().Segment(1).Moving.On("n3").Members[0]
			return true
		})
		attempt := s.inBackground(func(t *loop.Task) error { return s.tryToGiveUp(t, 1, 0) })
		for ; attempt.Running(); s.wait(10 * time.Millisecond) {
			if target.Copy != 0 {
				held := s.n3.durable(target.Copy)
				s.expect(len(held) == 0 || held[0].From == 0, "the copy has only %v", held)
			}
		}
		s.expect(target.Copy != 0, "no write was lost")
		s.giveUp(1, 0)
		s.keptOfARemnant()
	})
}

func TestAMachineThatAnswersARestoreDoesNotCancelACopyWithFillers(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 3, replicas: 1}, func(s *scenario) {
		lost := s.loseTheMiddleOfASegment()
		s.restore(nil, s.n3)
		s.wait(15 * time.Second)
		number, rebuild := s.chain().Holding(lost).Number, s.chain().Rebuild
		release := s.hold(messages("quorum.fill", "", ""))
		s.inBackground(func(t *loop.Task) error { return s.tryToGiveUp(t, number, lost) })
		s.soon(time.Minute, "the copy has begun", func() bool { return s.chain().Segment(number).Salvager != nil })
		s.bringBack([]*machine{s.n3})
		s.soon(time.Minute, "the chain is rebuilt", func() bool { return s.chain().Rebuild != rebuild })
		s.wait(200 * time.Millisecond)
		release()
		s.awaitGoingOn()
		s.readsAllBut(lost)
		s.readKept(s.task, lost)
		s.over = true
	})
}

func TestARemnantKeepsTheBatchThatHasTheTrimPoint(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 3, replicas: 1}, func(s *scenario) {
		s.swapToOnly(s.n2)
		damaged := s.write(s.n1).position()
		w := s.newWriter(true)
		w.add(checker.Batch{Entries: 3}, 0)
		s.expect(w.flush(s.task, s.n1, forever), "the append has no answer")
		trim := s.tail - 2
		s.succeed(s.trim(s.task, s.n1, trim, forever))
		s.sealAndDamage(damaged, true)
		s.restore(nil)
		s.wait(15 * time.Second)
		s.giveUp(1, trim)
		for range 2 {
			s.awaitGoingOn()
			s.succeed(s.read(s.task, s.n1, gateway.Range{From: &trim}, forever, new(batch.Position)))
			s.restore(nil)
		}
		s.awaitGoingOn()
		s.expectSaved()
		s.over = true
	})
}

// The manifests are from before these appends, so only the copy's own commit point proves them.
func TestTheLastSegmentOfARestoredLogKeepsWhatCommittedBehindALostBatch(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 3, replicas: 1}, func(s *scenario) {
		s.swapToOnly(s.n2)
		victim := s.writeBatch()
		s.write(s.n1)
		s.write(s.n1)
		last := s.write(s.n1).position()
		s.damageAndRestore(s.n2, victim)
		s.giveUp(1, 1)
		s.awaitGoingOn()
		s.readsAllBut(1, last)
		s.expectSaved(last)
		s.readKept(s.task, 1)
		s.over = true
	})
}

func (s *scenario) damageAndRestore(m *machine, victims ...batch.Batch) {
	s.damage(m, victims...)
	s.restore(nil)
	s.wait(15 * time.Second)
}

// Only the lost description proved position 2 final, and nothing proves position 5.
func TestALastSegmentThatHasLostItsDescriptionKeepsTheRest(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"no backup", "a backup from before its first append"} {
		t.Run(kind, func(t *testing.T) {
			tell(t, setting{nodes: 3, replicas: 1}, func(s *scenario) {
				s.swapToOnly(s.n2)
				s.write(s.n1)
				s.write(s.n1)
				s.swapToOnly(s.n3)
				var backup *metastore.Backup
				unproven := []batch.Position{2, 5}
				if kind != "no backup" {
					backup, unproven = s.backUpMetadata(s.task), unproven[1:]
				}
				s.write(s.n1)
				s.wait(15 * time.Second)
				s.write(s.n1)
				s.write(s.n1)
				s.damage(s.n3, s.open().batches[0])
				s.restore(backup)
				s.wait(15 * time.Second)
				s.readRecovering(s.task)
				s.giveUp(2, 2)
				for range 2 {
					s.awaitGoingOn()
					s.readsAllBut(unproven...)
					s.expect(!s.chain().Provisional(s.chain().Segment(1)), "the segment before it is still provisional")
					s.restore(nil)
				}
				s.awaitGoingOn()
				s.expectSaved(unproven...)
				s.readKept(s.task, 2)
				s.over = true
			})
		})
	}
}

func TestASegmentBeforeAMissingOneKeepsWhatIsIntactBehindALostBatch(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 3, replicas: 1}, func(s *scenario) {
		s.swapToOnly(s.n2)
		victim := s.writeBatch()
		s.write(s.n1)
		unproven := s.write(s.n1).position()
		s.swapToOnly(s.n3)
		missing := s.write(s.n1).position()
		gone := slices.Clone(s.open().batches)
		s.swapToOnly(s.n1)
		s.write(s.n1)
		s.wait(15 * time.Second)
		s.damage(s.n3, gone...)
		s.damageAndRestore(s.n2, victim)

		// A copy with fillers would not have the batch that is unproven.
		err := s.tryToGiveUp(s.task, 1, 1)
		s.expect(err != nil && strings.Contains(err.Error(), "--from 3 --to 5"), "the first loss ends with %v", err)
		s.giveUp(2, unproven)
		s.giveUp(1, 1)
		s.awaitGoingOn()
		s.readsAllBut(1, unproven, missing)
		s.expectSaved(unproven)
		s.readKept(s.task, 1)
		s.over = true
	})
}

func TestALossThatIsAcceptedDuringARestoreOutlivesTheNext(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, replicas: 1}, func(s *scenario) {
		s.swapToOnly(s.n4)
		lost := s.write(s.n1).position()
		s.swapToOnly(s.n1)
		s.write(s.n1)
		s.wait(15 * time.Second)
		s.restore(nil, s.n4, s.n5)
		s.wait(15 * time.Second)
		s.giveUp(1, 0)
		s.restore(nil)
		s.awaitGoingOn()
		s.readsAllBut(0, lost)
		s.readKept(s.task, 0)
		s.over = true
	})
}

// The segment had been moved, so no description names the stripe that the returning machine has.
func TestWhatWasGivenUpDoesNotComeBackWithAStripe(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.swapTo("quorum")
		victim := s.writeBatch()
		for range 8 {
			s.write(s.n1)
		}
		striped := func() bool { return s.chain().Segment(1).Placement.Protocol == "striped" && s.chain().Segment(1).Whole }
		s.moveAll(s.n1, "striped")
		s.soon(time.Minute, "the segment is striped", striped)
		s.wait(15 * time.Second)
		old := s.chain().Segment(1).Placement
		holders := slices.Sorted(slices.Values(old.Children[1].Nodes()))
		away := s.machine(slices.DeleteFunc(slices.Clone(holders), func(name string) bool { return name == "n1" })[0])
		away.cutPower()
		away.lossy = true
		for _, name := range holders {
			if name != away.name {
				s.damage(s.machine(name), victim)
			}
		}
		s.wait(30 * time.Second)
		s.giveUp(1, 1)
		s.soon(time.Minute, "the segment is striped again", striped)
		s.wait(15 * time.Second)
		s.restore(nil)
		s.soon(rebuildLimit, "the log goes on", func() bool { return s.chain().Recovery == nil })
		now := s.chain().Segment(1).Placement
		s.expect(!slices.ContainsFunc(old.AllMembers(), now.Has), "the segment has an old copy again: %v", now)
		s.wait(5 * time.Second)
		s.readsAllBut(1)
		s.readKept(s.task, 1)
		s.over = true
	})
}

func TestNothingIsGivenUpUnsavedThatTheOperatorWasToldWouldBeSaved(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.swapTo("quorum", "n2", "n3", "n1")
		s.wait(15 * time.Second)
		mend := s.drop(func(m *message) bool { return strings.HasPrefix(m.method, "quorum.") && m.to == "n1" })
		unproven := s.write(s.n2).position()
		s.restore(nil, s.n2, s.n5)
		mend()
		s.wait(15 * time.Second)
		accept := func(giveUp *batch.Position, keep uint64) (repair.Loss, error) {
			return ask(s.task, s.n1, forever, func(t *loop.Task, n *node) (repair.Loss, error) {
				return n.engine.AcceptLossKeeping(t, engine.Ref{Name: s.name}, 1, giveUp, keep)
			})
		}
		shown, err := accept(nil, 0)
		s.expect(err == nil && shown.Saved == 1, "the dry run gives %+v and %v", shown, err)

		s.n3.kill()
		s.wait(5 * time.Second)
		_, err = accept(&shown.From, shown.Saved)
		s.expect(err != nil && strings.Contains(err.Error(), "only 0 entries"), "without n3 the command ends with %v", err)
		s.n3.start()
		s.wait(15 * time.Second)
		for range 2 {
			_, err = accept(&shown.From, shown.Saved)
			s.succeed(err)
		}
		s.expectSaved(unproven)
		s.readKept(s.task, unproven)
		s.over = true
	})
}

// Another seal may have ended the segment sooner, and given the last batch's position to another entry, on the machines that are gone.
func TestARemnantDoesNotEndWhereADroppedSuccessorSays(t *testing.T) {
	t.Parallel()
	for name, proven := range map[string]int{"no entry of it is proven": 0, "some are": 2} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{nodes: 5}, func(s *scenario) {
				s.swapTo("quorum", "n1", "n2", "n3")
				for range proven {
					s.write(s.n1)
				}
				first, unproven := slices.Clone(s.open().batches[0]), s.tail
				// One batch is on n2 alone, and the standby's seal finds it. So is the standby's begin.
				s.drop(func(m *message) bool { return m.method == "quorum.append" && m.to != "n2" })
				s.drop(messages("quorum.seal", "", "n3"))
				s.stallDisk(s.n1)
				ghost := s.send(s.n1)
				successor := s.audit.dossiers[s.chain().Successor.Placement.ID]
				s.n1.cutPower()
				s.n1.start()
				s.soon(5*time.Second, "n2 has the begin", func() bool { return len(s.n2.durable(successor.placement.On("n2").Members[0].Copy)) > 0 })
				s.expect(successor.committed == 0 && successor.segment.Start == unproven+1, "the begin is at %d", successor.segment.Start)
				ghost.task.Cancel()

				s.damage(s.n2, first)
				s.restore(nil, s.n1, s.n3)
				s.n1.powered, s.n3.powered = true, true
				s.heal()
				s.wait(15 * time.Second)
				s.expect(s.chain().Segment(1).Unplaced(), "the segment's description was found")
				s.client.acceptLoss(s.task)
				s.awaitGoingOn()
				s.n1, s.tail = s.n2, unproven+1 // The reads go to n2.
				s.readsAllBut(0, unproven)      // Only the lost description proved position 0.
				saved := bytes.Join(slices.Collect(maps.Values(s.unproven)), nil)
				s.expect(bytes.Contains(saved, fmt.Appendf(nil, `{"segment":1,"position":%d,`, unproven)), "position %d is not among those saved: %s", unproven, saved)
				s.readKept(s.task, 0)
				s.over = true
			})
		})
	}
}

func TestTheHolesOfAnOpenSegmentAreFilledThoughItIsRevisedMeanwhile(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 3, replicas: 1}, func(s *scenario) {
		s.swapToOnly(s.n2)
		victim := s.writeBatch()
		s.write(s.n1)
		last := s.write(s.n1).position()
		s.damageAndRestore(s.n2, victim)
		command := s.task.Go(func(t *loop.Task) { s.succeed(s.tryToGiveUp(t, 1, 1)) })
		s.soon(time.Minute, "the segment is sealed", s.hasOpened(2))
		s.wait(50 * time.Millisecond) // The command has taken the sealed segment, and tries for longer than this to read the lost batch.
		_, err := askLog(s.task, s.client, s.n3, forever, func(t *loop.Task, _ *node, log *virtuallog.Log) (any, error) {
			return nil, log.Update(t, func(c *chain.Chain) (*chain.Change, error) {
				return c.Revise([]*chain.Segment{c.Segment(1).Revised(func(*chain.Segment) {})}), nil
			})
		})
		s.succeed(err)
		s.expect(command.Running() && s.chain().Segment(1).Salvager == nil, "the revision came too late")
		s.soon(time.Minute, "the command has ended", func() bool { return !command.Running() })
		s.expect(s.chain().Segment(1).Holes.Batches == 1, "the command has succeeded, and the hole is not filled")
		s.readsAllBut(1, last)
		s.readKept(s.task, 1)
		s.over = true
	})
}
