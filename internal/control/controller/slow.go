package controller

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/control/placement"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A machine that answers every ping may still be too slow for a log, and it is blamed only by comparison.
//
// A sequencer whose batches queue to leave its node, whose submissions queue to reach it, or whose links keep stalling, has package health look for
// a node that would do better. If every machine is at its limit there is none, and nothing moves.
// A replica is blamed when it drops out. But if that happens to one after another, the sequencer is.
const (
	// A symptom must last for symptomLimit, which outlasts the backlog of a failover, at all reviews but the odd one.
	symptomLimit = 2 * time.Second
	symptomBreak = reviewEvery * 5 / 2
	// compareEvery spaces the comparisons that find nothing, since each adds to the load for a moment.
	compareEvery = placement.MinBackoff
	// rivals is how many nodes one comparison tries.
	rivals = 2
	// A sequencer is slow once starvedLimit nodes have lately dropped out, or all the others if there are fewer.
	starvedLimit = 3
	// A segment that breaks within relapseLimit of mending the last is taken to have the same fault.
	relapseLimit = 30 * time.Second
	// askAgainAfter outlasts a backoff, so that a sequencer tries once by itself after each node that has failed to rescue its log.
	askAgainAfter = timeouts.Stall
)

// These are the reasons for a handover that name no culprit.
const (
	logletFailed  = "the loglet failed"
	logletStalled = "the loglet stalled"
	noProgress    = "the sequencer made no progress"
)

// A symptom is the latest stretch of time in which a sequencer on this node seemed held back by its link.
type symptom struct{ from, to time.Time }

func (s *symptom) note(now time.Time) {
	if now.Sub(s.to) > symptomBreak {
		s.from = now
	}
	s.to = now
}

func (s *symptom) lasting(now time.Time) bool {
	return now.Sub(s.to) <= reviewEvery && s.to.Sub(s.from) >= symptomLimit
}

// A comparison is the latest search for a node with a better link than this one's.
type comparison struct {
	task  *loop.Task
	ended time.Time
	// faster is the node that it found, if any.
	faster     string
	unanswered bool
}

func (c *comparison) due() time.Time {
	if c.unanswered {
		return c.ended.Add(symptomBreak)
	} else if c.faster != "" { // Over a bad link, that node may have looked lost for as long as the result counted.
		return c.ended.Add(symptomLimit)
	}
	return c.ended.Add(compareEvery)
}

// suffers reports whether a log that this node sequences may be held back by the node's link.
func (s *logState) suffers(own *sequencer.Sequencer) bool {
	return own.Saturated() || own.Underfed() || own.Active(symptomBreak) && s.peers.Lossy()
}

// reviewLink starts a comparison if the symptom has lasted.
func (s *logState) reviewLink(own *sequencer.Sequencer) {
	if !s.suffers(own) {
		return
	}
	s.symptom.note(s.Now())
	c := &s.comparison
	if !s.symptom.lasting(s.Now()) || c.task.Running() || s.Now().Before(c.due()) {
		return
	}
	if candidates := s.reliefs(); len(candidates) > 0 {
		way := health.Sending
		if own.Underfed() && !own.Saturated() {
			way = health.Receiving
		}
		c.task = s.Go(func(t *loop.Task) {
			c.faster, c.unanswered = s.peers.Faster(t, way, candidates[:min(rivals, len(candidates))])
			c.ended = t.Now()
			s.reviewAll()
		})
	}
}

// relief names the node to which the log should go because this one is too slow, or is empty. Only a log that has suffered goes.
func (s *logState) relief(own *sequencer.Sequencer) string {
	if faster := s.comparison.faster; faster != "" && s.Since(s.comparison.ended) < symptomLimit && s.suffers(own) && slices.Contains(s.reliefs(), faster) {
		return faster
	}
	// Replicas behind a saturated link drop out too, and only the comparison can say whose fault that is.
	starving := s.Since(s.lastDropout) < placement.MinBackoff && s.Since(s.symptom.to) > placement.MinBackoff
	if starving && starves(len(s.starved()), len(s.peers.All())-1) && !s.moves.Avoided(s.Now()) {
		if candidates := s.reliefs(); len(candidates) > 0 {
			return candidates[0]
		}
	}
	return ""
}

// breakdown is the cause for replacing this node's own segment, which has stopped taking appends.
func (s *logState) breakdown(own *sequencer.Sequencer, reason string, since time.Time) *cause {
	if s.rescuer(own) != "" {
		return &cause{Kind: chain.ForSlow, Reason: fmt.Sprintf("the segments of sequencer %s kept failing", s.Name), Since: since}
	}
	return &cause{Kind: chain.ForFailure, Reason: reason, Since: since}
}

