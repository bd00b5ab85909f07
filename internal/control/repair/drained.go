package repair

import (
	"slices"

	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A node that is down for maintenance will return with its disk, so a reboot must not move its whole share of the data.
// Its copies are excused from repair, but only for as long as the rest of their group are not lost too.

// lost reports whether a member's copy is unwanted and also out of reach, unlike that of a live node which is retiring.
func (k *Repairer) lost(m loglet.Member) bool { return k.unwanted(m) && !k.fillable(m) }

// unwantedIn is [Repairer.unwanted] for the members of a sealed group, among which one that is lost ends every excuse.
func (k *Repairer) unwantedIn(group []loglet.Member) func(loglet.Member) bool {
	exposed := slices.ContainsFunc(group, k.lost)
	return func(m loglet.Member) bool { return k.unwanted(m) || exposed && k.view.nodes[m.Node].excused }
}

// LogThatNeeds names a log with a segment on a node, most of whose copies would be out of reach if only some nodes stayed. It may be empty.
// A move that is under way may end before the node stops, so its target counts as well.
func (k *Repairer) LogThatNeeds(t *loop.Task, node string, stays func(node string) bool) string {
	for c, cohort := range k.Cohorts(t) {
		s := cohort.Sample
		outvoted := func(group []loglet.Member) bool {
			holds, left := false, 0
			for _, m := range group {
				holds = holds || m.Node == node
				if stays(m.Node) && k.present(m) && (s.End != nil || m.Incarnation == k.peers.Get(m.Node).Incarnation) {
					left++
				}
			}
			return holds && left <= len(group)/2
		}
		if slices.ContainsFunc(s.Placements(), func(p loglet.Placement) bool { return anyGroup(p, outvoted) }) {
			return c.Name
		}
	}
	return ""
}

// LogWithHoles names a log with a sealed segment on a node, whose copies all answer but are not all whole. It may be empty.
// The chain does not say which copies lack a batch, so that node's may be the only one that has it.
func (k *Repairer) LogWithHoles(t *loop.Task, node string) string {
	absent := func(m loglet.Member) bool { return !k.present(m) }
	for c, cohort := range k.Cohorts(t) {
		if s := cohort.Sample; s.End != nil && slices.Contains(s.Placement.Nodes(), node) && !anyMember(s.Placement, absent) && k.UnderReplicated(s) {
			return c.Name
		}
	}
	return ""
}
