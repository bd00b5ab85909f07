package disk

import (
	"math/bits"
	"slices"
	"syscall"
	"unsafe"
)

// blockSize is the unit of all I/O. A write never shares a block with an
// earlier one, so tearing it cannot harm what was synced.
const blockSize = 4096

func roundUp(n int64) int64   { return roundDown(n + blockSize - 1) }
func roundDown(n int64) int64 { return n &^ (blockSize - 1) }

// aligned returns n zero bytes at an address that direct I/O accepts.
func aligned(n int64) []byte { return align(make([]byte, n+blockSize), n) }

// align returns n bytes of buf at an address that direct I/O accepts. The buffer must have a block more than that.
func align(buf []byte, n int64) []byte {
	skip := int64(-uintptr(unsafe.Pointer(&buf[0])) % blockSize)
	return buf[skip : skip+n : skip+n]
}

const (
	// A group beyond smallGroup is written from huge pages. The device takes a few
	// of those much faster than many small ones.
	smallGroup = 1 << 20
	// maxLarge bounds how many such buffers there are, and maxIdleSmall the bytes of the others that are kept.
	maxLarge     = 4
	maxIdleSmall = 16 << 20
)

// buffers keeps write buffers, because touching fresh memory costs more than
// writing it to the disk. In a virtual machine one huge page has taken 28 ms, so no
// write ever waits for those: groups stay small until a large buffer is ready.
type buffers struct {
	small      [bits.UintSize][][]byte // idle, by power of two
	smallBytes int

	large  [][]byte // idle, and each as long as the largest group
	made   int
	making bool
}

func sizeClass(n int64) int { return bits.Len64(uint64(n - 1)) }

// room is the size of the largest group that should be written now.
func (b *buffers) room() int64 {
	if len(b.large) > 0 {
		return int64(len(b.large[0]))
	}
	return smallGroup
}

// take returns an idle buffer for n bytes. If there is none, use [newBuffer].
func (b *buffers) take(n int64) (buf []byte, large bool) {
	if n > smallGroup && n <= b.room() {
		return pop(&b.large), true
	}
	if idle := &b.small[sizeClass(n)]; len(*idle) > 0 {
		buf = pop(idle)
		b.smallBytes -= len(buf)
	}
	return buf, false
}

// pop removes and returns the top of a stack. What was used last is the likeliest to be in the processor's caches.
func pop[T any](stack *[]T) T {
	last := len(*stack) - 1
	top := (*stack)[last]
	*stack = slices.Delete(*stack, last, last+1)
	return top
}

func newBuffer(n int64) []byte { return aligned(1 << sizeClass(n)) }

func (b *buffers) put(buf []byte, large bool) {
	if large {
		b.large = append(b.large, buf)
	} else if b.smallBytes+len(buf) <= maxIdleSmall {
		idle := &b.small[sizeClass(int64(len(buf)))]
		*idle, b.smallBytes = append(*idle, buf), b.smallBytes+len(buf)
	}
}

// makeLarge has another large buffer made, unless there are enough.
func (s *Store) makeLarge() {
	b := &s.buffers
	if b.making || b.made == maxLarge {
		return
	}
	b.making = true
	var buf []byte
	s.offload(func() (err error) {
		if buf, err = syscall.Mmap(-1, 0, int(s.opts.GroupBytes), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE); err == nil {
			fillWithHugePages(buf)
		}
		return err
	}, func(err error) {
		b.making = false
		if err == nil {
			b.large, b.made = append(b.large, buf), b.made+1
		}
	})
}

// free gives back the large buffers that are idle.
func (b *buffers) free() {
	for len(b.large) > 0 {
		_ = syscall.Munmap(shift(&b.large))
	}
}
