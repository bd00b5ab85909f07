package handover

import (
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// EndOpen returns an end for the open segment. An end that an operator has accepted counts only when there is no other.
func (d *Driver) EndOpen(t *loop.Task, log *virtuallog.Log, old *chain.Segment, drainFor *chain.Successor) (batch.Boundary, error) {
	switch {
	case old.AcceptedEnd != nil && (old.Restored != nil || old.Contested):
		return *old.AcceptedEnd, nil
	case log.Chain.Recovering():
		return batch.Boundary{}, log.Chain.Refusal()
	case old.Restored != nil:
		return *old.Restored, nil // The rebuild has decided, and no incarnation that could append to it is left.
	}
	end, err := d.end(t, log, old, drainFor)
	if err != nil && old.AcceptedEnd != nil {
		return *old.AcceptedEnd, nil
	}
	return end, err
}

// CloseSequencer stops the sequencer of a segment that takes no appends, as the next handover would, and returns its commit point.
func (d *Driver) CloseSequencer(t *loop.Task, log *virtuallog.Log, s *chain.Segment) (batch.Boundary, error) {
	return d.sequencers.Close(t, log, s, nil)
}

// end stops a segment for good and returns an end for it: the first of its sequencer's commit point and
// its loglet's tail. Given a successor to drain for, the sequencer lets its batches in flight commit, which a seal would prevent.
func (d *Driver) end(t *loop.Task, log *virtuallog.Log, s *chain.Segment, drainFor *chain.Successor) (batch.Boundary, error) {
	closing := loop.Spawn(t, func(t *loop.Task) (batch.Boundary, error) { return d.sequencers.Close(t, log, s, drainFor) })
	patience := timeouts.Close
	if drainFor != nil && drainFor.Incarnation == s.Incarnation {
		patience = timeouts.LongClose
	}
	if drainFor != nil && closing.DoneWithin(t, patience) {
		if end, err := closing.Wait(t); err == nil {
			return end, nil
		}
	}
	return loop.First(t, closing, loop.Spawn(t, func(t *loop.Task) (batch.Boundary, error) { return log.Seal(t, s) }))
}
