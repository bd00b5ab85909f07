package repair

import (
	"cmp"
	"errors"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// A segment that all its members took part in is given this long to be found whole.
	freshFor = 3 * time.Second
	// maxProblems bounds a list of things that are wrong.
	maxProblems = 8
	askTimeout  = 500 * time.Millisecond
)

// Progress is what is left of some work on segments.
type Progress struct {
	Done     bool
	Segments int
	// Bytes is the size of those that are sealed.
	Bytes uint64
	Stuck []string
	// Findings is what Stuck summarizes. Only [Repairer.Repair] sets it.
	Findings []finding.Finding
	// Impossible, if set, says why the work cannot finish until an operator acts.
	Impossible string
}

func (p *Progress) add(s *chain.Segment) {
	p.Segments++
	if s.End != nil {
		p.Bytes += s.End.Bytes
	}
}

// Segments yields the segments of every log, and lets the loop get on between them.
func (k *Repairer) Segments(t *loop.Task) iter.Seq2[*chain.Chain, *chain.Segment] {
	return k.segments(t, topic{}.covers)
}

// segments yields those that keep accepts.
func (k *Repairer) segments(t *loop.Task, keep func(*chain.Chain, *chain.Segment) bool) iter.Seq2[*chain.Chain, *chain.Segment] {
	return func(yield func(*chain.Chain, *chain.Segment) bool) {
		seen := 0
		for _, c := range k.logs.Store.Chains() {
			for s := range c.Segments.All() {
				seen++
				t.Breathe(seen)
				if keep(c, s) && !yield(c, s) {
					return
				}
			}
		}
	}
}

// UnderReplicated reports whether one of a segment's copies is out of reach or incomplete.
func (k *Repairer) UnderReplicated(s *chain.Segment) bool {
	if h, ok := k.holders(s.Placement); ok {
		return !s.Empty() && !h.Whole
	}
	return s.Unplaced() || k.damagedInArchive(s) || !s.Empty() && anyMember(s.Placement, func(m loglet.Member) bool {
		switch {
		case !k.present(m):
			return true
		case s.End == nil:
			return m.Incarnation == 0 || k.peers.Get(m.Node).Incarnation != m.Incarnation
		}
		fresh := s.Version == 0 && m.Incarnation == k.peers.Get(m.Node).Incarnation && k.Since(s.Sealed).Abs() < freshFor
		return !s.Whole && !fresh
	})
}

// Repair counts the under-replicated segments, and says what keeps them so.
func (k *Repairer) Repair(t *loop.Task) Progress {
	type stretch struct {
		c           *chain.Chain
		first, last *chain.Segment
	}
	var (
		p       Progress
		missing []stretch
		damaged []stretch // in an archive
		short   int
	)
	outOfReach := map[string]bool{} // by the log's name
	for c, cohort := range k.Doubtful(t) {
		s := cohort.Sample
		if !k.UnderReplicated(s) {
			continue
		}
		p.Segments, p.Bytes = p.Segments+cohort.Count, p.Bytes+cohort.Bytes
		switch {
		case k.damagedInArchive(s):
			damaged = append(damaged, stretch{c, s, s})
		case k.missing(s):
			outOfReach[c.Name] = true
		case anyGroup(s.Placement, func(g []loglet.Member) bool { return slices.ContainsFunc(g, k.unwanted) && !k.improvable(g) }):
			short += cohort.Count
		}
	}
	// Only the chain itself says which positions are out of reach.
	if len(outOfReach) > 0 {
		for c, s := range k.segments(t, func(c *chain.Chain, s *chain.Segment) bool {
			return outOfReach[c.Name] && k.UnderReplicated(s) && !k.damagedInArchive(s) && k.missing(s)
		}) {
			if n := len(missing) - 1; n >= 0 && missing[n].c == c && missing[n].last.End.Position == s.Start {
				missing[n].last = s
			} else {
				missing = append(missing, stretch{c, s, s})
			}
		}
	}
	for i, m := range missing {
		t.Breathe(i)
		p.Findings = append(p.Findings, k.describeMissing(m.c, m.first, m.last))
	}
	if len(damaged) > 0 {
		p.Findings = append(p.Findings, describeDamage(damaged[0].c, damaged[0].first, len(damaged)))
	}
	if short > 0 {
		p.Findings = append(p.Findings, finding.NoSpareNode.With(short, len(k.view.targets)))
	}
	p.Done, p.Stuck = p.Segments == 0, finding.Summarize(t.Breathe, p.Findings)
	return p
}

// missing reports whether too little of a segment answers: for a sealed one, no
// copy, and for the open one, too few to say where it ends.
func (k *Repairer) missing(s *chain.Segment) bool {
	if h, ok := k.holders(s.Placement); ok {
		return k.holdersMissing(s, h)
	}
	if s.End != nil {
		return s.Unplaced() || k.outOfReach(s.Placement)
	}
	sequencer := k.peers.Get(s.Sequencer)
	return (!sequencer.Up || sequencer.Incarnation != s.Incarnation) && anyGroup(s.Placement, func(group []loglet.Member) bool {
		return len(slices.DeleteFunc(slices.Clone(group), k.present)) > len(group)/2
	})
}

