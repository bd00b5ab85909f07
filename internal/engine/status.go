package engine

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// A ClusterStatus is the state of the whole cluster, as one node and those that it reaches see it.
// `status`, /healthz and the metrics all show a status report, which is why they agree.
// It needs no metadata store: without one, the chains are those that the node last heard of.
type ClusterStatus struct {
	// Findings is all that is wrong: the problems, then their consequences, and then the warnings.
	Findings []finding.Entry
	// These are the same findings by severity, each as one line that says what to do.
	Problems, Consequences, Warnings []string
	// Balancing says what the balancer is doing.
	Balancing []string
	// Logs has those that are in use or have a fault, and few others. See [Engine.LogStatuses].
	Logs   map[string]*LogStatus
	Repair repair.Progress

	// found is what [Engine.diagnose] makes the findings from.
	found []finding.Finding
	// brief names the nodes that have answered, and may have left dormant logs out.
	brief []string
}

// A LogStatus is one log's part of a [ClusterStatus].
type LogStatus struct {
	// Tail is the sequencer's commit point, or nil if the sequencer did not answer.
	Tail *batch.Position
	// Load is that of all gateways together.
	gateway.Load
	// Copies is the fewest that any of its segments has within reach, or nil if nodes hold none. Only [Engine.LogStatuses] sets it.
	Copies *int
	// Stopped is set if some clients get no service.
	Stopped bool

	// queueing has the nodes at which its appends do not drain, and prompt is set if they hardly wait at another.
	queueing []string
	prompt   bool
}

func (s *ClusterStatus) add(found ...finding.Finding) { s.found = append(s.found, found...) }

// Healthy reports whether there are no problems.
func (s *ClusterStatus) Healthy() bool { return len(s.Problems) == 0 }

// Problems is those of a [Engine.ClusterStatus], and then their consequences.
func (e *Engine) Problems(t *loop.Task) []string {
	s := e.ClusterStatus(t)
	return append(s.Problems, s.Consequences...)
}

// ClusterStatus asks the store and every node that is up, all at once. It takes
// about a second if the store does not answer, and two if a node answers only pings.
func (e *Engine) ClusterStatus(t *loop.Task) *ClusterStatus {
	s := &ClusterStatus{Logs: map[string]*LogStatus{}}
	store := loop.Spawn(t, func(t *loop.Task) (bool, error) { return e.checkStore(t, e.Store.Sync) == nil, nil })
	store.DoneWithin(t, stuckAfter/10) // It may tell of new nodes and logs.
	nodes := slices.Clone(e.Peers.All())
	heard := make([]*nodeReport, len(nodes))
	_ = loop.Each(t, nodes, func(t *loop.Task, i int, p *health.Peer) error {
		if heard[i] = e.hear(t, p); heard[i] != nil {
			s.brief = append(s.brief, p.Name)
		}
		return nil
	})
	storeAnswers, _ := store.Wait(t)
	if storeAnswers {
		_ = t.Within(stuckAfter, func(t *loop.Task) error { s.add(e.Repairer.KeptWarnings(t)...); return nil })
	}
	if storeAnswers && e.Store.Guarded() {
		if t.Within(stuckAfter, e.Store.CheckMarks) != nil {
			s.add(finding.StoreUnverified.With())
		}
	}

	if e.Store.Inventoried() != nil {
		s.add(finding.Rebuilding.With())
	}
	if disabled := len(e.Store.DisabledAccessTokens(t)); disabled > 0 {
		s.add(finding.TokensDisabled.With(disabled))
	}
	down := e.describeNodes(s, nodes, heard)
	for i, h := range heard {
		if h != nil && h.NoStore && storeAnswers {
			s.add(finding.StoreOutOfReach.With(nodes[i].Name))
		}
	}
	heard = slices.DeleteFunc(heard, func(h *nodeReport) bool { return h == nil })
	e.describeLogs(t, s, heard)
	for _, h := range heard {
		s.add(h.Findings...)
		s.Balancing = append(s.Balancing, h.Balancing...)
	}
	e.describeUpgrade(s)
	e.describeDrains(s)
	e.describeWitnesses(s)
	e.describeQuotas(t, s)
	e.describeCopies(t, s)
	e.diagnose(t, s, down, storeAnswers)
	return s
}

