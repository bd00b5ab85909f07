package fanout

import (
	"cmp"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loglet"
)

// A node's load is counted in crossings: the times that each byte of the log crosses its link, in or out.
// With three, a node takes the log in once and sends it twice, so each node that is added feeds one more reader.
const idealCrossings = 3

// A tree says who feeds whom with one segment, and where the readers should be.
//
// Nobody hands it out. Each node works it out from the chain and its peers' reports, so that a new segment
// has its tree without a message. Two nodes may disagree for a moment, but a parent always comes before its
// child in an order that no report changes, so they never wait for each other.
type tree struct {
	// places has the roots and then the other nodes, in that order.
	places []place
	roots  int
}

// A place is one node's part in a tree. The place with no name is the loglet itself, which is the root if no replica can be.
type place struct {
	name string
	// base is its crossings before it feeds anyone, and readers is how many it has now.
	base, readers int
	// forwards is set for a replica that passes the appends on to another, so that commits wait for its link.
	forwards bool
	// lagged is set for a node that has lately failed to keep up.
	lagged bool
	// closed is set for a node that should feed nobody. It is still fed while it has readers.
	closed bool

	// limit is the most crossings that it should have, and quota how many readers.
	limit, quota int
	// parent is the index of the place that feeds it, or -1.
	parent   int
	children int
}

func (p *place) crossings() int { return p.base + p.readers + p.children }

// layOut completes a tree whose places have their inputs. The named node is fed even if it has no readers.
func layOut(places []place, roots int, self string) *tree {
	t := &tree{places: places, roots: roots}
	readers := 0
	for _, p := range places {
		readers += p.readers
	}
	t.setLimits(readers)
	t.spare(readers, func(p *place) bool { return p.forwards })
	t.spare(readers, func(p *place) bool { return p.lagged })
	t.dealReaders(readers)
	t.connect(self)
	return t
}

// setLimits gives every place the ideal limit. If that is not enough for the readers, one place after another takes one more crossing, the replicas last.
func (t *tree) setLimits(readers int) {
	fits := func(extra int) bool {
		for i := range t.places {
			t.places[i].limit = idealCrossings + (extra+i)/len(t.places)
		}
		return t.capacity() >= readers
	}
	fits(sort.Search(readers*len(t.places), fits))
}

// capacity is how many readers can be fed within the limits.
func (t *tree) capacity() (readers int) {
	for i := range t.places {
		readers += t.gain(i)
	}
	return readers
}

// gain is how many more readers a tree can feed with a place than without. Any but a root takes up a reader's share itself.
func (t *tree) gain(i int) int {
	switch p := &t.places[i]; {
	case p.closed:
		return 0
	case i < t.roots:
		return max(0, p.limit-p.base)
	default:
		return max(0, p.limit-p.base-1)
	}
}

// spare closes as many of some places as the others can do without.
func (t *tree) spare(readers int, some func(*place) bool) {
	capacity := t.capacity()
	for i := range t.places {
		p := &t.places[i]
		needed := i < t.roots && !slices.ContainsFunc(t.places[:t.roots], func(other place) bool { return !other.closed && other.name != p.name })
		if !needed && some(p) && capacity-t.gain(i) >= readers {
			capacity -= t.gain(i)
			p.closed = true
		}
	}
}

// dealReaders fills the last nodes first. So the tree is shallow, and its readers stay where they are while the
// replicas change among the nodes before them. Replicas get readers only when the other nodes are full.
func (t *tree) dealReaders(readers int) {
	for i := len(t.places) - 1; i >= t.roots; i-- {
		if p := &t.places[i]; !p.closed {
			p.quota = min(readers, max(0, p.limit-p.base))
			readers -= p.quota
		}
	}
	var roots []*place
	for i := range t.roots {
		if p := &t.places[i]; !p.closed && p.name != "" {
			roots = append(roots, p)
		}
	}
	for i, p := range slices.Backward(roots) { // The forwarders are last, and get the smaller shares.
		rest := readers
		for _, other := range roots[:i] {
			rest += other.base - p.base
		}
		p.quota = max(0, rest/(i+1))
		readers -= p.quota
	}
}

