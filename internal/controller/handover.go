package controller

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/switchyard-log/switchyard/internal/batch"
	"github.com/switchyard-log/switchyard/internal/chain"
	"github.com/switchyard-log/switchyard/internal/sequencer"
	"github.com/switchyard-log/switchyard/internal/virtuallog"
	"github.com/switchyard-log/switchyard/loop"
)

// sealPatience is how long a seal may take before the sequencer is asked to close the
// segment as well. One that must repair waits for a disk, and closing does not.
const sealPatience = time.Millisecond

// attempt replaces the open segment, or has the next sequencer do so.
func (s *steward) attempt(t *loop.Task, assess func() *cause) error {
	steps := &stopwatch{last: t.Now()}
	if _, err := s.logs.Store.Refresh(t, s.log.Name()); err != nil || !t.Running() {
		return err
	}
	steps.lap("refresh", t.Now())
	cause := assess()
	if cause == nil || !s.confirm(t, cause) {
		return nil
	}
	if next := s.nextSequencer(cause); next != s.Name {
		return s.delegate(t, next, cause)
	}
	if err := s.handOver(t, cause, s.wish(), steps); err == nil || s.wish() == nil || !s.broken() {
		return err
	}
	// A wish that cannot be met must not keep a broken log from mending.
	return s.handOver(t, cause, nil, steps)
}

// handOver is the one way in which a log changes: for a swap, a failure, a
// deploy or a full segment. The node that is to be the sequencer drives it.
//
// It may stop at any line. Before the seal nothing has happened; after it the
// log is paused until this or another node gets as far as the compare-and-swap.
func (s *steward) handOver(t *loop.Task, cause *cause, wish *chain.Wish, steps *stopwatch) error {
	old := s.log.Chain.Open()

	// 1. Do all that can be done while appends still flow.
	layout, origin, preferred := s.log.Chain.Layout, chain.Origin{Kind: cause.Kind, Reason: cause.Reason, By: s.Name}, []string{s.Name}
	if wish != nil {
		layout, origin.Wish, origin.By, preferred = wish.Layout, wish.ID, wish.By, append(preferred, wish.Nodes...)
	}
	candidates := s.Candidates(preferred...)
	if len(candidates) == 0 || candidates[0].Node != s.Name {
		return errors.New("this node is not in the cluster")
	}
	next, protocol, err := s.plan(layout, candidates, origin)
	if err != nil {
		return err
	}
	next.Placement.Busy = cause.Busy || s.busy()
	defer s.sequencers.Keep(s.log)()
	proposed := false
	defer func() {
		if s.log.Chain.Open().ID == next.ID {
			s.Go(func(t *loop.Task) { s.record(t, next.ID, cause.Since, steps) })
		} else if !proposed || s.log.Chain.Lost(old.Number+1, next.ID) {
			s.Go(func(t *loop.Task) { _ = protocol.Delete(t, next.Placement) }) // It is empty, so a failure costs little.
		}
	}()
	if err := protocol.Prepare(t, next.Placement); err != nil {
		return fmt.Errorf("preparing a %s segment: %w", layout.Protocol, err)
	}
	steps.lap("prepare", t.Now())
	if !s.peers.Lost(old.Sequencer, old.Run, s.log.Opened) {
		s.sequencers.Warm(t, s.log)
	}
	steps.lap("warm", t.Now())

	// A seal with no store to finish it would stop a log that may still be working.
	if !s.broken() {
		if err := s.logs.Store.CheckWritable(t); err != nil {
			return err
		}
		steps.lap("check", t.Now())
	}

	// 2. Seal, and find a tail to propose.
	if cause.Since.IsZero() {
		cause.Since = t.Now()
	}
	end, err := s.seal(t, s.log, old)
	if err != nil {
		return err
	}
	steps.lap("seal", t.Now())

	// 3. Extend the chain. Every node, this one too, takes its part from the chain that results.
	next.Origin.Time, proposed = t.Now(), true
	return s.log.Update(t, func(c *chain.Chain) (*chain.Change, error) {
		if c.Open().ID == old.ID && end.Position < c.Trim && old.Forfeit == nil {
			// This chain is stale, and the segment has been deleted since.
			return nil, fmt.Errorf("the seal found the tail %d, below the trim point %d", end.Position, c.Trim)
		}
		return c.Extend(old.ID, end, layout, next), nil
	})
}

