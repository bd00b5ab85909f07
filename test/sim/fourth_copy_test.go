package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// These scenarios are for the fourth copy, on five nodes. n1 to n3 are the replicas, and of the
// other two one is the holder and one a listener.

var fiveFast = setting{nodes: 5, commit: api.CommitFast}

// awaitHolder uses the log until its open segment has a holder, and returns that and the listener.
func (s *scenario) awaitHolder() (holder, listener *machine) {
	s.wait(2 * time.Second)
	s.succeed(s.swap(s.task, s.n1, chain.SwapRequest{Nodes: []string{"n1", "n2", "n3"}, Pin: new(true)}, forever))
	s.write(s.n1)
	s.wait(time.Second)
	h := s.chain().Open().Placement.Holder
	if s.expect(h != nil, "the segment has no holder"); h.Node == "n4" {
		return s.n4, s.n5
	}
	return s.n5, s.n4
}

// loseLastWrite commits two appends of which no witness hears. Then some machines lose power, and some of those both appends.
// Their members of the etcd protocol lose nothing, since that has no fourth copy.
func (s *scenario) loseLastWrite(cut, older []*machine) (last sending, open uint64) {
	mend, earlier := s.silenceWitnesses(), map[*machine]dataDir{}
	for _, m := range older {
		earlier[m] = m.backUp()
	}
	s.write(s.n1)
	last, open = s.write(s.n1), s.chain().Open().Number
	for _, m := range cut {
		m.cutPower()
	}
	for _, m := range older {
		dir := earlier[m]
		dir.etcd = m.etcd
		m.restore(dir)
	}
	mend()
	return last, open
}

func (s *scenario) startAllBut(absent ...*machine) {
	for _, m := range s.machines {
		if !slices.Contains(absent, m) {
			m.start()
		}
	}
}

func (s *scenario) goesOnBeyond(last sending, open uint64) {
	s.soon(20*time.Second, "the log goes on", s.hasOpened(open+1))
	s.expect(s.chain().Segment(open).End.Position > last.position(), "the entry was cut off")
	s.expect(s.retry(last, s.machine(s.chain().Open().Sequencer)).Value == uint64(last.position()), "the entry has moved")
}

func (s *scenario) staysOpen(open uint64) {
	s.wait(8 * time.Second)
	s.expect(s.chain().Open().Number == open, "the segment was ended at %d, without the copies that had its last entry", s.chain().Open().Start)
}

func without(machines []*machine, i int) []*machine {
	return slices.Delete(slices.Clone(machines), i, i+1)
}

// All lose power. One copy stays off and two go back, so the entry is on a single disk, which may be the holder's.
func TestAnyOneOfFourCopiesKeepsAnEntry(t *testing.T) {
	t.Parallel()
	for absent := range 4 {
		for intact := range 3 {
			t.Run(fmt.Sprint(absent, intact), func(t *testing.T) {
				tell(t, fiveFast, func(s *scenario) {
					holder, _ := s.awaitHolder()
					copies := []*machine{s.n1, s.n2, s.n3, holder}
					last, open := s.loseLastWrite(s.machines, without(without(copies, absent), intact))
					s.startAllBut(copies[absent])
					s.goesOnBeyond(last, open)
				})
			})
		}
	}
}

func TestTheHolderGivesBackAnEntryThatEveryReplicaHasLost(t *testing.T) {
	t.Parallel()
	tell(t, fiveFast, func(s *scenario) {
		holder, _ := s.awaitHolder()
		last, open := s.loseLastWrite(s.machines, s.machines[:3])
		s.startAllBut()
		s.goesOnBeyond(last, open)
		holder.cutPower()
		s.readAll(s.n2)
	})
}

