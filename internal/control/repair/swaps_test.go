package repair_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// The chain has room for one request. Those that wait must not all ask the metadata store whenever it changes.
func TestSwapsThatWaitCostTheMetadataStoreNothing(t *testing.T) {
	scenario(t, repair.Options{}, nodes(5), func(r *rig) {
		r.create(chain.Layout{})
		requestsForEach := func(swaps int) int {
			before := r.requests
			require.NoError(t, loop.Each(r.Task, make([]int, swaps), func(task *loop.Task, i, _ int) error {
				_, err := r.nodes[fmt.Sprint("n", 1+i%5)].Swap(task, "log", chain.SwapRequest{ID: r.NewID()})
				return err
			}))
			return (r.requests - before) / swaps
		}
		few, many := requestsForEach(10), requestsForEach(200)
		require.Less(t, many, 2*few)
	})
}

// A node that was paused learns of all that happened meanwhile in one step.
func TestASwapThatGaveWayLongAgoIsNotReportedAsMade(t *testing.T) {
	scenario(t, repair.Options{}, nodes(5), func(r *rig) {
		r.create(chain.Layout{}, "n2", "n3", "n4")
		request := chain.SwapRequest{ID: r.NewID(), Layout: chain.Layout{Protocol: "striped"}}
		r.Go(func(task *loop.Task) {
			for r.chain().Swap == nil {
				r.log().Changed.Wait(task)
			}
			require.NoError(t, r.log().Update(task, func(c *chain.Chain) (*chain.Change, error) {
				later := *c
				for range 20 {
					later.Head = later.RequestSwap(chain.SwapRequest{ID: r.NewID(), Layout: c.Layout}).Head
				}
				return &chain.Change{Head: later.Head}, nil
			}))
		})
		_, err := r.home().Swap(r.Task, "log", request)
		require.False(t, r.chain().KnowsRequest(request.ID))
		require.Equal(t, "quorum", r.chain().Open().Placement.Protocol)
		require.Equal(t, api.Error_UNKNOWN, api.AsError(err).GetCode())
	})
}
