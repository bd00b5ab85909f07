package client

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Suppose that 60,000 callers each close their writer after a timeout, and try again with a new one. On the direct transport
// to cancel a call is to hang up, so each try would cost a connection, and the connecting alone would keep every answer
// later than the timeout. So a closed writer's call runs on, and the next writer of its name waits until that is over.
// It then waits for a random time, which doubles while the log's new writers are closed unanswered.
type closedWriters struct {
	byName sync.Map     // of *writer
	inARow atomic.Int64 // since a new writer was last answered
}

const (
	maxRunOn = 10 * time.Second
	// The second pause in a row is up to closedPause longer than the cluster's spread, and the later ones up to 4 s.
	closedPause     = 125 * time.Millisecond
	closedDoublings = 5
)

// Close stops the writer without waiting for answers; call Flush first for that.
// What is unanswered fails with [ErrUnknown] before Close returns, and is not sent again.
func (w *Writer) Close() error {
	w.mu.Lock()
	var failed []*batch
	earlier := w.accepted
	for _, b := range w.queue.batches {
		if len(b.sends) > 0 {
			failed = append(failed, &batch{sends: slices.Clone(b.sends), err: unknownOutcome(ErrClosed)})
			earlier -= uint64(len(b.sends))
			b.sends = nil
		}
	}
	if len(failed) > 0 {
		w.fail(failed[0].err)
		w.log.closed.byName.LoadOrStore(w.name, w.writer)
		time.AfterFunc(maxRunOn, w.hangUp)
	}
	w.closed = true
	w.cancel()
	for ; w.finished < earlier; w.mu.Lock() { // The calls of done come in order.
		progress := w.nextProgress()
		w.mu.Unlock()
		<-progress
	}
	w.mu.Unlock()
	w.report(failed)
	return nil
}

// awaitPredecessor waits while a closed writer of the same name, or also of none, is owed an answer.
func (w *writer) awaitPredecessor() {
	if earlier, ok := w.log.closed.byName.Load(w.name); ok {
		select {
		case <-earlier.(*writer).exited:
		case <-w.ctx.Done():
		}
	}
}

// makeWay ends the writer's goroutine, after a pause if the next writer is to wait for it.
func (w *writer) makeWay() {
	w.hangUp()
	closed, c := w.log.closed, w.log.client
	if holder, _ := closed.byName.Load(w.name); holder == w {
		doublings := min(closed.inARow.Add(1)-1, closedDoublings)
		sleep(c.ctx, rand.N(c.nodes.currentSpread()+closedPause<<doublings-closedPause+1))
		closed.byName.Delete(w.name)
	}
	close(w.exited)
}
