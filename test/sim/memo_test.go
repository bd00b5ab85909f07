package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

func TestARestartBesideADeadNodeNeedsNoOperator(t *testing.T) {
	t.Parallel()
	tell(t, setting{memos: true}, func(s *scenario) {
		s.wait(3 * time.Second)
		s.n3.kill()
		for range 3 {
			s.wait(2 * time.Second)
			s.write(s.n1)
			for range 2 { // The first of these runs may not even have saved its count.
				s.n2.kill()
				s.n2.start()
				s.wait(s.between(0, 3*time.Millisecond))
			}
			s.soon(5*time.Second, "an append has its answer", s.send(s.n1).answered)
		}
	})
}

// n1 and n2 acknowledge an entry that n3 misses, and n1 dies. What n2 then starts on is later than anything that n3 has heard.
func TestAnOlderDiskUnderAMemoDecidesNothing(t *testing.T) {
	t.Parallel()
	for name, goBack := range map[string]func(*machine, dataDir){
		"whole": (*machine).restore, "segments": (*machine).restoreSegments, "in a crash loop": (*machine).restoreAndRestart,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tell(t, setting{memos: true}, func(s *scenario) {
				s.wait(3 * time.Second)
				mend := s.net.drop(across(s.n3.name))
				s.write(s.n1)
				earlier := s.n2.backUp()
				s.awaitAnswer(s.start(s.n1))
				s.n1.kill()
				s.n2.kill()
				goBack(s.n2, earlier)
				mend()
				for range 2 { // The second start finds the memo that the first has written.
					s.n2.kill()
					s.n2.start()
					other := s.send(s.n3)
					if s.wait(5 * time.Second); other.answered() {
						s.violate("an append has its answer without n1")
					}
				}
			})
		})
	}
}

// Every machine is back, and one disk has lost its last write. That needs no operator.
func TestOneOlderDiskBesideTwoRebootsNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for name, memos := range map[string]bool{"without a memo": false, "with a memo": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{memos: memos}, func(s *scenario) {
				s.wait(3 * time.Second)
				s.write(s.n1)
				earlier := s.n1.backUp()
				s.awaitAnswer(s.start(s.n1))
				s.n1.kill()
				s.n2.cutPower()
				s.n3.cutPower()
				s.n1.restore(earlier)
				for _, m := range s.machines {
					m.start()
				}
				s.soon(10*time.Second, "an append has its answer", s.send(s.n2).answered)
			})
		})
	}
}

// loseWriteUnderMemo has n1 restart on a disk that lacks its last write, and n2 reboot. A cut has
// kept that write from n2 and n3.
func (s *scenario) loseWriteUnderMemo() {
	s.wait(3 * time.Second)
	s.write(s.n1)
	earlier, mend := s.n1.backUp(), s.drop(messages("quorum.append", s.n1.name, ""))
	s.start(s.n1)
	s.wait(10 * time.Millisecond)
	s.n1.kill()
	s.n2.cutPower()
	s.n1.restore(earlier)
	mend()
	s.n1.start()
	s.n2.start()
}

// That write never committed, but no node can tell this run from the next test's.
func TestAnOlderDiskThatAloneHadTheLastWriteNeedsNoOperator(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "memo-takes-older-for-damaged", "not so that an append has its answer") {
		return
	}
	tell(t, setting{memos: true}, func(s *scenario) {
		s.loseWriteUnderMemo()
		s.soon(10*time.Second, "an append has its answer", s.send(s.n2).answered)
	})
}

// n1 and n2 acknowledge an entry that n3 misses, and both disks lose it. Only n1's memo knows.
func TestAMemoThatIsBeyondEveryCopyHoldsTheLog(t *testing.T) {
	t.Parallel()
	tell(t, setting{memos: true}, func(s *scenario) {
		s.wait(3 * time.Second)
		s.write(s.n1)
		first, second, mend := s.n1.backUp(), s.n2.backUp(), s.drop(across(s.n3.name))
		s.awaitAnswer(s.start(s.n1))
		s.n1.kill()
		s.n2.cutPower()
		s.n1.restore(first)
		s.n2.restore(second)
		mend()
		s.n1.start()
		s.n2.start()
		other := s.send(s.n3)
		s.wait(10 * time.Second)
		s.expect(!other.answered(), "an append has its answer without the lost entry")
		s.record.GaveUp(0) // The log waits for good, so nothing can be read back.
		s.over = true
	})
}

// One reboot beside such a disk is enough to stop a log that has no witnesses. The word that the status asks for ends the wait.
func TestTheAdvisedVouchEndsTheWaitOfAnOlderDiskBesideOneReboot(t *testing.T) {
	t.Parallel()
	for name, nodes := range map[string]int{"three nodes": 3, "four nodes": 4} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{nodes: nodes, memos: true}, func(s *scenario) {
				s.loseWriteUnderMemo()
				defer s.keepVouching(s.machines).Cancel()
				s.soon(10*time.Second, "an append has its answer", s.send(s.n2).answered)
			})
		})
	}
}

// A machine that is put back with its memory has two futures from one moment, and a seed can play both. In the first, n2 goes on
// and acknowledges an entry with n1. In the second n1 is gone, and n2 and n3 give that position to another entry. The guarantees
// exclude this. It is here to show that a pause with no memo allows it just as a restart with a memo does, and a reboot does not.
func TestAMachinePutBackWithItsMemoryIsTrustedAfterAPauseAsAfterARestart(t *testing.T) {
	t.Parallel()
	restart := func(s *scenario) func() { s.n2.kill(); return s.n2.start }
	for name, c := range map[string]struct {
		memos, reuses bool
		suspend       func(*scenario) (resume func())
	}{
		"a pause":   {false, true, func(s *scenario) func() { return s.pause(s.n2) }},
		"a restart": {true, true, restart},
		"a reboot":  {false, false, restart},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			snapshot := func(s *scenario) (mend func()) {
				s.wait(3 * time.Second)
				mend = s.drop(across(s.n3.name))
				s.write(s.n1)
				return mend
			}
			var acknowledged, reused []batch.Position // one for each seed
			tell(t, setting{memos: c.memos}, func(s *scenario) {
				snapshot(s)
				acknowledged = append(acknowledged, s.write(s.n1).position())
			})
			tell(t, setting{memos: c.memos}, func(s *scenario) {
				mend := snapshot(s)
				resume := c.suspend(s)
				s.n1.kill()
				s.wait(time.Second)
				resume()
				mend()
				other := s.send(s.n3)
				if s.wait(10 * time.Second); other.answered() {
					reused = append(reused, other.position())
				}
			})
			if c.reuses {
				require.Equal(t, acknowledged, reused)
			} else {
				require.Empty(t, reused)
			}
		})
	}
}
