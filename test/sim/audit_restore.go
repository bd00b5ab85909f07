package sim

import (
	"maps"
	"reflect"
	"slices"

	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
)

// The auditor outlives the metadata store, so it can hold a rebuilt chain against the one that was lost.

// loseStore takes note of which logs exist, just before the store is lost.
func (a *auditor) loseStore() {
	a.w.store.observe = func([]metastore.Pair) {}
	maps.DeleteFunc(a.lost, func(name string, _ *chain.Chain) bool { return a.truth.Deleted(name) })
	for _, c := range a.truth.Chains() {
		if c.Recovery == nil {
			a.lost[c.Name] = c
		}
	}
}

// findOlderDisks holds each disk against what the others have on theirs, while all the machines are down.
// The witnesses that count are those that will answer the restore from the disks that they have now.
func (a *auditor) findOlderDisks() {
	for _, m := range a.w.machines[:a.w.plan.minority()] {
		if a.refutable(m) {
			a.w.reach(OlderDiskRestored)
			a.older = append(a.older, m)
		}
	}
}

// reviewOlderDisk is called when a machine gets another disk. That may be a later copy than the one with which a restore began.
func (a *auditor) reviewOlderDisk(m *machine) {
	a.older = slices.DeleteFunc(a.older, func(older *machine) bool { return older == m && !a.refutable(m) })
}

func (a *auditor) refutable(m *machine) bool {
	return slices.ContainsFunc(a.w.machines[a.w.plan.minority():], func(witness *machine) bool { return !witness.leaving && m.isRefutedBy(witness) })
}

// isRefutedBy reports whether another machine has saved a count that this one's disk lacks.
// A directory that has moved pardons the counts of a run that wrote nothing, so those are no evidence.
func (m *machine) isRefutedBy(witness *machine) bool {
	state := func(m *machine, other string) *vouch.State {
		record, err := vouch.Parse(m.counter)
		must(err)
		l := vouch.NewState(m.name, m.disk, 1, record)
		l.SetMoved(m.moved())
		l.SetNodes([]string{other})
		return l
	}
	own := state(m, witness.name)
	own.Hear(witness.name, state(witness, m.name).Answer(m.name, own.Ask(witness.name)))
	return own.Verdict(vouch.Group{}).Refuted
}

// idleCheck returns the check that follows each save of a run's counter. [machine.isRefutedBy] pardons idle counts on
// the product's word, so this holds that word against the disk: no count that is made after a write may be idle.
func (m *machine) idleCheck(n *node, writes func() uint64) func() {
	var atFirstSave *uint64
	var hadWritten bool // by the last save, and so before this one's count was made
	return func() {
		if hadWritten && m.node == n {
			record, err := vouch.Parse(m.counter)
			must(err)
			if record.Idle() {
				m.w.violate("%s has written, and its count says that it is idle", m.name)
			}
		}
		if atFirstSave == nil {
			atFirstSave = new(writes())
		}
		hadWritten = writes() > *atFirstSave
	}
}

// chains are the store's or, until a restore has found a log, the lost store's.
func (a *auditor) chains() []*chain.Chain {
	if chains := a.truth.Chains(); len(chains) > 0 {
		return chains
	}
	return []*chain.Chain{a.lost["log1"]}
}

// mayBeDeleted reports whether a restore has reason to disable a log. Only the churn deletes any.
func (a *auditor) mayBeDeleted(c *chain.Chain) bool { return c.Name == "scratch" }

// restoring checks a change to a log that is being restored, and reports whether it is one.
func (a *auditor) restoring(log *auditedLog, c *chain.Chain) bool {
	if log != nil && log.chain.TrimPaused && c.Rebuild == log.chain.Rebuild && c.Open().Restored == nil && c.Trim > log.chain.Trim {
		a.w.violate("restored log %s is trimmed before an operator has confirmed its cursors", c.Name)
	}
	if log != nil && c.Rebuild != log.chain.Rebuild && !log.chain.Recovering() && slices.Equal(c.Restores, log.chain.Restores) && len(c.Restores) > 0 {
		a.searched(log.chain, c)
		log.chain = c
		return true
	}
	if log != nil && c.Rebuild != log.chain.Rebuild && c.Open().Restored == nil {
		a.reopened(log, c)
		return true
	}
	if log == nil || log.chain.Open().Restored == nil && c.Open().Restored == nil {
		return log != nil && log.lossAccepted && a.follow(log, c)
	}
	old := log.chain
	log.chain = c
	switch {
	case c.Open().Restored == nil:
		a.resumed(log, c.Segment(old.Open().Number), old.Open().AcceptedEnd != nil)
	case c.Recovery != nil && !c.Recovery.Inventoried || log.lossAccepted:
	case c.Rebuild != old.Rebuild:
		a.rebuilt(c)
	case old.Recovery != nil && c.Recovery != nil && old.Recovery.Inventoried && (c.First != old.First || c.Trim != old.Trim):
		a.w.violate("log %s is trimmed while it is recovering", c.Name)
	case c.Recovery != nil:
		for s := range c.Segments.All() {
			was := old.Segment(s.Number)
			// An operator who accepts a loss has the rest of its segment copied.
			salvaged := was != nil && was.Salvager != nil && was.Moving != nil && s.Placement.ID == was.Moving.ID && s.Salvages == was.Salvages+1
			if was != nil && !salvaged && !s.Empty() && s.Placement.ID != was.Placement.ID {
				a.w.violate("segment %d of log %s is moved while the log is recovering", s.Number, c.Name)
			}
		}
	}
	return true
}

