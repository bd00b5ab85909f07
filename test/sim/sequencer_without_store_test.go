package sim

// Only a log's sequencer starts a handover that is not a takeover. While just that node
// cannot reach the metadata store, it must have another node make a swap or replace a lost replica.

import (
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

func TestALogIsHandedOverThoughItsSequencerCannotReachTheStore(t *testing.T) {
	t.Parallel()
	cutFromStore := func(s *scenario) {
		s.drop(func(m *message) bool { return across(storeName)(m) && across(s.n1.name)(m) })
		s.wait(time.Second)
	}
	t.Run("a replica is lost", func(t *testing.T) {
		tell(t, setting{nodes: 5}, func(s *scenario) {
			cutFromStore(s)
			s.n3.kill()
			s.soon(30*time.Second, "the open segment has been replaced by one without n3", func() bool {
				return !slices.Contains(s.chain().Open().Placement.Nodes(), "n3")
			})
		})
	})
	t.Run("an operator swaps it away", func(t *testing.T) {
		tell(t, setting{nodes: 5}, func(s *scenario) {
			cutFromStore(s)
			err := s.swap(s.task, s.n2, chain.SwapRequest{Nodes: []string{"n2", "n3", "n4"}}, 30*time.Second)
			s.expect(err == nil, "after 30 s the swap gave: %v", err)
		})
	})
}
