package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/window"
)

// The reasons for ending a stream that are no fault of the node.
var (
	errMoving  = errors.New("moving to a better node")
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
	// A move sends the backlog again, so it waits this long for there to be none.
	movePatience = 100 * time.Millisecond
)

// An appendStream is one attempt to get a writer's queue answered, by one node.
// The writer's goroutine receives, and another is started whenever there is something to send.
type appendStream struct {
	w     *Writer
	conn  *conn
	retry *retrier

	ctx     context.Context
	cancel  context.CancelCauseFunc
	helpers sync.WaitGroup
	// Runs while the node owes an answer and the receiver is free to hear it.
	dog watchdog

	stream   grpc.ClientStream
	greeting []byte // for the first request

	// Guarded by the writer's lock.
	sending      bool
	sendFailed   bool
	reconnecting bool // the last stream failed, and this one has had no answer yet
	timeouts     int
	patient      bool      // what the node was last told
	delivering   bool      // the receiver is in the caller's callbacks
	beats        int       // the empty responses since the last answer
	told         bool      // the standby will say if it takes over from this node
	spent        bool      // the log takes nothing more from this identity
	scouting     bool      // the sequencer's node is being tried
	better       *conn     // where to go next, acquired
	scouted      time.Time // when that answered

	// The receiver's own.
	heard        bool
	waitingSince time.Time // of the first empty response in a row
	sequencer    string
	standby      string
	window       time.Time
	windowBytes  int
	// listening is the standby that is to say when it takes over, until stopListening is called.
	listening     string
	stopListening context.CancelFunc
	answered      []*batch
	// previous is the stream that this one replaces, and left is this one once the next does. See leave.go.
	previous, left *oldStream
	leaving        bool
	// repeats is how many of the next outcomes the previous stream has given already.
	repeats int
}

// run returns why the stream ended, with the queue rewound.
func (s *appendStream) run() (why error) {
	w := s.w
	call, cancel := s.conn.attempt(w.ctx)
	ctx, stopHelpers := context.WithCancel(call)
	s.ctx, s.cancel = ctx, cancel
	s.dog.conn, s.dog.cancel = s.conn, s.cancel
	defer func() {
		s.previous.close()
		if s.leaving {
			s.left = s.leave(func() { cancel(nil) })
		} else {
			cancel(nil)
		}
		stopHelpers()
		w.mu.Lock()
		w.stream = nil
		w.mu.Unlock()
		s.helpers.Wait()
		s.dog.abandon()
		w.mu.Lock()
		defer w.mu.Unlock()
		if s.left != nil {
			s.left.owed, s.left.identity, s.left.sequence = w.queue.sent, w.identity, w.queue.sequence
		}
		s.discount(why)
		w.queue.rewind(errors.Is(why, errMoving))
	}()

	w.mu.Lock()
	s.timeouts = s.retry.timeouts
	s.patient, s.reconnecting = w.queue.quiet, s.retry.failures > 0
	s.watch()
	w.mu.Unlock()
	stream, err := api.NewLogClient(s.conn).AppendStream(call)
	if err != nil {
		return reason(s.ctx, err)
	}
	s.stream, s.greeting = stream, encodeGreeting(w.log.name, w.identity)
	w.mu.Lock()
	w.stream = s
	w.wakeIfReady()
	w.mu.Unlock()
	if s.previous != nil {
		s.hearOut(s.previous)
	}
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
	case s.repeats > 0: // The reason is about a batch that has left the queue.
	case e.Code == api.Error_REFUSED && e.Value == 1:
		// The batches behind it still count: one could land as soon as the oldest has, by way of another node.
		q.discount(1)
		q.withheld = api.MaxUnanswered - 1
	case e.Code == api.Error_NO_SUCH_LOG: // A log may be deleted just after it took a batch.
		if e.Value == 1 {
			q.discount(q.sent)
		}
	case final(why) != nil && !s.heard: // The stream was turned away at the door.
		q.discount(q.sent)
	}
}

// watch starts the watchdog. The writer's lock is held.
func (s *appendStream) watch() {
	first := api.FirstHeartbeat
	if s.told {
		first = unhurried // A hedge over one lost packet would send a large backlog twice, and by a longer way.
	} else if s.patient {
		first = api.FirstPatientHeartbeat
	}
	owed := api.NextHeartbeat(first, s.beats)
	// A quiet writer that has lost its connection has usually lost it together with thousands of others, and every node
	// is slow while it accepts them all. If each hedged as well, there would be three times the connections to accept.
	if s.patient && s.reconnecting {
		owed = s.conn.nodes.silence
	}
	s.dog.start(owed, s.timeouts)
}

