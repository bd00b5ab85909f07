package controller

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/control/placement"
	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

// A machine that answers every ping may still be too slow for a log. As a replica it drops out. As the
// sequencer it chokes, or starves one replica after another. Either way it gets a penalty.
//
// A load that is too much for any machine looks the same, and would take its log round the cluster.
// So a log that moves gets a penalty too, and does not move again during that backoff.
const (
	// A sequencer is slow once it has been choked for chokeLimit, which outlasts the
	// backlog of a failover, at all reviews but the odd one.
	chokeLimit = 2 * time.Second
	chokeBreak = reviewEvery * 5 / 2
	// So is one from which starvedLimit nodes have lately dropped out, or all the others if there are fewer.
	// A recent choke counts as one of them, however short it was.
	starvedLimit = 3
)

// A choke is the latest stretch of time in which a sequencer on this node had more to send than it could.
type choke struct{ from, to time.Time }

func (c *choke) note(now time.Time) {
	if now.Sub(c.to) > chokeBreak {
		c.from = now
	}
	c.to = now
}

func (c *choke) lasting(now time.Time) bool {
	return now.Sub(c.to) <= reviewEvery && c.to.Sub(c.from) >= chokeLimit
}

// Strained reports whether a sequencer on this node has lately been choked.
func (c *Controller) Strained() bool { return c.Since(c.choke.to) < placement.MinBackoff }

// starved names the nodes that have lately dropped out, which may have been this node's fault.
func (c *Controller) starved() (names []string) {
	for _, p := range c.peers.All() {
		if penalty := c.placer.Penalty(p.Name); penalty.Fault == placement.DroppedOut && c.Since(penalty.At) < placement.MinBackoff && p.Name != c.Name {
			names = append(names, p.Name)
		}
	}
	return names
}

// noteDropout charges a member of the open segment. One that is lost or unwell has shown no sign of slowness.
func (s *steward) noteDropout(open *chain.Segment, name string) {
	s.lastDropout = s.Now()
	for _, m := range open.Placement.AllMembers() {
		if m.Node == name && name != s.Name && !s.peers.Lost(name, m.Run, s.log.Opened) && s.degraded(name) == nil {
			s.placer.Charge(name, m.Run, placement.DroppedOut)
			return
		}
	}
	s.placer.Penalty(name).Charge(placement.Interrupted, s.Now())
}

// noteHandover is how every node learns of a slow sequencer: from the chain.
func (s *steward) noteHandover(open *chain.Segment) {
	if last := s.log.Chain.Segment(open.Number - 1); open.Origin.Kind == chain.ForSlow && last != nil && s.segment != 0 {
		s.moves.Charge(placement.SlowSequencer, s.Now())
		s.placer.Charge(last.Sequencer, last.Run, placement.SlowSequencer)
	}
}

// tooSlow reports whether the log should leave this node. Only a log that has suffered does.
func (s *steward) tooSlow(own *sequencer.Sequencer) bool {
	now := s.Now()
	choked := s.choke.lasting(now) && own.Choked()
	starving := now.Sub(s.lastDropout) < placement.MinBackoff && starves(len(s.starved()), len(s.peers.All())-1, s.Strained())
	return (choked || starving) && !s.moves.Avoided(now) && s.relief() != s.Name
}

// starves reports whether too many of a sequencer's peers have dropped out for the fault to be theirs.
func starves(starved, peers int, choked bool) bool {
	limit := starvedLimit
	if choked {
		limit--
	}
	return starved > 1 && starved >= min(limit, peers)
}

// shed names the node to which a log goes from this slow one, and pardons those that it has starved.
// That uses up the evidence, so logs leave one at a time, and stop leaving once the rest fit.
func (s *steward) shed() string {
	to := s.relief()
	for _, name := range s.starved() {
		*s.placer.Penalty(name) = placement.Penalty{}
	}
	s.choke.from = s.Now()
	return to
}

// relief names the node that is likeliest to do better, or else this one.
// One that it may have starved will do, after those with a clean record.
func (s *steward) relief() string {
	now, starved := s.Now(), s.starved()
	best, least := s.Name, placement.MaxBackoff+1
	for _, c := range s.placer.Candidates(s.log.Chain.Open().Standby) {
		penalty := s.placer.Penalty(c.Node)
		record, avoided := penalty.Next(now), penalty.Avoided(now)
		if slices.Contains(starved, c.Node) {
			record, avoided = placement.MinBackoff+1, false
		}
		willing := c.Node != s.Name && c.Fit() && !s.declined[c.Node] && !s.peers.Get(c.Node).Strained && s.mayRelieve(c.Node)
		if willing && !avoided && record < least {
			best, least = c.Node, record
		}
	}
	return best
}
