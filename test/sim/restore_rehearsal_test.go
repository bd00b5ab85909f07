package sim

import (
	"testing"
	"time"
)

// A machine of a rehearsal is not wiped, and is given to a real restore. It has heard counts from the copies of the live disks, which those lack.
// The two clusters are runs of the same seeds, so they have the same disks until the rehearsal begins.
func TestARehearsalsMachineDoesNotMakeTheLiveDisksCountAsLost(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{
		"it is a copy", "it was new", "its original never ran again", "it is an older copy", "a live disk is an older copy", "it comes late",
	} {
		t.Run(kind, func(t *testing.T) {
			rehearsed := map[uint64]dataDir{} // by the identity of n1's disk
			tell(t, setting{}, func(s *scenario) {
				s.write(s.n1)
				if kind == "it is an older copy" {
					older := s.n3.backUp()
					s.wait(5 * time.Second)
					s.n3.kill()
					s.n3.restore(older)
				}
				s.restoreWithout()
				m := s.n3
				if kind == "it was new" || kind == "a live disk is an older copy" {
					m = s.addMachine()
					m.start()
				}
				s.wait(15 * time.Second)
				m.kill()
				rehearsed[s.n1.disk] = m.dataDir
				s.record.GaveUp(0)
				s.over = true
			})
			tell(t, setting{}, func(s *scenario) {
				s.write(s.n1)
				older := s.n3.backUp()
				if kind != "its original never ran again" {
					s.wait(2 * time.Minute)
					s.write(s.n1)
					s.wait(15 * time.Second)
				}
				s.Uint64() // This restore must not draw the rehearsal's ID.
				s.restoreFrom("", nil)
				n1, n2, m := s.n1.disk, s.n2.disk, s.n3
				switch kind {
				case "a live disk is an older copy":
					s.n3.restore(older)
					m = s.addMachine()
				case "it was new":
					m = s.addMachine()
				case "it comes late":
					s.bringBack(s.machines)
					s.wait(15 * time.Second)
					m.kill()
				}
				m.dataDir, m.lossy = rehearsed[n1], true
				s.bringBack(s.machines)
				if kind != "it comes late" {
					s.expectTwoHistories(s.n1, m.history)
					s.restoreFrom("", nil, s.allBut(m)...)
				}
				s.wait(time.Second)
				s.expect(m.leftOut != nil, "the rehearsal's machine has joined")

				m.dataDir = s.newDataDir()
				s.bringBack(s.machines)
				s.soon(rebuildLimit, "the log is found", func() bool { return s.audit.truth.Chain(s.name) != nil })
				s.onCall, m.blanked = m == s.n3, true
				s.awaitGoingOn()
				s.expect(s.n1.disk == n1 && s.n2.disk == n2, "the live disks count as lost")
			})
		})
	}
}
