package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// loseLastWriteBeside has n1 and n2 commit an append that n3 misses. n2 loses that write, and n1, which alone could tell, returns empty or damaged.
func (s *scenario) loseLastWriteBeside(harm func(*machine)) sending {
	s.keepInUse()
	earlier, mend := s.n2.backUp(), s.drop(messages("quorum.append", "", "n3"))
	last := s.write(s.n1)
	s.n1.cutPower()
	s.n2.cutPower()
	harm(s.n1)
	s.n2.restore(earlier)
	mend()
	s.n1.start()
	s.n2.start()
	return last
}

func TestAReplicaThatLosesItsLastWriteDoesNotEndASegmentBesideAnEmptiedOne(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*machine){"empty": (*machine).wipe, "damaged": func(m *machine) { m.corrupt(1) }} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{}, func(s *scenario) {
				s.keepsOrWaits(s.loseLastWriteBeside(harm))
			})
		})
	}
}

func TestAnEmptiedReplicaNeedsNoOperatorSoonAfterTheOthersHaveRestarted(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		for _, m := range s.machines {
			m.kill()
			m.start()
			s.wait(2 * time.Second)
		}
		s.n1.cutPower()
		s.n1.wipe()
		s.n1.start()
		s.write(s.n2)
	})
}

func TestAnOperatorWhoCannotVouchBesideAnEmptiedReplicaCanAcceptTheLoss(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		last := s.loseLastWriteBeside((*machine).wipe)
		s.wait(5 * time.Second)
		s.acceptLoss(s.n3, new(batch.Position))
		s.soon(10*time.Second, "the log has gone on", s.hasOpened(1))
		s.expect(s.land(s.n3, 1) > uint64(last.position()), "the lost entry's position was given again")
		s.record.GaveUp(0) // The history cannot follow a log across a gap.
	})
}

// resumesOnTheOperatorsWord requires a restored log of three nodes, of which one has lost data, to take no append until
// the others have been vouched for, and then to go on where it was.
func (s *scenario) resumesOnTheOperatorsWord() {
	tail := s.tail
	s.soon(rebuildLimit, "the log is rebuilt", func() bool { return s.chain().Recovery == nil })
	next := s.send(s.n2)
	s.waitsForTheOperator(s.n2, "an append has its answer", next.answered)
	s.expect(next.position() == tail, "the log does not go on at %d", tail)
}
