package disk

import (
	"math/bits"
	"unsafe"
)

// blockSize is the unit of all I/O. A write never shares a block with an
// earlier one, so tearing it cannot harm what was synced.
const blockSize = 4096

func roundUp(n int64) int64   { return roundDown(n + blockSize - 1) }
func roundDown(n int64) int64 { return n &^ (blockSize - 1) }

// aligned returns n zero bytes at an address that direct I/O accepts.
func aligned(n int64) []byte {
	buf := make([]byte, n+blockSize)
	skip := int64(-uintptr(unsafe.Pointer(&buf[0])) % blockSize)
	return buf[skip : skip+n : skip+n]
}

// maxIdleBuffers bounds the bytes that wait to be reused.
const maxIdleBuffers = 32 << 20

// buffers keeps write buffers, by power of two, because touching fresh memory
// costs more than writing it to the disk.
type buffers struct {
	idle  [bits.UintSize][][]byte
	bytes int
}

func sizeClass(n int64) int { return bits.Len64(uint64(n - 1)) }

// take returns an idle buffer for n bytes, or nil.
func (b *buffers) take(n int64) []byte {
	idle := &b.idle[sizeClass(n)]
	last := len(*idle) - 1
	if last < 0 {
		return nil
	}
	buf := (*idle)[last]
	(*idle)[last], *idle = nil, (*idle)[:last]
	b.bytes -= len(buf)
	return buf
}

func (b *buffers) put(buf []byte) {
	// Make room at the expense of the largest, which a burst leaves behind.
	for class := len(b.idle) - 1; class >= 0 && b.bytes+len(buf) > maxIdleBuffers; {
		if len(b.idle[class]) == 0 {
			class--
		} else {
			b.take(1 << class)
		}
	}
	idle := &b.idle[sizeClass(int64(len(buf)))]
	*idle = append(*idle, buf)
	b.bytes += len(buf)
}