// searched checks a chain that has gained what a log lacked when it went on. It must keep all else, and every gap.
func (a *auditor) searched(old, c *chain.Chain) {
	for was := range old.Segments.All() {
		s := c.Segment(was.Number)
		if !was.Empty() && !old.Seeks(was) && (s == nil || s.ID != was.ID || s.Start != was.Start || !reflect.DeepEqual(s.End, was.End) || !reflect.DeepEqual(s.Placement, was.Placement)) {
			a.w.violate("a search has changed segment %d of log %s, which was not sought", was.Number, c.Name)
		}
		if from, to := old.GivenUp(was.Number); was.Holes.Batches == 0 && from < to && from >= c.Trim && c.Holding(from).Start < to {
			a.w.violate("a search has put position %d of log %s back, which was given up", from, c.Name)
		}
	}
}

// reopened checks a chain whose last segment a rebuild has left open for an ordinary seal, since one machine was missing.
func (a *auditor) reopened(log *auditedLog, c *chain.Chain) {
	w, open := a.w, c.Open()
	w.reach(RebuiltWithoutOne)
	if log.chain = c; log.lossAccepted {
		return
	}
	a.rebuilt(c)
	d := a.bySegment[open.ID]
	if d == nil || d.placement.ID != open.Placement.ID {
		w.violate("a rebuild has reopened segment %d of log %s on another placement than its own", open.Number, c.Name)
		return
	}
	// An earlier restore may have ended it by a begin that never committed. The seal must then find as much as that showed.
	if d.segment.End != nil && d.segment.End.Offset != d.replayed {
		w.violate("a rebuild has reopened segment %d of log %s, which had been ended", open.Number, c.Name)
	}
	d.segment = new(*d.segment)
	d.segment.End = nil
	if link := d.previous; link != nil && !a.replay(log, a.bySegment[link.ID], link.End) {
		w.violate("log %s goes on from a begin that ends the segment before it lower than a chain had", c.Name)
	}
	if d.replayed == 0 { // Or else it was opened before, and the table has gone beyond its checkpoint.
		a.opened(log)
	}
}

// follow keeps up with a log that has a gap, and checks nothing of it.
func (a *auditor) follow(log *auditedLog, c *chain.Chain) bool {
	opened := c.Open().ID != log.chain.Open().ID
	if log.chain = c; opened {
		a.opened(log)
	}
	return true
}

// A gapEnd is where a log goes on after a loss that an operator has accepted.
type gapEnd struct {
	log      uint64
	position batch.Position
}

func (a *auditor) gapEndsAt(c *chain.Chain, p batch.Position) bool {
	return p > 0 && a.gapEnds[gapEnd{c.ID, p}]
}

// startsLate reports whether a chain's first segment leaves out entries that were neither trimmed nor given up.
func (a *auditor) startsLate(c *chain.Chain) bool {
	start := c.Segments.At(0).Start
	return start > c.Trim && !a.gapEndsAt(c, start)
}

