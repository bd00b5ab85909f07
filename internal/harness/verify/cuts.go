package verify

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/partition"
)

// holdCuts checks the sixth promise under a partial cut. A majority of the nodes, the core, stay in touch with each
// other. Each other link may be cut, in one direction or both. If the core holds every majority, the logs must
// serve while the cuts last. It only ever opens a round.
func (n *nemesis) holdCuts(rng *rand.Rand) (string, func()) {
	w := n.workload
	if n.inForce > 0 || n.guest != nil || !w.settle(fork(rng)) || !w.awaitRedundancy() {
		return "", nil
	}
	outside, core := n.split(rng, 1+rng.IntN((len(n.cluster.Nodes())-1)/2))
	if len(outside) > 1 && !w.placeOnCore(rng, outside, core) {
		return "", nil
	}
	members := w.status(statusTime)[core[0].Name].GetNodes()
	var (
		links []partition.Link
		cuts  []string
		share = oneOf(rng, []float64{0.5, 0.8})
	)
	for i, a := range outside {
		for _, b := range slices.Concat(outside[:i], core) {
			if rng.Float64() >= share {
				continue
			}
			ends, arrow := shuffled(rng, []*localcluster.Process{a, b}), "->"
			links = append(links, partition.Links(ends[:1], ends[1:])...)
			if !oneIn(rng, 3) {
				links, arrow = append(links, partition.Links(ends[1:], ends[:1])...), "<->"
			}
			cuts = append(cuts, ends[0].Name+arrow+ends[1].Name)
		}
	}
	if len(cuts) == 0 {
		return "", nil
	}
	heal, reset := n.network.Cut(links), oneIn(rng, 3)
	what := strings.Join(cuts, " ")
	if w.holdsMajorities(core, members) {
		w.probe(checker.NoOutage, fmt.Sprintf("with %s cut, though %s hold every majority", what, names(core)))
	} else {
		what += ", which may stop a log"
	}
	return what, func() { heal(reset) }
}

// placeOnCore swaps each log to where the core has a majority of it, mostly with a sequencer outside. A log that
// rolls often gets five replicas, since its next segment may be anywhere.
func (w *workload) placeOnCore(rng *rand.Rand, outside, core []*localcluster.Process) bool {
	return w.mustFinish(checker.ServiceResumes, "no swap with every fault undone", func(ctx context.Context) error {
		for _, t := range w.targets() {
			inside := shuffled(rng, core)
			layout := &api.Layout{Protocol: "quorum", Replicas: 3, Nodes: []string{oneOf(rng, outside).Name, inside[0].Name, inside[1].Name}}
			if oneIn(rng, 4) {
				slices.Reverse(layout.Nodes)
			}
			if t == w.orders || oneIn(rng, 4) {
				layout.Replicas = 5
			}
			began := w.now()
			opened, err := w.gateways[0].client.Log(t.name).Swap(ctx, layout, client.Confirmed)
			if err != nil {
				return fmt.Errorf("swapping %s: %w", t.name, err)
			}
			w.noteSwap(t, began, opened)
		}
		return nil
	})
}

// holdsMajorities reports whether some nodes have a majority of the members of the metadata
// store and of the etcd protocol, and of each log's open segment and successor.
func (w *workload) holdsMajorities(core []*localcluster.Process, nodes []*api.NodeStatus) bool {
	groups := make([][]string, 2)
	for _, node := range nodes {
		if node.MetadataMember {
			groups[0] = append(groups[0], node.Name)
		}
		if node.EtcdMember {
			groups[1] = append(groups[1], node.Name)
		}
	}
	inCore := func(name string) bool {
		return slices.ContainsFunc(core, func(p *localcluster.Process) bool { return p.Name == name })
	}
	asked := w.gateways[slices.IndexFunc(w.gateways, func(g *gateway) bool { return inCore(g.name) })]
	holds := true
	for _, t := range w.targets() {
		w.mustFinish(checker.NoOutage, asked.name+" did not show the chain of "+t.name, func(ctx context.Context) error {
			return retry(ctx, func() error {
				chain, err := asked.GetChain(ctx, &api.GetChainRequest{Log: t.name})
				if err != nil {
					return err
				}
				for _, s := range []*api.Segment{chain.Segments[len(chain.Segments)-1], chain.Successor} {
					groups = append(groups, s.GetNodes())
					// Two nodes may be a majority of one stripe, and the chain does not show the stripes apart.
					holds = holds && (s.GetProtocol() != "striped" || len(core) == len(nodes)-1)
				}
				return nil
			})
		})
	}
	return holds && !slices.ContainsFunc(groups, func(group []string) bool {
		outside := slices.DeleteFunc(slices.Clone(group), inCore)
		return len(outside) > 0 && 2*len(outside) >= len(group)
	})
}