// rescuer names the node to which a broken log should go, if this one has tried in vain to mend it, or is empty.
//
// A link may carry pings and not batches. Its node would then succeed itself for ever, or fail to for ever, while the others
// take it to be coping. A handover is due anyway. One node is asked at a time, and ever more rarely, in case the fault is not this one's.
func (s *logState) rescuer(own *sequencer.Sequencer) string {
	open, last, request := own.Segment, s.log.Chain.Segment(own.Segment.Number-1), s.pendingSwap()
	relapsed := last != nil && last.Sequencer == s.Name && s.Since(s.log.Opened) < relapseLimit &&
		(open.Origin.Reason == logletFailed || open.Origin.Reason == logletStalled)
	unmended := s.stuck != nil && s.Since(s.neededSince) > own.Patience()
	if !relapsed && !unmended || !s.broken() || s.Since(s.lastDeclined) < askAgainAfter || s.moves.Avoided(s.Now()) {
		return ""
	}
	explained := s.log.Chain.Open().AcceptedEnd != nil || slices.ContainsFunc(open.Placement.AllMembers(), func(m loglet.Member) bool {
		return s.peers.Lost(m.Node, m.Incarnation, s.log.Opened) || s.degraded(m.Node) != nil
	})
	wanted := request != nil && len(request.Nodes) > 0 && request.Nodes[0] == s.Name
	if candidates := s.reliefs(); !explained && !wanted && len(candidates) > 0 {
		return candidates[0]
	}
	return ""
}

// reliefs lists the nodes that might take the log from this one, the likeliest to do better first.
// One that this node may have starved will do, after those with a clean record.
func (s *logState) reliefs() (names []string) {
	now, starved, records := s.Now(), s.starved(), map[string]time.Duration{}
	for _, c := range s.placer.Candidates(s.log.Chain.Open().Standby) {
		penalty := s.placer.Penalty(c.Node)
		record, avoided := penalty.Next(now), penalty.Avoided(now)
		if slices.Contains(starved, c.Node) {
			record, avoided = placement.MinBackoff+1, false
		}
		if c.Node != s.Name && c.Eligible() && !s.declined[c.Node] && s.mayRelieve(c.Node) && !avoided {
			names, records[c.Node] = append(names, c.Node), record
		}
	}
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(records[a], records[b]) })
	return names
}

// starved names the nodes that have lately dropped out, which may have been this node's fault.
func (c *Controller) starved() (names []string) {
	for _, p := range c.peers.All() {
		penalty := c.placer.Penalty(p.Name)
		if penalty.Fault == placement.DroppedOut && c.Since(penalty.At) < placement.MinBackoff && p.Name != c.Name {
			names = append(names, p.Name)
		}
	}
	return names
}

// starves reports whether too many of a sequencer's peers have dropped out for the fault to be theirs.
func starves(starved, peers int) bool { return starved > 1 && starved >= min(starvedLimit, peers) }

// pardon clears the nodes that this one has starved, as it gives a log away. That uses up
// the evidence, so logs leave one at a time, and stop leaving once the rest fit.
func (c *Controller) pardon() {
	for _, name := range c.starved() {
		*c.placer.Penalty(name) = placement.Penalty{}
	}
}

// noteDropout charges a member of the open segment. One that is lost or degraded has shown no sign of slowness.
func (s *logState) noteDropout(open *chain.Segment, name string) {
	s.lastDropout = s.Now()
	for _, m := range open.Placement.AllMembers() {
		if m.Node == name && name != s.Name && !s.peers.Lost(name, m.Incarnation, s.log.Opened) && s.degraded(name) == nil {
			s.placer.Charge(name, m.Incarnation, placement.DroppedOut)
			return
		}
	}
	s.placer.Penalty(name).Charge(placement.Interrupted, s.Now())
}

// noteHandover is how every node learns of a slow sequencer: from the chain.
func (s *logState) noteHandover(open *chain.Segment) {
	last := s.log.Chain.Segment(open.Number - 1)
	switch {
	case last == nil || s.segment == 0:
		return
	case open.Origin.Kind == chain.ForSlow:
		s.moves.Charge(placement.SlowSequencer, s.Now())
	case open.Origin.Reason != noProgress || open.Sequencer == last.Sequencer || !slices.Contains(s.log.Chain.Layout.Pin.Nodes(), last.Sequencer):
		return // Only a pin would bring the log straight back to a node that answers pings and could not serve it.
	}
	s.placer.Charge(last.Sequencer, last.Incarnation, placement.SlowSequencer)
}
