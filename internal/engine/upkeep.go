package engine

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/recovery"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A log that answers no tail check for this long is not working.
const lossTimeout = 2 * time.Second

// resumeTimeout allows a sequencer to give up a replay that had come to a hole, and to begin again.
const resumeTimeout = 15 * time.Second

// fillAttempts allows for repair, which revises a segment just after its seal and so can overtake the filling of its holes.
const fillAttempts = 4

// works is for an operator, who has said that the missing machines stay off. So it needs no witnesses, of which two survivors have too few.
func (e *Engine) works(t *loop.Task, log *virtuallog.Log) bool {
	if _, err := loop.Within(t, lossTimeout, func(t *loop.Task) (any, error) { return e.Gateway.Tail(t, log) }); err == nil {
		return true
	}
	open, up := log.Chain.Open(), 0
	for _, p := range e.Peers.All() {
		if p.Up {
			up++
		}
	}
	if up > 2 || len(e.Witnesses()) == 0 || !e.Peers.Get(open.Sequencer).Up {
		return false
	}
	placements := open.Placement.Children
	if len(placements) == 0 {
		placements = []loglet.Placement{open.Placement}
	}
	err := loop.Each(t, placements, func(t *loop.Task, _ int, p loglet.Placement) error {
		protocol, err := e.Logs.Protocols.Loglet(p.Protocol)
		if err == nil && !errors.Is(protocol.CheckOpen(t, p), loglet.ErrUnwitnessed) {
			return errors.New("the tail check has failed for another reason")
		}
		return err
	})
	if err != nil {
		return false
	}
	segment, err := unclosedMethod.Call(t, e.Endpoint, open.Sequencer, new(log.Name()), lossTimeout)
	return err == nil && *segment == open.ID
}

// unclosedMethod asks which segment of the log with a name a node sequences, and has not closed. Zero is none.
var unclosedMethod = rpc.Method[string, uint64]{Name: "engine.unclosed"}

func (e *Engine) serveUnclosed(_ string, name *string, reply func(*uint64, error)) {
	var segment uint64
	if log := e.Logs.Get(*name); log != nil {
		if own := e.Sequencers.Sequencer(log); own != nil && (own.State() == sequencer.Open || own.State() == sequencer.Failed) {
			segment = own.Segment.ID
		}
	}
	reply(&segment, nil)
}

// MoveSegments has the segments before a position moved to a destination. With no position it takes the whole
// log, which swaps too if it can. The zero destination cancels.
func (e *Engine) MoveSegments(t *loop.Task, name string, to chain.Destination, before *batch.Position, by string) (none repair.Order, _ error) {
	log, err := e.Logs.Latest(t, name)
	if err == nil {
		err = log.Chain.Refusal() // A node that has yet to answer the restore may remember another target.
	}
	if err != nil {
		return none, err
	}
	if to == (chain.Destination{}) {
		return none, log.Update(t, func(c *chain.Chain) (*chain.Change, error) { return c.SetMigration(chain.MigrationTarget{}), nil })
	}
	if err := e.Repairer.Check(log, to); err != nil {
		return none, err
	}
	if before != nil && *before <= log.Chain.Open().Start {
		return e.Repairer.Send(t, log, to, *before)
	}

	// The open segment is sealed for the purpose only if all of it is to go. A log that swaps
	// needs no tail check first, which the protocol that it leaves may be unable to answer.
	// All attempts ask for the swap under one ID, since it leaves no mark that would stop the others.
	request, seal := chain.SwapRequest{ID: e.Store.ChangeID(t), By: by, Reason: "moving segments to " + to.Protocol}, true
	if _, err := e.Logs.Protocols.Loglet(to.Protocol); err == nil && before == nil {
		request.Layout.Protocol = to.Protocol
	} else {
		checked, err := e.Gateway.Tail(t, log)
		if err != nil {
			return none, err
		}
		tail := checked.CommitPoint.Position
		if before != nil && *before > tail {
			return none, gateway.PastTail(log, *before, tail)
		}
		seal = tail > log.Chain.Open().Start && (before == nil || *before == tail)
	}
	open := log.Chain.Open()
	if seal && !to.Holds(open.Placement) {
		err := e.Store.Prepare(t, func() (err error) {
			open, err = e.Controller.Swap(t, log, request)
			return err
		})
		if err != nil {
			return none, err
		}
	}
	order, err := e.Repairer.Send(t, log, to, *cmp.Or(before, &open.Start))
	order.Swapped = request.Layout.Protocol != ""
	return order, err
}

