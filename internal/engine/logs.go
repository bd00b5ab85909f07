package engine

import (
	"slices"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// CreateLog makes a log with the request's layout, and waits until it takes appends.
func (e *Engine) CreateLog(t *loop.Task, name string, request chain.SwapRequest) error {
	if e.Logs.Get(name) == nil {
		if err := e.roomForLog(t, name, request.By); err != nil {
			return err
		}
		e.creating++
		defer func() { e.creating-- }()
	}
	log, err := e.Controller.Create(t, name, request)
	if err == nil {
		_, err = e.Gateway.Tail(t, log)
	}
	if err == nil {
		e.Recorder.AwaitCreated(t, name)
	}
	return err
}

// DeleteLog deletes a log, unless the request with that ID has deleted an earlier one of the name.
func (e *Engine) DeleteLog(t *loop.Task, name string, request uint64) error {
	log, err := e.Logs.Latest(t, name)
	if err != nil || slices.Contains(log.Chain.Deletions, request) {
		return err
	}
	if err := e.Store.CheckAttempt(t); err != nil { // The log is sealed before anything is committed.
		return err
	}
	return e.Controller.Delete(t, log, request)
}

// Swap returns the segment that a swap request leads to, once the log takes appends again.
func (e *Engine) Swap(t *loop.Task, name string, request chain.SwapRequest) (*chain.Segment, error) {
	log, err := e.Logs.Latest(t, name)
	if err == nil && !log.Chain.KnowsRequest(request.ID) {
		err = e.Sequencers.Quotas.CheckShare(principalOf(request.By), name)
	}
	if err != nil {
		return nil, err
	}
	segment, err := e.Controller.Swap(t, log, request)
	if err == nil {
		// The swap is made, whatever this says: an error would only have it asked for again.
		_, _ = e.Gateway.Tail(t, log)
	}
	return segment, err
}

// A Ref is a log's name and, unless that is zero, its ID.
type Ref struct {
	Name string
	ID   uint64
}

// Check fails if the reference is to another log of the same name.
func (r Ref) Check(log *virtuallog.Log) error {
	switch {
	case r.ID == 0 || r.ID == log.Chain.ID:
		return nil
	case log.Chain.Recovering(): // It may be the one that was deleted, and a node that has not answered may have the other.
		return log.Chain.Refusal()
	}
	return api.Errorf(api.Error_NO_SUCH_LOG, "log %q has been deleted, and another has its name", r.Name)
}

func (e *Engine) latest(t *loop.Task, ref Ref) (*virtuallog.Log, error) {
	log, err := e.Logs.Latest(t, ref.Name)
	if err != nil {
		return nil, err
	}
	return log, ref.Check(log)
}

// Trim trims a log as far towards a position as its cursors allow, and returns the trim point.
func (e *Engine) Trim(t *loop.Task, ref Ref, before batch.Position) (batch.Position, error) {
	log, err := e.latest(t, ref)
	if err == nil {
		err = e.reached(t, log, before)
	}
	if err == nil {
		err = log.Update(t, func(c *chain.Chain) (*chain.Change, error) { return c.RequestTrim(before), c.Refusal() })
	}
	var floor batch.Position
	if err == nil && log.Chain.Trim < before && !log.Chain.TrimPaused {
		floor, err = e.Store.RaiseFloor(t, log.Chain)
	}
	if err == nil {
		err = e.Store.CarryOut(t, func() error {
			return log.Update(t, func(c *chain.Chain) (*chain.Change, error) { return c.TrimBefore(min(floor, c.TrimTarget)), nil })
		})
	}
	if err != nil {
		return 0, err
	}
	trim := log.Chain.Trim // It may move on while this much is being recorded.
	return trim, e.Recorder.Record(t)
}

// CancelTrim withdraws the part of all earlier trims that has not happened yet, and returns the trim point.
func (e *Engine) CancelTrim(t *loop.Task, ref Ref) (batch.Position, error) {
	log, err := e.latest(t, ref)
	if err == nil {
		err = log.Chain.Unsettled()
	}
	if err == nil {
		err = log.Update(t, func(c *chain.Chain) (*chain.Change, error) { return c.CancelTrim(), nil })
	}
	if err != nil {
		return 0, err
	}
	trim := log.Chain.Trim
	return trim, e.Recorder.Record(t) // A restore would otherwise bring the trim back.
}

// RecordLatest makes sure that a restore would keep the changes that have been made to a log, and returns its trim point.
func (e *Engine) RecordLatest(t *loop.Task, ref Ref) (batch.Position, error) {
	log, err := e.latest(t, ref)
	if err != nil {
		return 0, err
	}
	trim := log.Chain.Trim
	return trim, e.Recorder.Record(t)
}

// CheckGenerationBegun refuses a reset of a generation of the fence that the log has yet to reach.
func (l Log) CheckGenerationBegun(t *loop.Task, generation uint64) error {
	tail, err := l.engine.Gateway.Tail(t, l.log)
	if err != nil || generation <= tail.Generation {
		return err
	}
	return FutureGeneration(tail.Generation, generation)
}

// FutureGeneration is that refusal.
func FutureGeneration(present, named uint64) error {
	return api.Errorf(api.Error_INVALID, "the fence is in generation %d, not %d", present, named)
}

// CheckPast is [gateway.Gateway.CheckPast] for a caller that needs only the verdict.
func (e *Engine) CheckPast(t *loop.Task, ref Ref, p batch.Position, claimed uint64) error {
	if claimed == 0 {
		return nil
	}
	log, err := e.latest(t, ref)
	if err == nil {
		_, err = e.Gateway.CheckPast(t, log, p, claimed)
	}
	return err
}

// reached fails if a position is past the tail.
func (e *Engine) reached(t *loop.Task, log *virtuallog.Log, p batch.Position) error {
	if p <= log.CommitPoint().Position {
		return nil
	}
	tail, err := e.Gateway.Tail(t, log)
	if err == nil && p > tail.CommitPoint.Position {
		return gateway.PastTail(log, p, tail.CommitPoint.Position)
	}
	return err
}

// Chain returns a log whose chain has every handover that was decided before the call,
// if confirmed is set. Otherwise the successor's node did not answer, and may have taken over.
func (e *Engine) Chain(t *loop.Task, name string) (_ *virtuallog.Log, confirmed bool, _ error) {
	log, err := e.Logs.Latest(t, name)
	if err != nil || log.Chain.Successor == nil {
		return log, true, err
	}
	_, err = sequencer.AskProgress(t, e.Endpoint, log, &log.Chain.Successor.Segment)
	return log, err == nil, nil
}
