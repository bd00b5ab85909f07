package sequencer

import (
	"errors"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// markHold is the longest that a question about the mark is held if nothing commits.
const markHold = 10 * time.Second

// A follower is a node that waits for the mark to move.
type follower struct {
	reply func(*batch.Edge, error)
	stop  func()
}

func (s *Sequencer) follow(after loglet.Offset, reply func(*batch.Edge, error)) {
	if s.mark.Offset > after {
		mark := s.mark
		reply(&mark, nil)
		return
	}
	if s.is(Closed) {
		reply(nil, s.closeErr)
		return
	}
	f := &follower{reply: reply}
	f.stop = s.host.After(markHold-time.Second+s.host.UntilBeat(time.Second), func() {
		s.followers = slices.DeleteFunc(s.followers, func(other *follower) bool { return other == f })
		mark := s.mark
		reply(&mark, nil)
	})
	s.followers = append(s.followers, f)
}

// inlineBytes is the most that goes with a commit point. That spares a light log's followers a round trip to a
// replica. A node has one question out at a time, so it takes at most so much of this node's link in each round trip.
const inlineBytes = 8 << 10

// followWithBatches is follow for a node with readers.
func (s *Sequencer) followWithBatches(after loglet.Offset, reply func(*markReply, error)) {
	s.followed = true
	s.follow(after, func(mark *batch.Edge, err error) {
		if err != nil {
			reply(nil, err)
			return
		}
		answer := &markReply{Mark: *mark}
		for _, b := range s.log.Cached(s.Segment.ID, loglet.Range{From: after, To: mark.Offset, Limit: inlineBytes}) {
			if mark.Bytes-b.Start().Bytes > inlineBytes {
				break
			}
			answer.Blobs = append(answer.Blobs, b)
		}
		reply(answer, nil)
	})
}

func (s *Sequencer) keepForFollowers(b batch.Batch) {
	if s.followed && len(b) <= inlineBytes {
		s.log.Keep(s.Segment.ID, b)
	}
}

func (s *Sequencer) publish() {
	mark := s.mark
	s.log.Publish(s.Segment.ID, mark)
	for _, f := range s.followers {
		f.stop()
		f.reply(&mark, s.closeErr)
	}
	s.followers = nil
}

// A Tail is the answer to a tail check.
type Tail struct {
	Mark batch.Edge
	// The fence, and the birth for a new writer, as of the mark.
	Fence, Generation, Birth uint64
	// Window is how long the log remembers an idle writer.
	Window time.Duration
}

// checkTail answers with the mark, once a round that began after the question
// arrived has found the loglet open. Until then a successor might have
// acknowledged appends that this sequencer has never heard of.
func (s *Sequencer) checkTail(reply func(*Tail, error)) {
	s.checks = append(s.checks, reply)
	s.check()
}

func (s *Sequencer) check() {
	if s.is(Closed) {
		s.answer(s.checks, s.closeErr)
		s.checks = nil
	}
	delay, ok := s.rounds.Delay(s.host.Now())
	if !ok || len(s.checks) == 0 || !s.is(Open, Draining, Failed) {
		return
	}
	if delay > 0 {
		if !s.roundDelayed {
			s.roundDelayed = true
			s.host.After(delay, func() {
				s.roundDelayed = false
				s.check()
			})
		}
		return
	}
	s.rounds.Start(s.host.Now())
	s.host.Go(func(t *loop.Task) {
		round, began := s.checks, t.Now()
		s.checks = nil
		err := s.protocol.CheckOpen(t, s.Segment.Placement)
		if errors.Is(err, loglet.ErrSealed) {
			s.close(err)
		}
		// A segment that was closed here can be succeeded while its loglet is still open.
		s.answer(round, errors.Join(err, s.closeErr))
		s.rounds.End(t.Since(began))
		s.check()
	})
}

func (s *Sequencer) answer(checks []func(*Tail, error), err error) {
	var tail *Tail
	if err == nil {
		tail = &Tail{s.mark, s.committed.Fence, s.committed.Generation, s.committed.Age, s.limits().Window}
	}
	for _, reply := range checks {
		reply(tail, err)
	}
}
