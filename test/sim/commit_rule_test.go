package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// These scenarios are for the fast commit rule, under which a disk that is vouched for may lack a committed batch.

// silenceWitnesses keeps every node from hearing any further count.
func (s *scenario) silenceWitnesses() (mend func()) {
	return s.drop(func(m *message) bool { return m.method == "vouch.keep" || m.method == "vouch.ask" })
}

// onEveryLayout tells a story on five nodes, of each kind of segment that has the rule. n1 is the sequencer, and n2 holds every batch.
func onEveryLayout(t *testing.T, story func(s *scenario, layout chain.Layout)) {
	for _, layout := range []chain.Layout{{Protocol: "quorum", Replicas: 3}, {Protocol: "quorum", Replicas: 5}, {Protocol: "striped", Replicas: 3, Stripes: 2}} {
		t.Run(fmt.Sprint(layout.Protocol, layout.Replicas), func(t *testing.T) {
			tell(t, setting{nodes: 5, commit: api.CommitFast}, func(s *scenario) {
				s.swapToLayout(layout)
				s.write(s.n1) // Each stripe's first batch waits for the witnesses.
				s.wait(2 * time.Second)
				story(s, layout)
			})
		})
	}
}

func (s *scenario) swapToLayout(layout chain.Layout) {
	nodes := []string{"n1", "n2", "n3", "n4", "n5"}[:layout.Replicas]
	s.succeed(s.swap(s.task, s.n1, chain.SwapRequest{Layout: layout, Nodes: nodes, Pin: new(true)}, forever))
}

func TestAnEntryThatNoWitnessHeardOfSurvivesAPowerCutWithOneOlderDiskAndOneMachineGone(t *testing.T) {
	t.Parallel()
	onEveryLayout(t, func(s *scenario, _ chain.Layout) {
		mend, earlier, open := s.silenceWitnesses(), s.n2.backUp(), s.chain().Open().Number
		s.write(s.n1)
		last := s.write(s.n1)
		for _, m := range s.machines {
			m.cutPower()
		}
		s.n2.restore(earlier)
		mend()
		for _, m := range s.machines[1:] {
			m.start()
		}
		s.soon(20*time.Second, "the log goes on without n1", s.hasOpened(open+1))
		s.expect(s.chain().Open().Start > last.position(), "the entry was cut off")
		s.keepsEntryOnceAllAreBack(last)
	})
}

// n2 forgets the whole segment, of which the witnesses have heard only the first batches. They refute it, so the log may wait for n1.
func TestASegmentThatAnOlderDiskLacksSurvivesASecondHandover(t *testing.T) {
	t.Parallel()
	onEveryLayout(t, func(s *scenario, layout chain.Layout) {
		earlier := s.n2.backUp()
		s.swapToLayout(layout)
		s.write(s.n1)
		mend := s.silenceWitnesses()
		last := s.write(s.n1)
		s.n1.cutPower()
		s.n2.cutPower()
		s.n2.restore(earlier)
		mend()
		s.n2.start()
		s.keepsEntryOnceAllAreBack(last)
	})
}

// The store is lost too, with n1. Of three replicas, only n3 has the last entry.
func TestARestoreWithoutOneMachineFindsAnEntryThatAVouchedDiskLacks(t *testing.T) {
	t.Parallel()
	onEveryLayout(t, func(s *scenario, layout chain.Layout) {
		s.wait(17 * time.Second)
		s.swapToLayout(layout)
		s.write(s.n1)
		s.wait(time.Second)
		mend, earlier := s.silenceWitnesses(), s.n2.backUp()
		s.write(s.n1)
		for _, m := range s.machines {
			m.cutPower()
		}
		s.n2.restore(earlier)
		mend()
		s.restoreWithout(s.n1)
		s.bringBack(s.machines)
	})
}

