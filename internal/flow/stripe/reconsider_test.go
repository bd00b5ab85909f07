package stripe

import (
	"slices"
	"testing"
)

func TestAServerThatBecomesUsableGetsSlotsAtOnce(t *testing.T) {
	found := false
	s := New[int](0, Advice{Batches: 1, Entries: 6, Committed: 600, Servers: []string{"a", "b"}}, "home", "", func(string) bool { return found })
	deal := func() (nodes []string) {
		for _, request := range s.Deal() {
			request.Cancel, nodes = func(bool) {}, append(nodes, request.Node)
		}
		slices.Sort(nodes)
		return slices.Compact(nodes)
	}
	if nodes := deal(); !slices.Equal(nodes, []string{"home"}) {
		t.Fatalf("at first it asked %v", nodes)
	}
	found = true
	s.Reconsider()
	if nodes := deal(); !slices.Equal(nodes, []string{"a", "b"}) {
		t.Fatalf("then it asked %v", nodes)
	}
}