// rebuilt checks a chain that a rebuild has stored.
func (a *auditor) rebuilt(c *chain.Chain) {
	w, open := a.w, c.Open()
	w.tracef(Outline, c.Name, "is rebuilt: segments %d to %d, from position %d to %+v: %v", c.First, open.Number, c.Trim, open.Restored, c.Refusal())
	lost := a.lost[c.Name]
	if (lost == nil || lost.ID != c.ID) && c.Readable() == nil && (c.Recovery == nil || !c.Recovery.Confirmed && len(c.Recovery.Unanswered) == 0 && !slices.ContainsFunc(w.machines, w.mayBeMissing)) {
		w.violate("log %s had been deleted, and a restore has enabled it", c.Name)
	}
	decided := c.Recovery == nil || c.Recovery.Undecided == ""
	// One older disk may be the missing machine, and then a seal ends the last segment, unless the log has never committed a batch.
	older := slices.DeleteFunc(slices.Clone(a.older), func(m *machine) bool { return m.leaving })
	if decided && (len(older) > 1 || len(older) == 1 && open.Restored != nil && a.hasCommitted(c.ID)) {
		w.violate("log %s goes on by the word of %s, whose disk is an older copy", c.Name, older[0].name)
	}
	for s := range c.Segments.All() {
		if d := a.bySegment[s.ID]; d != nil && decided {
			a.tookOver(d)
		}
	}
	for s := range c.Segments.All() {
		d := a.bySegment[s.ID]
		if lost != nil && lost.ID == c.ID && c.LostTo == 0 && !c.Provisional(s) {
			if was := lost.Segment(s.Number); was != nil && (s.Start != was.Start || s.End != nil && was.End != nil && s.End.Position != was.End.Position) {
				w.violate("a rebuild gives segment %d of log %s other bounds than it had, and does not call them provisional", s.Number, c.Name)
			}
		}
		if s == open && s.Unplaced() && decided {
			a.checkNoLater(c)
		}
		if s.Empty() || s.Unplaced() {
			continue
		}
		if d == nil || d.segment.Number != s.Number || d.segment.Start != s.Start && !a.widened(s) {
			w.violate("a rebuild gave log %s a segment %d that it never had", c.Name, s.Number)
			return
		}
		a.noteCorrupted(s, d.placement)
		if lost != nil && lost.Segment(s.Number) != nil && lost.Segment(s.Number).ID == s.ID {
			a.noteCorrupted(s, lost.Segment(s.Number).Placement)
		}
		end, truth := s.End, d.committed
		if d.segment.End != nil {
			truth = d.segment.End.Offset
		}
		if s.End == nil {
			end = s.Restored
		}
		switch cutAt, cut := a.cutAt[s.ID]; {
		case end == nil:
			a.checkNoLater(c)
		case s.End == nil && decided:
			a.checkNoLater(c)
			a.checkLast(c, d, truth)
		case s.End != nil && !decided && end.Position <= c.Trim:
			// A begin that may not have committed is believed here, since what it adds has no entries, and cannot be read.
		case cut && end.Offset > cutAt && c.Recovery == nil:
			w.violate("a rebuild shows %d batches of segment %d of log %s, and all but %d had been given up", end.Offset, s.Number, c.Name, cutAt)
		case cut && end.Offset < cutAt && c.Recovery == nil:
			w.violate("a rebuild ends segment %d of log %s at offset %d, and its loss had left it %d batches", s.Number, c.Name, end.Offset, cutAt)
		case end.Offset > max(truth, d.decided, d.linked):
			w.violate("a rebuild shows %d batches of segment %d of log %s, and only %d were in the log", end.Offset, s.Number, c.Name, truth)
		case s.End != nil && end.Offset < truth && c.Recovery == nil && !a.restGivenUp(c, s):
			w.violate("a rebuild ends segment %d of log %s at offset %d, and it had ended at %d", s.Number, c.Name, end.Offset, truth)
		case s.End != nil && c.Recovery == nil:
			a.checkReadable(s)
			w.reachIf(RebuiltMoved, s.Placement.ID != d.placement.ID)
		}
	}
	if c.Recovery == nil && a.startsLate(c) || lost != nil && lost.ID == c.ID && c.Trim > lost.Trim {
		w.violate("a rebuild has trimmed log %s to %d, and it starts at %d", c.Name, c.Trim, c.Segments.At(0).Start)
	}
}

// A stripeOf names one stripe of a segment. One that is not striped has only stripe zero.
type stripeOf struct {
	segment uint64
	index   int
}

// noteCorrupted compares a rebuilt sealed segment with an earlier placement of it. A batch was on a good disk and a
// lossy one, and the lossy copy has become unreadable. The rebuild rightly names an empty copy in its place, for
// repair to fill. The batch is no less safe than it was, so the lossy disk keeps the benefit of the doubt.
func (a *auditor) noteCorrupted(s *chain.Segment, earlier loglet.Placement) {
	now, was := stripes(s.Placement), stripes(earlier)
	if s.End == nil || len(now) != len(was) {
		return
	}
	for i, p := range was {
		for _, name := range p.Nodes() {
			stripe := stripeOf{s.ID, i}
			if a.w.machine(name).lossy && !slices.Contains(now[i].Nodes(), name) && !slices.Contains(a.corrupted[stripe], name) {
				a.corrupted[stripe] = append(a.corrupted[stripe], name)
			}
		}
	}
}

// leftOut counts the lossy machines that [auditor.noteCorrupted] has noted for a stripe, and that are not among its members.
func (a *auditor) leftOut(stripe stripeOf, p loglet.Placement) int {
	return len(slices.DeleteFunc(slices.Clone(a.corrupted[stripe]), func(name string) bool { return slices.Contains(p.Nodes(), name) }))
}

