package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/recovery"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// The first restored cluster is lost with all its machines. The second knows nothing of it, and has found more of the old log.
func TestTwoRestoresThatKnowNothingOfEachOtherGiveNoPositionTwice(t *testing.T) {
	tell(t, func(s *scenario) {
		s.manifest.Nodes = append(s.manifest.Nodes, recovery.NodeRecord{Name: "b"})
		resumption := func() batch.Position {
			s.restore()
			s.Sleep(12 * time.Second)
			c := s.engine.Store.Chain("log")
			return c.Resumption(*c.Open().Restored, true)
		}
		first := s.write(chain.Description{}, 2)
		s.Sleep(20 * time.Second)
		later := s.write(first.next(2), 2)

		later.location = "not mounted"
		earlier := resumption()
		later.location = here
		require.Greater(t, resumption(), earlier+12*1_000_000, "the first cluster may have taken a million entries a second")
	})
}
