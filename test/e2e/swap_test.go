package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

func TestEveryAppendLandsOnceThroughSwapsAndTheLossOfTheSequencer(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{})
	log := c.createLog(t, "orders", &api.Layout{Protocol: "etcd"})
	load := startLoad(t, c.Endpoints(), "orders")

	for _, protocol := range []string{"quorum", "etcd", "quorum"} {
		swap(t, log, protocol)
		load.advance()
	}
	sequencer := openSegment(t, log).Sequencer
	c.Node(sequencer).Kill()
	load.advance()

	c.requireAgreement(t, "orders", load.finish())
	require.NotEqual(t, sequencer, openSegment(t, log).Sequencer)
	var protocols []string
	for _, segment := range chain(t, log) {
		protocols = append(protocols, segment.Protocol)
	}
	require.Equal(t, []string{"etcd", "quorum", "etcd", "quorum"}, slices.Compact(protocols))
}

func TestRacingSwapsEndInOneChain(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{})
	log := c.createLog(t, "orders", nil)
	load := startLoad(t, c.Endpoints(), "orders")

	// Each node is asked for another layout, all at once and several times over.
	ctx := bounded(t)
	var swaps errgroup.Group
	for i, node := range c.Nodes() {
		log := dial(t, []string{node.Endpoint}).Log("orders")
		swaps.Go(func() error {
			for round := range 4 {
				layout := &api.Layout{Protocol: []string{"etcd", "quorum"}[(i+round)%2], Nodes: []string{node.Name}}
				if _, err := log.Swap(ctx, layout); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, swaps.Wait())
	load.advance()
	c.requireAgreement(t, "orders", load.finish())

	// Sealed segments never change, whatever the cluster has done in between.
	first := chain(t, log)
	require.Greater(t, len(first), 4)
	for _, node := range c.Nodes() {
		seen := chain(t, dial(t, []string{node.Endpoint}).Log("orders"))
		require.GreaterOrEqual(t, len(seen), len(first))
		for i, segment := range first {
			require.Equal(t, []any{segment.Number, segment.Start, segment.Protocol}, []any{seen[i].Number, seen[i].Start, seen[i].Protocol})
		}
	}
}

func TestALogMovesToOtherNodesAndRollsBySize(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 6})
	log := c.createLog(t, "orders", &api.Layout{Nodes: []string{"n1", "n2", "n3"}})
	swap(t, log, "quorum") // of an empty segment
	load := startLoad(t, c.Endpoints(), "orders")

	segment, err := log.Swap(bounded(t), &api.Layout{Nodes: []string{"n5", "n4", "n6"}, SegmentBytes: 1 << 20})
	require.NoError(t, err)
	require.Equal(t, "n5", segment.Sequencer)
	require.ElementsMatch(t, []string{"n4", "n5", "n6"}, segment.Nodes)
	load.advance()
	want := load.finish()

	before, large := openSegment(t, log).Number, string(make([]byte, 256<<10))
	await(t, "the log has rolled twice", func() bool {
		requireAppend(t, log, large, len(want))
		want = append(want, large)
		return openSegment(t, log).Number >= before+2
	})
	c.requireAgreement(t, "orders", want)
}
