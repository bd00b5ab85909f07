package fanout

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// cluster returns the places of a quorum segment among so many nodes: the last replica, the one that forwards, the sequencer and the rest.
func cluster(nodes int) []place {
	places := []place{{base: 1}, {base: 2, forwards: true}, {base: 2, forwards: true, closed: true}}
	for len(places) < nodes {
		places = append(places, place{base: 1})
	}
	for i := range places {
		places[i].name = fmt.Sprint("n", i)
	}
	return places
}

// settle has every surplus reader take its first advice at once, and returns the tree after that.
func settle(places []place) *tree {
	t := layOut(slices.Clone(places), 3, "")
	for i, p := range t.places {
		for nth := range p.readers - p.quota {
			places[i].readers--
			places[t.index(t.destinations(i, nth)[0])].readers++
		}
	}
	return layOut(places, 3, "")
}

func (t *tree) depth() (deepest int) {
	for i := range t.places {
		depth := 0
		for ; t.places[i].parent >= 0; i = t.places[i].parent {
			depth++
		}
		deepest = max(deepest, depth)
	}
	return deepest
}

func TestOneRoundOfAdviceReachesTheFewestCrossings(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for nodes := 3; nodes <= 30; nodes++ {
		for readers := 1; readers <= 60; readers++ {
			places := cluster(nodes)
			for range readers {
				places[random.IntN(nodes)].readers++
			}
			tree := settle(places)
			// With all the nodes in use, the replicas have 3 crossings before any reader, and each other node adds 2.
			fewest := max(idealCrossings, (3+2*(nodes-3)+readers+nodes-2)/(nodes-1))
			for i, p := range tree.places {
				require.Equal(t, p.quota, p.readers, "%d nodes, %d readers: %+v", nodes, readers, tree)
				require.LessOrEqual(t, p.crossings(), fewest, "%d nodes, %d readers: %+v", nodes, readers, tree)
				require.Less(t, p.parent, i)
				require.True(t, i < tree.roots || p.readers+p.children == 0 || p.parent >= 0)
			}
			require.Equal(t, 2, tree.places[2].crossings(), "the sequencer feeds someone")
		}
	}
}

func TestTheReplicaThatCommitsWaitForIsSparedIfItCanBe(t *testing.T) {
	for nodes, want := range map[int]struct{ forwarder, depth int }{12: {3, 2}, 13: {2, 3}, 30: {2, 3}} {
		places := cluster(nodes)
		places[0].readers = 12
		tree := settle(places)
		require.Equal(t, want.forwarder, tree.places[1].crossings(), "%d nodes", nodes)
		require.Equal(t, want.depth, tree.depth(), "%d nodes", nodes)
	}
}

func TestReadersThatCannotMoveAreFedWhereTheyAre(t *testing.T) {
	places := cluster(13)
	for i := range places {
		places[i].readers = 1
	}
	for i, p := range layOut(places, 3, "").places[3:] {
		require.Contains(t, []int{2, 3, 4}, p.crossings())
		require.NotContains(t, []int{-1, 2}, p.parent, "place %d", i)
	}
}

func TestAnOrphanGoesToItsNearestAncestor(t *testing.T) {
	places := cluster(12)
	places[0].readers = 12
	tree, avoided := settle(places), map[string]int{}
	var sources []string
	for source := "n11"; source != ""; avoided[source]++ {
		source = tree.source("n11", avoided)
		sources = append(sources, source)
	}
	require.Equal(t, []string{"n5", "n1", "n0", ""}, sources)
}

func TestANodeThatHasLaggedIsUsedOnlyIfNoOtherWillDo(t *testing.T) {
	for nodes, want := range map[int]int{13: 2, 14: 0} {
		places := cluster(nodes)
		places[0].readers, places[nodes-1].lagged = 12, true
		require.Equal(t, want, settle(places).places[nodes-1].readers, "%d nodes", nodes)
	}
}

func TestOneNodeTooFewCostsOneNodeOneCrossing(t *testing.T) {
	places, over := cluster(11), 0
	places[0].readers = 12
	for _, p := range settle(places).places {
		over += max(0, p.crossings()-idealCrossings)
	}
	require.Equal(t, 1, over)
}