// Whether the others were down from the start, have died or are only late, a bare majority must not commit.
func TestABareMajorityWaitsForItsWitnesses(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*scenario, *machine){
		"late": func(s *scenario, m *machine) { s.drop(messages("quorum.append", "", m.name)) },
		"dead": func(_ *scenario, m *machine) { m.cutPower() },
		"down from the start": func(s *scenario, m *machine) {
			s.pause(m)
			s.wait(3 * time.Second)
		},
	} {
		for _, replicas := range []int{3, 5} {
			t.Run(fmt.Sprint(name, " of ", replicas), func(t *testing.T) {
				tell(t, setting{nodes: 5, replicas: replicas, commit: api.CommitFast}, func(s *scenario) {
					s.drop(messages("quorum.prepare", "", "n4")) // No spare takes the lost one's place.
					s.drop(messages("quorum.prepare", "", "n5"))
					s.drop(messages("quorum.append", "", "n4"))
					if replicas == 3 {
						s.drop(messages("quorum.append", "", "n5"))
						lose(s, s.n3)
					} else {
						lose(s, s.n5)
					}
					s.drop(messages("vouch.keep", "", ""))
					a := s.send(s.n1)
					s.wait(time.Second)
					s.expect(!a.answered(), "an append was acknowledged that only a majority had, and no witness had heard of")
				})
			})
		}
	}
}

// n1's own acknowledgement is firm, and n2's is not.
func TestOneFirmAcknowledgementBesideABareOneCommitsNothing(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, commit: api.CommitFast}, func(s *scenario) {
		s.drop(func(m *message) bool { return m.method == "quorum.append" && m.to != "n1" && m.to != "n2" })
		s.drop(messages("vouch.keep", "n2", ""))
		a := s.send(s.n1)
		s.wait(time.Second)
		s.expect(!a.answered(), "an append was acknowledged whose loss from n2 nobody would notice")
	})
}

// With n3 late, the request for a firm acknowledgement overtakes the batch. A count from before the sync would pass a disk that lacks the batch.
func TestWitnessesAreToldOfACountFromAfterTheSync(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, commit: api.CommitFast}, func(s *scenario) {
		s.drop(func(m *message) bool { return m.method == "quorum.append" && m.to != "n1" && m.to != "n2" })
		s.write(s.n1)
		arrive := s.hold(messages("quorum.append", "", "n2"))
		a := s.send(s.n1)
		s.wait(50 * time.Millisecond)
		s.drop(messages("vouch.keep", "n2", ""))
		arrive()
		s.wait(time.Second)
		s.expect(!a.answered(), "an append was acknowledged whose loss from n2 nobody would notice")
	})
}

func TestALogWithOneReplicaWaitsForItsWitnesses(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, replicas: 1, commit: api.CommitFast}, func(s *scenario) {
		mend := s.drop(messages("vouch.keep", "", ""))
		a := s.send(s.n1)
		s.wait(time.Second)
		s.expect(!a.answered(), "an append was acknowledged that only one disk knew of")
		mend()
		s.awaitAnswer(a)
	})
}

// Two disks lose their last writes together, and the third replica is gone. Only the witnessed rule has told anyone of those writes.
func TestTheWitnessedRuleNoticesTwoDisksThatLoseTheirLastWrites(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, commit: api.CommitWitnessed}, func(s *scenario) {
		s.wait(2 * time.Second)
		second, third := s.n2.backUp(), s.n3.backUp()
		last := s.write(s.n1)
		for _, m := range s.machines[:3] {
			m.cutPower()
		}
		s.n2.restore(second)
		s.n3.restore(third)
		s.n2.start()
		s.n3.start()
		s.wait(8 * time.Second)
		open := s.chain().Open()
		s.expect(open.Number == 0, "n2 and n3 have ended the segment at %d, and %d was acknowledged", open.Start, last.position())
		s.record.GaveUp(0) // Too few disks are left for the log to go on by itself.
		s.over = true
	})
}