// send returns when nothing is ready, or for good at the first failure, whose cause the receiver learns.
func (s *appendStream) send() {
	w := s.w
	for {
		w.mu.Lock()
		if s.ctx.Err() != nil || !w.queue.ready() || s.spent && w.queue.batches[w.queue.sent].attempts == 0 {
			s.sending = false
			if delay := w.queue.delay(); delay > 0 && delay != window.UntilAnswered {
				w.wakeAfter(delay)
			}
			w.mu.Unlock()
			return
		}
		// The first request goes in any case, or a round trip of half the window would stop the writer for good.
		if s.greeting == nil && w.stale() {
			s.cancel(errRestart)
			w.mu.Unlock()
			return
		}
		if patient := w.queue.quiet; patient != s.patient {
			s.patient = patient
			if s.dog.stop(); w.queue.sent > 0 && !s.delivering {
				s.watch()
			}
		}
		if w.queue.sent == 0 && !s.delivering {
			s.watch()
		}
		batches, sequence := w.queue.take()
		request := encodeRequest(s.greeting, batches, sequence, terms{
			settled: w.queue.sequence, pipelineStart: w.queue.pipelineStart, generation: w.queue.generation,
			independent: w.independent, patient: s.patient,
		})
		w.mu.Unlock()

		if s.stream.SendMsg(request) != nil {
			w.mu.Lock()
			s.sendFailed = true
			s.restartIfMute()
			w.mu.Unlock()
			return
		}
		s.greeting = nil
	}
}

// restartIfMute ends a stream that can send no more, once it owes nothing. A failed send usually
// means that the receiver is about to learn why, but the request may also be answered after all.
// The writer's lock is held.
func (s *appendStream) restartIfMute() {
	if s.sendFailed && s.w.queue.sent == 0 {
		s.cancel(errRestart)
	}
}

// receive hands out a response's answers. An error ends the stream.
func (s *appendStream) receive(response *api.AppendStreamResponse) error {
	w := s.w
	s.heard = true
	if response.SequencerEndpoint != "" {
		s.sequencer, s.standby = response.SequencerEndpoint, response.StandbyEndpoint
	}

	w.mu.Lock()
	defer w.mu.Unlock()
	s.dog.hear()
	if s.beats++; len(response.Outcomes) > 0 {
		s.beats = 0
	}
	s.conn.route(response.Routing)
	repeats := min(s.repeats, len(response.Outcomes))
	s.repeats -= repeats
	err := s.match(response.Outcomes[repeats:])
	w.wakeIfReady()
	if len(s.answered) > 0 {
		s.handOut()
		s.retry.succeeded(&s.w.log.appendRetries)
		s.timeouts, s.waitingSince, s.reconnecting = 0, time.Time{}, false
		s.followSequencer()
		if err == nil && s.shouldMove() {
			s.leaving = s.repeats == 0
			return errMoving
		}
	} else if response.Queued {
		s.waitingSince = time.Time{}
	} else if err == nil && w.queue.sent > 0 {
		err = s.checkStall()
	}
	if w.queue.sent > 0 {
		s.watch()
	}
	s.restartIfMute()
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
		switch b.err = e; {
		case e.Code == api.Error_ALREADY_LANDED:
		case !w.independent:
			answersDue := q.sent > 0
			if s.answered = append(s.answered, w.stopAfter(e)...); answersDue || w.identity == nil {
				s.cancel(errRestart) // At once, so that no batch of the next pipeline goes on this stream.
				return errRestart
			}
			return nil
		case e.Code == api.Error_EXPIRED || !e.FailedCondition() && !w.named:
			s.spent = true
		}
	}
	if s.spent && !q.inDoubt() {
		return errSpent // nothing is in doubt under the old identity any more
	}
	return nil
}

// checkStall gives up on a node that only ever says that it is alive: it may be
// in trouble that it does not know of.
func (s *appendStream) checkStall() error {
	if s.waitingSince.IsZero() {
		s.waitingSince = time.Now()
	} else if stall := s.conn.nodes.stall; time.Since(s.waitingSince) > stall && (!s.patient || time.Since(s.waitingSince) > 2*stall) {
		s.retry.timeouts = 0 // the node was heard, so silence needs no more patience
		return errStalled
	}
	return nil
}

