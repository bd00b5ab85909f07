package controller

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// There is one way in which a log changes, for a swap, a failure, a deploy or a full
// segment. The node that is to be the sequencer drives it, and may stop at any line:
//
//  1. It has the chain record its successor, in place of any other. A standby has done
//     so long ago. Appends still flow.
//  2. It ends the open segment, by a seal or by the sequencer's own word.
//  3. It writes the successor's begin, which says where, with appends right behind it.
//     When the begin commits, the handover is decided and appends are answered.
//  4. It records the handover in the chain.
//
// Appends wait only for steps 2 and 3, in which the metadata store has no part.
// The model is spec/successor.pml, with ONE_SUCCESSOR and DRAIN.

// attempt replaces the open segment, or has the next sequencer do so.
func (s *steward) attempt(t *loop.Task, assess func() *cause) error {
	if cause, open := assess(), s.log.Chain.Open(); cause != nil && cause.Kind == chain.ForTakeover {
		stillHeard := s.peers.SecondOpinion(open.Sequencer, open.Placement.Nodes())
		if s.standbyIsReady(t) {
			if cause = assess(); cause == nil || stillHeard() || !s.confirm(t, cause) {
				return nil
			}
			return s.handOver(t, cause, nil, true)
		}
	}
	if _, err := s.logs.Store.Refresh(t, s.log.Name()); err != nil || !t.Running() {
		return err
	}
	cause := assess()
	if cause == nil || !s.confirm(t, cause) {
		return nil
	}
	if next := s.nextSequencer(cause); next != s.Name {
		return s.delegate(t, next, cause)
	}
	if err := s.handOver(t, cause, s.wish(), false); err == nil || errors.Is(err, errRival) || s.wish() == nil || !s.broken() {
		return err
	}
	// A wish that cannot be met must not keep a broken log from mending.
	return s.handOver(t, cause, nil, false)
}

// handOver makes this node the sequencer of a new segment. If recorded is set, that is the successor
// which the chain has already. It returns only if it has not succeeded, since a new open segment ends the task.
func (s *steward) handOver(t *loop.Task, cause *cause, wish *chain.Wish, recorded bool) error {
	steps, old := &stopwatch{last: t.Now()}, s.log.Chain.Open()
	defer s.sequencers.Keep(s.log)()
	origin := chain.Origin{Kind: cause.Kind, Reason: cause.Reason, By: s.Name}
	if wish != nil {
		origin.Wish, origin.By = wish.ID, wish.By
	}

	// 1. Record a successor. A broken log is ended first, since a successor is of no use unless it can be.
	var end *batch.Edge
	endOpen := func(t *loop.Task, heir *chain.Successor) error {
		if cause.Since.IsZero() {
			cause.Since = t.Now()
		}
		edge, err := s.endOpen(t, s.log, old, heir)
		end = &edge
		return err
	}
	if !recorded {
		next, err := s.planNext(cause, wish)
		if err != nil {
			return err
		}
		err = s.recordSuccessor(t, next, func(t *loop.Task) error {
			if s.broken() {
				return endOpen(t, nil)
			}
			return nil
		})
		if err != nil || !t.Running() {
			return err
		}
		steps.lap("prepare", t.Now())
	}
	own := s.sequencers.Successor(s.log)
	if own == nil || !own.Waiting() {
		return errors.New("another node has replaced the successor")
	}
	next := *s.log.Chain.Successor

	// 2. End the open segment. One that works is given the time to commit its batches in flight.
	if end == nil {
		heir := s.log.Chain.Successor
		if s.broken() {
			heir = nil
		}
		// A standby has just heard from the replicas that it is about to seal, so this is unlikely to fail.
		if recorded && s.stuck == nil {
			next.Origin = origin
			s.sequencers.Invite(s.log, &next)
		}
		if err := endOpen(t, heir); err != nil {
			return err
		}
	}
	steps.lap("end", t.Now())

	// 3. Begin. Every node, this one too, takes its part from the chain that results.
	origin.Time, origin.Retry = t.Now(), end.Offset == 0 || s.stuck != nil
	next.Origin, next.Standby = origin, s.chooseStandby(&next.Segment, old.Standby, old.Sequencer)
	defer func() {
		if !own.Started.IsZero() {
			steps.lap("replay", own.Replayed)
			steps.lap("begin", own.Started)
			s.Go(func(t *loop.Task) { s.finish(t, own.Segment, steps) })
		}
	}()
	switch c, forfeit := s.log.Chain, s.log.Chain.Open().Forfeit; {
	case c.Successor != nil && c.Successor.Forfeit != nil:
		// Its replacement would go on at the same position.
		return errors.New("an operator has given up the successor")
	case c.Open().Contested:
		end = forfeit
	case old.Forfeit != nil && forfeit != nil && *old.Forfeit != *forfeit:
		return errors.New("an operator has given up more of the segment meanwhile")
	case end.Position < c.Trim && forfeit == nil:
		// This chain is stale, and the segment has been deleted since.
		return fmt.Errorf("the seal found the tail %d, below the trim point %d", end.Position, c.Trim)
	}
	return s.sequencers.Begin(t, s.log, s.log.Chain.HandOver(*end, next), cause.Since)
}

