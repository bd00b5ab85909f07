package chain

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
)

// segment returns one whose ID is that of its placement too.
func segment(id uint64) Segment { return Segment{ID: id, Placement: loglet.Placement{ID: id}} }

// apply makes a change, and checks that it leaves the old chain as it was.
func apply(t *testing.T, c *Chain, change *Change) *Chain {
	t.Helper()
	before, _ := json.Marshal(c)
	next, err := c.Apply("log", 1, change)
	if err != nil {
		t.Fatal(err)
	}
	if after, _ := json.Marshal(c); !slices.Equal(before, after) {
		t.Fatalf("the old chain went from\n%s to\n%s", before, after)
	}
	return next
}

// ending returns a chain whose sealed segments end at those positions. Segment n has the ID 100+n.
func ending(t *testing.T, ends ...batch.Position) *Chain {
	c := apply(t, nil, Create(SwapRequest{}, segment(100)))
	for _, p := range ends {
		end := batch.Boundary{Offset: loglet.Offset(p - c.Open().Start), Position: p}
		c = apply(t, c, extend(c, c.Open().ID, end, c.Layout, segment(c.Open().ID+1)))
	}
	return c
}

func ids(placements []loglet.Placement) (ids []uint64) {
	for _, p := range placements {
		ids = append(ids, p.ID)
	}
	return ids
}

func TestOnlyOneOfTwoHandoversExtendsTheChain(t *testing.T) {
	c := ending(t, 10)
	won := apply(t, c, extend(c, 101, batch.Boundary{Offset: 2, Position: 15}, c.Layout, segment(7)))
	if change := extend(won, 101, batch.Boundary{Offset: 3, Position: 16}, c.Layout, segment(8)); change != nil {
		t.Errorf("the loser would still make %+v", change)
	}
	if open := won.Open(); open.Number != 2 || open.Start != 15 || c.Open().End != nil {
		t.Errorf("the winner opened %+v, after %+v", open, c.Open())
	}
}

func TestHoldingSkipsEmptySegments(t *testing.T) {
	c := ending(t, 0, 10, 10, 10, 20, 20)
	for p, want := range map[batch.Position]uint64{0: 1, 9: 1, 10: 4, 19: 4, 20: 6, 99: 6} {
		if got := c.Holding(p).Number; got != want {
			t.Errorf("position %d is in segment %d, want %d", p, got, want)
		}
	}
}

func TestASwapLastsUntilItsOwnSegmentAndIsNotMadeTwice(t *testing.T) {
	c, request := ending(t), SwapRequest{ID: 5, Layout: Layout{Protocol: "new"}}
	c = apply(t, c, c.RequestSwap(request))
	if c = apply(t, c, extend(c, 100, batch.Boundary{}, c.Layout, segment(101))); c.Swap == nil || c.RequestSwap(request) != nil {
		t.Fatalf("after a failover, the swap request is %+v", c.Swap)
	}
	next := segment(102)
	next.Origin.Swap = request.ID
	c = apply(t, c, extend(c, 101, batch.Boundary{}, request.Layout, next))
	if c.Swap != nil || c.Layout != request.Layout || c.Fulfilment(request.ID) != c.Open() || c.RequestSwap(request) != nil {
		t.Errorf("after the swap, the head is %+v", c.Head)
	}
}

func TestDropTakesWholeTrimmedSegmentsBeforeTheCheckpoint(t *testing.T) {
	for _, want := range []struct {
		trim              batch.Position
		checkpoint, first uint64
		garbage           []uint64 // Segment 1 is empty, and became garbage when it was sealed.
	}{
		{19, 4, 2, []uint64{100}},
		{20, 4, 3, []uint64{100, 102}},
		{30, 2, 2, []uint64{100}},
		{35, 9, 4, []uint64{100, 102, 103}},
	} {
		c := ending(t, 10, 10, 20, 30)
		c = apply(t, c, c.TrimBefore(want.trim))
		change := c.Drop(want.checkpoint)
		c = apply(t, c, change)
		if c.Segments.At(0).Number != want.first || c.First != want.first || !slices.Equal(ids(change.Garbage), want.garbage) || c.Drop(want.checkpoint) != nil {
			t.Errorf("the first segment is %d and the garbage is %v, want %+v", c.First, ids(change.Garbage), want)
		}
	}
	c := ending(t, 10)
	if got := ids(extend(c, 101, c.Open().Beginning(), c.Layout, segment(102)).Garbage); !slices.Equal(got, []uint64{101}) {
		t.Errorf("sealing an empty segment left the garbage %v", got)
	}
}

func TestApplyRefusesWhatIsNotAChain(t *testing.T) {
	c := ending(t, 10)
	for name, segments := range map[string][]*Segment{
		"a gap in the numbers":   {{Number: 3, Start: 10}},
		"a gap in the positions": {{Number: 1, Start: 10, End: &batch.Boundary{Position: 15}}, {Number: 2, Start: 16}},
		"no open segment":        {{Number: 1, Start: 10, End: &batch.Boundary{Position: 15}}},
		"two open segments":      {{Number: 2, Start: 10}},
	} {
		if _, err := c.Apply("log", 2, &Change{Head: c.Head, Segments: segments}); err == nil {
			t.Errorf("it took %s", name)
		}
	}
	if reborn := apply(t, c, Create(SwapRequest{}, segment(7))); reborn.Segments.Len() != 1 {
		t.Errorf("a new log with the name has %d segments", reborn.Segments.Len())
	}
}

// extend is the change that ends the segment with an ID, if it is open, and opens another.
func extend(c *Chain, open uint64, end batch.Boundary, layout Layout, next Segment) *Change {
	h := c.HandOver(end, Successor{Segment: next, Layout: layout})
	h.From = open
	return c.Extend(h)
}

func TestWritersAreToldWhereAPlannedHandoverGoesBeforeItBegins(t *testing.T) {
	first := segment(1)
	first.Sequencer, first.Standby = "a", "b"
	c := apply(t, nil, Create(SwapRequest{}, first))
	successorOn := func(node string) *Chain {
		next := Successor{Segment: segment(2)}
		next.Sequencer = node
		return apply(t, c, c.Propose(1, nil, false, next))
	}
	for name, test := range map[string]struct {
		chain *Chain
		want  string
	}{
		"nothing is planned":      {c, "b"},
		"a swap to another node":  {apply(t, c, c.RequestSwap(SwapRequest{ID: 7, Nodes: []string{"c", "a"}})), "c"},
		"a swap on the same node": {apply(t, c, c.RequestSwap(SwapRequest{ID: 7, Nodes: []string{"a", "c"}})), "b"},
		"a roll":                  {successorOn("a"), "b"},
		"a move":                  {successorOn("d"), "d"},
	} {
		if got := test.chain.NextSequencer(); got != test.want {
			t.Errorf("with %s, the next sequencer is %q", name, got)
		}
	}
}

// A rebuild would otherwise take the segments that it lacks for given up.
func TestABackupOfAChainWhoseSegmentsDidNotFitStillSaysSo(t *testing.T) {
	c, err := (*Chain)(nil).Apply("log", 1, Create(SwapRequest{}, Segment{ID: 1}))
	if err != nil {
		t.Fatal(err)
	}
	c.Recovery = &Recovery{Inventoried: true, Misfit: true}
	if !c.Restored(batch.Boundary{}, false).Recovery.Misfit {
		t.Error("the restored chain does not")
	}
}
