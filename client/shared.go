package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// A shared writer is closed once it has had nothing to do for between one and two idleChecks. So a
// program that goes through many logs keeps no goroutine or stream for those that it is done with.
const idleCheck = 15 * time.Second

// A sharedWriter is the [Independent] writer behind [Log.Append]. It is made when it is needed.
type sharedWriter struct {
	mu      sync.Mutex // held to make one
	current atomic.Pointer[Writer]
}

func (s *sharedWriter) append(ctx context.Context, l *Log, b Batch) (uint64, error) {
	for {
		w := s.get(l)
		// Only a batch that was never queued gets this very error.
		if position, err := w.Append(ctx, b); err != ErrClosed || l.client.ctx.Err() != nil {
			return position, err
		}
	}
}

func (s *sharedWriter) get(l *Log) *Writer {
	if w := s.current.Load(); w != nil {
		return w
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	w := s.current.Load()
	if w == nil {
		w = l.NewWriter(Independent())
		s.current.Store(w)
		s.closeWhenIdle(w, 0)
	}
	return w
}

// closeWhenIdle closes the writer at the first check at which it has taken no batch since the last, and owes no answer.
func (s *sharedWriter) closeWhenIdle(w *Writer, acceptedBefore uint64) {
	time.AfterFunc(idleCheck, func() {
		w.mu.Lock()
		accepted := w.accepted
		idle := w.closed || accepted == acceptedBefore && w.finished == accepted
		if idle {
			w.closed = true // Under the same lock, so that no batch is queued in between.
			s.current.Store(nil)
		}
		w.mu.Unlock()
		if idle {
			w.cancel()
		} else {
			s.closeWhenIdle(w, accepted)
		}
	})
}
