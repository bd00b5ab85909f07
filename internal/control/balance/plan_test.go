package balance_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/switchyard-log/switchyard/internal/control/balance"
	"github.com/switchyard-log/switchyard/internal/control/zones"
	"github.com/switchyard-log/switchyard/internal/harness/randtest"
)

const gib = 1 << 30

func cluster(size int) (nodes []balance.Node) {
	for i := range size {
		nodes = append(nodes, balance.Node{Name: fmt.Sprint("n", i), Free: 4000 * gib})
	}
	return nodes
}

// on returns loads of some weights, all on the first node.
func on(weights ...uint64) (loads []balance.Load) {
	for i, weight := range weights {
		loads = append(loads, balance.Load{Log: fmt.Sprint(i), Node: "n0", Weight: weight})
	}
	return loads
}

func planHandovers(nodes []balance.Node, loads []balance.Load) []balance.Handover {
	return balance.PlanHandovers(nodes, loads, 800)
}

func handOver(loads []balance.Load, plan []balance.Handover) {
	for _, h := range plan {
		loads[slices.IndexFunc(loads, func(l balance.Load) bool { return l.Log == h.Log })].Node = h.To
	}
}

func TestAClusterThatIsFairEnoughIsLeftAlone(t *testing.T) {
	require.Empty(t, planHandovers(cluster(9), on(150_000)), "one busy log")
	require.Empty(t, planHandovers(cluster(9), on(150_000, 110, 120, 500)), "and some small ones")
	require.Empty(t, planHandovers(cluster(9), on(101, 101, 110, 120, 101)), "a few tiny logs")
	require.Empty(t, planHandovers(nil, nil))
	first := []string{"n0", "n1", "n2"}
	require.Empty(t, balance.PlanMoves(cluster(9), []balance.Stock{{Holders: first, Count: 100, Bytes: 100 << 20}}, 256<<20), "a few MB")
	require.Empty(t, balance.PlanMoves(cluster(9), []balance.Stock{{Holders: first, Count: 1, Bytes: gib}}, 256<<20), "one segment")
}

func TestEqualLogsEndWithinAQuarterOfTheirShare(t *testing.T) {
	loads := on(slices.Repeat([]uint64{105}, 42)...)
	plan := planHandovers(cluster(6), loads)
	require.Len(t, plan, 42-8)
	handOver(loads, plan)
	count := map[string]int{}
	for _, l := range loads {
		count[l.Node]++
		require.LessOrEqual(t, count[l.Node], 8)
	}
}

func drawNodes(t *rapid.T) []balance.Node {
	nodes := cluster(rapid.IntRange(3, 9).Draw(t, "nodes"))
	for i := range nodes {
		nodes[i].Zone, nodes[i].Suspect = rapid.SampledFrom([]string{"", "a", "b", "c"}).Draw(t, "zone"), rapid.IntRange(0, 5).Draw(t, "suspect") == 5
	}
	return nodes
}

func TestNodesThatAreAlikeSwapNothingThoughSuspectOnesAreIdle(t *testing.T) {
	nodes := []balance.Node{{Name: "a"}, {Name: "b"}, {Name: "c", Suspect: true}}
	loads := []balance.Load{
		{Log: "1", Node: "a", Weight: 5100},
		{Log: "2", Node: "a", Weight: 5100},
		{Log: "3", Node: "a", Weight: 100},
		{Log: "4", Node: "b", Weight: 5000},
		{Log: "5", Node: "b", Weight: 5000},
	}
	require.Empty(t, planHandovers(nodes, loads))
}

func TestHandoversComeToRestAndStayThereThroughNoise(t *testing.T) {
	randtest.SeedRapid()
	rapid.Check(t, func(t *rapid.T) {
		nodes, loads := drawNodes(t), on(rapid.SliceOfN(rapid.Uint64Range(100, 20_000), 0, 50).Draw(t, "weights")...)
		for i := range loads {
			loads[i].Node, loads[i].Fixed = rapid.SampledFrom(nodes[:3]).Draw(t, "node").Name, rapid.IntRange(0, 5).Draw(t, "fixed") == 5
		}
		plan := planHandovers(nodes, loads)
		for _, h := range plan {
			require.False(t, loads[slices.IndexFunc(loads, func(l balance.Load) bool { return l.Log == h.Log })].Fixed)
			require.False(t, nodes[slices.IndexFunc(nodes, func(n balance.Node) bool { return n.Name == h.To })].Suspect)
		}
		handOver(loads, plan)
		require.Empty(t, planHandovers(nodes, loads))

		// Measurements that swing by 2% may tip a few more, but none for ever.
		for round := range 40 {
			noisy := slices.Clone(loads)
			for i := range noisy {
				noisy[i].Weight += noisy[i].Weight / 50 * uint64((i+round)%2)
			}
			plan := planHandovers(nodes, noisy)
			require.True(t, round < 30 || len(plan) == 0)
			handOver(loads, plan)
		}
	})
}

