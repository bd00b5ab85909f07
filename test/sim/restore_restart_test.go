package sim

import (
	"testing"
	"time"
)

func TestARestoreWithoutOneOfFiveMachinesGoesOnThoughAnotherRestarts(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.wait(3 * time.Second)
		n4, lost := s.machine("n4"), s.machine("n5")
		lost.cutPower()
		s.record.Restored(s.now, forever)
		s.replaceStore(s.fillStore(s.task, nil))
		lost.absent = true
		for _, m := range s.machines[:4] {
			m.start()
		}
		s.wait(time.Second)
		n4.kill()
		n4.start()
		s.wait(rebuildLimit)
		s.expect(s.chain().Recovery == nil, "the log does not go on: %v", s.chain().Refusal())
		s.bringBack(s.machines)
	})
}