// Two replicas have gone back and the third is off. They could be vouched for, so only the count of copies stops the seal.
func TestTwoCopiesDoNotEndASegment(t *testing.T) {
	t.Parallel()
	t.Run("the holder misses the seal", func(t *testing.T) {
		tell(t, fiveFast, func(s *scenario) {
			s.awaitHolder()
			last, open := s.loseLastWrite(s.machines, s.machines[1:3])
			hear := s.drop(messages("quorum.sealholder", "", ""))
			s.drop(func(m *message) bool { return m.method == "quorum.seal" && m.from > "n3" }) // The holder would hear its own.
			s.startAllBut(s.n1)
			s.staysOpen(open)
			hear()
			s.goesOnBeyond(last, open)
		})
	})
	t.Run("the holder has lost its ring", func(t *testing.T) {
		tell(t, fiveFast, func(s *scenario) {
			holder, _ := s.awaitHolder()
			last, open := s.loseLastWrite(s.machines, s.machines[1:3])
			holder.ring, holder.lossy = memfs.New(), true
			s.startAllBut(s.n1)
			s.staysOpen(open)
			s.n1.start()
			s.goesOnBeyond(last, open)
		})
	})
}

// With intact disks, that wait ends on an operator's word.
func TestAnOperatorCanVouchForAReplicaWhenTwoCopiesAreGone(t *testing.T) {
	t.Parallel()
	tell(t, fiveFast, func(s *scenario) {
		holder, _ := s.awaitHolder()
		last, open := s.loseLastWrite(s.machines, nil)
		holder.ring, holder.lossy = memfs.New(), true
		s.startAllBut(s.n1)
		s.waitsForTheOperator(s.n2, "the log goes on", s.hasOpened(open+1))
		s.goesOnBeyond(last, open)
	})
}

// Three copies go back and the fourth is off. Only the listener knows of the entry.
func TestAListenerExposesThreeOlderDisks(t *testing.T) {
	t.Parallel()
	for absent := range 4 {
		t.Run(fmt.Sprint(absent), func(t *testing.T) {
			tell(t, fiveFast, func(s *scenario) {
				holder, _ := s.awaitHolder()
				copies := []*machine{s.n1, s.n2, s.n3, holder}
				_, open := s.loseLastWrite(copies, without(copies, absent))
				s.startAllBut(copies[absent])
				s.staysOpen(open)
				s.record.GaveUp(0)
				s.over = true
			})
		})
	}
}

// The power goes under load, when each disk has got to another batch.
func TestAnyFourNodesResumeAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for off := range 5 {
		for _, spared := range []bool{false, true} {
			t.Run(fmt.Sprint(off, spared), func(t *testing.T) {
				tell(t, fiveFast, func(s *scenario) {
					_, listener := s.awaitHolder()
					last, open := s.write(s.n1), s.chain().Open().Number
					for range 12 {
						s.start(s.n1)
						s.wait(400 * time.Microsecond)
					}
					for i, m := range s.machines {
						if m != listener || !spared || i == off {
							m.cutPower()
						}
					}
					s.startAllBut(s.machines[off])
					s.goesOnBeyond(last, open)
				})
			})
		}
	}
}

// A standby's successor may wait for so long that its holder is no more. It has no begin, and so needs none.
func TestASuccessorWithoutABeginIsEndedWithoutItsHolder(t *testing.T) {
	t.Parallel()
	tell(t, fiveFast, func(s *scenario) {
		s.awaitHolder()
		next := s.chain().Successor.Placement
		standby := s.machine(next.Holder.Node)
		s.drop(messages("quorum.sealholder", "", standby.name))
		for _, m := range s.machines {
			m.cutPower()
		}
		s.startAllBut(s.n1)
		s.wait(2 * time.Second)
		tail, err := ask(s.task, s.n2, forever, func(t *loop.Task, n *node) (uint64, error) {
			quorum, _ := n.engine.Logs.Protocols.Loglet("quorum")
			tail, err := quorum.Seal(t, next)
			return uint64(tail), err
		})
		s.expect(tail == 0 && err == nil, "the seal found %d: %v", tail, err)
	})
}

