package sim

import (
	"cmp"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// keepInUse writes until the witnesses are settled. A count that rests goes on at the next write, and the witnesses would hear of that at once.
func (s *scenario) keepInUse() {
	for began := s.now; s.now < began+2*time.Second; s.wait(20 * time.Millisecond) {
		s.write(s.n1)
	}
}

// returnWithoutLastWrite has n1 commit an append. Then some disks lose it, and n1 is paused.
func (s *scenario) returnWithoutLastWrite(older ...*machine) {
	var earlier []dataDir
	for _, m := range older {
		earlier = append(earlier, m.backUp())
	}
	last := s.write(s.n1)
	s.pause(s.n1)
	for i, m := range older {
		m.cutPower()
		m.restore(earlier[i])
	}
	for _, m := range older {
		m.start()
	}
	s.keepsOrWaits(last)
}

// keepsOrWaits ends a scenario. The log may wait or go on, but must not end its first segment before an entry.
func (s *scenario) keepsOrWaits(last sending) {
	s.wait(8 * time.Second)
	open := s.chain().Open()
	s.expect(open.Number == 0 || open.Start > last.position(), "the segment was ended at %d, and %d was acknowledged", open.Start, last.position())
	s.record.GaveUp(0) // Too few disks may be left for the log to go on by itself.
	s.over = true
}

func TestALogWithDefaultSettingsKeepsAnEntryThatTwoOfThreeDisksLose(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.keepInUse()
		s.returnWithoutLastWrite(s.n2, s.n3)
	})
}

// Of five replicas, n5 misses the append, n3 and n4 lose it, and n1 is paused with it. n2 has it too, but the seal does not reach n2.
// It still answers as a witness, since no disk is vouched for while two nodes are silent.
func TestAMinorityOfOlderDisksLosesNoEntryOfFiveReplicas(t *testing.T) {
	t.Parallel()
	for _, rule := range []string{"", api.CommitWitnessed} {
		t.Run(cmp.Or(rule, "default"), func(t *testing.T) {
			tellUnder(t, setting{nodes: 9, replicas: 5, commit: rule}, func(s *scenario) {
				s.keepInUse()
				s.drop(messages("quorum.append", "", "n5"))
				s.drop(messages("quorum.seal", "", "n2"))
				s.returnWithoutLastWrite(s.n3, s.n4)
			})
		})
	}
}