var (
	// errRival means that another node is in the middle of a handover, or has finished one.
	errRival   = errors.New("another node is taking over")
	errUnended = errors.New("nothing shows whether the successor has taken over")
)

// recordSuccessor prepares a segment for this node, and has the chain name it as the successor.
// The compare-and-swap also waits for alongside, which runs while the last successor is being ended.
func (s *steward) recordSuccessor(t *loop.Task, next *chain.Successor, alongside func(*loop.Task) error) error {
	protocol, err := s.logs.Protocols.Loglet(next.Placement.Protocol)
	if err != nil {
		return err
	}
	open := s.log.Chain.Open()
	var proposedTo *chain.Chain // by the last write that was sent
	defer func() {
		// A write may win unheard until the chain has moved on. After that, a placement that it does not name is garbage.
		now := s.log.Chain
		if s.log.Deleted || now.SuccessorID() != next.ID && (proposedTo == nil || now.Version != proposedTo.Version || now.Open().ID != open.ID) {
			s.Go(func(t *loop.Task) { _ = protocol.Delete(t, next.Placement) }) // It is empty, so a failure costs little.
		}
	}()
	if err := protocol.Prepare(t, next.Placement); err != nil {
		return fmt.Errorf("preparing a %s segment: %w", next.Layout.Protocol, err)
	}
	if !s.peers.Lost(open.Sequencer, open.Run, s.log.Opened) {
		s.sequencers.Warm(t, s.log)
	}
	// With no store to record this successor, ending the standby's would only cost the log its failover.
	if s.log.Chain.Successor != nil && !s.broken() {
		if err := s.logs.Store.CheckWritable(t); err != nil {
			return err
		}
	}
	other := loop.Spawn(t, func(t *loop.Task) (any, error) { return nil, alongside(t) })
	// A standby may record its own successor meanwhile, which is then replaced in turn.
	for s.log.Chain.Open().ID == open.ID {
		replaced := s.log.Chain.Successor
		err := s.endSuccessor(t, s.log)
		forfeited := errors.Is(err, errUnended) && replaced.Forfeit != nil
		if err == nil || forfeited {
			_, err = other.Wait(t)
		}
		if err != nil {
			return err
		}
		err = s.log.Update(t, func(c *chain.Chain) (*chain.Change, error) {
			change := c.Propose(open.ID, replaced, forfeited, *next)
			if change != nil {
				proposedTo = c
			}
			return change, nil
		})
		now := s.log.Chain
		if err != nil || now.SuccessorID() == next.ID {
			return err
		} else if proposedTo != nil && (now.Successor == nil || now.Attempts != proposedTo.Attempts+1) {
			break // The write may have won, and been replaced already. A placement is never proposed again then.
		}
	}
	return errRival
}

