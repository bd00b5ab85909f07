package sim

// A request that names only nodes reaches the store after another swap has changed the protocol and the number of replicas.
// Its blanks mean the layout that the log has then, and not the one that it had when the request was made.

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

func TestASwapThatNamesOnlyNodesDoesNotUndoAnother(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		release := s.hold(messages("store.commit", "n2", ""))
		var moved error
		move := s.task.Go(func(t *loop.Task) { moved = s.swap(t, s.n2, chain.SwapRequest{Nodes: []string{"n3"}}, forever) })
		s.wait(10 * time.Millisecond)
		s.succeed(s.swap(s.task, s.n1, chain.SwapRequest{Layout: chain.Layout{Protocol: "striped", Replicas: 5}}, forever))
		release()
		s.soon(5*time.Second, "the other swap has returned", func() bool { return !move.Running() })
		s.succeed(moved)

		// In either order, the two leave the log striped, with five replicas.
		layout := s.chain().Layout
		s.expect(layout.Protocol == "striped" && layout.Replicas == 5, "both swaps succeeded, and the log is on %s with %d replicas", layout.Protocol, layout.Replicas)
	})
}