// Moving says what is left of an order of [Engine.MoveSegments].
func (e *Engine) Moving(t *loop.Task, name string, order repair.Order) (repair.Progress, error) {
	log, err := e.latest(t, Ref{Name: name, ID: order.LogID})
	if err != nil {
		return repair.Progress{}, err
	}
	return e.Repairer.Following(t, log, order)
}

// SetPolicy replaces a log's policy.
func (e *Engine) SetPolicy(t *loop.Task, ref Ref, policy chain.Policy) error {
	log, err := e.latest(t, ref)
	if err == nil {
		err = log.Chain.Unsettled()
	}
	if err == nil && policy.Archive != (chain.Destination{}) {
		err = e.Repairer.Check(log, policy.Archive)
	}
	if err != nil {
		return err
	}
	e.Repairer.Reserve(log.Chain, policy.Archive)
	reserves := policy.AdminsOnly && (!log.Chain.Policy.AdminsOnly || log.Chain.Policy == policy) // The last is how a caller asks again.
	if err := log.Update(t, func(c *chain.Chain) (*chain.Change, error) { return c.SetPolicy(policy), nil }); err != nil {
		return err
	} else if err := e.Recorder.Record(t); err != nil || !reserves {
		return err
	}
	return e.AwaitReserved(t, ref)
}

// decided reports whether a rebuild has found where a restored log's last segment ends, or that a seal will.
func decided(c *chain.Chain) bool {
	return c.Recovery != nil && c.Readable() == nil && (c.Recovery.Undecided == "" || c.Recovery.Sealable)
}

// ConfirmLog takes an operator's word for a restored log. See [chain.Chain.Confirm].
func (e *Engine) ConfirmLog(t *loop.Task, ref Ref) error {
	log, err := e.latest(t, ref)
	if err != nil {
		return err
	}
	return log.Update(t, func(c *chain.Chain) (*chain.Change, error) { return c.Confirm(), nil })
}

// AcceptLoss is [Engine.AcceptLossKeeping] for a caller who does not say how many entries must stay.
func (e *Engine) AcceptLoss(t *loop.Task, ref Ref, number uint64, giveUp *batch.Position) (repair.Loss, error) {
	return e.AcceptLossKeeping(t, ref, number, giveUp, 0)
}

