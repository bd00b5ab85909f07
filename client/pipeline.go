package client

import "github.com/switchyard-log/switchyard/api"

// stopAfter stops the pipeline because a batch, which has left the queue, has failed.
// It empties the queue, and returns the batches with their errors. The lock is held.
//
// After a failed condition the log itself stops whatever was sent behind it, and leaves
// those sequence numbers free. After any other failure, what was sent is unresolved.
func (w *Writer) stopAfter(cause *api.Error) (behind []*batch) {
	q := &w.queue
	w.stopped = stoppedBy(cause)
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
	return q.abandon(w.stopped, cause)
}

func stoppedBy(cause error) error {
	return api.Errorf(api.Error_STOPPED, "the batch was not appended, because an earlier one of this writer failed: %v", cause)
}

// resume lets the writer take batches again, now that its caller has waited for the
// failure of a pipeline. It does nothing if another caller was quicker. The lock is held.
func (w *Writer) resume(pipeline uint64) {
	if w.stopped != nil && w.pipeline == pipeline {
		w.stopped = nil
		w.pipeline++
	}
}
