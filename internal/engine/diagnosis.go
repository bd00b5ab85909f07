package engine

import (
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// Suppose that three of five nodes are down. Every log has then lost its sequencer, every segment lacks a copy, and the
// metadata store has no majority. Each of those findings has its own advice, and none of it can work until the nodes are
// back. So a status report lists the deepest cause as the problem, and what follows from it as consequences.

// diagnose sorts a status report's findings into problems, consequences and warnings.
func (e *Engine) diagnose(t *loop.Task, s *ClusterStatus, down []*health.Peer, storeAnswers bool) {
	var absences, problems, consequences []finding.Finding
	var names []string
	for _, p := range down {
		absences, names = append(absences, e.describeAbsence(t, p, storeAnswers)), append(names, p.Name)
	}
	outages := atDepth(absences, finding.Fault)
	causes, faults, symptoms := atDepth(s.found, finding.Cause), atDepth(s.found, finding.Fault), atDepth(s.found, finding.Symptom)
	switch vouch := e.VouchNeeded(); {
	case !storeAnswers && len(vouch) > 0: // No word helps if half of the voters are gone, which a node that has restarted does not know.
		problems, consequences = slices.Concat(vouch, causes, outages, faults), append(finding.StoreSilentWithNodesDown.Only(), symptoms...)
	case !storeAnswers && e.Store.Refusal() != nil: // Before 3.5, a full etcd refuses reads too. The refusal is among the causes.
		problems, consequences = slices.Concat(causes, outages, faults), symptoms
	case !storeAnswers && e.lacksMajority(down):
		problems, consequences = append(causes, finding.StoreWithoutMajority.With(strings.Join(names, ", "))), slices.Concat(outages, faults, symptoms)
	case !storeAnswers && len(down) > 0: // One may be half of the voters, which a node that has restarted since does not know.
		problems, consequences = slices.Concat(causes, outages, faults, finding.StoreSilentWithNodesDown.Only()), symptoms
	case !storeAnswers:
		problems, consequences = slices.Concat(causes, faults, finding.StoreSilent.Only()), symptoms
	case len(outages) > 0:
		problems, consequences = slices.Concat(causes, outages, faults), symptoms
	default:
		problems = slices.Concat(causes, faults, symptoms)
	}
	warnings := append(atDepth(s.found, finding.Risk), atDepth(absences, finding.Risk)...)
	s.Findings, s.found = finding.Arrange(t.Breathe, problems, consequences, warnings), nil
	lines := map[finding.Severity][]string{}
	for _, f := range s.Findings {
		lines[f.Severity] = append(lines[f.Severity], f.String())
	}
	s.Problems, s.Consequences, s.Warnings = lines[finding.Problem], lines[finding.Consequence], lines[finding.Warning]
}

func atDepth(all []finding.Finding, depth finding.Depth) (some []finding.Finding) {
	for _, f := range all {
		if f.Depth == depth {
			some = append(some, f)
		}
	}
	return some
}

// describeAbsence advises retiring a node that is down only if that can work, and the operator has not said that it will be back.
func (e *Engine) describeAbsence(t *loop.Task, p *health.Peer, storeAnswers bool) finding.Finding {
	away := e.Since(p.Since).Round(time.Second)
	switch _, drained := e.Store.Drains()[p.Name]; {
	case !storeAnswers:
		return finding.NodeDownAndNeeded.With(p.Name, away)
	case e.replaced(t, p.Name):
		return finding.NodeReplaced.With(p.Name, away)
	case drained:
		return finding.NodeDownAndDrained.With(p.Name, away)
	case len(e.Store.StorageNodes()) <= 3 && !e.Store.IsWitness(p.Name):
		return finding.NodeDownWithoutSpare.With(p.Name, away)
	}
	return finding.NodeDown.With(p.Name, away)
}

// lacksMajority reports whether the nodes that are down are at least half of the embedded store's members.
// A node that has not heard from the store since it started does not know who those are, and counts every node.
func (e *Engine) lacksMajority(down []*health.Peer) bool {
	members, absent := len(e.Peers.All()), len(down)
	if e.Store.Loaded() {
		memberNodes := slices.DeleteFunc(e.Store.Nodes(), func(n metastore.Node) bool { return !n.Metadata })
		members = len(memberNodes)
		absent = len(slices.DeleteFunc(memberNodes, func(n metastore.Node) bool { return !slices.Contains(down, e.Peers.Get(n.Name)) }))
	}
	return absent > 0 && 2*absent >= members
}

// replaced reports whether a node has been away for long, and all its copies and memberships have gone to others.
func (e *Engine) replaced(t *loop.Task, name string) bool {
	if n, _ := e.Store.Node(name); n.Metadata || n.EtcdMember || !e.Repairer.Leaving(name) {
		return false
	}
	for c, cohort := range e.Repairer.Cohorts(t) {
		if s := cohort.Sample; c.Recovering() || !s.Empty() && slices.Contains(s.Nodes(), name) {
			return false
		}
	}
	return true
}
