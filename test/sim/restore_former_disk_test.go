package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
)

// A machine's disk is taken out, and later put back in place of the one that had replaced it. No
// witness has heard more from the former disk than it holds, so none can refute it.
func TestARestoreDoesNotTakeAFormerDiskForTheOneThatReplacedIt(t *testing.T) {
	t.Parallel()
	for name, rejoins := range map[string]bool{"at once": false, "after it has rejoined": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{nodes: 5}, func(s *scenario) {
				s.putBackAFormerDisk()
				if rejoins {
					s.heal()
					s.wait(time.Second)
				}
				s.restoreMustWaitForN2()
			})
		})
	}
}

// In each of these, the manifests have less to say against the former disk.
func TestARestoreDoesNotTakeAFormerDiskForIntactWhenManifestsLag(t *testing.T) {
	t.Parallel()
	for name, putBack := range map[string]func(*scenario){
		"one node has not recorded the later disk": func(s *scenario) { s.putBackAFormerDisk(s.n5) },
		"it has rejoined and saved no manifest": func(s *scenario) {
			s.putBackAFormerDisk()
			s.n1.manifestFails = true
			s.heal()
			s.wait(time.Second)
			s.n1.cutPower()
			s.n1.manifestFails = false
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{nodes: 5}, func(s *scenario) {
				putBack(s)
				s.restoreMustWaitForN2()
			})
		})
	}
}

// Were the later disk to take the last segment, no node of the restore would know that it had existed.
func TestALaterDiskTakesNoCopiesUntilAMajorityHasRecordedIt(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		putBack := s.replaceDiskOfN1(s.n3, s.n4, s.n5)
		err := s.swap(s.task, s.n1, chain.SwapRequest{Nodes: []string{"n1", "n2", "n3"}, Pin: new(true)}, 10*time.Second)
		s.expect(err != nil && !slices.Contains(s.chain().Open().Placement.Nodes(), "n1"), "n1 took a copy: %v", err)
		s.write(s.n1)
		for _, m := range s.machines {
			m.manifestFails = false
		}
		s.wait(10 * time.Second)
		s.writeToN1AndN2Alone()
		putBack()
		s.restoreMustWaitForN2()
	})
}

// The later disk answers its peers, and cannot write to the store. So nothing there says that it is joining, and no manifest names it.
func TestALaterDiskTakesNoCopiesUntilTheStoreKnowsOfIt(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.swapTo("quorum", "n3", "n4", "n5")
		s.wait(3 * time.Second)
		s.n1.kill()
		former := s.n1.backUp()
		s.n1.wipe()
		mendStore := s.drop(messages("store.commit", "n1", ""))
		s.n1.start()
		s.wait(10 * time.Second)
		for _, m := range s.allBut(s.n1, s.n2) {
			m.manifestFails = true
		}
		mend := s.drop(messages("quorum.append", "", "n3"))
		if s.swap(s.task, s.n2, chain.SwapRequest{Nodes: []string{"n2", "n1", "n3"}, Pin: new(true)}, 10*time.Second) == nil {
			s.write(s.n2)
		}
		for _, m := range s.machines {
			m.cutPower()
			m.manifestFails = false
		}
		s.wait(time.Second)
		mend()
		mendStore()
		s.n1.restore(former)
		s.restore(nil, s.n2)
		defer s.keepVouching(s.allBut(s.n1, s.n2)).Cancel()
		s.soon(rebuildLimit, "the log goes on without n2", func() bool { return s.chain().Recovery == nil })
		s.bringBack(s.machines)
	})
}

// n1, n2 and n3 are a majority, and the log has no other nodes left.
func TestAnEmptiedNodeTakesCopiesBesideTwoDeadOnes(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		for _, m := range []*machine{s.n5, s.n4} {
			m.kill()
			s.wait(30 * time.Second)
		}
		s.n2.kill()
		s.n2.wipe()
		s.n2.start()
		defer s.keepVouching(s.allBut(s.n4, s.n5)).Cancel() // With three machines at fault, the others may lose their witnesses.
		s.wait(30 * time.Second)
		s.write(s.n1)
		members := s.chain().Open().Placement.On("n2").AllMembers()
		s.expect(len(members) == 1 && members[0].Disk == s.n2.disk && members[0].Incarnation != 0, "n2's new disk is no replica: %v", s.chain().Open().Placement)
	})
}

// A disk from before a restore needs only one other node to join the restored store. That must not hold once another disk has served there.
func TestADiskThatReturnsToARestoredStoreIsRecordedByBothOtherNodes(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.wait(3 * time.Second)
		s.restore(nil)
		s.expect(s.awaitRebuild(s.task), "the log does not go on")
		s.wait(10 * time.Second)
		s.n1.kill()
		first := s.n1.backUp()
		s.n1.wipe()
		s.n1.start()
		s.wait(30 * time.Second)
		s.n1.kill()
		s.n1.restore(first)
		s.n3.manifestFails = true
		s.n1.start()
		admitted := func() bool {
			n, _ := s.audit.truth.Node("n1")
			return !n.Joining
		}
		s.wait(30 * time.Second)
		s.expect(!admitted(), "n1 takes copies, and a restore without n2 would take its other disk for intact")
		s.n3.manifestFails = false
		s.soon(30*time.Second, "n1 is admitted", admitted)
	})
}

