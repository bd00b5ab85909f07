package gateway

import (
	"slices"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// A node that is cut off from its peers can still answer its clients, so it never looks silent to
// them, and they would wait seconds for progress. But the node knows, and can say where to go.
//
// That is only ever advice. From the inside, being cut off looks just like the death of the other
// nodes, so the node goes on holding its requests, and a client leaves only once another node has answered it.

// secondOpinion is how long after this node has lost a sequencer another must still hear it, for the fault
// to be this node's. The other pings the sequencer at once, and needs a timeout of its own.
const secondOpinion = 2 * timeouts.Silence

// Routes say which nodes this node's clients should know of.
type Routes struct {
	// Settled is set while no node is down, and no appends queue. The routes then change only when the peers do, or within seconds.
	Settled bool
	// Up names the nodes that answer and are not stopping.
	Up []string
	// Lost names the nodes that their clients should leave: those that are lost, and those that are stopping.
	Lost []string
	// Elsewhere names the nodes that might serve a log which this node cannot. It is empty for a log that is served here.
	Elsewhere map[string][]string
	// Otherwise is the same for the logs that are not in Elsewhere.
	Otherwise []string
	// Faster has the logs that this node serves, but too slowly, and names the nodes that do better.
	Faster map[string][]string
}

// Routes works out the routes as they are now.
func (g *Gateway) Routes(t *loop.Task) Routes {
	var (
		r    Routes
		down []string
	)
	for _, p := range g.peers.All() {
		if g.logs.Store.IsWitness(p.Name) {
			continue // It takes no clients.
		}
		if p.Lost || p.Draining {
			r.Lost = append(r.Lost, p.Name)
		}
		if p.Down {
			down = append(down, p.Name)
		} else if p.Up && !p.Draining && !p.Lost {
			r.Up = append(r.Up, p.Name)
		}
	}
	r.Settled, r.Faster = len(down) == 0 && !g.queueing(), g.faster(r.Up)
	if len(down) == 0 {
		return r
	}
	if g.peers.CutOff() {
		r.Otherwise = down
	}
	r.Elsewhere = map[string][]string{}
	for log := range g.logs.All(t) {
		if g.logStates[log] == nil {
			continue
		}
		var to []string
		if target := log.Target(); g.outOfReach(target) {
			to = r.Otherwise
			if to == nil {
				to = g.inTouchWith(g.peers.Get(target.Sequencer))
			}
		}
		if to != nil || r.Otherwise != nil {
			r.Elsewhere[log.Name()] = to
		}
	}
	return r
}

// outOfReach reports whether this node has lost a segment's sequencer, or that has lost its majority.
// The sequencer may be on this node, or on another that is cut off together with it.
func (g *Gateway) outOfReach(s *chain.Segment) bool {
	sequencer, nodes := g.peers.Get(s.Sequencer), s.Placement.Nodes()
	all := len(nodes)
	switch {
	case sequencer.Down:
		return true
	case all == 0: // The protocol chooses its own members.
		return g.peers.IsCutOff(sequencer)
	}
	return 2*len(slices.DeleteFunc(nodes, func(name string) bool { return !sequencer.Reaches(name) })) <= all
}

// inTouchWith names the nodes that still hear one which this node has lost.
func (g *Gateway) inTouchWith(lost *health.Peer) []string {
	if !lost.Down || lost.Lost || g.endpoint.Since(lost.Since) < secondOpinion {
		return nil
	}
	return slices.DeleteFunc(g.peers.HeardBy(lost.Name), g.logs.Store.IsWitness)
}
