package engine

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// Suppose that three of five nodes are down. Every log has then lost its sequencer, every segment lacks a copy, and the
// metadata store has no majority. Each of those findings has its own advice, and none of it can work until the nodes are
// back. So a status report lists the deepest cause as the problem, and what follows from it as consequences.

// A Depth says what can explain a finding.
type Depth int

const (
	// A Cause is always a problem. It may be why nodes seem to be down, as an expired certificate is.
	Cause Depth = iota
	// A Fault has its own remedy, which needs the metadata store. It is a consequence while the store's majority is down.
	Fault
	// A Symptom is a consequence while any node is down, or the store does not answer.
	Symptom

	depths
)

// findings are lines that each say what is wrong and what to do, by depth.
type findings [depths][]string

func (f *findings) add(depth Depth, lines ...string) { f[depth] = append(f[depth], lines...) }

func (f *findings) say(depth Depth, format string, args ...any) {
	f.add(depth, fmt.Sprintf(format, args...))
}

// diagnose sorts a status report's findings into problems and consequences.
func (e *Engine) diagnose(t *loop.Task, s *ClusterStatus, down []*health.Peer, storeAnswers bool) {
	var outages []string
	for _, p := range down {
		if away := e.Since(p.Since).Round(time.Second); storeAnswers && e.replaced(t, p.Name) {
			s.Warnings = append(s.Warnings, fmt.Sprintf("node %s has been down for %v, and nothing depends on it any more: start it again, or retire it", p.Name, away))
		} else {
			outages = append(outages, fmt.Sprintf("node %s has been down for %v: start it again, or retire it", p.Name, away))
		}
	}
	causes, faults, symptoms := s.found[Cause], s.found[Fault], s.found[Symptom]
	switch {
	case !storeAnswers && e.Store.Refusal() != nil: // Before 3.5, a full etcd refuses reads too. The refusal is among the causes.
		s.Problems, s.Consequences = slices.Concat(causes, outages, faults), symptoms
	case !storeAnswers && e.lacksMajority(down):
		var names []string
		for _, p := range down {
			names = append(names, p.Name)
		}
		s.Problems = append(causes, fmt.Sprintf("the metadata store does not answer, because too many nodes are down (%s): "+
			"start them, or if they are gone for good see \"A lost majority\" in docs/restore.md", strings.Join(names, ", ")))
		s.Consequences = slices.Concat(outages, faults, symptoms)
	case !storeAnswers:
		silent := "the metadata store does not answer, so no log can be swapped or repaired: check its members and the network between them"
		if len(down) > 0 { // One may be half of the voters, which a node that has restarted since does not know.
			silent += `, or if half of its voters are gone for good see "A lost majority" in docs/restore.md`
		}
		s.Problems, s.Consequences = slices.Concat(causes, outages, faults, []string{silent}), symptoms
	case len(outages) > 0:
		s.Problems, s.Consequences = slices.Concat(causes, outages, faults), symptoms
	default:
		s.Problems = slices.Concat(causes, faults, symptoms)
	}
	s.Problems, s.Consequences, s.Warnings = tidy(s.Problems), tidy(s.Consequences), tidy(s.Warnings)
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
