package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// The log holds commands, and not their verdicts. When a correction leaves an entry out, the commands behind that entry
// are applied to another state than at first. A transaction whose caller was told that it had failed may then succeed, and the reverse.
// No replica can know what the callers were told, so none obeys such a correction until an operator has seen those commands:
//
//  1. The replica appends the list of the commands, and then a question that points to the list.
//  2. It keeps its state and answers nothing, until the log has the operator's consent (see [Question]) or another correction.
//
// Waiting changes no state, so replicas need not agree on whether to wait. A correction from beyond which any replica
// has reported is part of the database already, and is obeyed at once. That is why an old log replays as it always did.

// A question says what a replica waits for.
type question struct {
	Correction uint64
	// Commands is the length of the list, whose parts lie between ListedFrom and the question.
	Commands   int    `json:",omitempty"`
	ListedFrom uint64 `json:",omitempty"`
	// Doubt comes from a [Doubter], and has no list.
	Doubt string `json:",omitempty"`
	Asker report
}

// A listing is one part of a question's list.
type listing struct {
	Incarnation uint64
	Commands    []ListedCommand
}

// A consent is the operator's answer to a question.
type consent struct {
	Correction uint64
	// Doubt says that it answers the question of a [Doubter], which comes after any about commands.
	Doubt bool `json:",omitempty"`
}

func (q question) consent() consent { return consent{q.Correction, q.Doubt != ""} }

const (
	// A listing of this many commands, with descriptions of this length, fits an entry even if JSON escapes every character.
	listingCommands   = 256
	descriptionLength = 400
	// loggedCommands is how many of the commands a replica also writes to its own log.
	loggedCommands = 100
)

// awaitConsent returns once the replica may obey all the corrections that the lookahead has, which it extends meanwhile.
func (r *Replica[R]) awaitConsent(ahead *lookahead) error {
	for {
		last := ahead.corrections[len(ahead.corrections)-1].Position
		if ahead.settled() > last {
			return nil
		}
		q := question{Correction: last, ListedFrom: ahead.next}
		if err := r.listCommands(&q, ahead); err != nil || q.Commands == 0 {
			return err
		}
		r.config.Logger.Error("entries were lost or skipped, and commands behind them may get another verdict than their callers were told; this replica answers nothing until you decide",
			"commands", q.Commands, "correction", last, "to_see_them", "switchyard db rejudge "+r.config.Log.Name())
		if err := r.ask(q, ahead); err != nil {
			return err
		}
	}
}

// unsettled returns the first position that the unsettled corrections leave out or bring back, and all the corrections that count from there on.
// One that leaves out another may bring back a third, which reaches further back still.
func (r *Replica[R]) unsettled(ahead *lookahead) (from uint64, _ plan, _ error) {
	bounds, err := r.bounds(r.ctx)
	if err != nil {
		return 0, nil, err
	}
	s := ahead
	for start := r.Position; ; {
		reach := max(bounds.TrimPoint, plan(s.corrections).firstOmitted())
		if reach >= start {
			break
		}
		s, start = &lookahead{next: reach}, reach
		if err := s.extend(r.ctx, r.config.Log, nil); err != nil {
			return 0, nil, err
		}
		s.corrections = s.correctionsBefore(ahead.next)
	}
	settled := lookahead{corrections: s.correctionsBefore(max(ahead.settled(), r.Position))}
	before, after := settled.plan(), s.plan()
	return max(bounds.TrimPoint, min(after.without(before).firstOmitted(), before.without(after).firstOmitted())), after, nil
}

func (s *lookahead) correctionsBefore(position uint64) []correction {
	return slices.DeleteFunc(slices.Clone(s.corrections), func(c correction) bool { return c.Position >= position })
}

// listCommands appends the list for a question, and counts it.
func (r *Replica[R]) listCommands(q *question, ahead *lookahead) error {
	from, p, err := r.unsettled(ahead)
	if err != nil {
		return err
	}
	part := listing{Incarnation: r.proposals.proposer}
	var appendErr error
	flush := func() {
		if len(part.Commands) > 0 && appendErr == nil {
			appendErr = r.insist(saved{Listing: &part})
		}
		part.Commands = nil
	}
	s := lookahead{next: min(from, ahead.next)}
	err = s.extend(r.ctx, r.config.Log, func(position uint64, k kind, body []byte) {
		if k != kindCommand || position > q.Correction || p.omits(position) {
			return
		} else if s.behindLostEnd() && len(p.from(position)) == 1 { // Otherwise an earlier correction may have had it applied.
			return
		}
		_, _, data := parseCommand(body)
		description := r.conditionOf(data)
		if description == "" {
			return
		}
		if q.Commands++; q.Commands <= loggedCommands {
			r.config.Logger.Warn("this command may get another verdict", "position", position, "command", description)
		}
		if part.Commands = append(part.Commands, ListedCommand{position, description}); len(part.Commands) == listingCommands {
			flush()
		}
	})
	flush()
	return cmp.Or(err, appendErr)
}