func TestALogKeepsItsCommitRuleUntilASwapNamesAnother(t *testing.T) {
	t.Parallel()
	for rule, other := range map[string]string{api.CommitFast: api.CommitWitnessed, api.CommitWitnessed: api.CommitFast} {
		tell(t, setting{nodes: 5, commit: rule}, func(s *scenario) {
			has := func(want, when string) {
				c := s.chain()
				p := c.Open().Placement
				if len(p.Children) > 0 {
					p = p.Children[len(p.Children)-1]
				}
				s.expect(c.Layout.CommitRule(version.Newest) == want && p.CommitsFast() == (want == api.CommitFast), "%s the log has %+v and %+v", when, c.Layout, p)
			}
			has(rule, "at first")
			s.n1.cutPower()
			s.awaitSegment(1)
			has(rule, "after a failover")
			s.n1.start()
			s.wait(3 * time.Second)
			s.swapTo("striped")
			has(rule, "after a swap that names no rule")
			s.succeed(s.swap(s.task, s.n2, chain.SwapRequest{Commit: other}, forever))
			has(other, "after a swap to the other rule")
		})
	}
}

// steadyLatency appends through n1 for a while, and returns the median and the worst latency in slow fsyncs.
func (s *scenario) steadyLatency(length, gap time.Duration) (median, worst float64) {
	var waits []float64
	sent := 0
	for end := s.now + length; s.now < end; s.wait(gap) {
		sent++
		s.task.Go(func(t *loop.Task) {
			began, a := s.now, s.start(s.n1)
			for !a.answered() {
				t.Sleep(slowFsync / 20)
			}
			waits = append(waits, float64(s.now-began)/float64(slowFsync))
		})
	}
	s.soon(5*time.Second, "every append has its answer", func() bool { return len(waits) == sent })
	slices.Sort(waits)
	return waits[len(waits)/2], waits[len(waits)-1]
}

func TestACalmAppendWaitsForOneFsyncAndNoWitness(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		tell(t, setting{nodes: 5, replicas: replicas, timed: true, commit: api.CommitFast}, func(s *scenario) {
			s.slowFsyncs()
			s.steadyLatency(20*slowFsync, slowFsync/4) // The appender learns how slow the disks have become.
			asked, kept := 0, 0
			s.drop(func(m *message) bool {
				if m.method == "quorum.firm" {
					asked++
				} else if m.method == "vouch.keep" && m.from == "n2" && m.to == "n4" {
					kept++
				}
				return false
			})
			_, lone := s.steadyLatency(2*time.Second, 3*slowFsync)
			_, steady := s.steadyLatency(2*time.Second, slowFsync/4)
			s.expect(lone < 1.3 && steady < 2.3, "a lone append took %.1f fsyncs, and one of a stream %.1f", lone, steady)
			s.expect(asked == 0 && kept <= 18, "witnesses were asked for %d times, and one was told %d counts in 4 s", asked, kept)
		})
	}
}

// Only the first append waits to see whether the follower is late. The rest cost what they do under the witnessed rule, until it is back.
func TestALateFollowerCostsThePatienceOnce(t *testing.T) {
	t.Parallel()
	later := map[string]float64{}
	for _, rule := range []string{api.CommitWitnessed, api.CommitFast} {
		tell(t, setting{nodes: 5, timed: true, commit: rule}, func(s *scenario) {
			s.slowFsyncs()
			s.steadyLatency(20*slowFsync, slowFsync/4)
			s.drop(messages("quorum.prepare", "", "")) // Nothing replaces it.
			arrive := s.hold(messages("quorum.append", "", "n3"))
			s.write(s.n1)
			median, _ := s.steadyLatency(30*slowFsync, 6*slowFsync)
			later[rule] = max(later[rule], median)
			arrive()
			s.steadyLatency(4*slowFsync, 2*slowFsync)
			_, back := s.steadyLatency(10*slowFsync, 3*slowFsync)
			s.expect(back < 1.3 || rule == api.CommitWitnessed, "with the follower back an append took %.1f fsyncs", back)
		})
	}
	if later[api.CommitFast] > later[api.CommitWitnessed]+0.3 {
		t.Errorf("beside a late follower, appends took so many fsyncs: %v", later)
	}
}