// busy reports whether the next segment is likely to grow quickly, as far as this node has followed the open one.
func (s *steward) busy() bool {
	const bytesPerSecond = 4 << 20
	age := s.Since(s.log.Opened)
	return float64(s.log.Mark().Bytes) > max(age.Seconds(), 1)*bytesPerSecond || s.log.Chain.Open().Placement.Busy && age < time.Second
}

// seal returns an end for the segment: the loglet's if that comes in time, and
// otherwise the first of that and the sequencer's own mark. An operator's
// forfeit counts only when there is neither.
func (c *Controller) seal(t *loop.Task, log *virtuallog.Log, old *chain.Segment) (batch.Edge, error) {
	switch {
	case old.Restored != nil && old.Forfeit != nil:
		return *old.Forfeit, nil
	case log.Chain.Held():
		return batch.Edge{}, log.Chain.Refusal()
	case old.Restored != nil:
		return *old.Restored, nil // The rebuild has decided, and no run that could append to it is left.
	}
	sealing := loop.Spawn(t, func(t *loop.Task) (batch.Edge, error) { return log.Seal(t, old) })
	if sealing.DoneWithin(t, sealPatience) {
		if end, err := sealing.Wait(t); err == nil {
			return end, nil
		}
	}
	closing := loop.Spawn(t, func(t *loop.Task) (batch.Edge, error) { return sequencer.Close(t, c.Endpoint, log, old) })
	end, err := loop.First(t, sealing, closing)
	if err != nil && old.Forfeit != nil {
		return *old.Forfeit, nil
	}
	return end, err
}

// broken reports whether the open segment has stopped taking appends.
func (s *steward) broken() bool {
	own := s.sequencers.Sequencer(s.log)
	if own == nil {
		return !s.lostSince.IsZero()
	}
	return own.Err != nil || own.Stalled() > stallLimit
}

// record adds to the chain how long a handover kept appends waiting.
func (s *steward) record(t *loop.Task, segment uint64, since time.Time, steps *stopwatch) {
	steps.lap("chain", s.log.Opened)
	own := s.sequencers.Sequencer(s.log)
	for own != nil && own.Err == nil && own.Started.IsZero() {
		t.Sleep(pollEvery)
	}
	if own == nil || own.Segment.ID != segment || own.Started.IsZero() {
		return
	}
	steps.lap("replay", own.Replayed)
	steps.lap("start", own.Started)
	pause := own.Started.Sub(since)
	s.logger.Info("handed over", "log", s.log.Name(), "segment", own.Segment.Number, "start", own.Segment.Start,
		"protocol", own.Segment.Placement.Protocol, "reason", own.Segment.Origin.Reason, "pause", pause, slog.GroupAttrs("took", steps.laps...))
	if s.OnHandover != nil {
		s.OnHandover(own.Segment.Origin.Kind, pause)
	}
	_ = t.Within(5*time.Second, func(t *loop.Task) error { // It is only history.
		return s.log.Update(t, func(c *chain.Chain) (*chain.Change, error) {
			if opened := c.Segment(own.Segment.Number); opened != nil && opened.Origin.Pause != pause {
				return c.Amend(opened, func(s *chain.Segment) { s.Origin.Pause = pause }), nil
			}
			return nil, nil
		})
	})
}

// A stopwatch times the steps of a handover, so that a long pause can be explained afterwards.
type stopwatch struct {
	last time.Time
	laps []slog.Attr
}

func (w *stopwatch) lap(step string, ended time.Time) {
	w.laps = append(w.laps, slog.Duration(step, ended.Sub(w.last).Round(100*time.Microsecond)))
	w.last = ended
}
