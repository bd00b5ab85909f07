package grpcapi

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"strings"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
	"github.com/switchyard-log/switchyard/loop"
)

// visibleChains returns the chains of the logs that a caller may see, in order of name.
func (s *Server) visibleChains(ctx context.Context) []*chain.Chain {
	caller := auth.From(ctx)
	return slices.DeleteFunc(s.Engine.Store.Chains(), func(c *chain.Chain) bool { return !caller.Sees(c.Name) })
}

// narrow returns those of some sorted chains whose names have a prefix, and come after a name.
func narrow(chains []*chain.Chain, prefix, after string) []*chain.Chain {
	chains = chains[sort.Search(len(chains), func(i int) bool { return chains[i].Name >= prefix && chains[i].Name > after }):]
	return chains[:sort.Search(len(chains), func(i int) bool { return !strings.HasPrefix(chains[i].Name, prefix) })]
}

// firstPage returns so many of the chains, or all of them if the limit is zero.
func firstPage(chains []*chain.Chain, limit uint32) (page []*chain.Chain, more bool) {
	if limit == 0 || uint64(len(chains)) <= uint64(limit) {
		return chains, false
	}
	return chains[:limit], true
}

// busiestFirst moves the logs that have stopped to the front, and behind them those that are in use, by their rates.
func busiestFirst(chains []*chain.Chain, report *engine.ClusterStatus) []*chain.Chain {
	var stopped, busy, idle []*chain.Chain
	for _, c := range chains {
		switch l := report.Logs[c.Name]; {
		case l != nil && l.Stopped, c.Stop.InForce():
			stopped = append(stopped, c)
		case l != nil && (l.Rate > 0 || l.Backlog > 0):
			busy = append(busy, c)
		default:
			idle = append(idle, c)
		}
	}
	slices.SortStableFunc(busy, func(a, b *chain.Chain) int { return cmp.Compare(report.Logs[b.Name].Rate, report.Logs[a.Name].Rate) })
	return slices.Concat(stopped, busy, idle)
}

// listStatuses adds the totals of the logs that a caller may see to a status, and the page of them that it has asked for.
func (s *Server) listStatuses(ctx context.Context, t *loop.Task, req *api.StatusRequest, report *engine.ClusterStatus, status *api.StatusResponse) {
	chains, sequenced := s.visibleChains(ctx), map[string]uint64{}
	for i, c := range chains {
		t.Breathe(i)
		sequenced[c.Open().Sequencer]++
		status.SegmentCount += uint64(c.Segments.Len())
	}
	for _, n := range status.Nodes {
		n.SequencedLogs = sequenced[n.Name]
	}
	status.LogCount = uint64(len(chains))
	if chains = narrow(chains, req.Prefix, req.After); req.Busiest {
		chains = busiestFirst(chains, report)
	}
	if chains, status.MoreLogs = firstPage(chains, req.Limit); req.Busiest {
		slices.SortFunc(chains, func(a, b *chain.Chain) int { return strings.Compare(a.Name, b.Name) })
	}
	status.Logs = summaries(t, chains)
	for i, l := range s.Engine.LogStatuses(t, report, chains) {
		t.Breathe(i)
		status.Logs[i].Status = logStatus(&l)
	}
}

func summaries(t *loop.Task, chains []*chain.Chain) []*api.LogSummary {
	logs := make([]*api.LogSummary, len(chains))
	for i, c := range chains {
		t.Breathe(i)
		logs[i] = &api.LogSummary{
			Name: c.Name, Protocol: c.Open().Placement.Protocol, Sequencer: c.Open().Sequencer,
			TrimPoint: uint64(c.Trim), Segments: uint64(c.Segments.Len()), SealedBytes: c.Segments.Bytes(), SwappingTo: swappingTo(c),
			Pinned: c.Layout.Pin.Nodes(), Stop: describeStop(c.Stop),
		}
	}
	return logs
}
