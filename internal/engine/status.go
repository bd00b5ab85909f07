package engine

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// maxLines bounds the problems, and the warnings, since one fault can hit a thousand logs.
const maxLines = 100

// A ClusterStatus is the state of the whole cluster, as one node and those that it reaches see it.
// `status`, /healthz and the metrics all show a status report, which is why they agree.
// It needs no metadata store: without one, the chains are those that the node last heard of.
type ClusterStatus struct {
	// Problems make the cluster unhealthy. Warnings are about what will go wrong, or would at
	// the next fault, and no waiting cures them. Each is one line that says what to do.
	Problems, Warnings []string
	// Consequences are what else is wrong, but follows from the problems. See [Depth].
	Consequences []string
	// Balancing says what the balancer is doing.
	Balancing []string
	// Logs has those that are in use or have a fault, and few others. See [Engine.LogStatuses].
	Logs   map[string]*LogStatus
	Repair repair.Progress

	found findings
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
}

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
	heard, brief := make([]*nodeReport, len(nodes)), e.Store.ClusterVersion() >= version.V2
	_ = loop.Each(t, nodes, func(t *loop.Task, i int, p *health.Peer) error {
		if heard[i] = e.hear(t, p, brief); heard[i] != nil && brief {
			s.brief = append(s.brief, p.Name)
		}
		return nil
	})
	storeAnswers, _ := store.Wait(t)
	if storeAnswers {
		_ = t.Within(stuckAfter, func(t *loop.Task) error { s.Warnings = e.Repairer.KeptWarnings(t); return nil })
	}
	if storeAnswers && e.Store.Guarded() {
		if t.Within(stuckAfter, e.Store.CheckMarks) != nil {
			s.found.say(Cause, "no log can be changed until a majority of the nodes confirm that etcd has lost no write: "+
				"start or retire those that are down, unless their logs say that it has gone back")
		}
	}

	if err := e.Store.Inventoried(); err != nil {
		s.found.say(Fault, "%v: wait for that", err)
	}
	if disabled := len(e.Store.DisabledAccessTokens(t)); disabled > 0 {
		s.found.say(Fault, "%d access tokens come from a backup, and are disabled: start or retire any node that is down; "+
			"see 'switchyard access list', give the IDs of those that you still want to 'switchyard access confirm', and revoke the others", disabled)
	}
	down := e.describeNodes(s, nodes, heard)
	for i, h := range heard {
		if h != nil && h.NoStore && storeAnswers {
			s.found.say(Cause, "node %s cannot reach the metadata store, though others can, so it can take over no log: "+
				"check the network and the certificates between it and the members", nodes[i].Name)
		}
	}
	heard = slices.DeleteFunc(heard, func(h *nodeReport) bool { return h == nil })
	e.describeLogs(t, s, heard)
	for _, h := range heard {
		for depth, lines := range h.Found {
			s.found.add(Depth(depth), lines...)
		}
		s.Warnings, s.Balancing = append(s.Warnings, h.Warnings...), append(s.Balancing, h.Balancing...)
	}
	e.describeUpgrade(s)
	e.describeDrains(s)
	e.describeCopies(t, s)
	e.diagnose(t, s, down, storeAnswers)
	return s
}