// AcceptLossKeeping is [repair.Repairer.AcceptLoss] for the segment with a number. Nothing
// is lost of one that has been trimmed away, or is open and works.
func (e *Engine) AcceptLossKeeping(t *loop.Task, ref Ref, number uint64, giveUp *batch.Position, keep uint64) (lost repair.Loss, err error) {
	e.Repairer.CallRoll(t)
	log, err := e.latest(t, ref)
	if err != nil {
		return lost, err
	}
	if s := log.Chain.Segment(number); s != nil && (s.End == nil || s.Unplaced()) && log.Chain.Recovering() && log.Chain.Readable() == nil {
		if slices.Contains(log.Chain.Recovery.Unanswered, recovery.PlaceName(chain.Destination{Protocol: metastore.EtcdProtocol})) {
			if err := e.Repairer.EtcdOpened(t); err != nil {
				return lost, err
			}
		}
		if giveUp != nil {
			e.Rebuilder.LookAgain(t)
		}
		if log.Chain.Recovery == nil {
			return lost, nil // All of it has been found.
		} else if len(log.Chain.Recovery.SilentArchives) > 0 && log.Chain.Recovering() {
			return lost, log.Chain.Refusal() // The nodes may have all of it.
		}
	}
	if s := log.Chain.Segment(number); s != nil && log.Chain.Seeks(s) && !log.Chain.Recovering() {
		if err := e.Rebuilder.Search(t, log.Chain); err != nil {
			return lost, err
		} else if s.Unplaced() { // Nothing says which protocol had it.
			stillAbsent := e.Repairer.StillAbsent(log.Chain, s) // A node that comes meanwhile has not been searched.
			if err := cmp.Or(e.Repairer.EtcdOpened(t), stillAbsent()); err != nil {
				return lost, err
			}
		}
	}
	works := number == log.Chain.Open().Number && (!log.Chain.Recovering() && e.works(t, log) || decided(log.Chain))
	sealed := number < log.Chain.Open().Number // An earlier attempt may have let the log go on just now.
	if s := log.Chain.Segment(number); s != nil && (sealed || !works) {
		if lost, err = e.Repairer.AcceptLoss(t, log, s, giveUp, keep); err == nil && giveUp != nil && s.End == nil {
			e.Recorder.PublishTimelines(t)
			e.works(t, log) // It may need more nodes first, which is for status to say.
			e.fillHoles(t, log, number, giveUp, lost.Kept)
			lost = outcome(log.Chain, number, lost)
		}
	}
	if err == nil && !lost.Any() && giveUp != nil {
		// An earlier attempt, whose answer the caller never got, may have given positions up. "Nothing is lost" would be false.
		lost.From, lost.To = log.Chain.GivenUp(number)
	} else if s := log.Chain.Segment(number); err == nil && giveUp != nil && sealed && s != nil && s.AcceptedEnd != nil {
		if from, to := log.Chain.GivenUp(number); from < to { // That attempt gave up the end, and this one has filled the holes.
			lost.To = max(lost.To, to)
		}
	}
	if err == nil && giveUp != nil && lost.Any() && sealed {
		if log.Chain.Recovery != nil { // The nodes that were brought in for a restore have no record of the log until it has gone on.
			_ = e.Recorder.FlushEverywhere(t)
		}
		err = e.Recorder.Record(t) // No description says that a sealed segment has been cut.
	}
	return lost, err
}

// outcome says what has come of an open segment's accepted loss. A handover prefers the true end, if a seal or the sequencer gives
// that after all. The log then makes no gap, and keeps its generation, since the next sequencer knows every fence that was raised.
func outcome(c *chain.Chain, number uint64, accepted repair.Loss) repair.Loss {
	s := c.Segment(number)
	if s != nil && s.End == nil {
		accepted.Pending = s.AcceptedEnd != nil && s.Restored == nil && !s.Contested
	}
	if s == nil || s.End == nil || s.End.Position < c.Segment(number+1).Start {
		return accepted
	}
	return repair.Loss{EndFound: true}
}

// fillHoles finishes the loss of an open segment with holes, which can be filled only once the log has gone on. It outlives the caller.
// If it fails, repair says that it cannot read the segment, and the operator gives the command again.
func (e *Engine) fillHoles(t *loop.Task, log *virtuallog.Log, number uint64, giveUp *batch.Position, keep uint64) {
	if s := log.Chain.Segment(number); s == nil || s.FirstHole == nil {
		return
	}
	_ = t.Wait(func(done func(error)) {
		t.Go(func(t *loop.Task) {
			for began := t.Now(); log.Chain.Open().Number == number && t.Since(began) < resumeTimeout; {
				log.Changed.WaitFor(t, time.Second)
			}
			for range fillAttempts {
				if s := log.Chain.Segment(number); s == nil || s.End == nil {
					break
				} else if _, err := e.Repairer.AcceptLoss(t, log, s, giveUp, keep); api.AsError(err).GetCode() != api.Error_UNKNOWN {
					break
				}
			}
			done(nil)
		})
	})
}
