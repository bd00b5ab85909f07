package client

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/window"
)

// The reasons for ending a stream that are no fault of the node.
var (
	errSpent   = errors.New("the writer needs a new identity")
	errRestart = errors.New("the writer starts afresh")
)

// A writer that has heavyBytes answered within heavyWindow is worth moving to
// the sequencer's node. Light writers stay spread over the cluster.
const (
	heavyBytes  = 4 << 20
	heavyWindow = 500 * time.Millisecond
	// answerWeight is what the extra hop costs each response, counted as bytes.
	answerWeight = 16 << 10
)

// An appendStream is one attempt to get a writer's queue answered, by one node.
// The writer's goroutine receives, and another is started whenever there is something to send.
//
// Suppose that the node is lost with batches in flight. The next stream sends them all again, in order and with
// the same tokens. What this one sent may still land, so it stays counted as an attempt of unknown outcome: see [batch].
type appendStream struct {
	w     *Writer
	conn  *conn
	retry *retrier
	// renewed is set if the writer took its identity for this stream.
	renewed bool

	ctx     context.Context
	cancel  context.CancelCauseFunc
	helpers sync.WaitGroup
	// The watchdog runs while the node owes an answer and the receiver is free to hear it.
	dog watchdog

	stream   grpc.ClientStream
	greeting []byte // for the first request

	// Guarded by the writer's lock.
	sending    bool
	sendFailed bool
	delivering bool // the receiver is in the caller's callbacks
	spent      bool // the log takes nothing more from this identity
	// asked is when the stream asked whether the log knows the writer, until that is answered.
	asked time.Time

	// The receiver's own.
	heard              bool
	sequencer, standby string
	window             time.Time
	windowBytes        int
	answered           []*batch
}

// run returns why the stream ended, with the queue rewound.
func (s *appendStream) run() (why error) {
	w := s.w
	s.ctx, s.cancel = context.WithCancelCause(w.calls)
	defer context.AfterFunc(w.ctx, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if !s.owed() {
			s.cancel(ErrClosed)
		}
	})()
	s.dog.conn, s.dog.cancel = s.conn, s.cancel
	defer func() {
		s.cancel(nil)
		w.mu.Lock()
		w.stream = nil
		w.mu.Unlock()
		s.helpers.Wait()
		s.dog.stop()
		w.mu.Lock()
		defer w.mu.Unlock()
		s.discount(why)
		if s.asking() {
			w.queue.covered = 0
		}
		if w.queue.sentBytes > api.SmallRequestBytes {
			w.patience.ended(why)
		}
		w.queue.rewind(why == errMoving || why == errLost)
	}()

	s.dog.start(w.patience.timeout()) // Only this goroutine changes the patience.
	stream, err := api.NewLogClient(s.conn).AppendStream(s.ctx)
	if err != nil {
		return reason(s.ctx, err)
	}
	s.stream, s.greeting = stream, encodeGreeting(w.log.name, w.identity)
	w.mu.Lock()
	w.stream = s
	w.wakeIfReady()
	w.mu.Unlock()
	for {
		response, err := stream.Recv()
		if err != nil {
			return reason(s.ctx, err)
		}
		if err := s.receive(response); err != nil {
			return err
		}
	}
}

// discount takes back the attempts that, by the reason for the stream's end, did not land.
// The writer's lock is held.
func (s *appendStream) discount(why error) {
	q := &s.w.queue
	switch e := api.AsError(why); {
	case e.Code == api.Error_REFUSED && e.Value == 1:
		// The batches behind it still count: one could land as soon as the oldest has, by way of another node.
		q.discount(1)
		q.withheld = api.MaxUnanswered - 1
	case e.Code == api.Error_NO_SUCH_LOG: // A log may be deleted just after it took a batch.
		if e.Value == 1 {
			q.discount(q.sent)
		}
	case final(why) != nil && !s.heard: // The stream was turned away on arrival.
		q.discount(q.sent)
	}
}

