package controller

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/control/zones"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loglet"
)

// A fitness says how good a home a node is for new segments. Lower is better.
type fitness int

const (
	fit fitness = iota
	// A node that has been too slow is used only where no other will do.
	distrusted
	onProbation
	unwell
	// A node that is still joining, or whose disk is full or has failed, can only make up the number of a segment's members.
	unwritable
	// So can one that answers this node, but is lost to the majority or cut off from it.
	stranded
	down
)

func (c *Controller) fitness(name string) fitness {
	node, _ := c.logs.Store.Node(name)
	switch p := c.peers.Get(name); {
	case !p.Up:
		return down
	case p.Lost || c.peers.IsCutOff(p) && !c.peers.CutOff():
		return stranded
	case node.Joining || p.DiskState == health.DiskFull || p.DiskState == health.DiskFailed:
		return unwritable
	case c.unwell(name) != nil:
		return unwell
	case c.penalty(name).onProbation(c.Now()):
		return onProbation
	case c.penalty(name).avoided(c.Now()) || p.Lagged:
		return distrusted
	}
	return fit
}

// unwell says why a node that answers should be relieved, if it should.
func (c *Controller) unwell(name string) *cause {
	node, _ := c.logs.Store.Node(name)
	switch p := c.peers.Get(name); {
	case node.State != metastore.Serving:
		return &cause{Kind: chain.ForRetiring, Reason: name + " was retiring"}
	case p.Up && p.Draining:
		return &cause{Kind: chain.ForStopping, Reason: name + " was stopping"}
	case p.Up && p.Sick != "":
		return &cause{Kind: chain.ForFailure, Reason: fmt.Sprintf("the disk of %s failed: %s", name, p.Sick)}
	}
	return nil
}

// A Candidate is a node that a segment might be placed on.
type Candidate struct {
	loglet.Member
	Zone string
	Free uint64
	Load int
	// Followers is how many readers of busy logs it feeds.
	Followers int

	fitness fitness
	// pinned is higher for a node that the log's pin asks for more, and zero for one that it does not.
	pinned int
}

// Fit reports whether the node can take a segment now, if perhaps slowly.
func (c Candidate) Fit() bool { return c.fitness <= distrusted }

// Well reports whether the node is fit but for probation. That is enough for a sequencer
// that is stopping, which would otherwise be lost and be taken over by the same nodes.
func (c Candidate) Well() bool { return c.fitness <= onProbation }

// Candidates returns the nodes, best first, after those that are preferred and answer.
func (c *Controller) Candidates(preferred ...string) []Candidate {
	return c.candidatesFor("", preferred...)
}

// candidatesFor is Candidates for a log with a pin.
func (c *Controller) candidatesFor(pin chain.Pin, preferred ...string) []Candidate {
	pinned := c.pinned(pin)
	slices.Reverse(pinned)
	var all []Candidate
	for _, n := range c.logs.Store.Nodes() {
		p := c.peers.Get(n.Name)
		candidate := Candidate{loglet.Member{Node: n.Name, Disk: n.Disk}, n.Zone, p.Free, p.Load, 0, c.fitness(n.Name), 1 + slices.Index(pinned, n.Name)}
		for _, n := range p.Followers {
			candidate.Followers += max(0, n)
		}
		if p.Up {
			candidate.Run, candidate.Disk = p.Run, p.Disk
		}
		all = append(all, candidate)
	}
	return rank(all, preferred, c.Rand)
}

// fitBeside reports whether the node that would join some others in a segment is fit to.
func (c *Controller) fitBeside(others []string) bool {
	candidates := c.Candidates(others...)
	return len(candidates) > len(others) && candidates[len(others)].Fit()
}

// crowded reports whether a fit node could spread a placement, or one of its children, over the zones more evenly.
func (c *Controller) crowded(p loglet.Placement) bool {
	var own, spares []string
	for _, m := range p.Members {
		n, _ := c.logs.Store.Node(m.Node)
		own = append(own, n.Zone)
	}
	if zones.Crowded(own, []string{""}) >= 0 { // This runs for every log at every review, and most have no two in a zone.
		for _, n := range c.logs.Store.Nodes() {
			if !slices.Contains(p.Nodes(), n.Name) && c.fitness(n.Name) <= distrusted {
				spares = append(spares, n.Zone)
			}
		}
	}
	return zones.Crowded(own, spares) >= 0 || slices.ContainsFunc(p.Children, c.crowded)
}

// A node that feeds a busy log's readers would have to send them away to make room for a replica's traffic. So it
// is drawn this much less often for each. That is still now and then, after which its disk fills like the others.
const followerWeight = 50

// rank puts first the nodes that work. It orders them so as to spread over zones, then by the pin and by
// penalty, and then by a draw that favours free space and a light load.
//
// Zones come before both: a doubtful third replica costs the majority nothing, but with two
// replicas in one zone the loss of that zone stops the log. And always taking the emptiest node
// would send every log of the cluster to it at once.
func rank(nodes []Candidate, preferred []string, random *rand.Rand) []Candidate {
	draws, taken := map[string]float64{}, map[string]int{}
	for _, n := range nodes {
		draws[n.Node] = random.ExpFloat64() * math.Sqrt(float64(1+n.Load)) * float64(1+followerWeight*n.Followers) / math.Pow(float64(1+n.Free), 2)
	}
	preference := func(n Candidate) int {
		if i := slices.Index(preferred, n.Node); i >= 0 && n.fitness != down {
			return i
		}
		return len(preferred)
	}
	nodes = slices.Clone(nodes)
	for i := range nodes {
		for j := i + 1; j < len(nodes); j++ {
			if a, b := nodes[j], nodes[i]; cmp.Or(preference(a)-preference(b), int(max(a.fitness, onProbation)-max(b.fitness, onProbation)),
				taken[a.Zone]-taken[b.Zone], b.pinned-a.pinned, int(a.fitness-b.fitness), cmp.Compare(draws[a.Node], draws[b.Node])) < 0 {
				nodes[i], nodes[j] = a, b
			}
		}
		if nodes[i].Zone != "" {
			taken[nodes[i].Zone]++
		}
	}
	return nodes
}

// plan makes a segment whose sequencer is the first candidate.
func (c *Controller) plan(layout chain.Layout, candidates []Candidate, origin chain.Origin) (chain.Segment, loglet.Loglet, error) {
	protocol, err := c.logs.Protocols.Loglet(layout.Protocol)
	if err != nil {
		return chain.Segment{}, nil, err
	}
	request := loglet.Request{Replicas: layout.Replicas, Stripes: layout.Stripes, Zones: map[string]string{}}
	for i, candidate := range candidates {
		if node, _ := c.logs.Store.Node(candidate.Node); node.Joining {
			candidate.Run = 0 // The segment is sealed to it from the start, as to a node that is down.
		}
		// A segment that spread onto an unwell node would be replaced at once, by another that did.
		if i < layout.Replicas || candidate.fitness == fit && pinAllows(layout.Pin, candidate.Node) {
			request.Candidates, request.Zones[candidate.Node] = append(request.Candidates, candidate.Member), candidate.Zone
		}
	}
	placement, err := protocol.Place(request)
	if err != nil {
		return chain.Segment{}, nil, err
	}
	placement.Protocol = layout.Protocol
	segment := chain.Segment{
		ID: c.NewID(), Placement: placement, Sequencer: candidates[0].Node, Run: candidates[0].Run, Origin: origin,
	}
	return segment, protocol, nil
}
