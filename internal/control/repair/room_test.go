package repair_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
	"github.com/switchyard-log/switchyard/loop"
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

func TestALogsAdminCannotMakeMoreLogsThanANodeHasMemoryFor(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.home().Memory = 2 << 20 // That is for four logs, and 655 names.
		create := func(t *loop.Task, name string) error {
			return r.home().CreateLog(t, name, chain.SwapRequest{ID: r.NewID()})
		}
		_ = loop.Each(r.Task, make([]int, 20), func(t *loop.Task, i, _ int) error {
			_ = create(t, fmt.Sprint("log", i))
			return nil
		})
		require.Len(t, r.home().Store.Chains(), 4, "of twenty that were asked for at once")
		require.ErrorContains(t, create(r.Task, "another"), "more --memory")

		require.NoError(t, r.home().DeleteLog(r.Task, "log0", r.NewID()))
		for i := range 655 - 4 {
			require.NoError(t, create(r.Task, fmt.Sprint("brief", i)))
			require.NoError(t, r.home().DeleteLog(r.Task, fmt.Sprint("brief", i), r.NewID()))
		}
		require.ErrorContains(t, create(r.Task, "another"), "has been deleted")
		require.NoError(t, create(r.Task, "log0"))
	})
}

func TestRepairLeavesTheLastSpaceToAppends(t *testing.T) {
	scenario(t, repair.Options{}, nodes(4), func(r *rig) {
		const plenty = 1 << 40
		r.entryBytes = 1 << 10
		r.create(chain.Layout{}, "n1", "n2", "n4")
		r.grow(20, 10, "n1", "n2", "n4")
		r.awaitRepaired()
		r.Sleep(5 * time.Second)
		for _, name := range []string{"n1", "n2", "n3"} {
			fs := r.nodes[name].fs
			fs.SetCapacity(plenty)
			free, _ := fs.Free()
			fs.SetCapacity(plenty - free + 4*memfs.SmallOptions().Reserve) // That is less than n4 holds.
		}
		r.kill("n4")
		r.Sleep(time.Minute)
		for _, name := range []string{"n1", "n2", "n3"} {
			require.Empty(t, r.home().Peers.Get(name).Degraded, name)
		}
		r.append(3)
		require.Contains(t, fmt.Sprint(r.home().Problems(r.Task)), "appends need the space")

		r.nodes["n3"].fs.SetCapacity(plenty)
		r.awaitRepaired()
		r.requireReadable()
	})
}
