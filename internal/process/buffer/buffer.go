// Package buffer lends byte buffers from a pool, so that an entry passes through a node without making garbage.
//
// A buffer counts its references, and goes back to the pool when the last one is released. Forgetting to
// release is harmless, because the collector then takes the buffer. Only releasing early is a bug. So code that
// hands bytes to a caller or to an outside loglet keeps a reference for ever, and those bytes are never reused.
//
// In tests and under the race detector a buffer is filled with [Poison] when it is lent and when it comes back.
//
// The pool holds no more of a size than was in use at one moment, and the collector
// empties it of whatever lies unused between two collections.
package buffer

import (
	"math/bits"
	"sync"
	"sync/atomic"
)

// A Buffer is bytes with a count of references. Its methods are safe for concurrent use.
// A nil Buffer stands for bytes that belong to the collector: retaining or releasing it does nothing.
type Buffer struct {
	// B is the bytes. Whoever has the only reference may reslice B or append to it.
	// If B outgrows its capacity, the new array belongs to the collector.
	B []byte

	array []byte
	refs  atomic.Int32
	class int32
	self  [1]*Buffer
}

// Sizes go up in four steps to each doubling, so at most a fifth of a buffer is wasted.
const (
	smallestShift = 8
	largestShift  = 23
	// MaxPooled is the size of the largest buffer that is reused.
	MaxPooled = 1 << largestShift

	unpooled = -1
)

var pools [4*(largestShift-smallestShift) + 1]sync.Pool

// classOf returns the smallest class that holds n bytes, and the size of that class.
func classOf(n int) (class, size int) {
	if n <= 1<<smallestShift {
		return 0, 1 << smallestShift
	} else if n > MaxPooled {
		return unpooled, n
	}
	shift := bits.Len(uint(n-1)) - 3
	steps := (n-1)>>shift + 1 // from 5 to 8
	return 4*(shift+2-smallestShift) + steps - 4, steps << shift
}

// Get returns a buffer of n bytes, which are not zeroed, with one reference. Its capacity may be more than n.
func Get(n int) *Buffer {
	class, size := classOf(n)
	var b *Buffer
	if class != unpooled {
		b, _ = pools[class].Get().(*Buffer)
	}
	if b == nil {
		b = &Buffer{array: make([]byte, size), class: int32(class)}
		b.self[0] = b
		poison(b.array)
	}
	b.B = b.array[:n]
	b.refs.Store(1)
	return b
}

// Copy returns a buffer that holds a copy of data.
func Copy(data []byte) *Buffer {
	b := Get(len(data))
	copy(b.B, data)
	return b
}

// Retain adds a reference, and returns b. The caller must have a reference already.
func (b *Buffer) Retain() *Buffer {
	if b != nil && b.refs.Add(1) <= 1 {
		panic("buffer: retained after its last release")
	}
	return b
}

// Release gives up a reference. After the last one, nobody may touch b or any slice of its bytes.
func (b *Buffer) Release() {
	if b == nil {
		return
	}
	if left := b.refs.Add(-1); left < 0 {
		panic("buffer: released more often than retained")
	} else if left == 0 {
		poison(b.array)
		if b.B = nil; b.class != unpooled && reusing {
			pools[b.class].Put(b)
		}
	}
}

// Refs returns a list of b alone, without allocating. It adds no reference. The list must not be modified.
func (b *Buffer) Refs() Refs {
	if b == nil {
		return nil
	}
	return b.self[:]
}

// Refs lists the buffers in which some slices lie. A buffer may be listed twice, and then counts twice.
type Refs []*Buffer

// Retain adds a reference to each buffer, and returns r.
func (r Refs) Retain() Refs {
	for _, b := range r {
		b.Retain()
	}
	return r
}

// Release gives up a reference to each buffer. It leaves the list as it is, since others may share the list.
func (r Refs) Release() {
	for _, b := range r {
		b.Release()
	}
}