// settle makes the moves of one segment each, and returns how many there were.
func settle(t require.TestingT, nodes []balance.Node, stocks []balance.Stock) (moves int) {
	zonesOf := func(names []string) (of []string) {
		for _, n := range nodes {
			if slices.Contains(names, n.Name) {
				of = append(of, n.Zone)
			}
		}
		return of
	}
	for plan := balance.PlanMoves(nodes, stocks, 256<<20); len(plan) > 0; plan = balance.PlanMoves(nodes, stocks, 256<<20) {
		for _, m := range plan {
			s := &stocks[m.Stock]
			before := zonesOf(s.Holders)
			s.Holders[slices.Index(s.Holders, m.From)] = m.To
			require.Len(t, zonesOf(s.Holders), 3)
			require.GreaterOrEqual(t, zones.Count(zonesOf(s.Holders)), zones.Count(before))
			require.True(t, !s.Fixed && s.Bytes <= m.Bytes && (len(s.Pin) == 0 || slices.Contains(s.Pin, m.To)))
			moves++
		}
		require.Less(t, moves, 10*len(stocks))
	}
	return moves
}

func TestMovesComeToRestAndRespectZonesAndPins(t *testing.T) {
	randtest.SeedRapid()
	rapid.Check(t, func(t *rapid.T) {
		nodes := drawNodes(t)
		stocks := make([]balance.Stock, rapid.IntRange(0, 60).Draw(t, "segments"))
		for i := range stocks {
			stocks[i] = balance.Stock{Count: 1, Bytes: rapid.Uint64Range(1, 2048).Draw(t, "MiB") << 20, Fixed: rapid.IntRange(0, 5).Draw(t, "fixed") == 5}
			for _, n := range rapid.Permutation(nodes[:min(4, len(nodes))]).Draw(t, "holders")[:3] {
				stocks[i].Holders = append(stocks[i].Holders, n.Name)
			}
			if rapid.IntRange(0, 5).Draw(t, "pinned") == 5 {
				stocks[i].Pin = []string{"n0", "n4"}
			}
		}
		settle(t, nodes, stocks)
	})
}

func TestANewNodeGetsItsShareAndLittleElseMoves(t *testing.T) {
	nodes, stocks := cluster(7), make([]balance.Stock, 280)
	for i := range stocks { // The sequencer has a copy of each, and the last node has none.
		stocks[i] = balance.Stock{Holders: []string{"n0", nodes[1+i%5].Name, nodes[1+(i+1)%5].Name}, Count: 1, Bytes: gib}
	}
	require.LessOrEqual(t, settle(t, nodes, stocks), 280-120)
	held := map[string]int{}
	for _, s := range stocks {
		for _, name := range s.Holders {
			held[name]++
		}
	}
	for _, n := range nodes {
		require.InDelta(t, 120, held[n.Name], 24, n.Name)
	}
}

// A node whose disk is full or slow takes no part, but it still has its copies and its zone.
func TestNoCopyJoinsTheZoneOfAHolderThatTakesNoPart(t *testing.T) {
	nodes := cluster(3)
	nodes[0].Zone, nodes[1].Zone, nodes[2].Zone = "b", "c", "a"
	stocks := []balance.Stock{{Holders: []string{"full, in zone a", "n0", "n1"}, Count: 10, Bytes: 10 * gib}}
	require.Empty(t, balance.PlanMoves(nodes, stocks, 256<<20))
	nodes[2].Zone = "b"
	require.Equal(t, slices.Repeat([]balance.Move{{From: "n0", To: "n2", Bytes: gib}}, 5), balance.PlanMoves(nodes, stocks, 256<<20))
}