// Two nodes are first tried with blank disks while a third is dead. The restore is then cut short, and repeated.
func TestBlankDisksThatWereTriedFirstDoNotHoldUpARepeatedRestore(t *testing.T) {
	t.Parallel()
	for name, goesOn := range map[string]bool{"before the log goes on": false, "as it goes on": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{nodes: 5}, func(s *scenario) {
				s.wait(3 * time.Second)
				for _, m := range s.machines {
					m.kill()
				}
				tried, real := []*machine{s.n1, s.n2}, []dataDir{s.n1.backUp(), s.n2.backUp()}
				s.n1.wipe()
				s.n2.wipe()
				s.restore(nil, s.n5)
				s.wait(10 * time.Second)
				for i, m := range tried {
					m.kill()
					m.restore(real[i])
					m.lossy = false // The operator knows that this disk lacks nothing.
					m.start()
				}
				defer s.keepVouching(s.allBut(s.n5)).Cancel()
				recovered := func() bool { return s.chain().Recovery == nil }
				if s.wait(time.Second); goesOn {
					s.soon(rebuildLimit, "the log goes on", recovered)
				}
				s.restore(nil, s.n5)
				s.soon(rebuildLimit, "the log goes on after the second restore", recovered)
				s.bringBack(s.machines)
			})
		})
	}
}

// The later disk serves only in a restored store, which the former disk never sees.
func TestARestoreDoesNotTakeADiskForIntactThatWasReplacedInAnEarlierRestore(t *testing.T) {
	t.Parallel()
	for _, late := range []bool{false, true} {
		for _, fromBackup := range []bool{false, true} {
			t.Run(fmt.Sprintf("late %v, backup %v", late, fromBackup), func(t *testing.T) {
				tell(t, setting{nodes: 5}, func(s *scenario) {
					s.swapTo("quorum", "n3", "n4", "n5")
					s.wait(3 * time.Second)
					var backup *metastore.Backup
					if fromBackup {
						backup = s.backUpMetadata(s.task)
					}
					s.n1.kill()
					former := s.n1.backUp()
					s.n1.wipe()
					vouching := s.keepVouching(s.allBut(s.n1))
					if late {
						s.restore(backup, s.n1)
						s.soon(rebuildLimit, "the log goes on", func() bool { return s.chain().Recovery == nil })
						s.wait(3 * time.Second)
					} else {
						s.restore(backup)
					}
					s.n3.manifestFails, s.n4.manifestFails, s.n5.manifestFails = true, true, true
					s.bringBack(s.machines)
					s.wait(10 * time.Second)
					if n, _ := s.audit.truth.Node("n1"); n.Joining || s.chain().Recovery != nil {
						s.n3.manifestFails, s.n4.manifestFails, s.n5.manifestFails = false, false, false
						s.wait(10 * time.Second)
					}
					vouching.Cancel()
					s.writeToN1AndN2Alone()
					s.n1.restore(former)
					s.restoreMustWaitForN2()
				})
			})
		}
	}
}

// putBackAFormerDisk leaves all machines off, with n1 on its first disk and n2 absent. The last segment has batches on n1's
// second disk and on n2 alone, and no other manifest names it. The unaware save no manifest in that disk's whole life.
func (s *scenario) putBackAFormerDisk(unaware ...*machine) {
	putBack := s.replaceDiskOfN1(unaware...)
	s.writeToN1AndN2Alone()
	putBack()
}

func (s *scenario) replaceDiskOfN1(unaware ...*machine) (putBack func()) {
	s.swapTo("quorum", "n3", "n4", "n5")
	s.wait(3 * time.Second)
	s.n1.kill()
	former := s.n1.backUp()
	s.n1.wipe()
	for _, m := range unaware {
		m.manifestFails = true
	}
	s.n1.start()
	s.wait(10 * time.Second)
	return func() { s.n1.restore(former) }
}

// writeToN1AndN2Alone ends with a power cut, after which n2 is absent.
func (s *scenario) writeToN1AndN2Alone() {
	for _, m := range s.allBut(s.n1, s.n2) {
		m.manifestFails = true
	}
	mend := s.drop(messages("quorum.append", "n1", "n3"))
	s.succeed(s.swap(s.task, s.n1, chain.SwapRequest{Nodes: []string{"n1", "n2", "n3"}, Pin: new(true)}, forever))
	s.write(s.n1)
	for _, m := range s.machines {
		m.cutPower()
		m.manifestFails = false
	}
	s.wait(time.Second) // What was on its way is lost.
	mend()
	s.n2.absent = true
}

// restoreMustWaitForN2 loses the store. The operator vouches for the three intact nodes only.
func (s *scenario) restoreMustWaitForN2() {
	s.restore(nil, s.n2)
	defer s.keepVouching(s.allBut(s.n1, s.n2)).Cancel()
	s.expectRecovering("n2 may hold a later part")
	s.bringBack(s.machines)
	s.soon(rebuildLimit, "the log goes on", func() bool { return s.chain().Recovery == nil })
}
