package rpc

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/process/buffer"
)

// A Lane is a queue of its own to a peer, so that a heartbeat or a seal never
// waits behind data, nor an append behind a reader that is catching up.
type Lane uint8

// The lanes.
const (
	Control Lane = iota
	Stream
	Bulk
	// Spread is for a stream that one connection may be too slow for. Its frames overtake each other.
	Spread
	Lanes = iota
)

// A Frame is one request or reply. Its blobs travel beside it and are never
// copied or modified. Its head is
//
//	| kind (1) | call (8) | name length (1) | method's name | CBOR or [Packed] body, or an error's text |
//
// In a forwarded request the body follows the length (1) and the name of the node that is to get the reply.
type Frame struct {
	Lane  Lane
	Head  []byte
	Blobs [][]byte
	// Refs are the pooled buffers in which the head and the blobs lie.
	Refs buffer.Refs

	// request is set if [Endpoint.Prepare] has unpacked it.
	request any
}

func (f *Frame) payload() Payload {
	if len(f.Blobs) == 0 {
		return Payload{Blobs: f.Blobs}
	}
	return Payload{f.Blobs, f.Refs}
}

// Pooled returns a copy of the frame in one pooled buffer, as a transport delivers it.
func (f Frame) Pooled() Frame {
	b := buffer.Get(f.Size())
	rest := b.B
	place := func(part []byte) []byte {
		n := copy(rest, part)
		part, rest = rest[:n:n], rest[n:]
		return part
	}
	pooled := Frame{Lane: f.Lane, Head: place(f.Head), Blobs: make([][]byte, len(f.Blobs)), Refs: b.Refs()}
	for i, blob := range f.Blobs {
		pooled.Blobs[i] = place(blob)
	}
	return pooled
}

// Deliveries is Send for a simulated transport, which may deliver a frame late, twice or never. It retains the frame until the
// first delivery, and each call of the result returns a copy for one receiver. Early releases then show as they would on a real network.
// The frame itself is given its own head and lists, so that the transport may keep it.
func (f *Frame) Deliveries() func() Frame {
	f.Head, f.Blobs, f.Refs = slices.Clone(f.Head), slices.Clone(f.Blobs), slices.Clone(f.Refs).Retain()
	written := *f
	return func() Frame {
		if sent := written.Refs; len(sent) > 0 {
			written = written.Pooled()
			written.Refs = nil
			sent.Release()
		}
		return written.Pooled()
	}
}

const (
	kindRequest = iota + 1
	kindReply
	kindFailure
	kindForwarded

	fixedHead = 10
)

// Parse takes the head apart. The kind is zero if it is too short.
func (f Frame) Parse() (kind byte, call uint64, name, body []byte) {
	if len(f.Head) < fixedHead || len(f.Head) < fixedHead+int(f.Head[9]) {
		return 0, 0, nil, nil
	}
	rest := f.Head[fixedHead:]
	return f.Head[0], binary.LittleEndian.Uint64(f.Head[1:]), rest[:f.Head[9]], rest[f.Head[9]:]
}

// Size is that of the head and the blobs together.
func (f Frame) Size() int {
	size := len(f.Head)
	for _, blob := range f.Blobs {
		size += len(blob)
	}
	return size
}

// Forwarded reports whether the frame is a request that its sender passes on for another node.
func (f Frame) Forwarded() bool { return len(f.Head) > 0 && f.Head[0] == kindForwarded }

// A Transport carries frames to other nodes, without blocking.
type Transport interface {
	// Send retains the frame's buffers until it has written or dropped the frame.
	// It copies the head and the lists of blobs and buffers, which the caller reuses.
	Send(to string, f Frame)
}

// Queued returns how long large frames of [Spread] now wait on the path to a node. That leaves
// out both nodes' waits for a processor. It is zero unless the transport has a method Queued.
func (e *Endpoint) Queued(node string) time.Duration {
	if t, ok := e.transport.(interface{ Queued(string) time.Duration }); ok {
		return t.Queued(node)
	}
	return 0
}
