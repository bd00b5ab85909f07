package client

import (
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// An Entry is one entry of a log.
type Entry struct {
	Position uint64
	Data     []byte
	// Tag is the one that the entry was appended with, or 0. See [WithTags].
	Tag uint64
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
//
// In a read [WithTags], it is the wanted entries from Position to before [Chunk.Next], of which there may be none.
type Chunk struct {
	Position  uint64 // of the first entry, unless the read names tags
	Entries   [][]byte
	SegmentID uint64 // of every entry, and of the one before Next
	// Tags has one for each entry, or none if all are 0.
	Tags []uint64
	// Positions has one for each entry if the read names tags, and otherwise none.
	Positions []uint64

	spans    []span
	filtered bool
	next     uint64 // if it is filtered
}

// Next is the position that the read has reached with this chunk. To go on later, give it to [From], and SegmentID to [AfterSegment].
func (c Chunk) Next() uint64 {
	if c.filtered {
		return c.next
	}
	return c.Position + uint64(len(c.Entries))
}

// All yields the chunk's entries with their times, fences and batches.
func (c Chunk) All() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		i := 0
		for _, s := range c.spans {
			e := Entry{
				Time: time.Unix(int64(s.seconds), int64(s.nanos)).UTC(), Fence: s.fence, Generation: s.generation,
				BatchStart: s.batchStart, BatchEnd: s.batchStart + s.batchSize, SegmentID: c.SegmentID,
			}
			for end := i + int(s.count); i < end; i++ {
				e.Position, e.Data = c.Position+uint64(i), c.Entries[i]
				if c.filtered {
					e.Position = c.Positions[i]
				}
				if len(c.Tags) > 0 {
					e.Tag = c.Tags[i]
				}
				if e.Position == e.BatchEnd {
					e.BatchStart, e.BatchEnd = e.Position, e.Position+s.batchSize
				} else if e.Position > e.BatchEnd && s.batchSize > 0 {
					e.BatchStart = e.Position - (e.Position-s.batchStart)%s.batchSize
					e.BatchEnd = e.BatchStart + s.batchSize
				}
				if !yield(e) {
					return
				}
			}
		}
	}
}

// skip leaves out the first positions of a chunk that is described.
func (c *Chunk) skip(positions uint64) {
	entries := positions
	if c.Position += positions; c.filtered {
		before, _ := slices.BinarySearch(c.Positions, c.Position)
		entries, c.Positions = uint64(before), c.Positions[before:]
	}
	c.Entries = c.Entries[entries:]
	if len(c.Tags) > 0 {
		c.Tags = c.Tags[entries:]
	}
	for entries > 0 {
		s := &c.spans[0]
		if s.count <= entries {
			entries, c.spans = entries-s.count, c.spans[1:]
			continue
		}
		s.count, entries = s.count-entries, 0
		if s.batchSize > 0 && !c.filtered {
			s.batchStart = c.Position - (c.Position-s.batchStart)%s.batchSize
		}
	}
}

// described reports whether the spans, the tags and the positions describe exactly the entries.
func (c Chunk) described() bool {
	if len(c.Tags) > 0 && len(c.Tags) != len(c.Entries) || c.filtered && !c.placed() {
		return false
	}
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
