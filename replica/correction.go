package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// A correction is an entry that leaves earlier entries out of the database: ones
// that the log has lost, or that no replica can apply. From the correction on, the
// state is what the log gives without them. A replica that has applied one of them
// goes back to an older snapshot and replays, so all replicas end up alike, whether
// they had failed on the entry, had applied it, or start next year.
type correction struct {
	Omit []span
	// MadeAt is how far the author had read the log. The correction is void if another
	// has landed since, so of several replicas that decide at once, the first wins.
	MadeAt uint64
	// Dated passes the entry's time on to the machine, and tells it what is displaced. What a correction without it does to a state must stay as it is.
	Dated bool `json:",omitempty"`
	// AsksFirst says that no older replica's report settles it. See older.go.
	AsksFirst bool `json:",omitempty"`
	// Position is the entry's own. The log does not hold it, but an applied position does.
	Position uint64 `json:",omitempty"`
}

// A span is the positions in [From, To).
type span struct{ From, To uint64 }

// parseCorrection reports whether an entry is a correction that counts.
func parseCorrection(body []byte, position, afterPrevious uint64) (c correction, valid bool) {
	c, valid = parseMessage[correction](body)
	c.Position = position
	malformed := slices.ContainsFunc(c.Omit, func(s span) bool { return s.From >= s.To || s.To > position })
	return c, valid && !malformed && len(c.Omit) > 0 && c.MadeAt >= afterPrevious
}

// A plan is the corrections that lie ahead of a replica and that its state already
// obeys, in the log's order. The replica shows nothing until it has passed them all.
type plan []correction

// omitted returns a span that holds the position.
func (p plan) omitted(position uint64) (span, bool) {
	for _, c := range p {
		for _, s := range c.Omit {
			if s.From <= position && position < s.To {
				return s, true
			}
		}
	}
	return span{}, false
}

func (p plan) omits(position uint64) bool {
	_, ok := p.omitted(position)
	return ok
}

func (p plan) firstOmitted() uint64 {
	first := uint64(math.MaxUint64)
	for _, c := range p {
		for _, s := range c.Omit {
			first = min(first, s.From)
		}
	}
	return first
}

// displaces is [Batch.Displaced] for the entry at a position.
func (p plan) displaces(position uint64) bool {
	return slices.ContainsFunc(p, func(c correction) bool {
		return c.Dated && slices.ContainsFunc(c.Omit, func(s span) bool { return s.From < position })
	})
}

// maxOmit is how many spans fit a correction's entry, with room to spare.
const maxOmit = 1 << 13

// nextToOmit returns those of some gaps that one more correction is to leave out. A
// segment that has lost a stripe may have too many for one, and then takes several.
func (p plan) nextToOmit(gaps []span) []span {
	if len(gaps) > maxOmit {
		gaps = slices.DeleteFunc(slices.Clone(gaps), func(s span) bool { return p.omits(s.From) && p.omits(s.To-1) })
	}
	return gaps[:min(len(gaps), maxOmit)]
}

func (p plan) has(c correction) bool {
	return slices.ContainsFunc(p, func(other correction) bool { return other.Position == c.Position })
}

func (p plan) without(other plan) plan { return slices.DeleteFunc(slices.Clone(p), other.has) }

// from returns the corrections that lie ahead of a state at a position.
func (p plan) from(position uint64) plan {
	return slices.DeleteFunc(slices.Clone(p), func(c correction) bool { return c.Position < position })
}

// fits reports whether a replica may go on from a state at a position that knew
// nothing of the plan: that state must not have applied an entry that is to be left out.
func (p plan) fits(position uint64) bool {
	for _, c := range p.from(position) {
		if slices.ContainsFunc(c.Omit, func(s span) bool { return s.From < position }) {
			return false
		}
	}
	return true
}

// A lookahead reads the log ahead of the state, across gaps, and applies nothing.
type lookahead struct {
	next            uint64
	afterCorrection uint64
	corrections     []correction
	gaps            []span
	// reported is the furthest position from which a replica has reported.
	reported uint64
	// wary leaves older replicas out of that.
	wary bool
	// consents has the position of each of the operator's answers.
	consents map[consent]uint64
}

