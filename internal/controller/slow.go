package controller

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/chain"
)

// A machine that answers every ping may still be too slow for a log. As a replica it
// drops out. As the sequencer it chokes, or starves one replica after another. A load
// that is too much for any machine looks the same, so each move is a trial, and
// trials grow rare.
const (
	// An offence is served for firstTerm, and each repeat four times as long, up to maxOffences.
	firstTerm   = 8 * time.Second
	maxOffences = 4
	// One is forgiven for each such time since the last term ended.
	forgiveAfter = 10 * time.Minute

	// A sequencer is slow once it has been choked for chokeLimit, which outlasts the
	// backlog of a failover, at all reviews but the odd one.
	chokeLimit = 2 * time.Second
	chokeBreak = reviewEvery * 5 / 2
	// So is one that has had dropoutLimit dropouts within strainMemory, not all of one node.
	// A choke in that time counts as one of them, however short it was.
	dropoutLimit = 3
	strainMemory = 10 * time.Second
)

// A node that restarts may be another machine, and starts clean.
type nodeRun struct {
	name string
	run  uint64
}

type offences struct {
	n     int
	until time.Time // the end of the last term
}

func (o offences) serving(now time.Time) bool { return now.Before(o.until) }

// count is how many are not yet forgiven.
func (o offences) count(now time.Time) int {
	return max(0, o.n-int(max(0, now.Sub(o.until))/forgiveAfter))
}

// add counts nothing during a term, since one bad moment fails many logs.
func (o offences) add(now time.Time) offences {
	if o.serving(now) {
		return o
	}
	n := min(o.count(now)+1, maxOffences)
	return offences{n, now.Add(firstTerm << (2 * (n - 1)))}
}

// A penalty is all that a node has lately done wrong: it has dropped out of a segment, choked as
// a sequencer, been down, or had a bad disk. It decays in two steps. For a moment the node takes
// nothing that another could, and until its term ends it is the last choice within its zone.
type penalty struct {
	run  uint64
	last time.Time
	offences
}

// penalty returns that of a node's present run.
func (c *Controller) penalty(name string) *penalty {
	if run := c.peers.Get(name).Run; c.penalties[name] == nil || c.penalties[name].run != run {
		c.penalties[name] = &penalty{run: run}
	}
	return c.penalties[name]
}

func (c *Controller) offencesOf(name string) offences { return c.penalty(name).offences }

func (c *Controller) convict(node nodeRun) {
	if p := c.penalty(node.name); p.run == node.run {
		p.offences = p.add(c.Now())
	}
}

// notePeers turns what the pings have shown into penalties. A disk that is slow only under load
// recovers once its logs have left, and without a penalty they would come straight back.
func (c *Controller) notePeers() {
	for _, p := range c.peers.All() {
		if penalty := c.penalty(p.Name); c.peers.DiskFailedFor(p.Name) > 0 {
			penalty.last, penalty.offences = c.Now(), penalty.add(c.Now())
		} else if p.Up && p.Returned && p.Since.After(penalty.last) {
			penalty.last = p.Since
		}
	}
}

// strain is the evidence against a sequencer, over all the segments that it has had in a row.
type strain struct {
	chokedFrom, chokedTo time.Time
	dropouts             []dropout // the latest few, oldest first
}

type dropout struct {
	node nodeRun
	at   time.Time
}

func (s *strain) proven(now time.Time) bool {
	if now.Sub(s.chokedTo) <= reviewEvery && s.chokedTo.Sub(s.chokedFrom) >= chokeLimit {
		return true
	}
	need := dropoutLimit
	if now.Sub(s.chokedTo) < strainMemory {
		need--
	}
	recent := s.dropouts
	for len(recent) > 0 && now.Sub(recent[0].at) >= strainMemory {
		recent = recent[1:]
	}
	return len(recent) >= need && slices.ContainsFunc(recent, func(d dropout) bool { return d.node != recent[0].node })
}

func (s *steward) noteChoke() {
	now := s.Now()
	if now.Sub(s.strain.chokedTo) > chokeBreak {
		s.strain.chokedFrom = now
	}
	s.strain.chokedTo, s.lastChoked = now, now
}

// noteDropout leaves out a member that is lost or unwell, which is no sign of slowness.
func (s *steward) noteDropout(open *chain.Segment, name string) {
	for _, m := range open.Placement.AllMembers() {
		if m.Node == name && name != s.Name && !s.peers.Lost(name, m.Run, s.log.Opened) && s.unwell(name) == nil {
			node, earlier := nodeRun{name, m.Run}, s.strain.dropouts
			s.strain.dropouts = append(earlier[max(0, len(earlier)+1-dropoutLimit):], dropout{node, s.Now()})
			s.convict(node)
			return
		}
	}
}

// noteHandover is how every node learns of a slow sequencer: from the chain.
func (s *steward) noteHandover(open *chain.Segment) {
	last := s.log.Chain.Segment(open.Number - 1)
	if open.Origin.Kind == chain.ForSlow && last != nil && s.segment != 0 {
		s.moves = s.moves.add(s.Now())
		s.convict(nodeRun{last.Sequencer, last.Run})
		for _, blameless := range s.strain.dropouts {
			s.penalty(blameless.node.name).offences = offences{}
		}
	}
	if last == nil || open.Sequencer != last.Sequencer {
		s.strain = strain{}
	}
}

// tooSlow reports whether the log should leave this node. Logs leave one at a
// time, since the rest may then fit.
func (s *steward) tooSlow() bool {
	now := s.Now()
	return s.strain.proven(now) && !s.moves.serving(now) && now.Sub(s.lastShed) > chokeLimit && s.relief() != s.Name
}

// relief names the node that is likeliest to do better, or else this one.
// One that it may have starved will do, after those with a clean record.
func (s *steward) relief() string {
	best, fewest := s.Name, maxOffences+1
	for _, c := range s.Candidates(s.log.Chain.Open().Standby) {
		record := s.offencesOf(c.Node)
		if slices.ContainsFunc(s.strain.dropouts, func(d dropout) bool { return d.node.name == c.Node }) {
			record = offences{n: 1, until: s.Now()}
		}
		willing := c.Node != s.Name && c.Fit() && !s.declined[c.Node] && !s.peers.Get(c.Node).Strained
		if count := record.count(s.Now()); willing && !record.serving(s.Now()) && count < fewest {
			best, fewest = c.Node, count
		}
	}
	return best
}

// Strained reports whether a sequencer on this node has lately been choked.
func (c *Controller) Strained() bool { return c.Since(c.lastChoked) < strainMemory }
