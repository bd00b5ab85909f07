package controller

import (
	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// A deletion seals the open segment, reads its fence, and then commits. On slow machines that takes
// longer than [timeouts.HalfDone], so the sequencer opens another segment first, time after time.
// A deletion that has lost once therefore asks the nodes to leave the next segment alone for a while.
// Nothing rests on their doing so. If the deletion is abandoned, the log pauses for that long.

// deletingMethod needs cluster version 5.
var deletingMethod = rpc.Method[deletingRequest, rpc.Nothing]{Name: "controller.deleting"}

type deletingRequest struct {
	Log     string
	Segment uint64
}

// holdHandovers asks each node that answers not to replace the log's open segment.
func (c *Controller) holdHandovers(t *loop.Task, log *virtuallog.Log) {
	if c.logs.Store.ClusterVersion() < version.V5 {
		return
	}
	request := &deletingRequest{log.Name(), log.Chain.Open().ID}
	_ = loop.Each(t, c.peers.All(), func(t *loop.Task, _ int, p *health.Peer) error {
		if p.Up {
			_, _ = deletingMethod.Call(t, c.Endpoint, p.Name, request, timeouts.Ask)
		}
		return nil
	})
}

func (c *Controller) serveDeleting(_ *loop.Task, _ string, req *deletingRequest) (*rpc.Nothing, error) {
	if s := c.byLog[c.logs.Get(req.Log)]; s != nil && s.segment == req.Segment {
		log, hold := s.log, c.peers.Stretch(timeouts.Write)
		s.heldUntil = c.Now().Add(hold)
		c.After(hold, func() { c.review(log) })
	}
	return new(rpc.Nothing), nil
}