// The replicas acknowledge a batch and lose it, and the segment is sealed without it. Only then does the batch reach the holder.
func TestASealedHolderCompletesNoCommit(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		tell(t, fiveFast, func(s *scenario) {
			holder, listener := s.awaitHolder()
			open, second, third := s.chain().Open().Number, s.n2.backUp(), s.n3.backUp()
			mend, arrive := s.silenceWitnesses(), s.hold(messages("quorum.hold", "", ""))
			s.drop(messages("quorum.notice", "", ""))
			sent := false
			s.at(messages("quorum.append", "n1", "n3"), func() bool { sent = true; return false })
			for s.start(s.n1); !sent; {
				s.wait(10 * time.Microsecond)
			}
			s.wait(100 * time.Microsecond)
			resume := s.pause(s.n1)
			inform := s.hold(func(m *message) bool {
				return m.to == "n1" && m.method != "quorum.append.reply" && m.method != "quorum.hold.reply"
			})
			s.wait(20 * time.Millisecond)
			s.n2.cutPower()
			s.n3.cutPower()
			s.n2.restore(second)
			s.n3.restore(third)
			mend()
			s.startAllBut()
			s.soon(4*time.Second, "the log goes on", s.hasOpened(open+1))
			if restarts {
				holder.cutPower()
				holder.start()
				s.wait(100 * time.Millisecond)
			}
			arrive()
			s.wait(50 * time.Millisecond)
			resume() // The auditor would see a commit beyond the seal's tail.
			s.wait(50 * time.Millisecond)
			inform()
			s.write(listener)
		})
	}
}

func TestTheBeginWaitsForTheWitnesses(t *testing.T) {
	t.Parallel()
	onEveryLayout(t, func(s *scenario, _ chain.Layout) {
		before := len(s.audit.proposals)
		s.drop(messages("vouch.keep", "", ""))
		s.inBackground(func(t *loop.Task) error { return s.swap(t, s.n1, chain.SwapRequest{}, time.Second) })
		s.wait(500 * time.Millisecond)
		begun := slices.DeleteFunc(slices.Clone(s.audit.proposals[before:]), func(d *dossier) bool { return len(d.batches) == 0 })
		s.expect(len(begun) > 0 && begun[0].committed+begun[0].held == 0, "no begin was sent, or one committed that no witness had heard of")
	})
}

// fillRing has a machine hold batches of a made-up copy, until its ring refuses even the smallest.
func (s *scenario) fillRing(m *machine) {
	s.soon(3*time.Second, "the ring is empty", func() bool { return m.holds() == 0 })
	for offset, size := loglet.Offset(0), 16<<10; size > 0; offset++ {
		_, err := ask(s.task, m, forever, func(t *loop.Task, n *node) (any, error) {
			n.engine.Repairer.Holder = nil // It would have that copy forgotten.
			return nil, t.Wait(func(done func(error)) { n.replica.Ring.Hold(1, offset, [][]byte{make([]byte, size)}, nil, 0, done) })
		})
		if err != nil {
			size /= 128
		}
	}
}

func (m *machine) holds() int64 { return m.node.replica.Ring.Usage().Live }

func TestAHolderForgetsABatchOnlyOnceThreeWitnessesCoverIt(t *testing.T) {
	t.Parallel()
	for name, unheard := range map[string]func(*message) bool{
		"two witnesses": func(m *message) bool { return m.to > "n3" },
		"one replica":   func(m *message) bool { return m.from != "n1" },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, fiveFast, func(s *scenario) {
				holder, _ := s.awaitHolder()
				s.expect(holder.holds() == 0, "the holder of an idle log has %d bytes", holder.holds())
				mend := s.drop(func(m *message) bool { return m.method == "vouch.keep" && unheard(m) })
				s.write(s.n1)
				held := holder.holds()
				s.wait(time.Second)
				s.write(s.n1)
				s.wait(6 * time.Second)
				s.expect(held > 0 && holder.holds() > held, "the holder had %d bytes, and has %d", held, holder.holds())
				mend()
				s.soon(6*time.Second, "the holder has forgotten", func() bool { return holder.holds() == 0 })
			})
		})
	}
}

