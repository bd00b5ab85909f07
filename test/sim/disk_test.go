package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/loglet"
)

// bookkeeper#2908, and Kafka's KIP-966.
func TestAReplicaThatLostAnEntryCannotCutItOff(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(m *machine, earlier dataDir){
		"an empty disk":  func(m *machine, _ dataDir) { m.wipe() },
		"an older disk":  (*machine).restore,
		"a damaged disk": func(m *machine, _ dataDir) { m.corrupt(1) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{}, func(s *scenario) {
				mend := s.drop(across("n3"))
				earlier := s.n2.backUp()
				s.write(s.n1) // It is on n1 and n2.
				s.wait(2 * time.Second)
				s.n1.cutPower()
				s.n2.cutPower()
				harm(s.n2, earlier)
				s.n2.start()
				s.n3.kill() // A restart must not make it forget that it lost sight of them.
				s.n3.start()
				mend()

				s.wait(5 * time.Second)
				s.expect(s.chain().Open().Number == 0, "n2 and n3 decided the tail without n1")
				s.n1.start()
				s.onCall = name != "an older disk"
				s.awaitSegment(1)
			})
		})
	}
}

// No later write and no sidecar proves that the entry was synced, and the disk is vouched for.
func TestDamageToTheLastWriteBeforeAPowerCutCannotCutItOff(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.drop(messages("quorum.append", "n1", "n3"))
		last := s.write(s.n1)
		for _, m := range s.machines {
			m.cutPower()
		}
		s.n2.corrupt(1)
		s.n2.start()
		s.n3.start()

		s.wait(5 * time.Second)
		s.expect(s.chain().Open().Number == 0, "n2 and n3 decided the tail without n1")
		s.heal()
		s.n1.start()
		s.waitsForTheOperator(s.n3, "the log has been handed over", s.hasOpened(1))
		s.expect(s.retry(last, s.n3).Value == 1, "the last entry was lost")
	})
}

func TestAnOlderDiskIsRefutedByAWitnessThatLacksTheEntry(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.drop(messages("quorum.append", "n1", "n3"))
		earlier := s.n2.backUp()
		s.write(s.n1)
		s.wait(2 * vouch.Tick)
		for _, m := range s.machines {
			m.cutPower()
		}
		s.n2.restore(earlier)
		s.n2.start()
		s.n3.start()

		s.wait(5 * time.Second)
		s.expect(s.result.Reached[Refuted] == 1 && s.chain().Open().Number == 0, "n2 and n3 decided the tail without n1")
	})
}

// writeAfterARest has an idle n2 acknowledge an entry that n3 lacks, and returns its disk as it was before.
// Each phase puts the write at another point between the counts of nodes that rest.
func (s *scenario) writeAfterARest(phase int) (earlier dataDir) {
	s.wait(time.Second + time.Duration(phase)*vouch.Tick/2)
	s.drop(messages("quorum.append", "n1", "n3"))
	earlier = s.n2.backUp()
	s.write(s.n1)
	return earlier
}

func TestADiskThatLosesItsFirstWriteAfterARestIsRefuted(t *testing.T) {
	t.Parallel()
	for phase := range 8 {
		tell(t, setting{}, func(s *scenario) {
			earlier := s.writeAfterARest(phase)
			s.wait(10 * time.Millisecond)
			s.n1.cutPower()
			s.n2.cutPower()
			s.n2.restore(earlier)
			s.n2.start()
			s.soon(time.Second, "n2 is refuted", func() bool { return s.result.Reached[Refuted] == 1 })
		})
	}
}

func TestAnIdleWitnessKeepsWhatItHeardThroughAPowerCut(t *testing.T) {
	t.Parallel()
	for phase := range 8 {
		tell(t, setting{}, func(s *scenario) {
			earlier := s.writeAfterARest(phase)
			s.wait(vouch.Tick / 4)
			for _, m := range s.machines {
				m.cutPower()
			}
			s.n2.restore(earlier)
			s.n2.start()
			s.n3.start()
			s.soon(time.Second, "n2 is refuted", func() bool { return s.result.Reached[Refuted] == 1 })
		})
	}
}

// Jepsen on NATS 2.12.1, and Kafka's KIP-101: no hint on any disk says that the last entry is committed.
// Without witnesses the two that return hold the same bytes as if one had been down and the other had gone back.
func TestAllLosePowerAndOneNeverReturns(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 4, 5} {
		tell(t, setting{nodes: nodes}, func(s *scenario) {
			s.drop(messages("quorum.append", "n1", "n3"))
			last := s.write(s.n1)
			for _, m := range s.machines {
				m.cutPower()
			}
			for _, m := range s.machines[1:] {
				m.start()
			}
			if nodes < 5 {
				s.waitsForTheOperator(s.n3, "the log has been handed over", s.hasOpened(1))
			}
			s.awaitSegment(1)
			s.expect(s.chain().Open().Start == 2 && s.retry(last, s.n3).Value == 1, "the last entry was lost")
		})
	}
}

