package etcd

import (
	"sync/atomic"
	"time"
)

// A Slowdown is how many times longer than usual the waits for etcd may take, because most nodes' disks are slow.
// Even a read waits for them: each member answers Raft's messages between its fsyncs. A client that gave up sooner
// would write again and keep the disks busy, and a member would stand for election again before the votes were synced.
//
// It is safe for concurrent use. The zero value and nil stretch nothing.
type Slowdown struct{ extra atomic.Int64 }

// Set says how long to wait where a second would usually do.
func (s *Slowdown) Set(second time.Duration) { s.extra.Store(int64(second - time.Second)) }

// Stretch returns a timeout that waits for the members' disks.
func (s *Slowdown) Stretch(timeout time.Duration) time.Duration {
	if s == nil {
		return timeout
	}
	return timeout + time.Duration(timeout.Seconds()*float64(s.extra.Load()))
}