// hear returns a node's report, or nil. It waits for no node that is down.
func (e *Engine) hear(t *loop.Task, p *health.Peer, brief bool) *nodeReport {
	if p.Down {
		return nil
	}
	call := loop.Spawn(t, func(t *loop.Task) (*nodeReport, error) {
		return reportMethod.Call(t, e.Endpoint, p.Name, &reportRequest{brief}, 2*stuckAfter)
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
	const checkLink = "check the network, the addresses and the certificates between them"
	for i, p := range nodes {
		switch {
		case p.Down && e.Since(p.Since) > stuckAfter && len(e.Peers.HeardBy(p.Name)) > 0:
			s.found.say(Cause, "nodes %s and %s cannot connect: %s", min(e.Name, p.Name), max(e.Name, p.Name), checkLink)
		case !p.Up:
			down = append(down, p)
		case heard[i] == nil:
			s.found.say(Cause, "node %s answers pings but not questions: see its log, and restart it if that lasts", p.Name)
		case p.DiskState == health.DiskSlow || p.DiskState == health.DiskFailed:
			s.found.say(Cause, "the disk of node %s is bad, as %s: its work moves to other nodes, if there are any to spare; replace the disk, or retire the node", p.Name, p.Degraded)
		case p.DiskState == health.DiskFull:
			s.found.say(Fault, "node %s gets no new segments: %s", p.Name, p.Degraded)
		case p.Degraded != "":
			s.found.say(Fault, "node %s gets no new segments for now, after %s: check its disk", p.Name, p.Degraded)
		}
		if heard[i] == nil {
			continue
		}
		for _, name := range heard[i].Unreachable {
			if other := e.Peers.Get(name); other.Up && e.Since(other.Since) > stuckAfter {
				s.found.say(Cause, "nodes %s and %s cannot connect: %s", min(p.Name, name), max(p.Name, name), checkLink)
			}
		}
	}
	s.found.add(Fault, e.Peers.ClockProblems()...)
	if e.Store.NearlyFull() {
		s.found.add(Fault, e.Store.OverShareError().Error())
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
			if part.Tail != nil && (l.Tail == nil || *part.Tail > *l.Tail) {
				l.Tail = part.Tail
			}
			if part.TableFull {
				s.found.add(Fault, TableFull(part.Name))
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
		s.found.say(Fault, "%v", c.Refusal())
	} else if others := e.Peers.HeardBy(open.Sequencer); e.Peers.Get(open.Sequencer).Down && len(others) > 0 {
		s.found.say(Symptom, "log %q takes no appends at %s, which cannot reach its sequencer on %s, though %s can: mend that link", c.Name, e.Name, open.Sequencer, others[0])
	} else if e.Peers.Lost(open.Sequencer, open.Incarnation, log.Opened) {
		s.found.say(Symptom, "log %q takes no appends: its sequencer on %s is lost, and no node has taken over yet; if that lasts, bring back the nodes that are down", c.Name, open.Sequencer)
	} else if err := e.Gateway.NoRoom(log); err != nil {
		s.found.say(Fault, "%v", err)
	} else if commits && len(unserved) > 0 {
		l.Stopped = slices.Contains(unserved, e.Name)
		s.found.say(Symptom, "log %q takes no appends at %s, though its sequencer on %s is working: check the links between them, and the load",
			c.Name, strings.Join(unserved, ", "), open.Sequencer)
	} else if fault != "" {
		s.found.say(Symptom, "log %q does not serve, as %s: mend the nodes that are named here, or swap it to other nodes or another protocol", c.Name, fault)
	} else {
		l.Stopped = false
	}
	// In a severe overload a gateway can go without an answer for seconds, though the sequencer commits.
	if l.Saturated && (!l.Stopped || commits) {
		s.found.say(Fault, "log %q cannot keep up, and %s entries wait at the nodes alone: send it less, or swap it from %s to a faster protocol or faster nodes",
			c.Name, humanize.Comma(int64(l.Backlog)), open.Placement.Protocol)
	}
	if c.TrimPaused && (c.Policy.Retain != chain.Limit{} || c.TrimTarget > c.Trim) {
		s.found.say(Fault, "log %q is not trimmed, since a restore may have set back its policy or lost a cursor: check those, and run 'switchyard log confirm %[1]s'", c.Name)
	}
	if warning := e.Placer.PinWarning(c); warning != "" {
		s.Warnings = append(s.Warnings, warning)
	}
	if c.Swap != nil {
		s.found.say(Symptom, "log %q has not finished its swap to %s: if that lasts, swap it back with 'switchyard swap %[1]s --to %[3]s'", c.Name, c.Swap.Layout.Protocol, open.Placement.Protocol)
	}
}

// TableFull is the problem of a log whose deduplication table refuses appends.
func TableFull(log string) string {
	return fmt.Sprintf("log %q refuses appends, because its deduplication table is full: have its clients reuse their writers and settle their answers, "+
		"or run 'switchyard log policy %[1]s' with more --dedup-bytes or a shorter --dedup-window; "+
		"if many logs' tables are large, give the nodes more --memory", log)
}

func (e *Engine) describeCopies(t *loop.Task, s *ClusterStatus) {
	s.Repair = e.Repairer.Repair(t)
	s.found.add(Fault, s.Repair.Stuck...)
	if !s.Repair.Done {
		s.found.say(Symptom, "%d segments are under-replicated, with %s to repair: bring back any node that is down, or wait for the repair",
			s.Repair.Segments, humanize.IBytes(s.Repair.Bytes))
	}
	redundancy := e.Repairer.Redundancy(t)
	s.found.add(Fault, redundancy.SingleCopies...)
	s.found.add(Symptom, redundancy.Exposures...)
	s.Warnings = append(s.Warnings, redundancy.Warnings...)
}

// tidy puts each on one line, and drops those that several nodes have reported.
func tidy(lines []string) (unique []string) {
	seen := map[string]bool{}
	for _, line := range lines {
		line = strings.ReplaceAll(line, "\n", "; ")
		if !seen[line] {
			seen[line], unique = true, append(unique, line)
		}
	}
	if more := len(unique) - maxLines; more > 0 {
		unique = append(unique[:maxLines], fmt.Sprintf("there are %d more: mend those above first", more))
	}
	return unique
}
