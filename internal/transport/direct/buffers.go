package direct

import (
	"math/bits"
	"sync"
)

// Buffers recycles the memory of messages, by powers of two. Unlike gRPC's pool
// it does not clear what it hands out.
var Buffers = new(bufferPool)

type bufferPool [24]sync.Pool

// Get returns a buffer of that length.
func (p *bufferPool) Get(length int) *[]byte {
	class := bits.Len(uint(max(length, 1) - 1))
	b, ok := p[class].Get().(*[]byte)
	if !ok {
		b = new(make([]byte, 1<<class))
	}
	*b = (*b)[:length]
	return b
}

// Put takes back a buffer from Get.
func (p *bufferPool) Put(b *[]byte) { p[bits.Len(uint(cap(*b)-1))].Put(b) }
