package balance

import (
	"cmp"
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

// The plans in this file are pure functions. Each step of one takes something from a node to another that is lighter by
// at least one and a half times as much. That lowers the sum of the squares of the nodes' totals, so the steps must end.

const (
	// A node within a fifth of the mean has its fair share.
	tolerance = 5
	// moveBytes is how much one move takes, unless a segment is larger.
	moveBytes = 256 << 20
	// A round has at most so many moves for each node. A hash deals them to the repairers, and with fewer, most would wait for the unluckiest.
	movesPerNode = 16
)

func over(total, mean uint64) bool  { return total > mean+mean/tolerance }
func under(total, mean uint64) bool { return total < mean-mean/tolerance }

// A Node is one that may give work away and take it.
type Node struct {
	Name, Zone string
	// Free is the space on its disk.
	Free uint64
	// Suspect is set if it has lately been slow. It is given no sequencer.
	Suspect bool
}

// A Load is the work of one log's sequencer.
type Load struct {
	Log, Node string
	// Weight is in appends a second, and BytesPerSecond is what they store.
	Weight, BytesPerSecond uint64
	// Fixed is set if the log must stay where it is.
	Fixed bool
}

// A Handover gives a log's sequencer to another node.
type Handover struct{ Log, From, To string }

// PlanHandovers returns handovers after which it would plan no more. A node with less than minWeight gives nothing away.
func PlanHandovers(nodes []Node, loads []Load, minWeight uint64) (plan []Handover) {
	loads = slices.Clone(loads)
	slices.SortFunc(loads, func(a, b Load) int { return cmp.Or(cmp.Compare(b.Weight, a.Weight), cmp.Compare(a.Log, b.Log)) })
	origins := slices.Clone(loads)
	for giveOne(nodes, loads, minWeight) {
	}
	for i, l := range loads {
		if l.Node != origins[i].Node {
			plan = append(plan, Handover{l.Log, origins[i].Node, l.Node})
		}
	}
	return plan
}

// giveOne moves one of the loads, which are heaviest first, if any node has too much.
func giveOne(nodes []Node, loads []Load, minWeight uint64) bool {
	var sum, mostFree uint64
	totals, heaviest := map[string]uint64{}, map[string]uint64{}
	for _, l := range loads {
		totals[l.Node], heaviest[l.Node], sum = totals[l.Node]+l.Weight, max(heaviest[l.Node], l.Weight), sum+l.Weight
	}
	for _, n := range nodes {
		mostFree = max(mostFree, n.Free)
	}
	nodes = lightestFirst(nodes, totals)
	// A full segment takes its log to a node with twice the room, which would undo the handover.
	i := slices.IndexFunc(nodes, func(n Node) bool { return !n.Suspect && n.Free >= mostFree/2 })
	if i < 0 {
		return false
	}
	to := nodes[i].Name
	for _, from := range slices.Backward(nodes[i+1:]) {
		// No node can carry less than its heaviest log, so small logs beside a large one are not worth moving.
		// The taker may be above the mean too, if the lighter nodes are suspect. Noise must not then send logs to and fro.
		total := totals[from.Name]
		if total < minWeight || !over(total, max(sum/uint64(len(nodes)), heaviest[from.Name], totals[to])) {
			continue
		}
		// The best is the heaviest that leaves the giver the heavier, and failing that the lightest that helps at all.
		gap, best := total-totals[to], -1
		for j, l := range loads {
			if l.Node == from.Name && !l.Fixed && l.Weight > 0 && 3*l.Weight <= 2*gap && (best < 0 || 2*loads[best].Weight > gap) {
				best = j
			}
		}
		if best >= 0 {
			loads[best].Node = to
			return true
		}
	}
	return false
}

func lightestFirst(nodes []Node, totals map[string]uint64) []Node {
	return slices.SortedFunc(slices.Values(nodes), func(a, b Node) int {
		return cmp.Or(cmp.Compare(totals[a.Name], totals[b.Name]), cmp.Compare(a.Name, b.Name))
	})
}

// A Stock is some sealed segments of one log, each of which has a copy on the same nodes.
type Stock struct {
	Holders []string
	Count   int
	// Bytes is what they take on each of those nodes.
	Bytes uint64
	// Fixed is set if they must stay where they are. Pin, if it is not empty, lists the only nodes to which they may go.
	Fixed bool
	Pin   []string
	// Striped is set if each batch is on only some of the holders.
	Striped bool
}

// A Move takes the copies of some segments of the stock with an index from one node to another. At least one segment fits into Bytes.
type Move struct {
	Stock    int
	From, To string
	Bytes    uint64
}

// PlanMoves returns one round of moves, in which each segment moves at most once.
// It moves nothing between two nodes that differ by less than minBytes.
func PlanMoves(nodes []Node, stocks []Stock, minBytes uint64) (plan []Move) {
	totals := totalsOf(stocks)
	for stocks = slices.Clone(stocks); len(plan) < movesPerNode*len(nodes); {
		nodes = lightestFirst(nodes, totals)
		m, found := moveOne(nodes, stocks, totals, minBytes)
		if !found {
			break
		}
		plan = append(plan, m)
	}
	return plan
}

// PlanUrgentMoves is [PlanMoves] between only those nodes that differ by half of what the fullest holds.
func PlanUrgentMoves(nodes []Node, stocks []Stock, minBytes uint64) []Move {
	totals := totalsOf(stocks)
	for _, n := range nodes {
		minBytes = max(minBytes, totals[n.Name]/2)
	}
	return PlanMoves(nodes, stocks, minBytes)
}

func totalsOf(stocks []Stock) map[string]uint64 {
	totals := map[string]uint64{}
	for _, s := range stocks {
		for _, name := range s.Holders {
			totals[name] += s.Bytes
		}
	}
	return totals
}

// moveOne finds the best move among nodes that are lightest first. It brings the nodes and their totals up to date, and takes the segments out of their stock.
func moveOne(nodes []Node, stocks []Stock, totals map[string]uint64, minBytes uint64) (best Move, found bool) {
	var mean uint64
	zones := map[string]string{}
	for _, n := range nodes {
		zones[n.Name], mean = n.Zone, mean+totals[n.Name]/uint64(len(nodes))
	}
	for i, from := range slices.Backward(nodes) {
		for j, to := range nodes[:i] {
			gap := totals[from.Name] - totals[to.Name]
			if gap < max(minBytes, mean/tolerance) || !over(totals[from.Name], mean) && !under(totals[to.Name], mean) {
				continue
			}
			for index, s := range stocks {
				if s.Count == 0 || s.Bytes == 0 || !s.mayMove(from.Name, to.Name, zones) {
					continue
				}
				bytes := min(s.Bytes, max(1, min(gap/2, moveBytes)/s.typical())*s.typical(), chain.MaxRevised*s.typical())
				// A small disk is not filled for the sake of a larger one.
				if 3*bytes <= 2*gap && bytes > best.Bytes && to.Free > bytes+from.Free/2 {
					best, found = Move{index, from.Name, to.Name, bytes}, true
				}
			}
			if found {
				s := &stocks[best.Stock]
				s.Count, s.Bytes = s.Count-int((best.Bytes+s.typical()-1)/s.typical()), s.Bytes-best.Bytes
				totals[from.Name], totals[to.Name] = totals[from.Name]-best.Bytes, totals[to.Name]+best.Bytes
				nodes[i].Free, nodes[j].Free = from.Free+best.Bytes, to.Free-best.Bytes
				return best, true
			}
		}
	}
	return best, false
}

// typical is the mean size of the segments, rounded up.
func (s Stock) typical() uint64 { return (s.Bytes + uint64(s.Count) - 1) / uint64(s.Count) }

// mayMove reports whether a copy may go from one node to another. It never leaves the copies less spread over the zones.
func (s Stock) mayMove(from, to string, zones map[string]string) bool {
	if s.Fixed || !slices.Contains(s.Holders, from) || slices.Contains(s.Holders, to) || len(s.Pin) > 0 && !slices.Contains(s.Pin, to) {
		return false
	}
	// A holder that takes no part, for example because its disk is full, could be in any zone.
	if zones[to] != zones[from] && slices.ContainsFunc(s.Holders, func(name string) bool { _, known := zones[name]; return !known }) {
		return false
	}
	neighbours := func(name string) (n int) {
		for _, other := range s.Holders {
			if other != from && zones[name] != "" && zones[other] == zones[name] {
				n++
			}
		}
		return n
	}
	if s.Striped { // The neighbours of the two may be in different groups.
		return zones[to] == zones[from] || neighbours(to) == 0
	}
	return neighbours(to) <= neighbours(from)
}
