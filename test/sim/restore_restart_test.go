package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
)

func TestARestoreWithoutOneOfFiveMachinesGoesOnThoughAnotherRestarts(t *testing.T) {
	t.Parallel()
	interruptARestoreOfFourOfFive(t, func(s *scenario) {
		s.machine("n4").kill()
		s.machine("n4").start()
	})
}

func TestARestoreWithoutOneOfFiveMachinesGoesOnThoughItIsRepeated(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "restart-in-restore-needs-vouch", "cannot be told from an older copy") {
		return
	}
	interruptARestoreOfFourOfFive(t, func(s *scenario) {
		s.replaceStore(s.fillStore(s.task, nil))
		for _, m := range s.machines[:4] {
			m.start()
		}
	})
}

func interruptARestoreOfFourOfFive(t *testing.T, interrupt func(*scenario)) {
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.wait(3 * time.Second)
		lost := s.machine("n5")
		lost.cutPower()
		s.record.Restored(s.now, forever)
		s.replaceStore(s.fillStore(s.task, nil))
		lost.absent = true
		for _, m := range s.machines[:4] {
			m.start()
		}
		s.wait(time.Second)
		interrupt(s)
		s.wait(rebuildLimit)
		s.expect(s.chain().Recovery == nil, "the log does not go on: %v", s.chain().Refusal())
		s.bringBack(s.machines)
	})
}
