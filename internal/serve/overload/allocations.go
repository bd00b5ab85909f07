package overload

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc/mem"
)

// A hundred connections that all send at once can keep the guard's goroutine off the
// processors for half a second, and fill a gigabyte meanwhile. So whoever takes memory for a
// client counts it here first. The guard is woken after nudgeBytes, and after maxUnseen
// everyone waits until it has looked.
const (
	nudgeBytes = 24 << 20
	maxUnseen  = 48 << 20
)

type allocations struct {
	// round is nil unless a guard is running.
	round atomic.Pointer[round]
	nudge chan struct{}
}

// A round lasts until the guard has next looked.
type round struct {
	bytes atomic.Int64
	over  chan struct{}
}

func (in *allocations) take(bytes int) {
	for r := in.round.Load(); r != nil && bytes > 0; r = in.round.Load() {
		total := r.bytes.Add(int64(bytes))
		if total > nudgeBytes && total-int64(bytes) <= nudgeBytes {
			select {
			case in.nudge <- struct{}{}:
			default:
			}
		}
		if total <= maxUnseen {
			return
		}
		<-r.over
	}
}

// begin ends a round, and starts the next unless that is nil.
func (in *allocations) begin(next *round) {
	if last := in.round.Swap(next); last != nil {
		close(last.over)
	}
}

func newRound() *round { return &round{over: make(chan struct{})} }

// newSmallRound lets the waiting readers finish what they have begun, and little more.
func newSmallRound() *round {
	r := newRound()
	r.bytes.Store(maxUnseen - 8<<20)
	return r
}

// Buffers returns the pool from which a gRPC server is to take the memory for what it receives.
func (c *Connections) Buffers() mem.BufferPool {
	return buffers{mem.DefaultBufferPool(), &c.allocations}
}

type buffers struct {
	mem.BufferPool
	allocations *allocations
}

func (b buffers) Get(length int) *[]byte {
	b.allocations.take(length)
	return b.BufferPool.Get(length)
}

// Reserve is called before a call's connection makes a buffer for a message, and with zero once that has arrived.
func Reserve(call context.Context, bytes int) { From(call).Reserve(bytes) }

// Reserve is [Reserve] for a polled connection.
func (c *Conn) Reserve(bytes int) {
	if c != nil {
		c.all.allocations.take(bytes)
		c.reserved.Store(int64(bytes))
	}
}
