// A node that reaches the metadata store but no other node takes them all for lost. If it called off every move of a
// segment that it holds, its copy would never be replaced.

package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

func TestTheCopiesOfANodeThatReachesOnlyTheStoreAreMadeAgain(t *testing.T) {
	scenario(t, repair.Options{Rate: 1 << 20}, nodes(5), func(r *rig) { // A segment takes seconds to copy, as a full one does.
		r.create(chain.Layout{}, "n2", "n3", "n4")
		r.grow(1, 300, "n1", "n2", "n3")
		r.awaitRepaired()
		r.isolated = "n4"
		r.Sleep(2 * time.Minute)
		s := r.sealed()[0]
		require.False(t, slices.Contains(s.Placement.Nodes(), "n4"), "two minutes on, 3 MB have not been copied, and the segment has been revised %d times", s.Version)
	})
}

// The store is the operator's own, so it has no members by which the two could tell that they are the ones that are cut off.
func TestTheCopiesOfTwoNodesThatAreCutOffTogetherAreMadeAgain(t *testing.T) {
	scenario(t, repair.Options{Rate: 100 << 10}, nodes(5), func(r *rig) {
		r.create(chain.Layout{}, "n2", "n3", "n4")
		r.grow(1, 300, "n1", "n2", "n3")
		r.awaitRepaired()
		r.isolated = "n4 n5"
		r.Sleep(5 * time.Minute)
		s := r.sealed()[0]
		require.ElementsMatch(t, []string{"n1", "n2", "n3"}, s.Placement.Nodes(), "the segment has been revised %d times", s.Version)
	})
}
