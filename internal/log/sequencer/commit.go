package sequencer

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// longPoll is the longest that a question about the commit point is held if nothing commits.
const longPoll = 10 * time.Second

// A commitWaiter is a node that waits for the commit point to move.
type commitWaiter struct {
	reply func(*batch.Boundary, error)
	stop  func()
}

// awaitCommit replies when the commit point is beyond an offset, or after a long poll with the one that there is. A dormant sequencer holds no call.
func (s *Sequencer) awaitCommit(after loglet.Offset, reply func(*batch.Boundary, error)) {
	if s.commitPoint.Offset > after || s.dormant {
		commitPoint := s.commitPoint
		reply(&commitPoint, nil)
		return
	}
	if s.is(Closed) {
		reply(nil, s.closeErr)
		return
	}
	f := &commitWaiter{reply: reply}
	f.stop = s.host.After(longPoll-time.Second+s.host.UntilBeat(time.Second), func() {
		s.commitWaiters = slices.DeleteFunc(s.commitWaiters, func(other *commitWaiter) bool { return other == f })
		commitPoint := s.commitPoint
		reply(&commitPoint, nil)
	})
	s.commitWaiters = append(s.commitWaiters, f)
}

// publish gives the commit point to this node's readers, and to every node that waits for it.
func (s *Sequencer) publish() {
	commitPoint := s.commitPoint
	s.log.Publish(s.Segment.ID, commitPoint)
	for _, f := range s.commitWaiters {
		f.stop()
		f.reply(&commitPoint, s.closeErr)
	}
	s.commitWaiters = nil
	s.tellWatches()
	s.endWakeTurn()
}

// A Tail is the answer to a tail check.
type Tail struct {
	CommitPoint batch.Boundary
	// The fence, and the epoch for a new writer, as of the commit point.
	Fence, Generation, Epoch uint64
	// Window is how long the log remembers an idle writer.
	Window time.Duration
	// Copy is set if the log was made as a copy of another.
	Copy *dedup.Copy `cbor:",omitempty"`
	// Ratio is [Sequencer.CompressionRatio].
	Ratio float64 `cbor:",omitempty"`
}

// checkTail answers with the commit point, once a round that began after the question
// arrived has found the loglet open. Until then a successor might have
// acknowledged appends that this sequencer has never heard of.
func (s *Sequencer) checkTail(reply func(*Tail, error)) {
	s.tailChecks = append(s.tailChecks, reply)
	s.advanceTailChecks()
}

// advanceTailChecks starts a round for the checks that are waiting, if one is due. It fails them if the sequencer has closed.
func (s *Sequencer) advanceTailChecks() {
	if s.is(Closed) {
		s.answerTailChecks(s.tailChecks, s.closeErr)
		s.tailChecks = nil
	}
	delay, ok := s.rounds.Delay(s.host.Now())
	if !ok || len(s.tailChecks) == 0 || !s.is(Open, Draining, Failed) {
		return
	}
	if delay > 0 {
		if !s.roundDelayed {
			s.roundDelayed = true
			s.host.After(delay, func() {
				s.roundDelayed = false
				s.advanceTailChecks()
			})
		}
		return
	}
	s.rounds.Start(s.host.Now())
	s.host.Go(func(t *loop.Task) {
		round, began := s.tailChecks, t.Now()
		s.tailChecks = nil
		err := s.protocol.CheckOpen(t, s.Segment.Placement)
		if errors.Is(err, loglet.ErrSealed) {
			s.close(err)
		}
		// A segment that was closed here can be succeeded while its loglet is still open.
		s.answerTailChecks(round, errors.Join(err, s.closeErr))
		s.rounds.End(t.Since(began))
		s.advanceTailChecks()
	})
}

func (s *Sequencer) answerTailChecks(checks []func(*Tail, error), err error) {
	var tail *Tail
	if err == nil {
		fence := dedup.Inherited(s.log.Chain.FenceInForce()).Shown(s.committed.Generation, s.committed.Fence)
		tail = &Tail{s.commitPoint, fence, s.committed.Generation, s.committed.Age, cmp.Or(s.log.Chain.Policy.DedupWindow, s.host.limits.Window), s.Copy(), s.CompressionRatio()}
	}
	for _, reply := range checks {
		reply(tail, err)
	}
}
