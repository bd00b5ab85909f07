package controller

import (
	"slices"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// Suppose that a path drops large packets. A sequencer behind it gets every ping and probe, and no
// append, so it has nothing to do and says that it is coping. Only the gateways know better.
//
// So a node whose appends starve asks the sequencer whether it has seen them, and if not, asks all
// the others about theirs. The log moves if more nodes starve unseen than are served. It goes to a
// third node, since the fault may be at either end.

// serviceMethod needs cluster version 5.
var serviceMethod = rpc.Method[serviceRequest, serviceReply]{Name: "controller.service"}

type serviceRequest struct {
	Log     string
	Segment uint64
}

type serviceReply struct {
	Service virtuallog.Service
	// Missed comes only from the sequencer's node, and has the nodes whose appends it has not seen.
	Missed []string
}

func (c *Controller) serveService(_ *loop.Task, _ string, req *serviceRequest) (*serviceReply, error) {
	log := c.logs.Get(req.Log)
	if log == nil || log.Chain.Open().ID != req.Segment {
		return new(serviceReply), nil
	}
	reply := &serviceReply{Service: log.Service()}
	if own := c.sequencers.Sequencer(log); own != nil {
		for _, p := range c.peers.All() {
			if own.Misses(p.Name) {
				reply.Missed = append(reply.Missed, p.Name)
			}
		}
	}
	return reply, nil
}

// relieveStarved returns the cause for taking the log from a sequencer that has no other fault, or nil.
func (s *logState) relieveStarved(t *loop.Task) *cause {
	open := s.log.Chain.Open()
	starved := func() bool {
		p := s.peers.Get(open.Sequencer) // A cut may have ended since the appends starved.
		return s.log.Chain.Open().ID == open.ID && s.log.Service() == virtuallog.Starved && p.Up && s.Since(p.Since) >= timeouts.Coping
	}
	if !starved() || s.logs.Store.ClusterVersion() < version.V5 || !s.mostStarve(t, open) || !starved() {
		return nil
	}
	for _, next := range s.possibleSuccessors() {
		if next.Node != s.Name && next.Node != open.Sequencer && next.Eligible() && !s.declined[next.Node] {
			return &cause{Kind: chain.ForFailure, Reason: noProgress, Since: s.Now().Add(-timeouts.Coping), Heir: next.Node}
		}
	}
	return nil
}

// mostStarve reports whether more nodes starve unseen by a segment's sequencer than get through to it.
func (s *logState) mostStarve(t *loop.Task, open *chain.Segment) bool {
	ask := func(t *loop.Task, node string) (*serviceReply, error) {
		return serviceMethod.Call(t, s.Endpoint, node, &serviceRequest{s.log.Name(), open.ID}, timeouts.Ask)
	}
	sequencer, err := ask(t, open.Sequencer)
	if err != nil || !slices.Contains(sequencer.Missed, s.Name) {
		return false
	}
	lead := 0
	_ = loop.Each(t, s.peers.All(), func(t *loop.Task, _ int, p *health.Peer) error {
		if !p.Up {
			return nil
		}
		switch reply, err := ask(t, p.Name); {
		case err == nil && reply.Service == virtuallog.Unused:
		case err == nil && reply.Service == virtuallog.Starved && slices.Contains(sequencer.Missed, p.Name):
			lead++
		case err == nil || !slices.Contains(sequencer.Missed, p.Name):
			lead--
		}
		return nil
	})
	return lead > 0
}
