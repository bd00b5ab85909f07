package client

import (
	"math"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/window"
	"github.com/switchyard-log/switchyard/internal/process/stamps"
)

// sendIfReady has the next request sent, if one is ready. The lock is held, and may be released meanwhile.
func (w *writer) sendIfReady(now time.Time) { w.dispatch(now, true) }

// dispatch is sendIfReady for a caller that may have sent one request already, and is then not kept for another.
func (w *writer) dispatch(now time.Time, mayInline bool) {
	switch s, delay := w.stream, w.queue.delay(now); {
	case delay == window.UntilAnswered, s != nil && s.sending: // Whoever is sending looks again afterwards.
	case delay > 0:
		w.wakeAfter(delay)
	case s == nil:
		select {
		case w.wake <- struct{}{}:
		default:
		}
	case s.canceled.Load() != nil || s.asking():
	case mayInline && s.sender != nil && w.queue.inline(now):
		s.sendNow(now)
	default:
		s.sending = true
		s.helpers.Go(func() { s.sendAll(nil) })
	}
}

// wakeAfter sees to it that a request which the window holds back goes even if nothing more is sent or answered.
func (w *writer) wakeAfter(delay time.Duration) {
	if w.alarmSet {
		return
	}
	if w.alarmSet = true; w.alarm != nil {
		w.alarm.Reset(delay)
		return
	}
	w.alarm = time.AfterFunc(delay, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.alarmSet = false
		w.sendIfReady(time.Now())
	})
}

// sendNow sends one request from the calling goroutine, which never waits for the network. A goroutine is started for
// what the kernel has no room for, and for what has been queued meanwhile. The writer's lock is held, and is released for the write.
//
// To start a goroutine for every request would cost more than the write, and on a busy machine that goroutine may wait long for a core.
func (s *appendStream) sendNow(now time.Time) {
	request, ok := s.next(now)
	if !ok {
		return
	}
	w, frame := s.w, s.sender.Begin(request.maxSize())
	*frame = request.appendTo(*frame)
	s.sending = true
	s.helpers.Add(1)
	defer s.helpers.Done()

	w.mu.Unlock()
	sent := s.sender.TrySend(frame)
	w.mu.Lock()

	if s.sending = !sent; !sent {
		s.helpers.Go(func() { s.sendAll(s.sender.Flush()) })
	} else if len(w.queue.batches) > w.queue.sent {
		w.dispatch(time.Now(), false)
	}
}

// sendAll goes on from a write that has had the given result. It returns when nothing is
// ready, or for good at the first failure, whose cause the receiver learns.
func (s *appendStream) sendAll(err error) {
	w := s.w
	w.mu.Lock()
	defer w.mu.Unlock()
	for err == nil {
		now := time.Now()
		request, ok := s.next(now)
		if !ok {
			s.sending = false
			if delay := w.queue.delay(now); delay > 0 && delay != window.UntilAnswered {
				w.wakeAfter(delay)
			}
			return
		}
		encoded := request.shared()
		w.mu.Unlock()
		err = s.stream.SendMsg(encoded)
		w.mu.Lock()
	}
	s.sendFailed = true
	s.endIfDone()
}

// next returns the request to send now, if there is one, and counts it as sent. The writer's lock is held.
//
// The request has the next batches or, if they must wait, asks whether the log knows the writer. The question is a batch
// that is out of sequence. Unlike a tail check it needs no other connection, and has keepalives.
func (s *appendStream) next(now time.Time) (request appendRequest, ok bool) {
	w, q := s.w, &s.w.queue
	mayBegin := s.mayBegin(now)
	switch {
	case s.canceled.Load() != nil || w.closed || !q.ready(now) || s.asking() || q.mustWait(mayBegin) && q.unresolved():
		return request, false
	case (s.greeting == nil || !s.renewed) && w.stale(now):
		// An identity's first request goes in any case, or a round trip of half the window would stop the writer for good.
		s.cancel(errRestart)
		return request, false
	case s.superseded():
		s.endIfDone()
		return request, false
	}
	if !s.delivering {
		s.dog.startAt(now, w.patience.timeout())
	}
	request.greeting, s.greeting = s.greeting, nil
	if q.mustWait(mayBegin) {
		s.asked, q.covered = now, len(q.batches)
		request.batches, request.sequence, request.independent = []*batch{{encoded: new([]byte)}}, math.MaxUint64, true
		request.onlyAsks = w.idle(now) < api.MaxAskIdle
		return request, true
	}
	s.fill(&request, now, mayBegin)
	return request, true
}

// fill gives a request the next batches. The writer's lock is held.
func (s *appendStream) fill(request *appendRequest, now time.Time, mayBegin int) {
	w, q := s.w, &s.w.queue
	request.batches, request.sequence = q.take(now, mayBegin)
	for _, b := range request.batches {
		if b.attempts == 1 {
			b.foreignTerm = b.fence > 0 && b.fence < w.log.client.terms.leastFence(w.log.name, w.logID, b.generation)
		}
		stamps.In(stamps.Sent, *b.encoded)
	}
	request.settled, request.pipelineStart, request.generation, request.independent = q.sequence, q.pipelineStart, q.generation, w.independent
}

// mayBegin is how many of the oldest batches may have their first attempt. The others
// wait, rather than expire with those that are unresolved. The writer's lock is held.
func (s *appendStream) mayBegin(now time.Time) int {
	switch w := s.w; {
	case s.spent || w.queue.unresolved() && w.aged(now):
		return 0
	case w.wasAway(now):
		return w.queue.covered
	default:
		return len(w.queue.batches)
	}
}
