package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// ErrNoQuestion means that no replica is known to wait for the operator's consent.
var ErrNoQuestion = errors.New("no replica is waiting for a decision")

// A Question is what replicas wait for after a loss or a [Skip], if going on could contradict what their callers were told.
// It has either Commands or a Doubt.
type Question struct {
	// Correction is the position of the entry that leaves others out. To skip that entry takes it back.
	Correction uint64
	// Commands are those that may get another verdict, in the log's order.
	Commands []ListedCommand
	// Doubt is what a [Doubter] has said.
	Doubt string

	log *client.Log
}

// A ListedCommand is a command, as [Conditional] describes it.
type ListedCommand struct {
	Position    uint64 `json:"position"`
	Description string `json:"description"`
}

// Asked returns the question that a database's replicas wait on. It listens for a few seconds before it returns [ErrNoQuestion].
func Asked(ctx context.Context, log *client.Log) (*Question, error) {
	bounds, err := log.Bounds(ctx)
	if err != nil {
		return nil, err
	}
	log = log.Only(bounds.LogId)
	var asked []question
	end := lookAtEnd(bounds.TrimPoint, bounds.Tail)
	end.wary = true // The correction may lie further back.
	for began := time.Now(); ; {
		err := end.extend(ctx, log, eachSaved(func(message saved) {
			if message.Question != nil {
				asked = append(asked, *message.Question)
			}
		}))
		if err != nil {
			return nil, err
		}
		for _, q := range slices.Backward(asked) {
			if end.isOpen(q) {
				commands, err := readList(ctx, log, q)
				return &Question{q.Correction, commands, q.Doubt, log}, err
			}
		}
		if time.Since(began) >= vouchPatience || !sleep.For(ctx, pollInterval) {
			return nil, ErrNoQuestion
		}
	}
}

// isOpen reports whether a question still wants an answer. A later correction calls for a new list, and ends a doubt by leaving its correction out.
func (s *lookahead) isOpen(q question) bool {
	// A lookahead that begins behind the question's correction has not seen that this makes others void.
	later := slices.DeleteFunc(s.plan(), func(c correction) bool { return min(c.Position, c.MadeAt) <= q.Correction })
	return !s.answers(q) && (len(later) == 0 || q.Doubt != "" && !later.omits(q.Correction))
}

func readList(ctx context.Context, log *client.Log, q question) (commands []ListedCommand, err error) {
	if q.Commands == 0 {
		return nil, nil
	}
	s := lookahead{next: q.ListedFrom}
	err = s.extend(ctx, log, eachSaved(func(message saved) {
		if message.Listing == nil || message.Listing.Incarnation != q.Asker.Incarnation {
			return
		}
		for _, c := range message.Listing.Commands {
			if len(commands) == 0 || c.Position > commands[len(commands)-1].Position { // A part may have landed twice.
				commands = append(commands, c)
			}
		}
	}))
	if err == nil && len(commands) != q.Commands {
		err = fmt.Errorf("the list has %d commands instead of %d; try again, and if that stays so, restart %s", len(commands), q.Commands, q.Asker.Name)
	}
	return commands, err
}

func eachSaved(hear func(saved)) func(uint64, kind, []byte) {
	return func(_ uint64, k kind, body []byte) {
		if k != kindSaved {
			return
		}
		if message, ok := parseMessage[saved](body); ok {
			hear(message)
		}
	}
}

// Accept lets the replicas go on. They judge the listed commands again, whatever the callers were told.
//
// Any commands given here are appended first. If the question is a doubt, every replica applies them before it answers a call.
func (q *Question) Accept(ctx context.Context, commands ...[]byte) error {
	var entries [][]byte
	for _, command := range commands {
		entries = append(entries, appendCommand(nil, 0, 0, command))
	}
	_, err := q.log.Append(ctx, append(entries, encodeMessage(kindSaved, saved{Consent: &consent{q.Correction, q.Doubt != ""}}))...)
	return err
}
