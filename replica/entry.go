package replica

import "encoding/binary"

// Every entry that a replica writes has this form, in little-endian:
//
//	magic (3 bytes) | kind (1) | a (8) | b (8) | data
//
//	kind      a            b           data
//	command   proposer     sequence    the command
//	report    position     checksum    the replica's name
//	claim     position                 the cursor's name
//
// An entry without the magic was appended by mistake, and is skipped. An unknown
// kind comes from a later version, and stops the replica.
type entry struct {
	kind kind
	a, b uint64
	data []byte
}

const (
	magic      = "\xffSR"
	headerSize = len(magic) + 1 + 8 + 8
)

type kind byte

const (
	kindForeign kind = iota
	kindCommand
	kindReport
	kindClaim
)

func (e entry) appendTo(buffer []byte) []byte {
	buffer = append(append(buffer, magic...), byte(e.kind))
	buffer = binary.LittleEndian.AppendUint64(buffer, e.a)
	buffer = binary.LittleEndian.AppendUint64(buffer, e.b)
	return append(buffer, e.data...)
}

func parseEntry(raw []byte) entry {
	if len(raw) < headerSize || string(raw[:len(magic)]) != magic {
		return entry{kind: kindForeign}
	}
	raw = raw[len(magic):]
	return entry{kind(raw[0]), binary.LittleEndian.Uint64(raw[1:]), binary.LittleEndian.Uint64(raw[9:]), raw[17:]}
}