// connect goes by where the readers are, and not by where they should be, since some cannot move.
func (t *tree) connect(self string) {
	needy := func(i int) bool { return i >= t.roots && (t.places[i].readers > 0 || t.places[i].name == self) }
	room := func(i int) int {
		if p := &t.places[i]; !p.closed {
			return max(0, p.limit-p.crossings())
		}
		return 0
	}
	short := 0
	for i := range t.places {
		if t.places[i].parent = -1; i < t.roots {
			short -= room(i)
		} else if t.places[i].readers > 0 {
			short += 1 - room(i)
		}
	}

	var feeders []int // the places so far that may have children
	for i := range t.places {
		// A node with no readers joins in order to feed others, for as long as there are too few who can.
		helps := i >= t.roots && t.places[i].readers == 0 && short > 0 && room(i) > 1
		if helps {
			short -= room(i) - 1
		}
		if helps || needy(i) {
			parent := slices.MinFunc(feeders, func(a, b int) int { return t.places[a].crossings() - t.places[b].crossings() })
			if j := slices.IndexFunc(feeders, func(j int) bool { return room(j) > 0 }); j >= 0 {
				parent = feeders[j]
			}
			t.places[i].parent = parent
			if !helps && t.places[i].readers == 0 {
				continue // The other nodes do not expect this one, so it must not change what they work out.
			}
			t.places[parent].children++
		}
		if !t.places[i].closed && (i < t.roots || t.places[i].parent >= 0) {
			feeders = append(feeders, i)
		}
	}
}

func (t *tree) index(name string) int {
	return slices.IndexFunc(t.places, func(p place) bool { return p.name == name })
}

// source names the node from which one should take its batches, or is empty for the loglet. In place of a parent
// that is avoided it takes the nearest ancestor, which has just lost a child, and after those another root.
func (t *tree) source(name string, avoided map[string]int) string {
	i := t.index(name)
	if i < t.roots {
		return ""
	}
	for i = t.places[i].parent; i >= 0; i = t.places[i].parent {
		if avoided[t.places[i].name] == 0 {
			return t.places[i].name
		}
	}
	for _, p := range t.places[:t.roots] {
		if !p.closed && avoided[p.name] == 0 {
			return p.name
		}
	}
	return ""
}

// maxReported bounds the readers that one report can claim.
const maxReported = 1 << 20

// tree returns that of a segment, as this node sees the cluster now.
func (f *feed) tree(s *chain.Segment) *tree {
	var roots, others []place
	// Were the load too much for every node, each that stepped aside would make it worse for the rest.
	mayLag := max(1, len(f.peers.All())/4)
	add := func(to *[]place, p place) {
		peer := f.peers.Get(p.name)
		node, _ := f.logs.Store.Node(p.name)
		if p.name == f.endpoint.Name {
			p.readers = f.reported
		} else if peer.Up {
			p.readers = min(max(0, peer.Followers[f.log.Chain.ID]), maxReported)
		} else {
			return
		}
		p.closed = p.name == s.Sequencer || p.name == f.log.Chain.Open().Sequencer || peer.Draining || node.State != metastore.Serving
		if p.lagged = peer.Lagged; peer.Lagging && !p.closed && mayLag > 0 {
			p.closed = true
			mayLag--
		}
		*to = append(*to, p)
	}

	// The appends pass from replica to replica in the order of the members, so the last has the most room.
	replicas := replicas(s)
	forwards := false
	for _, name := range slices.Backward(replicas) {
		p := place{name: name, base: 1}
		if forwards || name == s.Sequencer {
			p.base, p.forwards = 2, true
		}
		add(&roots, p)
		forwards = forwards || name != s.Sequencer
	}
	if !slices.ContainsFunc(roots, func(p place) bool { return !p.closed }) {
		roots = append(roots, place{base: 1})
	}
	stripes := s.Placement.Nodes()
	for _, peer := range f.peers.All() {
		if p := (place{name: peer.Name, base: 1}); !slices.Contains(replicas, p.name) {
			if len(replicas) == 0 && slices.Contains(stripes, p.name) {
				p.base++
			}
			add(&others, p)
		}
	}
	// Each log has an order of its own, so that busy logs have their readers on different nodes.
	slices.SortStableFunc(others, func(a, b place) int { return cmp.Compare(lot(f.log.Chain.ID, a.name), lot(f.log.Chain.ID, b.name)) })
	return layOut(append(roots, others...), len(roots), f.endpoint.Name)
}

// replicas names the nodes that are sent every batch of a segment as it is appended.
func replicas(s *chain.Segment) []string {
	if len(s.Placement.Children) > 0 {
		return nil
	}
	return s.Placement.Filter(func(m loglet.Member) bool { return m.Run != 0 }).Nodes()
}

func lot(log uint64, node string) uint64 {
	return rand.NewPCG(log, uint64(crc32.ChecksumIEEE([]byte(node)))).Uint64()
}
