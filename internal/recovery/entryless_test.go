package recovery_test

import (
	"fmt"
	"testing"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// An idle log gets a segment with no entries at each failover. A restore that lacks the machines of such segments goes on
// without them. An older backup still names them, and must not make the next restore ask for an accepted loss.
func TestABackupsSegmentWithNoEntriesIsNotMissed(t *testing.T) {
	for _, unknown := range []int{0, 1} {
		t.Run(fmt.Sprint(unknown, " later ones are in no backup"), func(t *testing.T) {
			tell(t, func(s *scenario) {
				first := s.write(chain.Description{}, 2)
				idle := s.write(first.next(2), 0)
				s.restore()
				s.expect("0-2 2-2", "")
				s.backedUp = s.engine.Store.Backup().Logs
				s.backedUp[0].CommitPoint = idle.batches[0].End()
				c := *s.backedUp[0].Chain
				c.Restores, s.backedUp[0].Chain = nil, &c

				delete(s.archive.shelves, idle.description.Segment.ID)
				for range unknown {
					idle = s.write(idle.next(0), 0)
					delete(s.archive.shelves, idle.description.Segment.ID)
				}
				s.write(s.write(idle.next(0), 1).next(1), 2)
				s.restore()
				s.expect("0-2 2-3 3-5", "")
			})
		})
	}
}

func TestEntriesThatFollowedABackupOfAnIdleSegmentAreMissed(t *testing.T) {
	tell(t, func(s *scenario) {
		first := s.write(chain.Description{}, 2)
		second := s.write(first.next(2), 3)
		unwritten := second.batches
		second.batches, second.commit = second.batches[:1], 0
		s.restore()
		s.expect("0-2 2-2", "")
		s.backedUp = s.engine.Store.Backup().Logs
		s.backedUp[0].CommitPoint = second.batches[0].End()
		c := *s.backedUp[0].Chain
		c.Restores, s.backedUp[0].Chain = nil, &c

		second.batches = unwritten
		third := s.write(second.next(3), 0)
		s.write(third.next(0), 2)
		delete(s.archive.shelves, second.description.Segment.ID)
		delete(s.archive.shelves, third.description.Segment.ID)
		s.restore()
		s.expect("0-2 2?5 5-7", "from position 2")
	})
}

// The last batch of the first segment is not known to be committed, so only the idle segment's link proves its entry.
func TestAnIdleSegmentThatIsNotWholeStillSaysWhereTheOneBeforeEnds(t *testing.T) {
	tell(t, func(s *scenario) {
		idle := s.write(s.write(chain.Description{}, 2).next(2), 0)
		idle.batches = append(idle.batches, batch.Encode(idle.description.Segment.ID, idle.batches[0].End(), s.Now(), nil))
		s.write(idle.next(1), 2)
		idle.batches = idle.batches[:1]
		s.restore()
		s.expect("0-2 2-4", "")
	})
}
