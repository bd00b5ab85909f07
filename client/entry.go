package client

import (
	"iter"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// An Entry is one entry of a log.
type Entry struct {
	Position uint64
	Data     []byte
	// Time is when the entry was given its position, to the microsecond. It never falls along the log,
	// and is never ahead of the clocks of a majority of the nodes. Neighbours often have the same.
	Time time.Time
	// Fence is the one that the entry was appended with, and Generation is that fence's.
	Fence, Generation uint64
	// The entry's atomic batch, which is one call of Append or Send, is from BatchStart to before BatchEnd.
	BatchStart, BatchEnd uint64
	// SegmentID tells the entry from any other that a restore may put at its position. See [AfterSegment].
	SegmentID uint64
}

// A Chunk is one or more consecutive entries that arrived together. Its bounds
// have nothing to do with those of batches.
type Chunk struct {
	Position  uint64 // of the first entry
	Entries   [][]byte
	SegmentID uint64 // of every entry

	spans []span
}

// All yields the chunk's entries with their times, fences and batches.
func (c Chunk) All() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		position, entries := c.Position, c.Entries
		for _, s := range c.spans {
			e := Entry{
				Time: time.Unix(int64(s.seconds), int64(s.nanos)).UTC(), Fence: s.fence, Generation: s.generation,
				BatchStart: s.batchStart, BatchEnd: s.batchStart + s.batchSize, SegmentID: c.SegmentID,
			}
			for _, data := range entries[:s.count] {
				e.Position, e.Data = position, data
				if position == e.BatchEnd {
					e.BatchStart, e.BatchEnd = position, position+s.batchSize
				}
				position++
				if !yield(e) {
					return
				}
			}
			entries = entries[s.count:]
		}
	}
}

// described reports whether the spans describe exactly the entries.
func (c Chunk) described() bool {
	left := uint64(len(c.Entries))
	for _, s := range c.spans {
		if s.count > left {
			return false
		}
		left -= s.count
	}
	return left == 0
}

// A span is an api.Span.
type span struct {
	count, seconds, nanos, fence, generation, batchStart, batchSize uint64
}

// decode returns a negative number, as package protowire does, if the message is malformed.
func (s *span) decode(message []byte) int {
	const spanTime = 2
	timestamp, n := decodeNumbers(message, spanTime, &s.count, nil, &s.fence, &s.generation, &s.batchStart, &s.batchSize)
	if n >= 0 {
		_, n = decodeNumbers(timestamp, 0, &s.seconds, &s.nanos)
	}
	return n
}

// decodeNumbers decodes the varints of a message, whose fields are numbered from 1, and returns the bytes of one other field.
func decodeNumbers(message []byte, other protowire.Number, fields ...*uint64) (bytes []byte, n int) {
	for len(message) > 0 {
		field, kind, n := protowire.ConsumeTag(message)
		if n < 0 {
			return nil, n
		}
		message = message[n:]
		switch {
		case field == other && kind == protowire.BytesType:
			bytes, n = protowire.ConsumeBytes(message)
		case field != other && kind == protowire.VarintType && int(field) <= len(fields):
			*fields[field-1], n = protowire.ConsumeVarint(message)
		default:
			n = protowire.ConsumeFieldValue(field, kind, message)
		}
		if n < 0 {
			return nil, n
		}
		message = message[n:]
	}
	return bytes, 0
}