// send returns when nothing is ready, or for good at the first failure, whose cause the receiver learns.
func (s *appendStream) send() {
	w := s.w
	for {
		w.mu.Lock()
		mayBegin := s.mayBegin()
		if s.ctx.Err() != nil || w.ctx.Err() != nil || !w.queue.ready() || s.asking() || w.queue.mustWait(mayBegin) && w.queue.unresolved() {
			s.sending = false
			if delay := w.queue.delay(); delay > 0 && delay != window.UntilAnswered {
				w.wakeAfter(delay)
			}
			w.mu.Unlock()
			return
		}
		// An identity's first request goes in any case, or a round trip of half the window would stop the writer for good.
		if (s.greeting == nil || !s.renewed) && w.stale() {
			s.cancel(errRestart)
			w.mu.Unlock()
			return
		}
		if s.superseded() {
			s.sending = false
			s.endIfDone()
			w.mu.Unlock()
			return
		}
		if !s.delivering {
			s.dog.start(w.patience.timeout())
		}
		request := s.nextRequest(mayBegin)
		w.mu.Unlock()

		if s.stream.SendMsg(request) != nil {
			w.mu.Lock()
			s.sendFailed = true
			s.endIfDone()
			w.mu.Unlock()
			return
		}
		s.greeting = nil
	}
}

// mayBegin is how many of the oldest batches may have their first attempt. The others
// wait, rather than expire with those that are unresolved. The writer's lock is held.
func (s *appendStream) mayBegin() int {
	switch w := s.w; {
	case s.spent || w.queue.unresolved() && w.aged():
		return 0
	case w.wasAway():
		return w.queue.covered
	default:
		return len(w.queue.batches)
	}
}

// nextRequest has the next batches or, if they must wait, asks whether the log knows the writer. The question is a batch
// that is out of sequence. Unlike a tail check it needs no other connection, and has keepalives. The writer's lock is held.
func (s *appendStream) nextRequest(mayBegin int) mem.BufferSlice {
	q := &s.w.queue
	if q.mustWait(mayBegin) {
		s.asked, q.covered = time.Now(), len(q.batches)
		return encodeRequest(s.greeting, []*batch{{encoded: new([]byte)}}, math.MaxUint64, terms{independent: true})
	}
	batches, sequence := q.take(mayBegin)
	return encodeRequest(s.greeting, batches, sequence, terms{
		settled: q.sequence, pipelineStart: q.pipelineStart, generation: q.generation, independent: s.w.independent,
	})
}

func (s *appendStream) asking() bool { return !s.asked.IsZero() }

// owed reports whether the node owes the stream an answer. The writer's lock is held.
func (s *appendStream) owed() bool { return s.w.queue.sent > 0 || s.asking() }

// superseded reports whether the writer's next stream would go to another connection. The writer's lock is held.
func (s *appendStream) superseded() bool {
	own := s.w.router
	return s.conn.hasLeft() || own != nil && s.conn.router != own && own.current() != nil
}

// endIfDone ends a stream that may send no more, once it owes nothing. A writer that moves by choice so sends
// nothing twice. A failed send usually means that the receiver is about to learn why, but the request may
// also be answered after all. The writer's lock is held.
func (s *appendStream) endIfDone() {
	switch {
	case s.w.queue.sent > 0:
	case s.sendFailed:
		s.cancel(errRestart)
	case s.superseded():
		s.cancel(errMoving)
	}
}

// receive hands out a response's answers. An error ends the stream.
func (s *appendStream) receive(response *api.AppendStreamResponse) error {
	w := s.w
	s.heard = true

	w.mu.Lock()
	defer w.mu.Unlock()
	s.dog.stop()
	if w.patience.doublings > 0 && len(response.Outcomes) > 0 {
		w.patience.answered(s.dog.waited())
	}
	s.conn.hear(response.Routing)
	if response.SequencerEndpoint != "" {
		s.sequencer, s.standby = response.SequencerEndpoint, response.StandbyEndpoint
		if w.router != nil {
			w.router.prefer(s.sequencer, s.standby)
		}
	}
	err := s.match(response.Outcomes)
	w.wakeIfReady()
	if len(s.answered) > 0 {
		if w.finished == 0 && w.ctx.Err() == nil {
			w.log.closed.inARow.Store(0)
		}
		s.handOut()
		s.retry.succeeded(&s.w.log.appendRetries)
		s.followSequencer()
	}
	if s.owed() {
		s.dog.start(w.patience.timeout())
	}
	s.endIfDone()
	if len(response.Outcomes) > 0 && w.ctx.Err() != nil {
		return ErrClosed
	}
	return err
}

