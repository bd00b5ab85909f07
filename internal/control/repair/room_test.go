package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

func TestALogsAdminCannotFillTheMetadataStore(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		const most = 30
		for _, n := range r.nodes {
			n.Store.MaxSegments = most
		}
		swap := func(log string, request chain.SwapRequest) error {
			request.ID = r.NewID()
			_, err := r.home().Swap(r.Task, log, request)
			return err
		}
		require.NoError(t, r.home().CreateLog(r.Task, "modest", chain.SwapRequest{ID: r.NewID()}))
		r.create(chain.Layout{SegmentBytes: 4 << 10})
		require.ErrorContains(t, swap("log", chain.SwapRequest{Nodes: slices.Repeat([]string{"n1"}, 100_000)}), "at most")

		for range 3 * most {
			r.append(1)
			r.Sleep(100 * time.Millisecond)
		}
		require.InDelta(t, most, r.chain().Segments.Len(), 2)
		require.ErrorContains(t, swap("log", chain.SwapRequest{}), "trim or delete")
		require.ErrorContains(t, r.home().CreateLog(r.Task, "another", chain.SwapRequest{ID: r.NewID()}), "trim or delete")
		require.Contains(t, r.home().Problems(r.Task)[0], "trim or delete")
		require.NoError(t, swap("modest", chain.SwapRequest{}))

		r.trim(r.tail)
		r.await("there is room again", func() bool { return swap("log", chain.SwapRequest{}) == nil })
	})
}