// tookOver takes note of a handover that the store may never have. Its boundary counts once the begin
// has committed, or a rebuild has settled on it. Until then the successor may yet be dropped.
func (a *auditor) tookOver(d *dossier) {
	if link := d.previous; link != nil {
		a.bySegment[link.ID].linked = max(a.bySegment[link.ID].linked, link.End.Offset)
	}
}

// checkNoLater checks that a log which goes on has missed no segment that committed anything.
func (a *auditor) checkNoLater(c *chain.Chain) {
	w, open := a.w, c.Open()
	for _, other := range a.proposals {
		if other.logID != c.ID || other.segment.ID == open.ID || !other.acknowledged() {
			continue
		}
		if other.segment.Number >= open.Number && other.segment.Era() >= open.Era() {
			w.violate("log %s goes on from segment %d, and segment %d had committed", c.Name, open.Number, other.segment.Number)
		}
	}
}

// checkLast checks the end that a rebuild has decided for the last segment that it found, of which so many batches were in the log.
func (a *auditor) checkLast(c *chain.Chain, d *dossier, truth loglet.Offset) {
	w, open := a.w, c.Open()
	if open.Restored.Offset < max(truth, d.decided) && (d.acknowledged() || d.segment.End != nil) {
		w.violate("log %s goes on from offset %d of segment %d, which had reached %d", c.Name, open.Restored.Offset, open.Number, truth)
	}
	if d.segment.End != nil && open.Restored.Offset > truth { // The next segment's begin was on a majority by then.
		w.violate("log %s goes on from offset %d of segment %d, which had been ended at %d", c.Name, open.Restored.Offset, open.Number, truth)
	}
	d.decided = open.Restored.Offset
	a.checkDurable(open, open.Restored.Offset)
}

// acknowledged reports whether the segment's begin has committed.
func (d *dossier) acknowledged() bool {
	return d.committed > 0
}

// checkReadable checks that a rebuilt placement has every batch on a majority, unless a disk has lost some.
func (a *auditor) checkReadable(s *chain.Segment) {
	if !slices.ContainsFunc(a.w.machines, func(m *machine) bool { return m.lossy }) && a.w.chance(10*a.w.plan.Scrutiny) {
		a.checkDurable(s, s.End.Offset)
	}
}

// resumed follows the handover that ends a restored log's last segment.
func (a *auditor) resumed(log *auditedLog, s *chain.Segment, lossAccepted bool) {
	// A stand-in ends a log that was never written, as [auditor.checkNoLater] has made sure.
	if log.lossAccepted = log.lossAccepted || lossAccepted; !log.lossAccepted && s.Placement.ID != 0 {
		d := a.bySegment[s.ID]
		if s.End.Offset != d.decided || !a.replay(log, d, *s.End) {
			a.w.violate("restored log %s ends segment %d at offset %d, and the rebuild had decided on %d", log.chain.Name, s.Number, s.End.Offset, d.decided)
			return
		}
		d.segment = s
	}
	a.opened(log)
}

// replay takes a log's table to an end of a segment, by way of any handovers that the lost store never
// had. It fails if the table is further already.
func (a *auditor) replay(log *auditedLog, d *dossier, end batch.Boundary) bool {
	if link := d.previous; link != nil && !a.replay(log, a.bySegment[link.ID], link.End) {
		return false
	}
	if gap := log.table.Copy.GapTo; d.previous != nil && gap != 0 && gap == d.segment.Start { // As in [auditor.sealed].
		log.table.Skip(gap)
	}
	applied := d.replayed
	if d.previous = nil; d.segment.End != nil {
		applied = d.segment.End.Offset
	}
	if end.Offset < applied {
		return false
	}
	for _, b := range d.batches[applied:end.Offset] {
		log.table.Apply(b.Heads())
	}
	d.segment = new(*d.segment)
	d.segment.End, d.replayed = &end, end.Offset
	return true
}

// highestPosition is beyond every entry that a sequencer has sent to the log with a name.
func (a *auditor) highestPosition(name string) (highest batch.Position) {
	for _, d := range a.proposals {
		if d.log != name {
			continue
		}
		if highest = max(highest, d.segment.Start); d.segment.End != nil {
			highest = max(highest, d.segment.End.Position)
		} else if d.committed > 0 {
			highest = max(highest, d.batches[d.committed-1].End().Position)
		}
	}
	return highest
}

// hasCommitted reports whether any batch of a log has committed.
func (a *auditor) hasCommitted(log uint64) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(a.bySegment)), func(d *dossier) bool { return d.logID == log && d.acknowledged() })
}
