package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// A follower that is behind reads over several connections, so the LOST status on one can overtake
// entries on the others. If it were passed on at once, the follower would go on after the gap
// and skip entries that are intact.
func TestAFollowerGetsEveryIntactEntryBeforeAGap(t *testing.T) {
	const intact = 40_000
	c := start(t, localcluster.Config{Nodes: 5})
	on := func(nodes ...string) *api.Layout { return &api.Layout{Replicas: uint32(len(nodes)), Nodes: nodes} }
	log := c.createLog(t, "orders", on("n1"))
	w := log.NewWriter()
	defer w.Close()
	for range intact {
		require.NoError(t, w.Send(bounded(t), client.Batch{Entries: [][]byte{make([]byte, 1000)}}, nil))
	}
	require.NoError(t, w.Flush(bounded(t)))

	// The next entry is on one machine, which is lost.
	must(log.Swap(bounded(t), on("n5"), client.Confirmed))(t)
	requireAppend(t, log, "lost", intact)
	must(log.Swap(bounded(t), on("n1"), client.Confirmed))(t)
	requireAppend(t, log, "after the gap", intact+1)
	c.Node("n5").Kill()
	c.awaitProblem(t, "accept-loss orders --from 40000 --to 40001")
	c.command(t).ok("log", "accept-loss", "orders", "--from", "40000", "--to", "40001", "--yes")

	// readToGap returns how many entries a reader had when it was told where the log goes on.
	readToGap := func(i int, options ...client.ReadOption) (next uint64) {
		for chunk, err := range dial(t, startingAt(c.Endpoints()[:4], i)).Log("orders").ReadChunks(bounded(t), options...) {
			if err != nil {
				require.EqualValues(t, intact+1, requireError(t, api.Error_LOST, err))
				require.ErrorContains(t, err, "position 40000 of log")
				break
			}
			next = chunk.Position + uint64(len(chunk.Entries))
		}
		return next
	}
	var plain, following []uint64
	for i := range 20 {
		plain, following = append(plain, readToGap(i)), append(following, readToGap(i, client.Follow()))
	}
	want := slices.Repeat([]uint64{intact}, 20)
	require.Equal(t, want, plain, "reads that do not follow")
	require.True(t, slices.Equal(want, following), "followers were told to go on at %d when they had only %v entries", intact+1, following)
}
