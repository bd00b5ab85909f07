package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"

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
				s.corrections = append(s.corrections, c)
			}
			s.afterCorrection = s.next
		} else if hear != nil {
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

// adopt makes the state obey a plan, and reports whether the plan held anything new.
func (r *Replica[R]) adopt(p plan) (changed bool, err error) {
	added := p.without(r.Plan)
	if len(added) == 0 {
		return false, nil
	}
	withdrawn := len(r.Plan.without(p)) > 0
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
func (r *Replica[R]) passCorrection(body []byte, hash uint64) error {
	c, valid := parseCorrection(body, r.Position, r.AfterCorrection)
	planned := r.Plan.has(c)
	if valid && !planned && !r.Plan.omits(c.Position) {
		return errUnplanned
	}
	r.Position, r.LastEntry, r.AfterCorrection = c.Position+1, hash, c.Position+1
	if !planned {
		return nil
	}
	r.config.Logger.Warn("entries have been left out of the database", "omitted", fmt.Sprint(c.Omit), "correction", c.Position)
	r.Plan, r.History = r.Plan.from(r.Position), fold(r.History, hash)
	r.unchecked, r.turn.urgent = true, true
	r.proposals.skipTo(r.Position, errCorrected)
	r.batch.Correction = c.Position
	return r.applyBatch()
}

// obeyCorrection takes in the correction that the replica has come to, and all later ones.
func (r *Replica[R]) obeyCorrection() error {
	ahead := r.newLookahead()
	if err := ahead.extend(r.ctx, r.config.Log, nil); err != nil {
		return unlessTrimmed(err)
	}
	_, err := r.adopt(ahead.plan())
	return err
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
	_, err := r.adopt(p)
	return err
}

// unlessTrimmed leaves a trim for the next replay to find.
func unlessTrimmed(err error) error {
	if errors.Is(err, client.ErrTrimmed) {
		return nil
	}
	return err
}
