package client

import (
	"errors"

	"github.com/switchyard-log/switchyard/api"
)

// Resume returns a writer that goes on after this one's failure, in the same log and generation, and with the next
// unused token. If a Flush would not fail, it returns this one. To close either closes both.
//
// This writer stays failed. So a goroutine that still uses it can neither send past a failure that it has
// not seen, nor have a Flush succeed because another goroutine has dealt with that failure.
func (w *Writer) Resume() *Writer {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.fail(w.newest.uncompared); w.newest.failure != nil {
		w.newest = &Writer{writer: w.writer}
	}
	return w.newest
}

// fail records a batch's failure. It must come before the batch's done, whose caller may resume at once. The lock is held.
func (w *writer) fail(err error) {
	if w.newest.failure == nil {
		w.newest.failure = err
	}
}

// stopAfter stops the pipeline because a batch, which has left the queue, has failed.
// It empties the queue, and returns the batches with their errors. The lock is held.
//
// After a failed condition the log itself stops whatever was sent behind it, and leaves
// those sequence numbers free. After any other failure, what was sent is unresolved.
func (w *writer) stopAfter(cause *api.Error) (behind []*batch) {
	q := &w.queue
	if cause.Code == api.Error_STOPPED { // The failure was in an earlier run of a named writer.
		q.sequence--
	}
	if cause.Code == api.Error_STOPPED || cause.FailedCondition() {
		for _, b := range q.batches {
			b.attempts = 0
		}
	} else {
		w.identity = nil
	}
	return q.abandon(w.behind(cause), cause)
}

func stoppedBy(cause error) error {
	return api.Errorf(api.Error_STOPPED, "the batch was not appended, because an earlier one of this writer failed: %v", cause)
}

// behind is the error of a batch that is not sent because an earlier one has failed.
// If the log has forgotten a named writer, it has also forgotten whether an earlier run of the program landed this batch.
func (w *writer) behind(cause error) error {
	if w.named && errors.Is(cause, ErrExpired) {
		return cause
	}
	return stoppedBy(cause)
}

// uncertainIfNamed takes back a node's word that an expired attempt did not land. An
// earlier run of the program may have landed the same batch under a named writer's token.
func (w *writer) uncertainIfNamed(err error) error {
	if w.named && errors.Is(err, ErrExpired) {
		return named(err).With(0)
	}
	return err
}
