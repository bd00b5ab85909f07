package client

import (
	"math"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/window"
	"github.com/switchyard-log/switchyard/internal/process/stamps"
	"github.com/switchyard-log/switchyard/internal/transport/direct"
)

// sendIfReady has the next request sent, if one is ready. The lock is held, and may be released meanwhile.
func (w *writer) sendIfReady() {
	if s := w.stream; s != nil && s.sender != nil && !s.sending && w.queue.ready() && w.queue.inline() && !s.sendNow() {
		return
	}
	w.wakeIfReady()
}

// wakeIfReady is [writer.sendIfReady] by way of another goroutine. The lock is held.
func (w *writer) wakeIfReady() {
	switch s, delay := w.stream, w.queue.delay(); {
	case delay == window.UntilAnswered:
	case delay > 0:
		w.wakeAfter(delay)
	case s == nil:
		select {
		case w.wake <- struct{}{}:
		default:
		}
	case !s.sending && s.canceled.Load() == nil:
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
		w.sendIfReady()
	})
}

// sendNow sends one request from the calling goroutine, which never waits for the network: a goroutine is started for what the
// kernel has no room for. It reports whether there was a request. The writer's lock is held, and is released meanwhile.
//
// To start a goroutine for every request would cost more than the write, and on a busy machine that goroutine may wait long for a core.
func (s *appendStream) sendNow() bool {
	request, ok := s.next()
	if !ok {
		return false
	}
	encoded := request.copied()
	s.sending = true
	s.helpers.Add(1)
	defer s.helpers.Done()

	s.w.mu.Unlock()
	sent := s.sender.TrySend(*encoded)
	direct.Buffers.Put(encoded)
	s.w.mu.Lock()

	if s.sending = !sent; !sent {
		s.helpers.Go(func() { s.sendAll(s.sender.Flush()) })
	}
	return true
}

// sendAll goes on from a write that has had the given result. It returns when nothing is
// ready, or for good at the first failure, whose cause the receiver learns.
func (s *appendStream) sendAll(err error) {
	w := s.w
	w.mu.Lock()
	defer w.mu.Unlock()
	for err == nil {
		request, ok := s.next()
		if !ok {
			s.sending = false
			if delay := w.queue.delay(); delay > 0 && delay != window.UntilAnswered {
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
func (s *appendStream) next() (request appendRequest, ok bool) {
	w, q := s.w, &s.w.queue
	mayBegin := s.mayBegin()
	switch {
	case s.canceled.Load() != nil || w.closed || !q.ready() || s.asking() || q.mustWait(mayBegin) && q.unresolved():
		return request, false
	case (s.greeting == nil || !s.renewed) && w.stale():
		// An identity's first request goes in any case, or a round trip of half the window would stop the writer for good.
		s.cancel(errRestart)
		return request, false
	case s.superseded():
		s.endIfDone()
		return request, false
	}
	if !s.delivering {
		s.dog.start(w.patience.timeout())
	}
	request.greeting, s.greeting = s.greeting, nil
	if q.mustWait(mayBegin) {
		s.asked, q.covered = time.Now(), len(q.batches)
		request.batches, request.sequence, request.independent = []*batch{{encoded: new([]byte)}}, math.MaxUint64, true
		return request, true
	}
	request.batches, request.sequence = q.take(mayBegin)
	for _, b := range request.batches {
		if b.attempts == 1 {
			b.foreignTerm = b.fence > 0 && b.fence < w.log.client.terms.leastFence(w.log.name, w.logID, b.generation)
		}
		stamps.In(stamps.Sent, *b.encoded)
	}
	request.settled, request.pipelineStart, request.generation, request.independent = q.sequence, q.pipelineStart, q.generation, w.independent
	return request, true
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