// handOut calls the callbacks of s.answered. The writer's lock is held, and is released meanwhile.
func (s *appendStream) handOut() {
	w := s.w
	s.delivering = true
	w.mu.Unlock()
	for _, b := range s.answered {
		b.finish()
		s.windowBytes += b.bytes
	}
	w.mu.Lock()
	s.delivering = false
	w.finish(s.answered)
	clear(s.answered)
	s.answered = s.answered[:0]
}

// pop moves the oldest batch from the queue to s.answered.
func (s *appendStream) pop() *batch {
	b := s.w.queue.pop()
	s.answered = append(s.answered, b)
	if b.firstSent.After(s.w.lastUse) {
		s.w.lastUse = b.firstSent
	}
	return b
}

// match moves the batches that the outcomes settle from the queue to s.answered.
func (s *appendStream) match(outcomes []*api.Outcome) error {
	w, q := s.w, &s.w.queue
	if s.asking() && len(outcomes) == 1 {
		switch e := outcomes[0].Error; {
		case e.Retryable():
			return e
		case e.GetCode() == api.Error_EXPIRED:
			return errSpent
		}
		w.checked, s.asked = s.asked, time.Time{}
		return nil
	}
	if len(outcomes) > q.sent {
		return errors.New("the node answered batches that it was not sent")
	}
	for _, outcome := range outcomes {
		e := outcome.Error
		if e.Retryable() {
			return e
		}
		if e.GetCode() == api.Error_EXPIRED && e.Value == 1 && q.batches[0].attempts == 1 && !w.named {
			return errSpent // This batch never landed, so none behind it did: all can take new tokens.
		}
		b := s.pop()
		if e.GetCode() == api.Error_EXPIRED && b.attempts > 1 {
			e.Value = 0 // It speaks only for the last attempt.
		}
		if e == nil {
			b.position = outcome.Position
			continue
		}
		b.err = e
		if e.Code == api.Error_OUT_OF_SEQUENCE && b.attempts > 1 { // An earlier attempt lands if the numbers before it are used first.
			b.err = unknownOutcome(e)
		}
		switch {
		case e.Code == api.Error_ALREADY_LANDED:
		case !w.independent:
			answersDue := q.sent > 0
			s.answered = append(s.answered, w.stopAfter(e)...)
			if answersDue || w.identity == nil {
				s.cancel(errRestart) // At once, so that no batch of the next pipeline goes on this stream.
				return errRestart
			}
			return nil
		case e.Code == api.Error_EXPIRED || !e.FailedCondition() && !w.named:
			s.spent = true
		}
	}
	if s.spent && !q.unresolved() {
		return errSpent // nothing is unresolved under the old identity any more
	}
	return nil
}

// followSequencer gives a heavy writer a router of its own, which prefers the sequencer's node. The writer's lock is held.
func (s *appendStream) followSequencer() {
	w := s.w
	behind := w.queue.bytes >= heavyBytes // as it is on a node too slow to answer that much
	s.windowBytes += answerWeight
	if s.windowBytes < heavyBytes && !behind {
		return
	}
	heavy := behind || time.Since(s.window) < heavyWindow
	s.window, s.windowBytes = time.Now(), 0
	ns := s.conn.nodes
	if !heavy || len(ns.all) == 1 || ns.usable(s.sequencer) == nil {
		return
	}
	if w.router == nil {
		w.router = &router{nodes: ns, heavy: true}
	}
	w.router.prefer(s.sequencer, s.standby)
}
