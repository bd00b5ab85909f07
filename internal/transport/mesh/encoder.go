package mesh

import (
	"hash/crc32"
	"io"
	"net"

	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
)

const (
	// The blobs of a smaller frame are cheaper to copy than to keep track of.
	minUncopied = 8 << 10
	// maxKept bounds the memory that an encoder keeps after a burst.
	maxKept = 64 << 10
)

// An encoder gathers frames for one write.
type encoder struct {
	// copied has the lengths, the heads and the blobs of small frames. Parts has slices of copied, as far as mark, among the other blobs.
	copied   []byte
	parts    net.Buffers
	mark     int
	held     buffer.Refs
	unsummed []unsummed
	// size is the sum of [frameSize], and largest is its greatest term.
	size, largest int
	// unwritten is a field because a write would move a variable to the heap.
	unwritten net.Buffers
}

func (e *encoder) add(f rpc.Frame) {
	size := frameSize(f)
	e.size, e.largest = e.size+size, max(e.largest, size)
	at := len(e.copied)
	e.copied = le.AppendUint32(stamp{}.appendTo(e.copied), uint32(1+len(f.Blobs)))
	lengths := len(e.copied)
	e.copied = le.AppendUint32(e.copied, uint32(len(f.Head)))
	for _, blob := range f.Blobs {
		e.copied = le.AppendUint32(e.copied, uint32(len(blob)))
	}
	contents := len(e.copied)
	e.copied = append(e.copied, f.Head...)
	if size < minUncopied {
		for _, blob := range f.Blobs {
			e.copied = append(e.copied, blob...)
		}
	}
	s := stamp{uint32(1 + len(f.Blobs)), crc32.Checksum(e.copied[lengths:contents], castagnoli), crc32.Checksum(e.copied[contents:], castagnoli)}
	stamped := s.appendTo(e.copied[at:at]) // in the place of the blank one
	if size < minUncopied {
		return
	}
	e.parts, e.mark = append(append(e.parts, e.copied[e.mark:]), f.Blobs...), len(e.copied)
	e.unsummed = append(e.unsummed, unsummed{stamped[stampSize-4:], len(e.parts) - len(f.Blobs), len(e.parts)})
	e.held = append(e.held, f.Refs.Retain()...)
}

// flush writes the frames, in one system call if w is a socket, and then forgets them.
func (e *encoder) flush(w io.Writer) error {
	defer e.reset()
	e.finishStamps()
	if e.mark < len(e.copied) {
		e.parts = append(e.parts, e.copied[e.mark:])
	}
	e.unwritten = e.parts
	_, err := e.unwritten.WriteTo(w)
	return err
}

func (e *encoder) reset() {
	e.held.Release()
	clear(e.held)
	clear(e.parts)
	clear(e.unsummed)
	if cap(e.copied) > maxKept {
		*e = encoder{}
	} else {
		*e = encoder{copied: e.copied[:0], parts: e.parts[:0], held: e.held[:0], unsummed: e.unsummed[:0]}
	}
}