// followSequencer moves a heavy writer to the sequencer's node. This stream goes
// on until that node has answered a probe, and the next sends everything
// unanswered again, so the move waits neither for a connection nor for answers.
func (s *appendStream) followSequencer() {
	behind := s.w.queue.bytes >= heavyBytes // as it is on a node too slow to answer that much
	if s.windowBytes += answerWeight; s.windowBytes < heavyBytes && !behind {
		return
	}
	heavy := behind || time.Since(s.window) < heavyWindow
	s.window, s.windowBytes = time.Now(), 0
	if heavy && s.sequencer == s.conn.node.endpoint {
		s.listenToStandby()
	}
	if !heavy || s.scouting || s.sequencer == s.conn.node.endpoint {
		return
	}
	to := s.conn.nodes.acquireAt(s.sequencer, s.conn.nodes.retry)
	if to == nil {
		return
	}
	s.scouting = true
	s.helpers.Go(func() {
		err := to.probe(s.ctx, 0)
		s.w.mu.Lock()
		defer s.w.mu.Unlock()
		if err == nil && s.better == nil {
			if s.better, s.scouted = to, time.Now(); s.w.queue.sent == 0 {
				s.cancel(errMoving) // No response is due, at which the receiver would move.
			}
			return
		}
		if err != nil && s.ctx.Err() == nil {
			to.fail(err)
		}
		to.release()
		s.scouting = false
	})
}

// listenToStandby has the standby tell a heavy writer when it takes over from this stream's node. The
// standby notices a silent sequencer in milliseconds, and the writer's own timeout takes a hundred.
func (s *appendStream) listenToStandby() {
	if s.listening == s.standby {
		return
	}
	if s.stopListening != nil {
		s.stopListening()
	}
	ctx, stop := context.WithCancel(s.ctx)
	s.listening, s.stopListening, s.told = s.standby, stop, false
	standby, request := s.standby, &api.AwaitTakeoverRequest{Log: s.w.log.name, SequencerEndpoint: s.sequencer}
	s.helpers.Go(func() {
		for s.awaitTakeover(ctx, standby, request) && sleep(ctx, s.conn.nodes.retry) {
		}
	})
}

// awaitTakeover makes one call to the standby, and reports whether to make another. It does so even if
// that node has failed lately: a sequencer that is back from a failure is often the next one's standby.
func (s *appendStream) awaitTakeover(ctx context.Context, endpoint string, request *api.AwaitTakeoverRequest) (again bool) {
	ns := s.conn.nodes
	standby := ns.acquireAt(endpoint, 0)
	if standby == nil {
		return false
	}
	defer standby.release()
	s.w.mu.Lock()
	s.told = s.told || ctx.Err() == nil
	s.w.mu.Unlock()
	response, err := api.NewLogClient(standby).AwaitTakeover(ctx, request)
	s.w.mu.Lock()
	defer s.w.mu.Unlock()
	if err != nil {
		if ctx.Err() == nil {
			s.told = false
			standby.fail(err)
		}
		return true
	}
	if s.better == nil {
		if s.better = ns.acquireAt(response.SequencerEndpoint, 0); s.better != nil {
			s.cancel(errMoving)
			s.conn.leave(errOvertaken, s.better) // The client's other calls need not find it out for themselves.
		}
	}
	return false
}

// shouldMove reports whether there is a better node, and little to send again. The writer's lock is held.
func (s *appendStream) shouldMove() bool {
	return s.better != nil && (s.w.queue.bytes <= 4*api.StepBytes || time.Since(s.scouted) > movePatience)
}

// heir returns the standby's node, acquired, to a busy writer that has lost the
// sequencer's. Its backlog then crosses one link, where by way of any other node
// it would cross two, and wait behind the newer appends of those who came directly.
func (s *appendStream) heir(why error) *conn {
	if s.patient || why == errOvertaken || why == errCutOff || s.sequencer != s.conn.node.endpoint || errors.Is(api.AsError(why), ErrRefused) {
		return nil
	}
	return s.conn.nodes.acquireAt(s.standby, s.conn.nodes.retry)
}
