package sim

import (
	"testing"
	"time"
)

// In these scenarios the metadata store is lost while a node lacks files that its record names.

// writeWithoutN2 puts an entry in a segment that only n1 and n3 have, and that no manifest
// has yet. It returns the directory of n1 from before that segment.
func (s *scenario) writeWithoutN2() (earlier dataDir) {
	s.wait(19 * time.Second)
	earlier = s.n1.backUp()
	s.n2.kill()
	s.awaitSegment(1)
	s.wait(3 * time.Second)
	s.write(s.n1)
	s.wait(time.Second)
	return earlier
}

func TestANodeWhoseCopiesHaveVanishedCountsAsAMissingMachine(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		earlier := s.writeWithoutN2()
		s.n1.cutPower()
		s.n1.restoreSegments(earlier)
		s.restore(nil, s.n3)
		s.expectRecovering("n3 may hold a later part")
		s.expect(len(s.n1.node.replica.Store.Vanished()) > 0, "n1 has forgotten the copy")
		s.n1.kill() // It is asked again, long after it could have taken that copy for one of a sealed segment.
		s.n1.start()
		s.expectRecovering("n3 may hold a later part")
		s.acceptLosses(s.task, []*workload{{client: s.client}}, []*machine{s.n3})
		s.over = true
	})
}

func TestARestoreWithEveryMachineLosesNothingThatHasVanishedFromOne(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		earlier := s.writeWithoutN2()
		s.n1.cutPower()
		s.n1.restoreSegments(earlier)
		s.restore(nil, s.n3)
		s.expectRecovering("n3 may hold a later part")
		s.bringBack(s.machines)
		s.resumesOnTheOperatorsWord()
	})
}

func TestACopyThatWasDeletedJustBeforeAPowerCutHasNotVanished(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.wait(5 * time.Second)
		old := s.chain().Open().Placement
		s.swapTo("quorum")
		s.write(s.n1)
		s.wait(time.Second)
		s.trimAll(s.n1)
		s.awaitDeletion(old.On("n1"))
		s.n1.cutPower()
		s.restoreWithout(s.n3)
		s.bringBack(s.machines)
	})
}
