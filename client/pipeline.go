package client

import "github.com/switchyard-log/switchyard/api"

// stopAfter stops the pipeline because a batch, which has left the queue, has failed.
// It empties the queue, and returns the batches with their errors. The lock is held.
//
// After a failed condition the log itself stops whatever was sent behind it, and leaves
// those sequence numbers free. After any other failure, what was sent is in doubt.
func (w *Writer) stopAfter(cause *api.Error) (behind []*batch) {
	q := &w.queue
	w.stopped = stoppedBy(cause)
	next, certain := q.sequence, cause.FailedCondition()
	if cause.Code == api.Error_STOPPED { // The failure was in an earlier run of a named writer.
		next, certain = next-1, true
	}
	for len(q.batches) > 0 {
		b := q.pop()
		if b.err = w.stopped; b.attempts > 0 && !certain {
			b.err = inDoubt(w.stopped)
		}
		behind = append(behind, b)
	}
	if certain {
		q.sequence = next
	} else {
		w.identity = nil
	}
	q.pipelineStart = q.sequence
	return behind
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
