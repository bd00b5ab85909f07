package direct

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
)

// Without TLS only TCP's checksum covers an entry on its way to or from a client, and that misses
// some damage. So a message or a status may begin with a stamp:
//
//	| stampTag (2) | CRC-32 of the rest, continued from the frame's kind (4) |
//
// To a peer that knows nothing of this, the stamp is field 2047 of a protocol buffer, which it
// skips. So nothing is negotiated. The CRC is IEEE's, which Python has too, and processors speed up.
const (
	stampTag  = "\xfd\x7f"
	stampSize = len(stampTag) + 4
)

// errChanged is what a client makes of a broken connection, so it sends its appends again.
var errChanged = status.Error(codes.Unavailable, "a message has changed on its way: check the network, or use TLS")

// stamping is what one end of a connection does about stamps. Once it has received one,
// it sends them too, and takes no message without.
type stamping struct{ sends, expects atomic.Bool }

func isStamped(payload []byte) bool {
	return len(payload) >= stampSize && bytes.HasPrefix(payload, []byte(stampTag))
}

func sumOf(kind byte, rest []byte) uint32 { return crc32.Update(uint32(kind), crc32.IEEETable, rest) }

func appendStamp(b []byte, sum uint32) []byte {
	return binary.LittleEndian.AppendUint32(append(b, stampTag...), sum)
}

// check judges a frame's payload, which has been parted into its stamp, if it has one, and the rest.
func (s *stamping) check(kind byte, stamp, rest []byte) error {
	if len(stamp) == 0 {
		if s.expects.Load() && (kind == kindMessage || kind == kindStatus) {
			return errChanged
		}
		return nil
	}
	if !s.expects.Load() {
		s.sends.Store(true)
		s.expects.Store(true)
	}
	if binary.LittleEndian.Uint32(stamp[len(stampTag):]) != sumOf(kind, rest) {
		return errChanged
	}
	return nil
}

// open checks a frame's payload, and returns it without its stamp.
func (s *stamping) open(kind byte, payload []byte) ([]byte, error) {
	var stamp []byte
	if isStamped(payload) {
		stamp, payload = payload[:stampSize], payload[stampSize:]
	}
	return payload, s.check(kind, stamp, payload)
}

// add is [frames.add] for a message or a status.
func (s *stamping) add(f frames, kind byte, payload ...mem.Buffer) frames {
	if !s.sends.Load() {
		return f.add(kind, payload...)
	}
	sum := uint32(kind)
	for _, piece := range payload {
		sum = crc32.Update(sum, crc32.IEEETable, piece.ReadOnlyData())
	}
	header := appendStamp(make([]byte, headerSize, headerSize+stampSize), sum)
	putHeader(header, kind, stampSize+mem.BufferSlice(payload).Len())
	return append(append(f, mem.SliceBuffer(header)), payload...)
}
