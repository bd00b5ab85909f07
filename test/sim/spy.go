package sim

import (
	"errors"
	"slices"

	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/loglets/quorum"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A spy stands between a node and a loglet. It tells the auditor what passes, and
// holds both sides to the contract.
type spy struct {
	loglet.Loglet
	p *process
}

// A dossier is what the spies of all nodes have seen of one placement.
type dossier struct {
	placement loglet.Placement
	opened    bool
	batches   []batch.Batch
	committed loglet.Offset
	tails     []loglet.Offset // that seals returned
	// uncommitted are the batches in flight, and uncovered some that have committed without witnesses.
	uncommitted, uncovered []sentBatch
	// withoutFiles is set if the replicas make their files only at the first write.
	withoutFiles bool
	// While the sequencer of a successor is voting, what its loglet commits is only held: it may never take it.
	successor *sequencer.Sequencer
	held      loglet.Offset

	// These are set once a chain has the placement: the name of its log, and the
	// checkpoint with which it must open.
	log        string
	checkpoint []byte
	// segment is as the chain last opened or ended it, in the log with that ID.
	segment *chain.Segment
	logID   uint64
	// decided is the length that a rebuild has given it, and linked the length that the begin of a successor has which a rebuild went on from.
	decided, linked loglet.Offset
	// written is as much of its checkpoint as has been sent, which is all once it is checkpointed.
	written      []byte
	checkpointed bool
	// forStandby is set for a standby's successor, and answered once some node has learned that it took over.
	forStandby, answered bool
	// previous is what its begin says, until a chain has opened it.
	previous *chain.Link
	// replayed is where a rebuild has ended the segment. The auditor's table has the batches before that.
	replayed loglet.Offset
}

// isMoved reports whether a placement is one to which a chain has moved a sealed segment. It took no appends, so it has no
// dossier. A node that is held up at the end of a handover may still test the seal on it.
func (a *auditor) isMoved(p loglet.Placement) bool { return a.dossiers[p.ID] == nil && a.moved[p.ID] }

func (s spy) Prepare(t *loop.Task, p loglet.Placement) error {
	s.propose(p)
	return s.Loglet.Prepare(t, p)
}

// PrepareForLater lets a simulated standby record a successor that has no files yet, as a real one does among many logs.
func (s spy) PrepareForLater(t *loop.Task, p loglet.Placement) error {
	q, ok := s.Loglet.(*quorum.Loglet)
	if !ok {
		return s.Prepare(t, p)
	}
	s.propose(p).withoutFiles = true
	return q.PrepareForLater(t, p)
}

func (s spy) TryAppend(t *loop.Task, p loglet.Placement) error {
	return loglet.TryAppend(t, s.Loglet, p)
}

func (s spy) propose(p loglet.Placement) *dossier {
	a := s.p.w.audit
	d := &dossier{placement: p}
	a.dossiers[p.ID], a.proposals = d, append(a.proposals, d)
	a.handingOver.Broadcast()
	return d
}

func (s spy) Open(p loglet.Placement) loglet.Appender {
	d := s.p.w.audit.dossiers[p.ID]
	if d.opened || d.log == "" {
		s.p.w.violate("%s opens a segment that has been opened before, or that no chain has", s.p.name)
	}
	d.opened = true
	s.p.w.reachIf(OpenedBare, d.withoutFiles)
	if n := s.p.w.machine(s.p.name).node; n != nil && n.process == s.p && n.engine != nil {
		if own := n.engine.Sequencers.Successor(n.engine.Logs.Get(d.log)); own != nil && own.Segment.Placement.ID == p.ID {
			d.successor = own
		}
	}
	return &spiedAppender{s.Loglet.Open(p), s.p.w, d}
}

func (s spy) CheckOpen(t *loop.Task, p loglet.Placement) error {
	w := s.p.w
	if w.audit.isMoved(p) {
		return s.Loglet.CheckOpen(t, p)
	}
	sealed := len(w.audit.dossiers[p.ID].tails) > 0
	err := s.Loglet.CheckOpen(t, p)
	if sealed && err == nil && !w.central.ignoresSeals {
		w.violate("%s found a segment open after a seal of it had returned", s.p.name)
	}
	w.reachIf(DeposedTail, errors.Is(err, loglet.ErrSealed))
	return err
}

// Find checks that an answer has entries. A reader that got none would search by whole
// batches instead, and so hide a broken index at great cost.
func (s spy) Find(t *loop.Task, p loglet.Placement, q loglet.Query) (loglet.Excerpt, error) {
	finder, ok := s.Loglet.(loglet.Finder)
	if !ok {
		return loglet.Excerpt{}, errors.ErrUnsupported
	}
	if q.Length == 0 {
		s.p.w.violate("%s looks for position %d in a segment of which it takes nothing to be committed", s.p.name, q.From)
	}
	e, err := finder.Find(t, p, q)
	if err == nil && len(e.Entries) == 0 && !slices.ContainsFunc(s.p.w.machines, func(m *machine) bool { return m.lossy }) {
		s.p.w.violate("%s was told that no batch has position %d, which is committed", s.p.name, q.From)
	}
	return e, err
}

func (s spy) Sift(t *loop.Task, p loglet.Placement, q loglet.TagQuery) ([]loglet.Run, error) {
	if sifter, ok := s.Loglet.(loglet.Sifter); ok {
		return sifter.Sift(t, p, q)
	}
	return nil, errors.ErrUnsupported
}

func (s spy) ReadLent(t *loop.Task, p loglet.Placement, r loglet.Range) ([][]byte, buffer.Refs, error) {
	return batch.Borrow(t, s.Loglet, p, r)
}

func (s spy) Feed(p loglet.Placement, slots loglet.Slots, deliver func(loglet.Offset, []byte)) {
	if feeder, ok := s.Loglet.(loglet.Feeder); ok {
		feeder.Feed(p, slots, deliver)
	}
}

func (s spy) Committed(t *loop.Task, p loglet.Placement) (loglet.Offset, error) {
	return loglet.Proven(t, s.Loglet, p)
}

func (s spy) Held(t *loop.Task, p loglet.Placement, from loglet.Offset) ([]loglet.Span, error) {
	return loglet.Held(t, s.Loglet, p, from)
}

func (s spy) Seal(t *loop.Task, p loglet.Placement) (loglet.Offset, error) {
	return s.SealAndTell(t, p, func(loglet.Offset) {})
}

// SealAndTell lets a simulated takeover read the last batch during the seal, as a real one does.
func (s spy) SealAndTell(t *loop.Task, p loglet.Placement, tell func(loglet.Offset)) (loglet.Offset, error) {
	seal := s.Loglet.Seal
	if q, ok := s.Loglet.(*quorum.Loglet); ok {
		seal = func(t *loop.Task, p loglet.Placement) (loglet.Offset, error) {
			told := false
			tail, err := q.SealAndTell(t, p, func(tail loglet.Offset) { told = true; tell(tail) })
			s.p.w.reachIf(ToldEarly, told && err != nil)
			return tail, err
		}
	}
	w, d := s.p.w, s.p.w.audit.dossiers[p.ID]
	if w.audit.isMoved(p) {
		return seal(t, p)
	}
	w.store.checkSeal(s.p, d)
	tail, err := seal(t, p)
	w.tracef(Calls, s.p.name, "seal: tail %d, error %v", tail, err)
	w.reachIf(SealFailed, err != nil)
	w.callOperatorIfBlank(p, err)
	if err == nil && !w.audit.condemned(d) {
		w.reachIf(TailsDiffer, len(d.tails) > 0 && !slices.Contains(d.tails, tail))
		d.tails = append(d.tails, tail)
		w.audit.checkSeals(d)
	}
	return tail, err
}

func (s spy) FillUncommitted(t *loop.Task, p loglet.Placement, commit, length loglet.Offset, source loglet.Source) error {
	return loglet.FillUncommitted(t, s.Loglet, p, commit, length, source)
}

type spiedAppender struct {
	loglet.Appender
	w *world
	*dossier
}

func (a *spiedAppender) Failing() []string { return loglet.Failing(a.Appender) }

func (a *spiedAppender) Limping() []string { return loglet.Limping(a.Appender) }

func (a *spiedAppender) Saturated() bool { return loglet.Saturated(a.Appender) }

// takeHeld counts what a loglet has committed, unless its sequencer is still voting.
func (a *auditor) takeHeld(d *dossier) {
	if d.held > 0 && (d.successor == nil || !d.successor.Voting()) {
		d.committed, d.held = d.committed+d.held, 0
		a.checkCommit(d)
	}
}

func (a *spiedAppender) Append(raw []byte, done func(error)) { a.AppendLent(raw, nil, done) }

// AppendLent keeps a copy, so that the lent buffer is poisoned as soon as the nodes have released it.
func (a *spiedAppender) AppendLent(lent []byte, holder *buffer.Buffer, done func(error)) {
	raw := slices.Clone(lent)
	a.batches = append(a.batches, raw)
	a.w.appended(raw)
	a.w.audit.noteSent(a.dossier)
	if len(a.batches) == 1 {
		a.w.audit.began(a.dossier, raw)
	}
	if b := batch.Batch(raw); b.Kind() != batch.Records {
		a.written, a.checkpointed = append(a.written, b.Body()...), b.Kind() == batch.CheckpointEnd
		a.w.audit.checkCheckpoint(a.dossier)
	}
	batch.Lend(a.Appender, lent, holder, func(err error) {
		if err == nil {
			a.held++
			a.w.audit.judgeCommit(a.dossier)
			a.w.audit.checkSeals(a.dossier)
			a.w.audit.takeHeld(a.dossier)
		}
		done(err)
	})
}
