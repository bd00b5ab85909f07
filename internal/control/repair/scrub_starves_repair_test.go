// Once an archive is too large to be read in one period, its scrub never rests. It shares the node's rate with repair,
// which must still get its half, however large the archived segments are.

package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

func TestAScrubThatNeverRestsLeavesRepairItsShareOfTheRate(t *testing.T) {
	const (
		rate         = 1 << 20
		entry        = 256 << 10
		archived     = 8        // segments
		archivedSize = 8 << 20  // of each. The default is 64 times as much, and the chunks are the same.
		lostSize     = 24 << 20 // in three segments
		// That is what the repair takes if one node does all of it, and gets only half of its rate.
		limit = repairAfter + 2*lostSize/rate*time.Second + 10*time.Second
	)
	for name, every := range map[string]time.Duration{"the scrub keeps up": 24 * time.Hour, "the scrub is behind": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			scenario(t, repair.Options{Rate: rate, ScrubArchiveEvery: every}, nodes(4), func(r *rig) {
				await := func(what string, done func() bool) time.Duration {
					began := r.Now()
					for ; !done(); r.Sleep(100 * time.Millisecond) {
						require.Less(t, r.Since(began), time.Hour, "gave up waiting until %s", what)
					}
					return r.Since(began)
				}
				on := []string{"n1", "n2", "n4"}
				r.entryBytes = entry
				r.create(chain.Layout{}, on...)
				r.grow(archived, archivedSize/entry, on...)
				history := r.tail
				r.grow(3, lostSize/3/entry, on...)
				to := chain.Destination{Protocol: "archive", Location: "file://" + t.TempDir(), Mirror: "file://" + t.TempDir()}
				_, err := r.home().MoveSegments(r.Task, "log", to, &history, "")
				require.NoError(t, err)
				await("the history is archived", func() bool {
					return !slices.ContainsFunc(r.sealed()[:archived], func(s *chain.Segment) bool { return !to.Holds(s.Placement) })
				})

				r.kill("n4")
				took := await("the copies are made again", func() bool {
					return !slices.ContainsFunc(r.sealed(), func(s *chain.Segment) bool {
						return !s.Empty() && (!s.Whole || slices.Contains(s.Placement.Nodes(), "n4"))
					})
				})
				t.Logf("the repair of %d MiB took %v", lostSize>>20, took)
				require.Less(t, took, limit, "the time for which segments had only two copies")
			})
		})
	}
}