// answers reports whether the operator has answered a question, or some replica has gone on and made it moot.
func (s *lookahead) answers(q question) bool {
	return s.consents[q.consent()] > 0 || s.reported > q.Correction
}

// settled returns a position before which no correction needs the operator's consent to judge commands again.
func (s *lookahead) settled() uint64 {
	settled := s.reported
	for c := range s.consents {
		settled = max(settled, c.Correction+1)
	}
	return settled
}

// noteAnswer takes in an entry that may answer a question. An entry can speak only of what lies before it.
func (s *lookahead) noteAnswer(position uint64, k kind, body []byte) {
	switch k {
	case kindReport:
		if other, ok := parseMessage[report](body); ok && other.Position <= position && (other.AsksFirst || !s.wary) {
			s.reported = max(s.reported, other.Position)
		}
	case kindSaved:
		if !bytes.Contains(body, []byte(`"Consent"`)) { // Parts and listings are large, and every lookahead would decode them.
			return
		}
		if other, ok := parseMessage[saved](body); ok && other.Consent != nil && other.Consent.Correction < position {
			if s.consents == nil {
				s.consents = map[consent]uint64{}
			}
			s.consents[*other.Consent] = position
		}
	}
}

// extend reads on to the tail. It passes the other messages to hear, unless that is nil.
func (s *lookahead) extend(ctx context.Context, log *client.Log, hear func(position uint64, k kind, body []byte)) error {
	for e, err := range log.Read(ctx, client.From(s.next), client.Borrow()) {
		if lost, _ := errors.AsType[*api.Error](err); errors.Is(err, client.ErrLost) {
			s.gaps, s.next = append(s.gaps, span{s.next, lost.Value}), lost.Value
			return s.extend(ctx, log, hear)
		} else if err != nil {
			return err
		}
		s.next++
		if k, body := parseEntry(e.Data); k == kindCorrection {
			if c, valid := parseCorrection(body, e.Position, s.afterCorrection); valid {
				s.corrections, s.wary = append(s.corrections, c), s.wary || c.AsksFirst
			}
			s.afterCorrection = s.next
		} else if s.noteAnswer(e.Position, k, body); hear != nil {
			hear(e.Position, k, body)
		}
	}
	return nil
}

// plan drops the corrections that later ones leave out. That is the way back from
// a correction that was a mistake, or that no replica can carry out.
func (s *lookahead) plan() (p plan) {
	for _, c := range slices.Backward(s.corrections) {
		if !p.omits(c.Position) {
			p = append(p, c)
		}
	}
	slices.Reverse(p)
	return p
}

func (r *Replica[R]) newLookahead() *lookahead {
	return &lookahead{next: r.Position, afterCorrection: r.AfterCorrection}
}

// adopt makes the state obey the corrections ahead, once any [question] about them is answered. It reports whether any was new.
func (r *Replica[R]) adopt(ahead *lookahead) (changed bool, err error) {
	if len(ahead.plan().without(r.Plan)) == 0 {
		return false, nil
	}
	if err := r.awaitConsent(ahead); overtaken(err) && r.corrupt != nil {
		return true, r.rebuild(0)
	} else if overtaken(err) {
		return true, nil
	} else if err != nil {
		return true, err
	}
	p := ahead.plan()
	added, withdrawn := p.without(r.Plan), len(r.Plan.without(p)) > 0
	r.mu.Lock()
	r.Plan = p
	r.mu.Unlock()
	if r.corrupt == nil && !withdrawn && added.fits(r.Position) {
		return true, nil
	}
	if err := r.rebuild(0); err != nil {
		last := added[len(added)-1].Position
		return true, &EntryError{last, last + 1, fmt.Errorf("it leaves out entries that this replica cannot take back: %w", err)}
	}
	return true, nil
}

// errUnplanned ends a replay at a correction that the state does not obey yet.
var errUnplanned = errors.New("the log has a correction")

