package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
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
		"one node has not recorded the later disk":   func(s *scenario) { s.putBackAFormerDisk(s.n5) },
		"no intact node has recorded the later disk": func(s *scenario) { s.putBackAFormerDisk(s.n3, s.n4, s.n5) },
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
			if knownbug.Open(t, "former-disk-passes-for-intact") {
				return
			}
			tell(t, setting{nodes: 5}, func(s *scenario) {
				putBack(s)
				s.restoreMustWaitForN2()
			})
		})
	}
}

// putBackAFormerDisk leaves all machines off, with n1 on its first disk and n2 absent. The last segment has batches on n1's
// second disk and on n2 alone, and no other manifest names it. The unaware save no manifest in that disk's whole life.
func (s *scenario) putBackAFormerDisk(unaware ...*machine) {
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
	s.n1.restore(former)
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
