package sim

import (
	"bytes"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// An auditor checks what clients cannot see, at the moment at which it goes wrong.
// Most of it would reach a client only after one more fault of just the right kind.
type auditor struct {
	w *world
	// truth is the metadata store as it is now.
	truth    *metastore.Store
	versions map[chainVersion]*chain.Chain
	gapEnds  map[gapEnd]bool
	logs     map[uint64]*auditedLog // by the ID of the chain

	// cursors are those that a client has been told are set, and has not begun to change.
	cursors []*heldCursor
	// sealTimes say when each segment's end was first shown, by the ID of the segment.
	sealTimes map[uint64]time.Duration

	dossiers map[uint64]*dossier // by the ID of the placement
	// bySegment has those that a chain has had, by the ID of the segment.
	bySegment map[uint64]*dossier
	// givenUpFrom has the position from which the operator first accepted the loss of a restored segment, by its ID.
	givenUpFrom map[uint64]*batch.Position
	// cutAt has the offset at which an accepted loss has ended a sealed segment, and widenedTo the start that one has given to a remnant.
	cutAt     map[uint64]loglet.Offset
	widenedTo map[uint64]batch.Position
	// moved has the IDs of the placements to which segments have been moved.
	moved map[uint64]bool
	// lost has the chains of the last store that was lost, by name.
	lost map[string]*chain.Chain
	// corrupted has the lossy machines whose copies a rebuild has left out of a stripe, until its segment is whole again.
	corrupted map[stripeOf][]string
	// older are the machines that went into the last restore on a disk that a sound witness can refute.
	older []*machine
	// named has the ID of the log that has each name. A restore that has yet to find that log does not change it.
	named map[string]uint64
	// proposals are the placements that have been prepared, oldest first.
	proposals []*dossier
	// handingOver is broadcast when a handover begins, for those who want to be in its way.
	handingOver loop.Signal
}

// A chainVersion is one of a log's chains. A restore writes those of several logs at one revision.
type chainVersion struct {
	log      string
	revision int64
}

type auditedLog struct {
	chain *chain.Chain
	// table has had every batch of every sealed segment, and never a checkpoint.
	table *dedup.Table
	// lossAccepted is set once a loss has been accepted, after which the table is not followed.
	lossAccepted bool
}

func newAuditor(w *world) *auditor {
	a := &auditor{w: w, versions: map[chainVersion]*chain.Chain{}, gapEnds: map[gapEnd]bool{}, logs: map[uint64]*auditedLog{}, dossiers: map[uint64]*dossier{}}
	a.sealTimes, a.named = map[uint64]time.Duration{}, map[string]uint64{}
	a.bySegment, a.lost = map[uint64]*dossier{}, map[string]*chain.Chain{}
	a.givenUpFrom, a.cutAt, a.widenedTo = map[uint64]*batch.Position{}, map[uint64]loglet.Offset{}, map[uint64]batch.Position{}
	a.corrupted, a.moved = map[stripeOf][]string{}, map[uint64]bool{}
	a.watchStore()
	w.watchRelays()
	w.watchBusyLoops()
	w.net.addRule(func(m *message) bool {
		w.reachIf(Repaired, m.method == "quorum.repair")
		return false
	})
	return a
}

func (a *auditor) watchStore() {
	a.truth = metastore.New(rpc.NewEndpoint(a.w.outside.loop, "auditor", nil), omniscient{a.w.store}, slog.New(slog.DiscardHandler))
	a.truth.OnChain(a.chainChanged)
	clear(a.versions)
	for _, c := range a.truth.Chains() { // A restored store begins with those of a backup.
		a.chainChanged(c.Name)
	}
}

func (a *auditor) chainChanged(name string) {
	w, c := a.w, a.truth.Chain(name)
	if c == nil {
		delete(a.named, name)
		return
	}
	if c.Recovery == nil {
		a.named[name] = c.ID
	}
	a.versions[chainVersion{name, c.Version}], a.gapEnds[gapEnd{c.ID, c.LostTo}] = c, true
	log := a.logs[c.ID]
	if s := c.Successor; s != nil && a.dossiers[s.Placement.ID].log == "" {
		d := a.dossiers[s.Placement.ID]
		d.log, d.logID, d.segment, d.forStandby = name, c.ID, &s.Segment, s.Origin.Kind == ""
		w.tracef(Outline, name, "records a successor on %s: %s on %v", s.Sequencer, s.Placement.Protocol, s.Placement.Nodes())
	}
	if log != nil && log.chain.Rebuild == c.Rebuild && len(a.givenUpFrom) > 0 {
		a.noteLosses(log.chain, c)
	}
	if a.restoring(log, c) {
		return
	}
	if log == nil {
		log = &auditedLog{chain: c, table: dedup.NewTable(w.plan.Limits)}
		log.table.Generation = c.FenceInForce().Generation // A deleted log of the name may have left it one.
		if first := c.FirstPosition(); first > 0 {
			log.table.Skip(first)
		}
		a.logs[c.ID] = log
		a.opened(log)
		return
	}
	old := log.chain
	log.chain = c
	w.reachIf(Dropped, c.First > old.First)
	if c.Trim != old.Trim || c.First != old.First {
		w.tracef(Outline, name, "is trimmed to position %d, and starts with segment %d", c.Trim, c.First)
	}
	if c.Trim < old.Trim || a.startsLate(c) {
		w.violate("log %s went from trim point %d to %d, and its first segment starts at %d", name, old.Trim, c.Trim, c.Segments.At(0).Start)
	}
	a.checkAges(old, c)
	a.checkCursors(c)
	for i := range old.Segments.Len() - 1 {
		was := old.Segments.At(i)
		if s := c.Segment(was.Number); s == nil {
			w.reachIf(MoveTrimmed, was.Moving != nil)
		} else if s != was {
			a.revised(name, was, s)
		}
	}
	if s := old.Successor; s != nil && s.ID != c.SuccessorID() && s.ID != c.Open().ID {
		d := a.dossiers[s.Placement.ID]
		w.reachIf(BeginDropped, len(d.batches) > 0)
		if d.answered && !c.Open().Contested {
			w.violate("log %s has dropped a successor that had taken over", name)
		}
	}
	if c.Open().ID != old.Open().ID {
		was := c.Segment(old.Open().Number)
		if log.lossAccepted = was.AcceptedEnd != nil && *was.End == *was.AcceptedEnd; !log.lossAccepted {
			a.sealed(log, was)
		} else if d, end := a.dossiers[was.Placement.ID], *was.End; end.Offset > 0 && (int(end.Offset) > len(d.batches) || d.batches[end.Offset-1].End() != end) {
			w.violate("segment %d of log %s is given up at %+v, which is not the end of a batch that it was sent", was.Number, name, end)
		}
		a.opened(log)
	}
}

// revised checks a change to where a sealed segment lives.
func (a *auditor) revised(log string, was, s *chain.Segment) {
	w := a.w
	if at, cut := a.cutAt[s.ID]; !sameSpan(s, was) && !(cut && s.Start == was.Start && s.End.Offset == at) {
		w.violate("sealed segment %d of log %s has changed its span", s.Number, log)
	}
	moved := s.Placement.ID != was.Placement.ID
	replaced := !moved && !slices.Equal(s.Placement.AllMembers(), was.Placement.AllMembers())
	if moved || replaced {
		w.tracef(Outline, log, "moves segment %d to %s on %v", s.Number, s.Placement.Protocol, s.Placement.Nodes())
	}
	if moved {
		a.moved[s.Placement.ID] = true
	}
	if moved || s.Whole {
		maps.DeleteFunc(a.corrupted, func(stripe stripeOf, _ []string) bool { return stripe.segment == s.ID })
	}
	if moved || replaced || s.Whole && !was.Whole && w.chance(5*w.plan.Scrutiny) {
		a.checkDurable(s, s.End.Offset)
	}
	w.reachIf(Whole, s.Whole && !was.Whole)
	w.reachIf(Moved, moved)
	w.reachIf(Replaced, replaced)
	w.reachIf(MoveGivenUp, was.Moving != nil && !moved && !replaced && (s.Moving == nil || s.Moving.ID != was.Moving.ID))
}

func sameSpan(a, b *chain.Segment) bool {
	return a.ID == b.ID && a.Start == b.Start && (a.End == nil) == (b.End == nil) && (a.End == nil || *a.End == *b.End)
}

func (a *auditor) opened(log *auditedLog) {
	open := log.chain.Open()
	d := a.dossiers[open.Placement.ID]
	d.segment, a.bySegment[open.ID] = open, d
	d.logID, d.previous = log.chain.ID, nil
	d.log, d.checkpoint = log.chain.Name, log.table.Checkpoint()
	a.checkCheckpoint(d)
	a.w.reachIf(PromotedByOther, open.Attempt > 0 && open.Origin.Pause == 0)
	a.w.reachIf(StandbyTookOver, open.Attempt > 0 && open.Origin.Kind == chain.ForTakeover && d.forStandby)
	a.w.reachIf(StartedSealed, slices.ContainsFunc(open.Placement.AllMembers(), func(m loglet.Member) bool { return m.Incarnation == 0 }))
	a.w.tracef(Outline, d.log, "opens segment %d at position %d: %s on %v, sequencer %s, standby %s (%s)",
		open.Number, open.Start, open.Placement.Protocol, open.Placement.Nodes(), open.Sequencer, open.Standby, open.Origin.Reason)
}

// began takes note of a successor's begin, which a rebuild may find though the store never had it.
func (a *auditor) began(d *dossier, first batch.Batch) {
	description, err := chain.ReadDescription(first)
	if err != nil {
		panic(err)
	}
	if d.checkpoint != nil || d.log == "" {
		return
	}
	d.segment, d.previous, a.bySegment[description.Segment.ID] = &description.Segment, description.Previous, d
}

// checkCheckpoint is called when a segment has written its checkpoint, and when the chain has opened it, in either order.
func (a *auditor) checkCheckpoint(d *dossier) {
	if d.checkpointed && d.checkpoint != nil && !bytes.Equal(d.written, d.checkpoint) && !a.logs[d.logID].lossAccepted {
		a.w.violate("a segment of log %s opens with a deduplication table that a replay of the whole log does not give", d.log)
	}
}

// sealed checks the end that a chain has just given to a segment.
func (a *auditor) sealed(log *auditedLog, s *chain.Segment) {
	w, d, next := a.w, a.dossiers[s.Placement.ID], log.chain.Open()
	end, sent := s.End.Offset, loglet.Offset(len(d.batches))
	w.tracef(Outline, d.log, "ends segment %d at offset %d: %d batches were sent, %d committed, and seals found %v", s.Number, end, sent, d.committed, d.tails)
	if end > sent || end > 0 && d.batches[end-1].End() != *s.End {
		w.violate("segment %d of log %s ends at %+v, which is not the end of a batch that it was sent", s.Number, d.log, *s.End)
		return
	}
	if end < d.replayed {
		w.violate("segment %d of log %s ends at offset %d, and a restore had shown %d batches of it", s.Number, d.log, end, d.replayed)
		return
	}
	for _, b := range d.batches[d.replayed:end] {
		log.table.Apply(b.Heads())
	}
	if next.Start != s.End.Position { // Only a standby log goes on elsewhere, after a gap that is among its own records.
		if gap := log.table.Copy.GapTo; gap == 0 || gap != next.Start {
			w.violate("segment %d of log %s ends at position %d, and the next starts at %d", s.Number, d.log, s.End.Position, next.Start)
			return
		}
		log.table.Skip(next.Start)
	}
	d.segment = s
	clear(d.batches[:end])
	if end > d.committed || w.chance(5*w.plan.Scrutiny) {
		a.checkDurable(s, end)
	}

	w.reach(Handover)
	w.reachIf(ProtocolSwap, next.Placement.Protocol != s.Placement.Protocol)
	w.reachIf(EmptySegment, end == 0)
	w.reachIf(Ghosts, end < sent)
	w.reachIf(Adopted, end > d.committed)
	w.reachIf(SelfClosed, len(d.tails) == 0)
	w.reachIf(LowerTailWon, slices.Contains(d.tails, end) && slices.Max(d.tails) > end)
	w.reachIf(HalfDone, strings.Contains(next.Origin.Reason, "half done"))
}

// watchMirror checks that a node only ever holds chains that the store has held, and never goes back.
func (a *auditor) watchMirror(n *node) {
	latest := map[string]int64{}
	n.engine.Store.OnChain(func(name string) {
		c := n.engine.Store.Chain(name)
		if c == nil {
			return
		}
		want := a.versions[chainVersion{name, c.Version}]
		if !n.engine.Store.Recorded(name) { // It is one handover ahead, whose begin must have committed.
			a.noteSeal(c.Segment(c.Open().Number - 1))
			if a.dossiers[c.Open().Placement.ID].answered = true; a.dossiers[c.Open().Placement.ID].committed == 0 {
				a.w.violate("%s shows a handover of log %s whose begin has not committed", n.name, name)
			}
			return
		}
		if want == nil || c.Version <= latest[name] || c.Trim != want.Trim || !slices.EqualFunc(slices.Collect(c.Segments.All()), slices.Collect(want.Segments.All()), sameSpan) {
			a.w.violate("%s went from version %d of log %s to a version %d that is older, or not the store's", n.name, latest[name], name, c.Version)
		}
		latest[name] = c.Version
	})
}

// condemned reports whether a placement that a chain has had is one that it no longer needs.
func (a *auditor) condemned(d *dossier) bool {
	c := a.truth.Chain(d.log)
	return c == nil || !slices.ContainsFunc(slices.Collect(c.All()), func(s *chain.Segment) bool { return s.Placement.ID == d.placement.ID && !s.Empty() })
}

func (a *auditor) checkSeals(d *dossier) {
	if len(d.tails) > 0 && slices.Min(d.tails) < d.committed+d.held {
		a.w.violate("%d batches of a segment of log %s have committed, and seals found the tails %v", d.committed+d.held, d.log, d.tails)
	}
}

func (a *auditor) checkCommit(d *dossier) {
	a.tookOver(d)
	if c := a.truth.Chain(d.log); c != nil && c.Open().Placement.ID == d.placement.ID && a.w.chance(a.w.plan.Scrutiny) {
		a.checkDurable(c.Open(), d.committed)
	}
}

// checkDurable is promise 1 against the disks: if every machine lost power now, a
// majority would still have each batch below end, and all members if the chain
// calls the segment whole. It is too slow to do every time.
func (a *auditor) checkDurable(s *chain.Segment, end loglet.Offset) {
	all := stripes(s.Placement)
	if held := len(a.w.central.segment(s.Placement).batches); len(all) == 0 && held < int(end) {
		a.w.violate("segment %d has %d batches, and %s holds %d", s.Number, end, s.Placement.Protocol, held)
	}
	for i, p := range all {
		copies := make([]int, (int(end)+len(all)-1-i)/len(all))
		for _, member := range p.Members {
			for _, held := range a.w.machine(member.Node).durable(member.Copy) {
				for offset := int(held.From); offset < min(int(held.To), len(copies)); offset++ {
					copies[offset]++
				}
			}
		}
		need := max(1, len(p.Members)/2+1-a.leftOut(stripeOf{s.ID, i}, p))
		if s.Whole {
			need = len(p.Members)
		}
		if j := slices.IndexFunc(copies, func(n int) bool { return n < need }); j >= 0 {
			a.w.violate("batch %d of segment %d counts as committed, and is synced on %d of %v", j*len(all)+i, s.Number, copies[j], p.Nodes())
		}
	}
}

// stripes lists the parts of a placement of which each needs a majority of its own.
func stripes(p loglet.Placement) []loglet.Placement {
	if len(p.Members) > 0 {
		return []loglet.Placement{p}
	}
	return p.Children
}

// durable is what a copy would hold after the worst power cut. A disk that has
// lost data is the minority that the promise allows for, and gets the benefit of the doubt.
func (m *machine) durable(id uint64) []disk.Range {
	if m.lossy {
		return []disk.Range{{To: math.MaxInt32}}
	}
	reports, err := disk.CheckFS(m.fs.Crash(nil), disk.CheckOptions{Only: id})
	if err != nil {
		panic(err)
	}
	for report := range reports {
		return report.Stored
	}
	return nil
}