// The news that a batch is covered rides on the appends.
func TestCoveringALogInUseTakesNoMessages(t *testing.T) {
	t.Parallel()
	tell(t, fiveFast, func(s *scenario) {
		holder, _ := s.awaitHolder()
		s.write(s.n1)
		one, asked := holder.holds(), 0
		s.keepInUse()
		s.drop(func(m *message) bool {
			if m.method == "quorum.cover" || m.method == "quorum.forget" {
				asked++
			}
			return false
		})
		s.keepInUse()
		s.expect(asked == 0 && holder.holds() < 12*one, "it took %d messages, and the holder has %d batches of 50", asked, holder.holds()/one)
	})
}

// Nothing tells the holder what is covered.
func TestAHolderAndAListenerForgetASegmentThatHasEnded(t *testing.T) {
	t.Parallel()
	tell(t, fiveFast, func(s *scenario) {
		holder, listener := s.awaitHolder()
		s.drop(messages("quorum.forget", "", ""))
		s.write(s.n1)
		s.wait(11 * time.Second)
		s.expect(holder.holds() > 0 && len(listener.node.replica.Remembered()) == 3, "the open segment has been forgotten")
		s.swapTo(centralName)
		s.expect(s.chain().Segment(s.chain().Open().Number-1).Placement.Holder == nil, "a sealed segment names its holder")
		s.soon(11*time.Second, "the segment is forgotten", func() bool {
			return len(holder.node.replica.Remembered())+len(listener.node.replica.Remembered()) == 0
		})
	})
}

// After the first, appends take no longer than under the witnessed rule, and no handover is needed for that.
func TestAHolderThatFailsCostsWhatTheWitnessesDo(t *testing.T) {
	t.Parallel()
	var witnessed float64
	tell(t, setting{nodes: 5, timed: true, commit: api.CommitWitnessed}, func(s *scenario) {
		s.slowFsyncs()
		s.steadyLatency(20*slowFsync, slowFsync/4)
		_, worst := s.steadyLatency(30*slowFsync, 6*slowFsync)
		witnessed = max(witnessed, worst)
	})
	for name, fail := range map[string]func(*scenario, *machine){
		"late": func(s *scenario, m *machine) { s.hold(messages("quorum.hold", "", m.name)) },
		"dead": func(_ *scenario, m *machine) { m.cutPower() },
		"restarted": func(_ *scenario, m *machine) {
			m.kill()
			m.start()
		},
		"refusing": func(s *scenario, m *machine) { s.fillRing(m) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{nodes: 5, timed: true, commit: api.CommitFast}, func(s *scenario) {
				holder, _ := s.awaitHolder()
				s.slowFsyncs()
				s.steadyLatency(20*slowFsync, slowFsync/4)
				s.drop(messages("quorum.prepare", "", "")) // Nothing replaces it.
				fail(s, holder)
				s.write(s.n1)
				median, _ := s.steadyLatency(30*slowFsync, 6*slowFsync)
				s.expect(2 < median && median < witnessed+0.3, "an append took %.1f fsyncs, and under the witnessed rule %.1f", median, witnessed)
			})
		})
	}
}

func TestAHandoverReplacesAHolderThatIsLostSlowOrRetiring(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*scenario, *machine){
		"dead": func(_ *scenario, m *machine) { m.cutPower() },
		"slow": func(s *scenario, m *machine) { s.mending(m.slowDisk(15 * time.Millisecond)) },
		"retiring": func(s *scenario, m *machine) {
			m.leaving = true
			_, err := ask(s.task, s.n1, forever, func(t *loop.Task, n *node) (any, error) { return nil, n.engine.Repairer.Retire(t, m.name) })
			s.succeed(err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{nodes: 6, busy: true, commit: api.CommitFast}, func(s *scenario) {
				s.awaitHolder()
				holder := s.machine(s.chain().Open().Placement.Holder.Node)
				fail(s, holder)
				s.keepInUse()
				h := s.chain().Open().Placement.Holder
				s.expect(h != nil && h.Node != holder.name, "the holder was %s, and is %+v", holder.name, h)
			})
		})
	}
}

