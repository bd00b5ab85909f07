package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

// A segment of seven batches has two archived copies, of which the one with the ID 1 has no index.
func TestARestoreUsesACopyWithoutAnIndexOnlyForWantOfBetterAndDeletesNoneForIt(t *testing.T) {
	for name, c := range map[string]struct {
		unindexed, other int // batches
		chosen           uint64
	}{
		"it is unfinished":       {4, 7, 2},
		"both are whole":         {7, 7, 2},
		"the other is too short": {7, 4, 1},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *scenario) {
				first := s.write(chain.Description{}, 6)
				s.write(first.next(6), 2)
				delete(s.archive.shelves, first.description.Segment.ID)
				s.archive.shelves[1] = []*shelf{{location: here, batches: first.batches[:c.unindexed], commit: 4, unindexed: blob.ErrNotFound}}
				s.archive.shelves[2] = []*shelf{{location: here, batches: first.batches[:c.other], commit: 4}}
				s.restore()
				require.Equal(t, c.chosen, s.expect("0-6 6-8", "").Segment(0).Placement.ID)
				s.Sleep(12 * time.Second)
				require.Contains(t, s.archive.shelves, uint64(2))
			})
		})
	}
}

func TestALogDoesNotGoOnFromTheEndOfACopyWithoutAnIndex(t *testing.T) {
	tell(t, func(s *scenario) {
		s.write(chain.Description{}, 6).unindexed = blob.ErrNotFound
		s.restore()
		s.Sleep(12 * time.Second)
		require.ErrorContains(t, s.engine.Store.Chain("log").Refusal(), "its last segment is in an archive")
	})
}