// passCorrection moves past a correction's entry. The lock is held for writing.
func (r *Replica[R]) passCorrection(body []byte, hash uint64, at time.Time) error {
	c, valid := parseCorrection(body, r.Position, r.AfterCorrection)
	planned := r.Plan.has(c)
	if valid && !planned && !r.Plan.omits(c.Position) {
		return errUnplanned
	} else if planned && r.doubt() != "" {
		return errDoubted
	}
	r.Position, r.LastEntry, r.AfterCorrection = c.Position+1, hash, c.Position+1
	if !planned && valid && c.Dated {
		r.batch.Withdrawn, r.batch.Displaced = c.Position, r.Plan.displaces(r.Position)
		return r.applyBatch()
	} else if !planned {
		return nil
	}
	r.config.Logger.Warn("entries have been left out of the database", "omitted", fmt.Sprint(c.Omit), "correction", c.Position)
	r.Plan, r.History = r.Plan.from(r.Position), fold(r.History, hash)
	r.unchecked, r.turn.urgent, r.Recent = true, true, nil
	r.vouched.Store(false)
	clear(r.damaged)
	r.proposals.skipTo(r.Position, errCorrected)
	r.batch.Correction, r.batch.Displaced = c.Position, r.Plan.displaces(r.Position)
	if c.Dated {
		r.batch.CorrectionTime = at
	}
	return r.applyBatch()
}

// obeyCorrection takes in the correction that the replica has come to, and all later ones.
func (r *Replica[R]) obeyCorrection() error {
	ahead := r.newLookahead()
	if err := ahead.extend(r.ctx, r.config.Log, nil); err != nil {
		return unlessTrimmed(err)
	}
	_, err := r.adopt(ahead)
	return err
}

// lately is how many entries at the log's end a replica looks at before it applies any.
const lately = 256

// lookAtEnd returns a lookahead for the last of the entries in [from, tail).
func lookAtEnd(from, tail uint64) *lookahead {
	return &lookahead{next: max(from, tail-min(tail, lately))}
}

// skippedLately returns errUnplanned if the log ends with a correction that the replica has yet to pass. An entry
// that makes Apply hang, or run out of memory, gives the replica no failure after which to look for one.
func (r *Replica[R]) skippedLately() error {
	end := lookAtEnd(r.Position, r.startTail)
	if end.next < r.startTail && end.extend(r.ctx, r.config.Log, nil) == nil && len(end.corrections) > 0 {
		return errUnplanned
	}
	return nil
}

// afterFailure goes on if the entry has been skipped, or is yet to be found. A machine that runs a batch as
// a whole does not say which command failed, and to skip them all would take acknowledged ones away.
// So the replica goes back, and applies them one at a time.
func (r *Replica[R]) afterFailure(failure *EntryError) error {
	err := r.lookForSkip(failure)
	if err != failure || failure.To-failure.From == 1 || r.singly == (span{failure.From, failure.To}) { // It is that very value.
		return err
	}
	r.config.Logger.Error("a batch has failed; applying its commands again one at a time, to find which", "error", failure)
	r.mu.Lock()
	r.singly = span{failure.From, failure.To}
	checks := r.Checks
	r.mu.Unlock()
	reopened, err := r.reopen(r.ctx)
	if reopened { // A verdict since the last batch stands.
		r.mu.Lock()
		r.Checks = checks
		r.mu.Unlock()
	} else if err == nil {
		err = r.rebuild(0)
	}
	if err != nil {
		return errors.Join(failure, err)
	}
	return nil
}

// lookForSkip goes on after a failure if the log has a correction that is new to
// this replica. If that does not help, the replica fails again and finds none.
func (r *Replica[R]) lookForSkip(failure *EntryError) error {
	ahead := r.newLookahead()
	if err := ahead.extend(r.ctx, r.config.Log, nil); err != nil {
		return failure
	}
	p := ahead.plan()
	if len(p.without(r.Plan)) == 0 {
		return failure
	}
	if r.corrupt != nil {
		if _, err := r.reopen(r.ctx); err != nil {
			return errors.Join(failure, err)
		}
	}
	_, err := r.adopt(ahead)
	return err
}

// unlessTrimmed leaves a trim for the next replay to find.
func unlessTrimmed(err error) error {
	if errors.Is(err, client.ErrTrimmed) {
		return nil
	}
	return err
}