func TestASegmentWithoutAHolderGetsOneWhenItsLogIsUsed(t *testing.T) {
	t.Parallel()
	tell(t, fiveFast, func(s *scenario) {
		s.awaitHolder()
		s.n4.kill()
		s.n5.kill()
		s.soon(3*time.Second, "the segment has no holder", func() bool { return s.chain().Open().Placement.Holder == nil })
		s.keepInUse()
		s.wait(10 * time.Second)
		open := s.chain().Open().Number
		s.startAllBut()
		s.wait(5 * time.Second)
		s.expect(s.chain().Open().Number == open, "an idle log was handed over")
		s.keepInUse()
		s.expect(s.chain().Open().Number == open+1 && s.chain().Open().Placement.Holder != nil, "the log has %+v", s.chain().Open())
	})
}

// Two replicas are wiped and the third has gone back, so no seal can decide. The last two entries are only in the ring,
// whose commit point proves the first. The other is saved for the operator, as the standby might have taken over there.
func TestAnAcceptedLossKeepsWhatOnlyTheHolderHas(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, commit: api.CommitFast, upkeep: quickRepair}, func(s *scenario) {
		holder, _ := s.awaitHolder()
		s.drop(messages("quorum.forget", "", ""))
		last, open := s.loseLastWrite(s.machines, s.machines[2:3])
		s.n1.wipe()
		s.n2.wipe()
		s.startAllBut()
		s.staysOpen(open)
		s.acceptLoss(holder, new(batch.Position))
		s.record.GaveUp(0)
		s.soon(20*time.Second, "the segment is whole", func() bool { return s.chain().Segment(open).Whole })
		s.expect(s.chain().Segment(open).End.Position == last.position(), "the segment ends at %v", s.chain().Segment(open).End)
	})
}

func TestAHolderIsNotFedWhatItHolds(t *testing.T) {
	t.Parallel()
	tell(t, fiveFast, func(s *scenario) {
		holder, listener := s.awaitHolder()
		sent := map[string]int{}
		for _, m := range []*machine{holder, listener} {
			defer s.follow(m).task.Cancel()
		}
		s.keepInUse()
		s.drop(func(m *message) bool {
			if m.method == "quorum.feed" {
				sent[m.to]++
			} else if strings.HasSuffix(m.method, "read") {
				sent[m.from]++
			}
			return false
		})
		s.keepInUse()
		s.expect(sent[holder.name] == 0 && sent[listener.name] > 40, "the followers' nodes were sent %v", sent)
	})
}

// A node of the last release would seal without the holder, or take a placement for one of its own fast rule.
func TestNoBatchSkipsTheWitnessesBeforeAnUpgradeIsConfirmed(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		tell(t, setting{nodes: 5, replicas: replicas, version: version.V4, commit: api.CommitFast}, func(s *scenario) {
			s.keepInUse()
			c := s.chain()
			s.expect(!c.Layout.FastCommit && !c.Open().Placement.FastCommit && c.Open().Placement.Holder == nil, "the log has %+v", c.Open())
			_, err := ask(s.task, s.n2, forever, func(t *loop.Task, n *node) (any, error) { return nil, n.engine.ConfirmUpgrade(t) })
			s.succeed(err)
			s.keepInUse()
			s.expect(s.chain().Open().Placement.CommitsFast() && s.chain().Open().Number == c.Open().Number+1, "the log has %+v", s.chain().Open())
		})
	}
}