// conditionOf is [Conditional.Condition] for any machine.
func (r *Replica[R]) conditionOf(command []byte) string {
	if machine, ok := r.machine.(Conditional); ok {
		return fmt.Sprintf("%.*s", descriptionLength, machine.Condition(command))
	}
	return fmt.Sprintf("%.64q", command)
}

// When a log loses its end, it goes on at a multiple of resumeUnit, and at least lostEndGap further on.
const (
	lostEndGap = 1_000_000_000_000
	resumeUnit = 10_000_000
)

// behindLostEnd reports whether the lookahead is between the loss of the log's end and the next correction. Entries there were
// appended when the gap already existed. No replica gets across it without that correction, so until then none has applied them.
func (s *lookahead) behindLostEnd() bool {
	if len(s.gaps) == 0 {
		return false
	}
	gap := s.gaps[len(s.gaps)-1]
	return gap.To-gap.From >= lostEndGap && gap.To%resumeUnit == 0 && s.afterCorrection <= gap.From
}

// errDoubted ends a replay at a correction that the machine has a doubt about.
var errDoubted = errors.New("the state machine has a doubt about a correction")

// doubt is [Doubter.Doubt] for any machine. The lock is held for writing.
func (r *Replica[R]) doubt() string {
	if r.Position < r.doubtsSettled {
		return ""
	} else if machine, ok := r.machine.(ForkDoubter); ok && r.forkedAt != nil && r.Position >= *r.forkedAt {
		return machine.DoubtInFork(*r.forkedAt)
	} else if machine, ok := r.machine.(Doubter); ok {
		return machine.Doubt()
	}
	return ""
}

// settleDoubt returns once the replica may pass the correction that it is at, or has a later one to obey.
func (r *Replica[R]) settleDoubt() error {
	r.mu.Lock()
	q := question{Correction: r.Position, Doubt: r.doubt()}
	r.mu.Unlock()
	ahead := r.newLookahead()
	for err := ahead.extend(r.ctx, r.config.Log, nil); ; err = r.ask(q, ahead) {
		if overtaken(err) {
			return nil
		} else if err != nil {
			return err
		}
		if changed, err := r.adopt(ahead); changed {
			return err
		}
		if ahead.answers(q) {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.doubtsSettled, r.silentUntil = q.Correction+1, max(r.silentUntil, ahead.consents[q.consent()])
			return nil
		}
		r.config.Logger.Error("entries were lost or skipped, and this replica answers nothing until you decide", "correction", q.Correction, "why", q.Doubt)
	}
}

// ask keeps a question among the log's last entries, where [Asked] looks, until it is answered or another correction has come.
// It fails with [client.ErrLost] if the log loses entries meanwhile, since those may be the correction or the list.
func (r *Replica[R]) ask(q question, ahead *lookahead) error {
	q.Asker = r.ownReport()
	corrections, gaps, repeatAt := len(ahead.corrections), len(ahead.gaps), uint64(0)
	for !ahead.answers(q) && len(ahead.corrections) == corrections {
		if ahead.next >= repeatAt {
			if err := r.insist(saved{Question: &q}); err != nil {
				return err
			}
			repeatAt = ahead.next + lately/2
		}
		if !sleep.For(r.ctx, pollInterval) {
			return r.Err()
		}
		err := ahead.extend(r.ctx, r.config.Log, func(_ uint64, k kind, _ []byte) {
			if k == kindCheck { // See [Running].
				repeatAt = 0
			}
		})
		if err != nil {
			return err
		} else if len(ahead.gaps) > gaps {
			return client.ErrLost
		}
	}
	return nil
}

// overtaken reports whether a trim or a loss has ended the wait for an answer. The next replay finds out what is left to ask.
func overtaken(err error) bool {
	return errors.Is(err, client.ErrTrimmed) || errors.Is(err, client.ErrLost)
}

// insist appends a message, perhaps more than once. A log that has lost its end has forgotten its writers, so their next append may fail.
func (r *Replica[R]) insist(message saved) error {
	for {
		_, err := r.messages.Append(r.ctx, client.Batch{Entries: [][]byte{encodeMessage(kindSaved, message)}})
		if err == nil || lockedOut(err) || r.ctx.Err() != nil {
			return err
		}
		r.config.Logger.Warn("cannot put the question to the operator in the log; trying again", "error", err)
		sleep.For(r.ctx, DefaultRecoveryDelay/recoveryRounds)
	}
}