// hear returns a node's report, or nil. It waits for no node that is down.
func (e *Engine) hear(t *loop.Task, p *health.Peer) *nodeReport {
	if p.Down {
		return nil
	}
	call := loop.Spawn(t, func(t *loop.Task) (*nodeReport, error) {
		return reportMethod.Call(t, e.Endpoint, p.Name, &reportRequest{Brief: true, Coded: true}, 2*stuckAfter)
	})
	for !call.DoneWithin(t, stuckAfter/20) {
		e.Peers.Quicken()
		if p.Down {
			return nil
		}
	}
	heard, _ := call.Wait(t)
	return heard
}

// describeNodes returns those that are down.
func (e *Engine) describeNodes(s *ClusterStatus, nodes []*health.Peer, heard []*nodeReport) (down []*health.Peer) {
	for i, p := range nodes {
		switch {
		case p.Down && e.Since(p.Since) > stuckAfter && len(e.Peers.HeardBy(p.Name)) > 0:
			s.add(finding.LinkDown.With(min(e.Name, p.Name), max(e.Name, p.Name)))
		case !p.Up:
			down = append(down, p)
		case heard[i] == nil:
			s.add(finding.NodeUnresponsive.With(p.Name))
		case p.DiskState == health.DiskSlow || p.DiskState == health.DiskFailed:
			s.add(finding.DiskBad.With(p.Name, p.Degraded))
		case p.DiskState == health.DiskFull:
			s.add(finding.DiskFull.With(p.Name))
		case p.Degraded != "":
			s.add(finding.DiskErred.With(p.Name, p.Degraded))
		}
		if heard[i] == nil {
			continue
		}
		for _, name := range heard[i].Unreachable {
			if other := e.Peers.Get(name); other.Up && e.Since(other.Since) > stuckAfter {
				s.add(finding.LinkDown.With(min(p.Name, name), max(p.Name, name)))
			}
		}
	}
	s.add(e.Peers.ClockProblems()...)
	if e.Store.NearlyFull() {
		s.add(e.Store.FullnessProblem())
	}
	return down
}

func (e *Engine) describeLogs(t *loop.Task, s *ClusterStatus, heard []*nodeReport) {
	statusOf := func(name string) *LogStatus {
		if s.Logs[name] == nil {
			s.Logs[name] = new(LogStatus)
		}
		return s.Logs[name]
	}
	var named []*virtuallog.Log
	faults, commits, unserved := map[string]string{}, map[string]bool{}, map[string][]string{}
	for _, h := range heard {
		for i, part := range h.Logs {
			t.Breathe(i)
			log := e.Logs.Get(part.Name)
			if log == nil {
				continue
			}
			named = append(named, log)
			l := statusOf(part.Name)
			l.Add(part.Load)
			if l.prompt = l.prompt || part.Load.Prompt(); part.Load.Saturated {
				l.queueing = append(l.queueing, part.Node)
			}
			if part.Tail != nil && (l.Tail == nil || *part.Tail > *l.Tail) {
				l.Tail = part.Tail
			}
			if part.TableFull {
				s.add(finding.TableFull.With(part.Name))
			}
			commits[part.Name] = commits[part.Name] || part.Tail != nil && !part.SequencerFault
			if part.Fault != "" && (part.SequencerFault || faults[part.Name] == "") { // The sequencer knows best.
				faults[part.Name] = part.Fault
			}
			if part.Fault != "" && !part.SequencerFault {
				unserved[part.Name] = append(unserved[part.Name], part.Node)
			}
		}
	}
	premise, roomy := "", true
	for _, p := range e.Peers.All() {
		premise += fmt.Sprintln(p.Incarnation, p.Up, p.Lost, p.Since.UnixNano(), p.DiskState, p.Crowded != "")
		roomy = roomy && p.DiskState != health.DiskFull && p.Crowded == ""
	}
	if e.Sequencers.Quotas.Tight() {
		premise, roomy = premise+"tight", false
	}
	for _, log := range named {
		e.diagnosed.Add(log)
	}
	e.diagnosed.Visit(t, premise, func(log *virtuallog.Log) (passed bool) {
		c, l, sequencer := log.Chain, statusOf(log.Name()), e.Peers.Get(log.Chain.Open().Sequencer)
		e.diagnoseLog(s, c, faults[c.Name], commits[c.Name], unserved[c.Name])
		return roomy && !l.Stopped && sequencer.Up && sequencer.Incarnation == c.Open().Incarnation && !c.TrimPaused && c.Swap == nil && c.Layout.Pin == ""
	})
}