// endSuccessor makes sure that a log's successor, if it has one, can never take
// over. If it has taken over already, the chain is told so, and the error is errRival.
func (c *Controller) endSuccessor(t *loop.Task, log *virtuallog.Log) error {
	before, s := log.Chain, log.Chain.Successor
	if s == nil {
		return nil
	}
	if s.Sequencer != c.Name && !c.peers.Lost(s.Sequencer, s.Run, log.Opened) {
		if progress, err := sequencer.Ask(t, c.Endpoint, log, s); err == nil && (progress.Working || progress.Decided != nil) {
			return errRival
		}
	}
	end, err := c.end(t, log, &s.Segment, nil)
	if err != nil {
		return fmt.Errorf("%w on %s: %w", errUnended, s.Sequencer, err)
	} else if end.Offset == 0 {
		return nil
	}

	// It holds a begin, so it may have answered appends. Its boundary stands whatever a seal of the
	// open segment would find now. Another sealer may find no begin, and the compare-and-swap decides.
	first, err := c.logs.ReadSegment(t, &s.Segment, loglet.Range{To: 1, Limit: 1})
	if err != nil {
		return fmt.Errorf("%w on %s: reading its first batch: %w", errUnended, s.Sequencer, err)
	}
	description, err := chain.ReadDescription(first[0])
	if err == nil {
		err = log.Update(t, func(c *chain.Chain) (*chain.Change, error) { return c.Promote(before.Handover(description)), nil })
	}
	return cmp.Or(err, errRival)
}

// endOpen returns an end for the open segment. An operator's forfeit counts only when there is no other.
func (c *Controller) endOpen(t *loop.Task, log *virtuallog.Log, old *chain.Segment, heir *chain.Successor) (batch.Edge, error) {
	switch {
	case old.Forfeit != nil && (old.Restored != nil || old.Contested):
		return *old.Forfeit, nil
	case log.Chain.Held():
		return batch.Edge{}, log.Chain.Refusal()
	case old.Restored != nil:
		return *old.Restored, nil // The rebuild has decided, and no run that could append to it is left.
	}
	end, err := c.end(t, log, old, heir)
	if err != nil && old.Forfeit != nil {
		return *old.Forfeit, nil
	}
	return end, err
}

// end stops a segment for good and returns an end for it: the first of its sequencer's commit point and
// its loglet's tail. Given an heir, the sequencer lets its batches in flight commit, which a seal would prevent.
func (c *Controller) end(t *loop.Task, log *virtuallog.Log, s *chain.Segment, heir *chain.Successor) (batch.Edge, error) {
	closing := loop.Spawn(t, func(t *loop.Task) (batch.Edge, error) { return c.sequencers.Close(t, log, s, heir) })
	if heir != nil && closing.DoneWithin(t, timeouts.Close) {
		if end, err := closing.Wait(t); err == nil {
			return end, nil
		}
	}
	return loop.First(t, closing, loop.Spawn(t, func(t *loop.Task) (batch.Edge, error) { return log.Seal(t, s) }))
}

// finish is step 4. Appends are flowing again, so nothing waits for it.
func (s *steward) finish(t *loop.Task, opened *chain.Segment, steps *stopwatch) {
	s.logger.Info("handed over", "log", s.log.Name(), "segment", opened.Number, "start", opened.Start, "protocol", opened.Placement.Protocol,
		"reason", opened.Origin.Reason, "pause", opened.Origin.Pause, slog.GroupAttrs("took", steps.laps...))
	if s.OnHandover != nil {
		s.OnHandover(opened.Origin.Kind, opened.Origin.Pause)
	}
	old := s.log.Chain.Segment(opened.Number - 1)
	for backoff := (loop.Backoff{Min: 10 * time.Millisecond, Max: time.Second}); s.logs.Store.Record(t, s.log.Name()) != nil; {
		backoff.Wait(t)
	}
	if old != nil {
		s.auditSeal(t, s.log, old)
	}
}

// busy reports whether the next segment is likely to grow quickly, as far as this node has followed the open one.
func (s *steward) busy() bool {
	const bytesPerSecond = 4 << 20
	age := s.Since(s.log.Opened)
	return float64(s.log.Mark().Bytes) > max(age.Seconds(), 1)*bytesPerSecond || s.log.Chain.Open().Placement.Busy && age < time.Second
}

// broken reports whether the open segment has stopped taking appends.
func (s *steward) broken() bool {
	own := s.sequencers.Sequencer(s.log)
	if own == nil {
		return !s.lostSince.IsZero()
	}
	return own.Err != nil || own.Stalled() > timeouts.Stall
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
