package etcd

import (
	"sync"
	"sync/atomic"
	"time"
)

// A Slowdown is how many times longer than usual the waits for etcd may take, because most nodes' disks are slow.
// Even a read waits for them: each member answers Raft's messages between its fsyncs. A client that gave up sooner
// would write again and keep the disks busy, and a member would stand for election again before the votes were synced.
//
// It is safe for concurrent use. The zero value and nil stretch nothing.
type Slowdown struct {
	extra, typical atomic.Int64

	mu sync.Mutex
	// took has the lengths of the last two syncs of this node's members, and synced is when the later ended.
	took   [2]time.Duration
	synced time.Time
}

// Set says how long to wait where a second would usually do.
func (s *Slowdown) Set(second time.Duration) { s.extra.Store(int64(second - time.Second)) }

// Stretch returns a timeout that waits for the members' disks.
func (s *Slowdown) Stretch(timeout time.Duration) time.Duration {
	if s == nil {
		return timeout
	}
	return timeout + time.Duration(timeout.Seconds()*float64(s.extra.Load()))
}

// SetTypical says how long most nodes' syncs take.
func (s *Slowdown) SetTypical(sync time.Duration) { s.typical.Store(int64(sync)) }

// SyncsPerRead is how many syncs a read may wait for: those of its own member twice, the leader's twice, and two of its database's.
const SyncsPerRead = 6

// Allow is [Slowdown.Stretch] for a request. Each second of it allows for two reads that wait for every sync that they can.
func (s *Slowdown) Allow(timeout time.Duration) time.Duration {
	if s == nil {
		return timeout
	}
	return max(s.Stretch(timeout), time.Duration(timeout.Seconds()*2*SyncsPerRead*float64(s.typical.Load())))
}

// A process may have been frozen in a sync. So one that the sync before does not confirm counts as at most loneSync, and for less time.
const (
	SyncsLast, loneSyncLasts = 30 * time.Second, 5 * time.Second
	loneSync                 = time.Second
)

// Sync is how long this node's members take to write their logs, and is never zero. A node's own
// measure of its disk is a small write in place, which need not wait for the file system as theirs do.
func (s *Slowdown) Sync() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch age := time.Since(s.synced); {
	case age < loneSyncLasts:
		return max(1, min(max(s.took[0], loneSync), s.took[1]))
	case age < SyncsLast:
		return max(1, min(s.took[0], s.took[1]))
	}
	return 1
}

// NoteSync says how long one of this node's members took to write its log.
func (s *Slowdown) NoteSync(took time.Duration) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.took, s.synced = [2]time.Duration{s.took[1], took}, time.Now()
}