// HistoryInReach reports whether the nodes that answer are sure to hold every batch of a log's sealed segments.
// It reads those whose remaining copies may have holes, and one batch of each that is kept elsewhere, for a few seconds at most.
func (k *Repairer) HistoryInReach(t *loop.Task, c *chain.Chain) bool {
	absent := func(m loglet.Member) bool { return !k.present(m) }
	allAbsent := func(group []loglet.Member) bool { return !slices.ContainsFunc(group, k.present) }
	err := t.Within(verifyTimeout/2, func(t *loop.Task) error {
		for s := range c.Segments.All() {
			if s.End == nil || s.Empty() || s.End.Position <= c.Trim {
				continue
			}
			if k.missing(s) || anyGroup(s.Placement, allAbsent) {
				return errUnreadable
			}
			if len(s.Nodes()) == 0 { // An archive may have gone with the machines.
				if _, err := k.logs.ReadSegment(t, s, loglet.Range{From: s.End.Offset - 1, To: s.End.Offset, Limit: 1}); err != nil {
					return err
				}
			}
			for at := loglet.Offset(0); at < s.End.Offset && !s.Whole && anyMember(s.Placement, absent); {
				batches, err := k.logs.ReadSegment(t, s, loglet.Range{From: at, To: s.End.Offset, Limit: chunkBytes})
				if err != nil {
					return err
				}
				at += loglet.Offset(len(batches))
			}
		}
		return nil
	})
	return err == nil
}

func (k *Repairer) describeMissing(c *chain.Chain, first, last *chain.Segment) finding.Finding {
	nodes := strings.Join(k.Nodes(first), ", ")
	if p := last.Remnant; p != nil && first.Unplaced() {
		return finding.RestoredDamaged.With(c.Name, first.Start, last.End.Position, last.Number, cmp.Or(p.Location, strings.Join(p.Nodes(), ", ")))
	}
	if first.Unplaced() && last.End != nil {
		return finding.NotRestored.With(c.Name, first.Start, last.End.Position)
	}
	for _, node := range k.Nodes(first) {
		if others := k.peers.HeardBy(node); k.peers.Get(node).Down && len(others) > 0 { // Nothing is lost, so nothing should be given up.
			return finding.CopyCutOff.With(c.Name, k.Name, first.Start, others[0], node)
		}
	}
	if last.End == nil {
		return finding.OpenMissing.With(c.Name, first.Start, nodes)
	}
	return finding.SealedMissing.With(c.Name, first.Start, last.End.Position, nodes)
}

// A topic narrows problems to one log's segments, or one node's.
type topic struct{ Log, Node string }

func (o topic) covers(c *chain.Chain, s *chain.Segment) bool {
	return (o.Log == "" || o.Log == c.Name) && (o.Node == "" || slices.Contains(s.Nodes(), o.Node))
}

var problemsMethod = rpc.Method[topic, []string]{Name: "repair.problems"}

// gather asks every node that is up for its problems.
func (k *Repairer) gather(t *loop.Task, about topic) []string {
	all := make([][]string, len(k.view.up))
	_ = loop.Each(t, k.view.up, func(t *loop.Task, i int, name string) error {
		reply, err := problemsMethod.Call(t, k.Endpoint, name, &about, askTimeout)
		if err == nil {
			all[i] = *reply
		}
		return err // Whoever does not answer will soon be relieved of its segments.
	})
	problems := slices.Concat(all...)
	return problems[:min(len(problems), maxProblems)]
}

// Problems describes this node's objections to deletions, and the copying that it keeps failing at, one segment for each log.
func (k *Repairer) Problems() (problems []finding.Finding) {
	for _, o := range k.objections[:min(len(k.objections), maxProblems)] {
		problems = append(problems, o.describe())
	}
	return append(problems, k.problems(topic{})...)
}

func (k *Repairer) problems(about topic) []finding.Finding {
	var problems []finding.Finding
	for _, w := range k.retryingLogs() {
		for _, number := range slices.Sorted(maps.Keys(w.retryStates)) {
			s, b := w.Chain.Segment(number), w.retryStates[number]
			if s == nil || s.Version != b.version || b.err == nil || b.failures < maxStrikes ||
				!about.covers(w.Chain, s) || k.nextAction(w, s) == rest {
				continue
			}
			problems = append(problems, k.describeFailure(w.Name(), s, b.err))
			break
		}
	}
	return problems[:min(len(problems), maxProblems)]
}

func (k *Repairer) describeFailure(log string, s *chain.Segment, err error) finding.Finding {
	from, to := s.Start, s.End.Position
	switch other, foreign := errors.AsType[*chain.NotOwnerError](err); {
	case errors.Is(err, chain.ErrOutOfReach):
		return finding.CopyWithoutArchive.With(log, from, to, k.Name, err)
	case errors.Is(err, errUnreadable):
		return finding.CopyWithoutSource.With(log, from, to, k.Name, err)
	case errors.Is(err, errCramped):
		return finding.CopyWithoutRoom.With(log, from, to, k.Name, err)
	case foreign:
		return finding.CopyToForeignArchive.With(log, from, to, k.Name, err, ownerAdvice(other))
	}
	return finding.CopyFailing.With(log, from, to, k.Name, err)
}