// diagnoseLog adds a log's findings, given the fault that the nodes report of it, if any, whether its sequencer commits,
// and the nodes whose clients it does not answer.
func (e *Engine) diagnoseLog(s *ClusterStatus, c *chain.Chain, fault string, commits bool, unserved []string) {
	l, open, log := s.Logs[c.Name], c.Open(), e.Logs.Get(c.Name)
	l.Stopped = true
	if c.Recovering() {
		s.add(c.RecoveryProblem())
	} else if others := e.Peers.HeardBy(open.Sequencer); e.Peers.Get(open.Sequencer).Down && len(others) > 0 {
		s.add(finding.SequencerCutOff.With(c.Name, e.Name, open.Sequencer, others[0]))
	} else if e.Peers.Lost(open.Sequencer, open.Incarnation, log.Opened) {
		if p := e.Peers.Get(open.Sequencer); p.Up && p.Incarnation != open.Incarnation {
			s.add(finding.SequencerRestarted.With(c.Name, open.Sequencer))
		} else {
			s.add(finding.SequencerLost.With(c.Name, open.Sequencer))
		}
	} else if full := e.Gateway.RoomProblems(log); len(full) > 0 {
		s.add(full...)
	} else if commits && len(unserved) > 0 {
		l.Stopped = slices.Contains(unserved, e.Name)
		s.add(finding.GatewaysUnserved.With(c.Name, strings.Join(unserved, ", "), open.Sequencer))
	} else if fault != "" {
		s.add(finding.LogStopped.With(c.Name, fault))
	} else if meter := e.Sequencers.Quotas.Meter(log); meter.Yielding() {
		s.add(meter.LastYield().Finding(c.Name))
	} else {
		l.Stopped = false
	}
	// In a severe overload a gateway can go without an answer for seconds, though the sequencer commits.
	if overloaded := l.Saturated && (!l.Stopped || commits); overloaded && l.prompt && !slices.Contains(l.queueing, open.Sequencer) {
		s.add(finding.GatewaysOverloaded.With(c.Name, strings.Join(l.queueing, ", "), open.Sequencer))
	} else if overloaded {
		s.add(finding.LogOverloaded.With(c.Name, humanize.Comma(int64(l.Backlog)), open.Placement.Protocol))
	}
	if c.TrimPaused && (c.Policy.Retain != chain.Limit{} || c.TrimTarget > c.Trim && e.Store.Cursors.Reach(c) > c.Trim) {
		s.add(finding.TrimPaused.With(c.Name))
	}
	s.add(e.Placer.PinWarnings(c)...)
	if c.Swap != nil {
		s.add(finding.SwapPending.With(c.Name, c.Swap.Layout.Protocol, open.Placement.Protocol))
	}
}

// describeQuotas gives only warnings, since a tenant that has reached its quota is no fault of the cluster's.
func (e *Engine) describeQuotas(t *loop.Task, s *ClusterStatus) {
	for i, pattern := range e.Sequencers.Quotas.Patterns() {
		t.Breathe(i)
		if use := e.Sequencers.Quotas.Use(pattern); use.StoredBytes > 0 && use.Stored >= use.StoredBytes {
			s.add(finding.QuotaReached.With(pattern, humanize.IBytes(use.Stored), humanize.IBytes(use.StoredBytes)))
		}
	}
}

func (e *Engine) describeCopies(t *loop.Task, s *ClusterStatus) {
	s.Repair = e.Repairer.Repair(t)
	s.add(s.Repair.Findings...)
	drains := e.Store.Drains()
	awayForMaintenance := func(p *health.Peer) bool { _, drained := drains[p.Name]; return drained && !p.Up }
	if !s.Repair.Done && slices.ContainsFunc(e.Peers.All(), awayForMaintenance) {
		s.add(finding.UnderReplicatedByDrain.With(s.Repair.Segments, humanize.IBytes(s.Repair.Bytes)))
	} else if !s.Repair.Done {
		s.add(finding.UnderReplicated.With(s.Repair.Segments, humanize.IBytes(s.Repair.Bytes)))
	}
	redundancy := e.Repairer.Redundancy(t)
	s.add(slices.Concat(redundancy.SingleCopies, redundancy.Exposures, redundancy.Warnings)...)
}
