// Package diagnostics keeps a service from waiting for whoever reads its output.
//
// A pipe's reader may stall, and a file's disk may hang. A node logs from its loop, so a write that
// blocked would stop all its logs, and on every node at once if they share a collector.
package diagnostics

import (
	"io"
	"sync"
	"time"
)

const (
	// maxQueued is how many bytes may wait, besides those that are being written.
	maxQueued = 1 << 20
	// patience is how long [Queue.Flush] waits for the reader to take one more write.
	patience = time.Second
)

// A Queue is a writer that never blocks and never fails. While it is full, it drops whole writes.
type Queue struct {
	// To is where the writes go, in order. It must not be changed after the first.
	To io.Writer

	mu     sync.Mutex
	writes [][]byte
	size   int
	// dropped counts the writes that have been lost since the last report.
	dropped int
	report  func(dropped int)
	// progress is nil unless a goroutine is writing. That closes it after each write.
	progress chan struct{}
}

// OnDropped has report called with the number of writes that were lost, once the reader has caught up.
func (q *Queue) OnDropped(report func(dropped int)) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.report = report
}

// Write queues a copy of p.
func (q *Queue) Write(p []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.size >= maxQueued {
		q.dropped++
		return len(p), nil
	}
	q.writes, q.size = append(q.writes, append([]byte(nil), p...)), q.size+len(p)
	if q.progress == nil {
		q.progress = make(chan struct{})
		go q.drain()
	}
	return len(p), nil
}

// drain ends once nothing is queued.
func (q *Queue) drain() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.writes) > 0 {
		next := q.writes[0]
		q.writes[0], q.writes, q.size = nil, q.writes[1:], q.size-len(next)
		q.mu.Unlock()
		_, err := q.To.Write(next)
		q.mu.Lock()
		if err != nil {
			q.dropped++
		} else if dropped, report := q.dropped, q.report; dropped > 0 && report != nil && len(q.writes) == 0 {
			q.dropped = 0
			q.mu.Unlock()
			report(dropped)
			q.mu.Lock()
		}
		close(q.progress)
		q.progress = make(chan struct{})
	}
	close(q.progress)
	q.progress = nil
}

// Flush waits until nothing is queued, but not for a reader that has stalled, nor for long in all.
// A process calls it before it exits.
func (q *Queue) Flush() {
	for began := time.Now(); time.Since(began) < 5*patience; {
		q.mu.Lock()
		progress := q.progress
		q.mu.Unlock()
		if progress == nil {
			return
		}
		select {
		case <-progress:
		case <-time.After(patience):
			return
		}
	}
}
