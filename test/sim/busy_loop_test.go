package sim

import (
	"testing"
	"time"
)

// A busy sequencer spares its loop, but must not commit without the witnesses.
func TestAnOlderDiskLosesNoEntryThatABusySequencerCommittedWithoutAFollower(t *testing.T) {
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.wait(2 * time.Second)
		s.n1.node.process.busy = true
		s.hold(messages("quorum.append", "", "n3"))
		earlier := s.n2.backUp()
		last := s.write(s.n1)
		s.n1.cutPower()
		s.n2.cutPower()
		s.n2.restore(earlier)
		s.n2.start()
		s.keepsEntryOnceAllAreBack(last)
	})
}