// n3 was sealed from the start, so it has no say in what n1 and n2 acknowledged, and they need none from it.
func TestTwoWritersThatLosePowerResumeWithoutAReplicaThatWasBornSealed(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.n3.cutPower()
		s.wait(removedAfter)
		last := s.write(s.n1)
		for _, m := range s.machines[:2] {
			m.cutPower()
			m.start()
		}
		s.soon(5*time.Second, "the log has been handed over", s.hasOpened(2))
		s.expect(s.retry(last, s.n2).Value == 1, "the last entry was lost")
	})
}

func TestAReplicaThatWasBornSealedCannotVouchForAWriter(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.n3.kill()
		s.wait(20 * time.Millisecond)
		s.swapTo("quorum")
		s.write(s.n1)
		s.n3.start()
		s.wait(4 * vouch.Tick)
		s.expect(s.result.Reached[StartedSealed] == 1 && s.chain().Open().Number == 1, "n3 is not a sealed member of the open segment")
		for _, m := range s.machines {
			m.cutPower()
		}
		s.n2.start()
		s.n3.start()
		s.waitsForTheOperator(s.n3, "the log has been handed over", s.hasOpened(2))
		s.expect(s.chain().Open().Start == 2, "the last entry was lost")
	})
}

func TestAWriteAfterOneThatFailedAcknowledgesNeither(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.drop(messages("quorum.append", "n1", "n3"))
		s.n2.fs.SetCapacity(0)
		s.wait(time.Second)
		mend := s.drop(messages("quorum.append.reply", "n2", "n1"))
		first := s.send(s.n1) // n2 has no room for it, and n1 never hears so.
		s.n2.fs.SetCapacity(terabyte)
		s.wait(700 * time.Millisecond)

		s.hold(messages("reset", "", ""))
		mend()
		second := s.send(s.n1)
		s.expect(s.chain().Open().Number > 0 || !first.answered(), "an append that only n1 has was acknowledged")
		s.heal()
		s.awaitAnswer(second)
	})
}

// Everything loses power and n1 stays away, so n2 would be vouched for: its count is intact.
func TestAPartThatIsPutBackAloneCannotCutOffAnEntry(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(m *machine, earlier dataDir){
		"the segments": (*machine).restoreSegments,
		"one copy":     (*machine).restoreCopy,
		"no copy":      func(m *machine, _ dataDir) { m.restoreCopy(m.w.newDataDir()) },
		"the counter":  (*machine).restoreCounter,
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{}, func(s *scenario) {
				s.drop(messages("quorum.append", "n1", "n3"))
				earlier := s.n2.backUp()
				last := s.write(s.n1)
				s.wait(2 * vouch.Tick)
				for _, m := range s.machines {
					m.cutPower()
				}
				harm(s.n2, earlier)
				s.n3.start()
				for range 3 { // A restart must not make it forget.
					s.n2.kill()
					s.n2.start()
					s.wait(2 * time.Second)
				}
				s.expect(s.chain().Open().Number == 0, "n2 and n3 decided the tail without n1")
				s.heal()
				s.onCall = name != "the counter" // Any other part looks like a damaged copy.
				s.awaitSegment(1)
				s.expect(s.retry(last, s.n3).Value == 1, "the last entry was lost")
			})
		})
	}
}

func TestASealedCopyThatIsPutBackIsMadeWholeAgain(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		earlier, id := s.n2.backUp(), s.chain().Open().Placement.Filter(func(m loglet.Member) bool { return m.Node == "n2" }).Members[0].Copy
		s.write(s.n1)
		s.swapTo("quorum")
		s.soon(time.Minute, "only the chain says what the copy should hold", func() bool {
			recorded, _ := vouch.Parse(s.n2.counter)
			return s.chain().Segment(0).Whole && recorded.Parts[vouch.SegmentsPart][id] == 0
		})
		s.n2.cutPower()
		s.n2.restoreSegments(earlier)
		s.n2.start()
		s.soon(10*time.Second, "the copy is whole again", func() bool {
			reports, _ := disk.CheckFS(s.n2.fs.Clone(), disk.CheckOptions{Only: id})
			return slices.Equal(slices.Collect(reports)[0].Stored, []disk.Range{{To: s.chain().Segment(0).End.Offset}})
		})
	})
}

func TestAnOlderDiskIsRefutedAfterAnyNumberOfRestarts(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		earlier := s.n2.backUp()
		s.write(s.n1)
		s.wait(2 * vouch.Tick)
		s.n2.cutPower()
		s.n2.restoreAndRestart(earlier)
		s.n2.start()
		s.soon(time.Second, "n2 is refuted", func() bool { return s.result.Reached[Refuted] == 1 })
	})
}
