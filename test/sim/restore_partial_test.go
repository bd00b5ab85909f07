package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/recovery"
)

// A restore never ends while a machine that it left out is neither back nor retired. The cluster changes meanwhile.
func TestARestoreKnowsOfTheDisksAndRetirementsSinceOneThatLeftAMachineOut(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*scenario){
		"a new machine": func(*scenario) {},
		"a new disk": func(s *scenario) {
			n4 := s.machine("n4")
			n4.cutPower()
			n4.wipe()
			n4.start()
		},
		"a retirement": func(s *scenario) {
			s.addMachine().start()
			s.wait(10 * time.Second)
			s.retire(s.task, s.machine("n4"))
			s.soon(time.Minute, "n4 retires", func() bool { n, _ := s.audit.truth.Node("n4"); return n.State == metastore.Retired })
			s.wait(time.Second)
			manifest, _ := recovery.ReadManifest(s.n2.manifest)
			s.expect(slices.Contains(manifest.Retired, "n4"), "n2 has not recorded that n4 has retired")
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{nodes: 5}, func(s *scenario) {
				s.wait(3 * time.Second)
				lost := s.machine("n5")
				lost.cutPower()
				s.restoreWithout(lost)
				s.addMachine().start()
				s.wait(20 * time.Second)
				change(s)
				s.wait(30 * time.Second)
				s.restoreWithout(lost)
				s.bringBack([]*machine{lost})
			})
		})
	}
}

// The absent machine may have a log that nobody else knows of, and the lost disk may have had more of it.
func TestADiskThatARestoreNeverHeardCountsAsLostWhileAMachineIsLeftOut(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.wait(3 * time.Second)
		wiped, lost := s.machine("n4"), s.machine("n5")
		lost.cutPower()
		wiped.cutPower()
		wiped.wipe()
		s.restore(nil, lost)
		s.expectRecovering("may hold a later part")
		s.readKept(s.task, s.client.acceptLoss(s.task))
		s.goOnAfterLoss(s.task)
		s.wait(30 * time.Second)
		manifest, _ := recovery.ReadManifest(wiped.manifest)
		s.expect(s.audit.truth.Restoration().Settled && manifest.Disk != wiped.disk, "n4 claims to have all that it had")
		s.over = true
	})
}
