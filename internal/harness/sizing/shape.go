package sizing

import "slices"

// A Shape is the way that the bare relay takes from the first server, which stands for the sequencer, to the replicas.
type Shape string

// The shapes.
const (
	// Star sends from the first server to the second and the third.
	Star Shape = "star"
	// Chain sends to the second or the third in turn, which passes it on to the other.
	Chain Shape = "chain"
	// Dealt makes chains of three out of the other servers, and sends down each in turn.
	Dealt Shape = "dealt"
)

var shapes = []Shape{Star, Chain, Dealt}

// A route is one way through the machines, which are numbered as in Plan.machines.
type route struct {
	next map[int][]int
	// last are the replicas whose acknowledgements answer a write.
	last []int
}

func (p *Plan) routes() (routes []route) {
	var chains [][]int
	switch servers := len(p.Servers); {
	case p.Shape == Star:
		routes = []route{{map[int][]int{0: {1, 2}}, []int{1, 2}}}
	case p.Shape == Chain || servers < 4:
		chains = [][]int{{0, 1, 2}, {0, 2, 1}}
	default:
		for first := 1; first+3 <= servers; first += 3 {
			chains = append(chains, []int{0, first, first + 1, first + 2})
		}
	}
	for _, chain := range chains {
		r := route{map[int][]int{}, chain[len(chain)-1:]}
		for i, next := range chain[1:] {
			r.next[chain[i]] = []int{next}
		}
		routes = append(routes, r)
	}
	if len(p.Readers) > 0 {
		for _, r := range routes {
			p.addReaders(r)
		}
	}
	return routes
}

// addReaders extends a route to the other servers, as a binary tree below the replicas,
// and then gives each reader to the server that sends least. The first server feeds nobody.
func (p *Plan) addReaders(r route) {
	var feeders []int
	for _, next := range r.next {
		feeders = append(feeders, next...)
	}
	slices.Sort(feeders)
	for server := 1; server < len(p.Servers); server++ {
		if !slices.Contains(feeders, server) {
			parent := feeders[slices.IndexFunc(feeders, func(f int) bool { return len(r.next[f]) < 2 })]
			r.next[parent], feeders = append(r.next[parent], server), append(feeders, server)
		}
	}
	for reader := range len(p.Readers) * p.ReadersEach {
		parent := slices.MinFunc(feeders, func(a, b int) int { return len(r.next[a]) - len(r.next[b]) })
		r.next[parent] = append(r.next[parent], len(p.Servers)+len(p.Writers)+reader/p.ReadersEach)
	}
}
