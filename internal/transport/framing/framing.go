// Package framing follows the HTTP/2 frames on a connection of gRPC's, for what gRPC does not tell.
package framing

import "encoding/binary"

// The kinds and flags of frames.
const (
	Headers      = 1
	Reset        = 3
	Ping         = 6
	continuation = 9

	Ack        = 1
	EndStream  = 1
	endHeaders = 4
)

const (
	prefaceBytes = 24
	headerBytes  = 9
)

// A Frame has its header, and the first eight bytes of its payload.
type Frame struct {
	Kind, Flags byte
	Stream      uint32
	Payload     uint64
}

// A Follower follows one direction. The zero value is for what a server writes.
type Follower struct {
	// start is the beginning of the current frame, as far as it has come, and left is how much is still to come after its header.
	start        [headerBytes + 8]byte
	filled, left int
	// inHeaders says that a block of headers has yet to be continued.
	inHeaders bool
}

// FromClient returns a follower for what a server reads.
func FromClient() Follower { return Follower{left: prefaceBytes} }

// Between reports whether any frame may come next.
func (f *Follower) Between() bool { return f.filled == 0 && !f.inHeaders }

// Follow calls see with each frame that ends in the next bytes.
func (f *Follower) Follow(bytes []byte, see func(Frame)) {
	for len(bytes) > 0 {
		var n int
		if f.left > 0 {
			n = min(f.left, len(bytes))
			if f.left -= n; f.filled > 0 { // The preface has no header.
				f.filled += copy(f.start[f.filled:], bytes[:n])
			}
		} else {
			n = copy(f.start[f.filled:headerBytes], bytes)
			if f.filled += n; f.filled == headerBytes {
				f.left = int(binary.BigEndian.Uint32(f.start[:]) >> 8)
			}
		}
		bytes = bytes[n:]
		if f.left > 0 || f.filled < headerBytes {
			continue
		}
		frame := Frame{f.start[3], f.start[4], binary.BigEndian.Uint32(f.start[5:]) &^ (1 << 31), binary.BigEndian.Uint64(f.start[headerBytes:])}
		*f = Follower{inHeaders: (frame.Kind == Headers || frame.Kind == continuation) && frame.Flags&endHeaders == 0}
		see(frame)
	}
}
