package replica

import (
	"context"
	"fmt"
	"slices"

	"github.com/switchyard-log/switchyard/client"
)

// A halt is a replica's record that it has stopped on some entries. Without it, a replica that failed
// on a command would leave the same log as one that acknowledged the command and was then killed.
type halt struct {
	span
	Incarnation uint64
}

// recordHalt tries once. If the record does not land, [MayBeAnswered] lists the commands, and the operator is asked.
func (r *Replica[R]) recordHalt(failure *EntryError) {
	ctx, cancel := context.WithTimeout(r.ctx, DefaultRecoveryDelay)
	defer cancel()
	message := encodeMessage(kindSaved, saved{Halt: &halt{span{failure.From, failure.To}, r.proposals.proposer}})
	if _, err := r.messages.Append(ctx, client.Batch{Entries: [][]byte{message}}); err != nil {
		r.config.Logger.Warn("cannot record in the log that this replica stops", "error", err)
	}
}

// MayBeAnswered returns the commands in [from, to) whose callers may have been told a result, which a [Skip] would undo.
//
// Only the replica that proposed a command answers it. So these are all commands but those on which that replica has recorded
// that it stopped. A command from [Submit] has no proposer, and then any replica's record will do.
func MayBeAnswered(ctx context.Context, log *client.Log, from, to uint64) (commands []ListedCommand, err error) {
	s, proposers := lookahead{next: from}, map[uint64]uint64{}
	hearHalt := eachSaved(func(message saved) {
		if h := message.Halt; h != nil {
			commands = slices.DeleteFunc(commands, func(c ListedCommand) bool {
				proposer := proposers[c.Position]
				return h.From <= c.Position && c.Position < h.To && (proposer == h.Incarnation || proposer == 0)
			})
		}
	})
	err = s.extend(ctx, log, func(position uint64, k kind, body []byte) {
		if k == kindCommand && position < to {
			proposer, _, data := parseCommand(body)
			proposers[position] = proposer
			commands = append(commands, ListedCommand{position, fmt.Sprintf("%.64q", data)})
		}
		hearHalt(position, k, body)
	})
	return commands, err
}
