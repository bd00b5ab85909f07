package repair

import (
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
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

// LogWithHoles names a log with a sealed segment on a node that may have the only copy of some batch. It may be empty.
//
// The chain says only that a segment is not whole. If its copies all answer, repair will soon mend it. If one is absent, the segment
// may stay so for that reason alone, and so the copies that stay are asked what they hold.
func (k *Repairer) LogWithHoles(t *loop.Task, node string) string {
	absent := func(m loglet.Member) bool { return !k.present(m) }
	var (
		doubtful []*chain.Segment
		logs     = map[*chain.Segment]string{}
	)
	for c, cohort := range k.Cohorts(t) {
		switch s := cohort.Sample; {
		case s.End == nil || !slices.Contains(s.Placement.Nodes(), node) || !k.UnderReplicated(s):
		case !anyMember(s.Placement, absent):
			return c.Name
		case !s.Whole && k.view.nodes[node].up:
			doubtful, logs[s] = append(doubtful, s), c.Name
		}
	}
	stays := func(m loglet.Member) bool { return m.Node != node && k.present(m) && !k.logs.Store.Drained(m.Node) }
	var name string
	for some := range slices.Chunk(doubtful, probesAtOnce) {
		_ = loop.Each(t, some, func(t *loop.Task, _ int, s *chain.Segment) error {
			if !k.holdsAll(t, s, s.Placement.Filter(stays)) {
				name = logs[s]
			}
			return nil
		})
		if name != "" {
			break
		}
	}
	return name
}

// holdsAll reports whether some of a sealed segment's copies say that they have each of its batches between them.
func (k *Repairer) holdsAll(t *loop.Task, s *chain.Segment, p loglet.Placement) bool {
	store, err := k.logs.Protocols.Store(p.Protocol)
	if err != nil {
		return false
	}
	held, _ := loglet.Held(t, store, p, 0) // A copy that does not answer adds nothing.
	return len(held) > 0 && held[0].From == 0 && held[0].To >= s.End.Offset
}
