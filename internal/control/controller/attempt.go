package controller

import (
	"errors"
	"time"

	"github.com/switchyard-log/switchyard/internal/control/handover"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// attempt replaces the open segment, or has the next sequencer do so.
func (s *logState) attempt(t *loop.Task, assess func() *cause) error {
	lost := func(c *cause) bool { return c != nil && c.Kind == chain.ForTakeover && !c.Unconfirmed }
	takeOver := func() error {
		if cause := assess(); lost(cause) { // The sequencer may have been heard while the successor was checked.
			return s.Handovers.Run(t, s.log, s.planFor(cause)) // The chain names this node's successor already.
		}
		return nil
	}
	wasLost := lost(assess())
	if wasLost && s.standbyIsReady(t) {
		return takeOver()
	}
	if _, err := s.logs.Store.Refresh(t, s.log.Name()); err != nil || !t.Running() {
		if cause := assess(); err != nil && t.Running() && cause != nil && s.stuck != nil {
			s.delegateBlindly(t, cause)
		}
		return err
	}
	cause := s.corroborate(t, assess)
	if cause == nil {
		return nil
	}
	if !wasLost && lost(cause) && s.standbyIsReady(t) { // The votes have come in meanwhile.
		return takeOver()
	}
	if next := s.nextSequencer(cause); next != s.Name {
		return s.delegate(t, next, cause)
	}
	request := s.pendingSwap()
	err := s.handOver(t, cause, request)
	if err == nil || errors.Is(err, handover.ErrRival) || request == nil || !t.Running() {
		return err
	}
	if s.noteSetback(request, err); !s.broken() {
		return err
	}
	// A swap request that cannot be met must not keep a broken log from mending.
	return s.handOver(t, cause, nil)
}

// planFor returns a plan that places no new successor.
func (s *logState) planFor(cause *cause) handover.Plan {
	old := s.log.Chain.Open()
	return handover.Plan{
		Origin:  chain.Origin{Kind: cause.Kind, Reason: cause.Reason, By: s.Name, Retry: s.stuck != nil},
		Since:   cause.Since,
		Broken:  s.broken,
		Standby: func(next *chain.Segment) string { return s.placer.ChooseStandby(next, old.Standby, old.Sequencer) },
	}
}

// handOver places a new segment, and makes this node its sequencer. It returns
// only if it has not succeeded, since a new open segment ends the task.
func (s *logState) handOver(t *loop.Task, cause *cause, request *chain.SwapRequest) error {
	plan := s.planFor(cause)
	if request != nil {
		plan.Origin.Swap, plan.Origin.By = request.ID, request.By
	}
	next, err := s.planNext(cause, request)
	if err != nil {
		return err
	}
	plan.Next = next
	return s.Handovers.Run(t, s.log, plan)
}

// busyRate is the bytes a second from which a log is busy.
const busyRate = 4 << 20

// busy reports whether the next segment is likely to grow quickly, as far as this node has followed the open one.
func (s *logState) busy() bool {
	age := s.Since(s.log.Opened)
	return float64(s.log.CommitPoint().Bytes) > max(age.Seconds(), 1)*busyRate || s.log.Chain.Open().Placement.Busy && age < time.Second
}

// broken reports whether the open segment has stopped taking appends.
func (s *logState) broken() bool {
	own := s.sequencers.Sequencer(s.log)
	if own == nil {
		return !s.lostSince.IsZero()
	}
	return own.Err != nil || own.Stalled() > own.Patience()
}
