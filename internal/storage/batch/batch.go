// Package batch is the format of what a sequencer appends to a loglet.
//
// A batch is encoded once. The same bytes cross the wire, reach the disks and
// return to readers, who check them against where they expected to find them.
//
//	 0        4         5      6           8         16       24      32       40     48        52             56              64
//	| CRC32C | version | kind | described | segment | offset | first | before | time | entries | previous CRC | previous time | description | body
//
// A segment's first batch, whatever its kind, has a description, which says where in
// which log the segment belongs. Its size in bytes is in the field "described", which
// is zero in every other batch. A batch of its own would cost each handover an fsync.
//
// The CRC covers all that follows it, the previous batch's CRC included, so the
// CRC of a segment's last batch stands for the whole segment.
package batch

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"github.com/switchyard-log/switchyard/loglet"
)

// A Position numbers an entry within a log.
type Position uint64

// A Kind says what a batch's body is.
type Kind uint8

// A segment opens with a checkpoint of the deduplication table, which has any number of
// parts and then an end. Batches of records may come before, between and after them.
const (
	CheckpointPart Kind = iota + 1
	CheckpointEnd
	Records
	// A Filler has taken the place of a batch that was lost. See filler.go.
	Filler
)

const (
	// These are the values of the header's version. See columnar.go.
	rowFormat, columnFormat = 3, 4

	headerSize = 64
	// partialBit is set in the kind of a batch that starts inside a checkpoint.
	partialBit = 0x80
	// relabelledBit is set in that of a batch whose description has been replaced. See filler.go.
	relabelledBit = 0x40

	// MaxBody is the size of the largest body.
	MaxBody = loglet.MaxBatch - headerSize
	// MaxDescription is the size of the largest description, which counts as part of the body.
	MaxDescription = 1<<16 - 1
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// A Boundary is a place between two batches of a segment.
type Boundary struct {
	// Offset and Position are those of what comes next.
	Offset   loglet.Offset `json:"offset"`
	Position Position      `json:"position"`
	// Bytes is the size of the segment so far, and Sum its checksum.
	Bytes uint64 `json:"bytes"`
	Sum   uint32 `json:"sum"`
	// Time is that of the batch before the boundary, which may be in an earlier segment.
	Time Time `json:"time,omitempty"`
	// Partial is set after the segment's first batch, until its checkpoint has ended.
	Partial bool `json:"partial,omitempty"`
}

// Checkpointed reports whether the segment has a whole checkpoint before the boundary.
func (e Boundary) Checkpointed() bool { return e.Offset > 0 && !e.Partial }

// A Batch is the encoded bytes, known to be intact.
type Batch []byte

// Checkpoint encodes a part of a checkpoint, or its last. Only a segment's first batch has a description.
func Checkpoint(segment uint64, at Boundary, now time.Time, description, part []byte, last bool) Batch {
	return PrepareCheckpoint(description, part, last).Place(segment, at, now).Batch
}

// begin returns a blank header and a description, which may be empty, with room for a body.
func begin(description []byte, bodySize int) Batch {
	return beginIn(make([]byte, 0, headerSize+len(description)+bodySize), description)
}

// beginIn is begin in memory that may hold anything.
func beginIn(room, description []byte) Batch {
	if len(description) > MaxDescription {
		panic(fmt.Sprintf("batch: a description has %d bytes", len(description)))
	}
	b := Batch(room[:headerSize])
	clear(b)
	b[4] = rowFormat
	le.PutUint16(b[6:], uint16(len(description)))
	return append(b, description...)
}

func (b Batch) finish(kind Kind, segment uint64, at Boundary, now time.Time, entries int) Batch {
	b[5] = byte(kind)
	if at.Partial {
		b[5] |= partialBit
	}
	le.PutUint64(b[8:], segment)
	le.PutUint64(b[16:], uint64(at.Offset))
	le.PutUint64(b[24:], uint64(at.Position))
	le.PutUint64(b[32:], at.Bytes)
	le.PutUint64(b[40:], uint64(max(TimeOf(now), at.Time)))
	le.PutUint32(b[48:], uint32(entries))
	le.PutUint32(b[52:], at.Sum)
	le.PutUint64(b[56:], uint64(at.Time))
	le.PutUint32(b, crc32.Checksum(b[4:], castagnoli))
	return b
}

// ErrChecksum means that a batch has changed since its sequencer made it.
var ErrChecksum = errors.New("a batch fails its checksum")

// Unchanged reports whether raw fits the checksum that its sequencer gave it. Whoever gives a batch
// another checksum must ask first, or the new checksum would vouch for the damage.
func Unchanged(raw []byte) bool {
	return len(raw) >= headerSize && le.Uint32(raw) == crc32.Checksum(raw[4:], castagnoli)
}

// Intact returns raw as a batch if it is one, wherever it belongs.
func Intact(raw []byte) (Batch, error) {
	b := Batch(raw)
	switch {
	case !Unchanged(raw):
		return nil, ErrChecksum
	case !b.known():
		return nil, fmt.Errorf("a batch has format %d and kind %d, which this version does not know", b[4], b[5])
	case b.bodyStart() > len(b) || b.descriptionStart() > b.bodyStart():
		return nil, errors.New("a batch is shorter than its description")
	case b.Kind() == Filler && len(b.Body()) != fillerBody:
		return nil, errors.New("a filler is malformed")
	case b.InColumns():
		if err := b.checkColumns(); err != nil {
			return nil, err
		}
	}
	return b, nil
}

// known reports whether this version knows the header's format and kind.
func (b Batch) known() bool {
	return b[4] == rowFormat && CheckpointPart <= b.Kind() && b.Kind() <= Filler || b[4] == columnFormat && b.Kind() == Records
}

// Check returns raw as a batch if it is intact and belongs at that offset of that segment.
func Check(raw []byte, segment uint64, offset loglet.Offset) (Batch, error) {
	b, err := Intact(raw)
	if err == nil && (b.Segment() != segment || b.Start().Offset != offset) {
		return nil, fmt.Errorf("batch %d of segment %x is in the place of batch %d of %x",
			b.Start().Offset, b.Segment(), offset, segment)
	}
	return b, err
}

// Segment is the ID of the segment that the batch was made for.
func (b Batch) Segment() uint64 { return le.Uint64(b[8:]) }

// Kind says what the body is.
func (b Batch) Kind() Kind { return Kind(b[5] &^ (partialBit | relabelledBit)) }

// Body is a piece of a checkpoint. For records, see [Batch.Open].
func (b Batch) Body() []byte { return b[b.bodyStart():] }

// Description is empty except in a segment's first batch. Package chain encodes it.
func (b Batch) Description() []byte { return b[b.descriptionStart():b.bodyStart()] }

func (b Batch) bodyStart() int { return headerSize + int(le.Uint16(b[6:])) }

// count is how many positions the batch takes.
func (b Batch) count() int { return int(le.Uint32(b[48:])) }

// Time is when the sequencer made the batch.
func (b Batch) Time() Time { return Time(le.Uint64(b[40:])) }

// Start is the boundary before the batch.
func (b Batch) Start() Boundary {
	return Boundary{
		Offset: loglet.Offset(le.Uint64(b[16:])), Position: Position(le.Uint64(b[24:])), Bytes: le.Uint64(b[32:]),
		Sum: le.Uint32(b[52:]), Time: Time(le.Uint64(b[56:])), Partial: b[5]&partialBit != 0,
	}
}

// End is the boundary after the batch.
func (b Batch) End() Boundary {
	at := b.Start()
	partial := b.Kind() == CheckpointPart || b.Kind() == Records && !at.Checkpointed()
	end := Boundary{at.Offset + 1, at.Position + Position(b.count()), at.Bytes + uint64(len(b)), le.Uint32(b), b.Time(), partial}
	if b.Kind() == Filler && len(b) > headerSize {
		end.Bytes, end.Sum, end.Partial = le.Uint64(b.Body()), le.Uint32(b.Body()[8:]), b.Body()[12] != 0
	} else if b[5]&relabelledBit != 0 && len(b) >= b.descriptionStart() {
		end.Bytes, end.Sum = le.Uint64(b[headerSize:]), le.Uint32(b[headerSize+8:])
	}
	return end
}

// Size is the length of some batches together.
func Size(batches []Batch) (bytes int) {
	for _, b := range batches {
		bytes += len(b)
	}
	return bytes
}
