package disk

import (
	"math/bits"
	"syscall"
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

// hugePage is the size from which buffers are mapped apart from the heap. The
// device takes a write from a few huge pages much faster than from many small ones.
const hugePage = 2 << 20

// newBuffer returns a buffer for n bytes, to be given to [buffers.put] after use.
func newBuffer(n int64) []byte {
	size := 1 << sizeClass(n)
	if size >= hugePage {
		if buf, err := syscall.Mmap(-1, 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE); err == nil {
			preferHugePages(buf)
			return buf
		}
	}
	return aligned(int64(size))
}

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
	b.shrink(maxIdleBuffers - len(buf))
	idle := &b.idle[sizeClass(int64(len(buf)))]
	*idle = append(*idle, buf)
	b.bytes += len(buf)
}

// shrink frees idle buffers until at most keep bytes are left. The largest go
// first: a burst leaves them behind.
func (b *buffers) shrink(keep int) {
	for class := len(b.idle) - 1; class >= 0 && b.bytes > keep; {
		if len(b.idle[class]) == 0 {
			class--
		} else if buf := b.take(1 << class); len(buf) >= hugePage {
			_ = syscall.Munmap(buf) // fails, harmlessly, for one that came from the heap
		}
	}
}
