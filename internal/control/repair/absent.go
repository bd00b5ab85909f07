package repair

import (
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A node deletes a stale copy only after it has read that segment elsewhere: see earlier.go. A node that retires while it is down cannot,
// so another node reads in its place before the machine is called safe to remove. Most often repair has just replaced all the dead node's
// copies, and reading those segments again would take longer than the repair did. So a segment with two whole copies in reach is not read.

// checkForAbsent returns errStillNeeded if some of a dead node's garbage may be the only intact copy of a segment.
func (k *Repairer) checkForAbsent(t *loop.Task, garbage []metastore.Garbage) error {
	held, anySegment := map[uint64]bool{}, false
	for i, g := range garbage {
		t.Breathe(i)
		id, known := g.Segment()
		held[id], anySegment = true, anySegment || !known
	}
	// The segments that failed last time come first, so that a retry which fails again costs one read.
	var failed, others []address
	for c, s := range k.segments(t, func(c *chain.Chain, s *chain.Segment) bool { return (anySegment || held[s.ID]) && k.mustBeRead(c, s) }) {
		if _, ok := k.unreadable[s.ID]; ok {
			failed = append(failed, address{c.Name, s.Number})
		} else {
			others = append(others, address{c.Name, s.Number})
		}
	}
	// The reads may take hours. A segment that is trimmed meanwhile must not fail them, or they might never end under retention.
	current := func(at address) (*chain.Chain, *chain.Segment) {
		if c := k.logs.Store.Chain(at.Log); c != nil && c.Segment(at.Segment) != nil && k.mustBeRead(c, c.Segment(at.Segment)) {
			return c, c.Segment(at.Segment)
		}
		return nil, nil
	}
	for _, at := range slices.Concat(failed, others) {
		if c, s := current(at); s != nil {
			err := k.checkReadable(t, c, s)
			if _, s = current(at); err != nil && s != nil {
				return err
			}
		}
	}
	return nil
}

// mustBeRead reports whether a log needs a sealed segment, and some part of that lacks two whole copies on nodes that answer.
// That is so of every archived segment, mirrored or not, since the chain says nothing of an archive's damage.
func (k *Repairer) mustBeRead(c *chain.Chain, s *chain.Segment) bool {
	if s.End == nil || s.Empty() || s.Unplaced() || s.End.Position <= c.Trim {
		return false
	}
	return !s.Whole || !hasMembers(s.Placement) || anyGroup(s.Placement, func(group []loglet.Member) bool {
		first := slices.IndexFunc(group, k.present)
		return !slices.ContainsFunc(group[first+1:], k.present)
	})
}
