package client

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/api"
)

const (
	// A shared writer is closed once it has had nothing to do for between one and two idleChecks.
	// So a program that goes through many logs keeps no goroutine or stream for the earlier ones.
	idleCheck = 15 * time.Second
	// fewShared is how many names a client keeps for good, however seldom it uses them.
	fewShared = 256
)

// sharedWriters has the [Independent] writers behind [Log.Append], which are made when needed.
//
// A log keeps each writer's name for its deduplication window, in a table of bounded size. If a
// client took a new name after each pause, a fleet that appends now and then would fill that table.
// So a closed writer leaves its name to the next, at least until the log is free to forget it.
type sharedWriters struct {
	mu      sync.Mutex
	of      map[sharedKey]*sharedSlot
	sweepAt int
}

// A sharedKey is a log's name, and the ID that [Log.Only] was given, or zero.
type sharedKey struct {
	log string
	id  uint64
}

// A sharedSlot has a writer, or else what the last one left.
type sharedSlot struct {
	open *Writer
	left leftName
}

// A leftName is where a writer had got to when it was closed with nothing unanswered.
type leftName struct {
	name            string
	logID, sequence uint64
	window          time.Duration
	since           time.Time
}

// A sharedWriter is a handle's way to its log's shared writer. The one that it has may be closed.
type sharedWriter struct {
	current atomic.Pointer[Writer]
	// own is set in a handle from Only(0), whose one purpose is to be apart from the others.
	own *sharedSlot
}

func (s *sharedWriter) append(ctx context.Context, l *Log, b Batch) (uint64, error) {
	for w := s.current.Load(); ; {
		if w != nil {
			// Only a batch that was never queued gets this very error.
			if position, err := w.Append(ctx, b); err != ErrClosed || l.client.ctx.Err() != nil {
				return position, err
			}
		}
		w = l.client.shared.get(l)
		s.current.Store(w)
	}
}

func (s *sharedWriters) get(l *Log) *Writer {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := sharedKey{l.name, l.id}
	slot := cmp.Or(l.shared.own, s.of[key])
	if slot == nil {
		s.sweep()
		slot = new(sharedSlot)
		s.of[key] = slot
	}
	if slot.open == nil {
		slot.open = l.NewWriter(Independent(), slot.left.takeOver)
		s.closeWhenIdle(slot, 0)
	}
	return slot.open
}

// sweep drops the names that their logs need no longer keep, each time that the count has doubled.
func (s *sharedWriters) sweep() {
	if len(s.of) < max(s.sweepAt, fewShared) {
		return
	}
	maps.DeleteFunc(s.of, func(_ sharedKey, slot *sharedSlot) bool {
		return slot.open == nil && time.Since(slot.left.since) > slot.left.window
	})
	s.sweepAt = 2 * len(s.of)
}

// closeWhenIdle closes the writer at the first check at which it has taken no batch since the last, and owes no answer.
func (s *sharedWriters) closeWhenIdle(slot *sharedSlot, acceptedBefore uint64) {
	time.AfterFunc(idleCheck, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		w := slot.open
		w.mu.Lock()
		defer w.mu.Unlock()
		if !w.closed && (w.accepted != acceptedBefore || w.finished != w.accepted) {
			s.closeWhenIdle(slot, w.accepted)
			return
		}
		w.closed = true // Under the same lock, so that no batch is queued in between.
		w.cancel()
		*slot = sharedSlot{left: leftName{w.identity.GetName(), w.logID, w.queue.sequence, w.window, time.Now()}}
	})
}

// takeOver makes a new writer one that has been idle for long, and so renews its epoch first.
func (n leftName) takeOver(w *Writer) {
	if n.name != "" && n.window != 0 {
		w.identity, w.logID, w.window = &api.Writer{Name: n.name}, n.logID, n.window
		w.queue.sequence, w.queue.pipelineStart = n.sequence, n.sequence
	}
}
