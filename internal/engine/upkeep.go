package engine

import (
	"cmp"
	"time"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// A log that answers no tail check for this long is not working.
const lossTimeout = 2 * time.Second

func (e *Engine) works(t *loop.Task, log *virtuallog.Log) bool {
	_, err := loop.Within(t, lossTimeout, func(t *loop.Task) (any, error) { return e.Gateway.Tail(t, log) })
	return err == nil
}

// MoveSegments has the segments before a position moved to a destination, and
// returns where the first of the others starts. With no position it takes the whole
// log, which swaps too if it can. The zero destination cancels.
func (e *Engine) MoveSegments(t *loop.Task, name string, to chain.Destination, before *batch.Position, by string) (batch.Position, error) {
	log, err := e.Logs.Latest(t, name)
	if err != nil {
		return 0, err
	}
	if to == (chain.Destination{}) {
		return 0, log.Update(t, func(c *chain.Chain) (*chain.Change, error) { return c.SetMigration(chain.MigrationTarget{}), nil })
	}
	if err := e.Repairer.Check(log, to); err != nil {
		return 0, err
	}
	if before != nil && *before <= log.Chain.Open().Start {
		return e.Repairer.Send(t, log, to, *before)
	}

	// The open segment is sealed for the purpose only if all of it is to go. A log that swaps
	// needs no tail check first, which the protocol that it leaves may be unable to answer.
	request, seal := chain.SwapRequest{ID: t.NewID(), By: by, Reason: "moving segments to " + to.Protocol}, true
	if _, err := e.Logs.Protocols.Loglet(to.Protocol); err == nil && before == nil {
		request.Layout.Protocol = to.Protocol
	} else {
		checked, err := e.Gateway.Tail(t, log)
		if err != nil {
			return 0, err
		}
		tail := checked.CommitPoint.Position
		if before != nil && *before > tail {
			return 0, gateway.PastTail(log, *before, tail)
		}
		seal = tail > log.Chain.Open().Start && (before == nil || *before == tail)
	}
	open := log.Chain.Open()
	if seal && !to.Holds(open.Placement) {
		if open, err = e.Controller.Swap(t, log, request); err != nil {
			return 0, err
		}
	}
	return e.Repairer.Send(t, log, to, *cmp.Or(before, &open.Start))
}

// SetPolicy replaces a log's policy.
func (e *Engine) SetPolicy(t *loop.Task, ref Ref, policy chain.Policy) error {
	log, err := e.latest(t, ref)
	if err == nil && policy.Archive != (chain.Destination{}) {
		err = e.Repairer.Check(log, policy.Archive)
	}
	if err != nil {
		return err
	}
	e.Repairer.Reserve(log.Chain, policy.Archive)
	return log.Update(t, func(c *chain.Chain) (*chain.Change, error) { return c.SetPolicy(policy), nil })
}

// decided reports whether a rebuild has found where a restored log's last segment ends.
func decided(c *chain.Chain) bool {
	return c.Recovery != nil && c.Readable() == nil && c.Recovery.Undecided == ""
}

// ConfirmLog takes an operator's word for a restored log. See [chain.Chain.Confirm].
func (e *Engine) ConfirmLog(t *loop.Task, ref Ref) error {
	log, err := e.latest(t, ref)
	if err != nil {
		return err
	}
	return log.Update(t, func(c *chain.Chain) (*chain.Change, error) { return c.Confirm(), nil })
}

// AcceptLoss is [repair.Repairer.AcceptLoss] for the segment with a number. Nothing
// is lost of one that has been trimmed away, or is open and works.
func (e *Engine) AcceptLoss(t *loop.Task, ref Ref, number uint64, giveUp *batch.Position) (lost repair.Loss, err error) {
	log, err := e.latest(t, ref)
	if err != nil {
		return lost, err
	}
	works := number == log.Chain.Open().Number && (!log.Chain.Recovering() && e.works(t, log) || decided(log.Chain))
	if s := log.Chain.Segment(number); s != nil && !works {
		if lost, err = e.Repairer.AcceptLoss(t, log, s, giveUp); err == nil && giveUp != nil && s.End == nil {
			e.works(t, log) // It may need more nodes first, which is for status to say.
		}
	}
	if err == nil && !lost.Any() && giveUp != nil {
		// An earlier attempt, whose answer the caller never got, may have given positions up. "Nothing is lost" would be false.
		lost.From, lost.To = log.Chain.GapAfter(number)
	}
	return lost, err
}
