package virtuallog_test

import "testing"

func TestASealBelowAPublishedCommitPointIsRefused(t *testing.T) {
	scenario(t, func(s *stage) {
		open := s.Chain.Open()
		s.commit(1, 2)
		s.Publish(open.ID, s.commitPoint)
		all := s.shelf.batches[open.ID]
		for kept := range len(all) {
			s.shelf.batches[open.ID] = all[:kept]
			if end, err := s.Seal(s.Task, open); err == nil {
				t.Errorf("a segment that was committed to position 3 may end at %d", end.Position)
			}
		}
		s.shelf.batches[open.ID] = all
		if end, err := s.Seal(s.Task, open); err != nil || end != s.commitPoint {
			t.Errorf("with all its batches it ends at %+v, with error %v", end, err)
		}
	})
}
