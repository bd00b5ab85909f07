package mesh

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
)

// TCP's checksum misses about one damaged packet in 65,536, and any damage that is done inside a
// machine on the path. So a stamp goes ahead of each frame, and behind the hello that announces it:
//
//	| stampPrefix (9) | parts (4) | CRC32C of the lengths (4) | CRC32C of the head and blobs (4) |
//
// The lengths have a checksum of their own, because a receiver that believed a wrong length would
// wait for bytes that never come. A stamp has the form of a frame whose kind is zero. Earlier builds
// drop such a frame, so stamps need neither a cluster version nor an answer from the receiver.
const (
	stampPrefix = "\x01\x00\x00\x00\x0d\x00\x00\x00\x00"
	stampSize   = len(stampPrefix) + 3*4
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errChanged = errors.New("a frame has changed on its way")
)

// A stamp is what a frame must add up to.
type stamp struct{ parts, lengths, contents uint32 }

// stampOf returns the stamp of a frame that has only a head.
func stampOf(head []byte) stamp {
	return stamp{1, crc32.Checksum(le.AppendUint32(nil, uint32(len(head))), castagnoli), crc32.Checksum(head, castagnoli)}
}

func (s stamp) appendTo(b []byte) []byte {
	return le.AppendUint32(le.AppendUint32(le.AppendUint32(append(b, stampPrefix...), s.parts), s.lengths), s.contents)
}

func readStamp(r *bufio.Reader) (stamp, error) {
	b, err := r.Peek(stampSize)
	if err != nil {
		return stamp{}, err
	}
	if string(b[:len(stampPrefix)]) != stampPrefix {
		return stamp{}, errChanged
	}
	b = b[len(stampPrefix):]
	s := stamp{le.Uint32(b), le.Uint32(b[4:]), le.Uint32(b[8:])}
	_, err = r.Discard(stampSize)
	return s, err
}

// An unsummed frame is a large one in an encoder, whose stamp does not cover its blobs yet. They are
// summed just before they are written, which is off the loop.
type unsummed struct {
	// contents is that field of the stamp.
	contents []byte
	// The blobs are the encoder's parts from one index to another.
	from, to int
}

func (e *encoder) finishStamps() {
	for _, u := range e.unsummed {
		sum := le.Uint32(u.contents)
		for _, blob := range e.parts[u.from:u.to] {
			sum = crc32.Update(sum, castagnoli, blob)
		}
		le.PutUint32(u.contents, sum)
	}
}
