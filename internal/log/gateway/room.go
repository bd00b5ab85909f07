package gateway

import (
	"slices"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/loglet"
)

// A disk reports that it is full while it still has room for what is in flight, and for the
// checkpoints of new segments. If appends went on until writes failed, the sequencer would
// stop and no other could start. So the gateways refuse them from that report on.

// NoRoom says that too few disks have room for a log's appends, if that is so. While enough
// others have room, the log is about to move to those, and its appends can wait for that.
func (g *Gateway) NoRoom(log *virtuallog.Log) error {
	if found := g.RoomProblems(log); len(found) > 0 {
		return api.Errorf(api.Error_REFUSED, "%v", found[0])
	}
	return nil
}

// RoomProblems is [Gateway.NoRoom] for a status report.
func (g *Gateway) RoomProblems(log *virtuallog.Log) []finding.Finding {
	if len(g.full) == 0 && !g.crowded {
		return nil
	}
	p := log.Chain.Open().Placement
	if store, ok := g.logs.Protocols[p.Protocol].(loglet.SelfRepairing); ok {
		if full := store.Holders(p).Full; full != "" {
			return finding.ProtocolFull.Only(log.Name(), p.Protocol, full)
		}
	}
	nodes := p.Nodes()
	if g.roomy > log.Chain.Layout.Replicas/2 || !slices.ContainsFunc(nodes, func(name string) bool { return slices.Contains(g.full, name) }) {
		return nil
	}
	return finding.DisksFull.Only(log.Name(), g.full)
}

func (g *Gateway) reviewDisks() {
	g.full, g.roomy, g.crowded = nil, 0, false
	for _, p := range g.peers.All() {
		if g.logs.Store.IsWitness(p.Name) {
			continue
		}
		g.crowded = g.crowded || p.Up && p.Crowded != ""
		if p.Up && p.DiskState == health.DiskFull {
			g.full = append(g.full, p.Name)
		} else if !p.Down && p.DiskState != health.DiskFailed {
			g.roomy++
		}
	}
}

// refuse fails a log's appends for lack of room. Those that the gateway already holds may yet land.
func (g *Gateway) refuse(log *virtuallog.Log, appends int, why error) {
	if outbox := &g.logState(log).outbox; outbox.queue.Len() > 0 {
		outbox.failAll(api.Errorf(api.Error_UNKNOWN, "%v", why))
	}
	g.count(log, func(t *Traffic) { t.Rejected += uint64(appends) })
}

// reviewRoom answers the appends that were caught by disks which filled up without warning.
func (g *Gateway) reviewRoom(log *virtuallog.Log) {
	if len(g.full) == 0 && !g.crowded {
		return
	}
	if err := g.NoRoom(log); err != nil {
		g.refuse(log, 0, err)
	}
}
