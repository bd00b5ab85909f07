package gateway

import (
	"encoding/binary"
	"math"

	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// A sieve chooses the entries of a read that names tags. Such a read passes through the same parcels as any other, and
// meets the same trims, gaps and forks. Its chunks adjoin one another like any reader's, but have only some of their entries, or none.
type sieve struct {
	filter virtuallog.Filter
	// left is how many more entries the read may have.
	left uint64
	runs []virtuallog.Run // only for its memory
}

// newSieve returns nil for a read of every entry.
func newSieve(r Range) *sieve {
	if r.Filter == nil {
		return nil
	}
	s := &sieve{filter: r.Filter, left: math.MaxUint64}
	if r.Limit != nil {
		s.left = *r.Limit
	}
	return s
}

// spent reports whether the read has had as many entries as it asked for.
func (s *sieve) spent() bool { return s != nil && s.left == 0 }

// add is [Chunk.add] for the wanted entries. The parcel may begin beyond the chunk, if the batches between have none.
// The chunk then reaches to the parcel's end, or to the read's, or to the entry that uses up its limit.
func (s *sieve) add(c *Chunk, p *virtuallog.Parcel, to batch.Position) {
	start, first, end := p.Start.Position, c.Next(), min(p.End.Position, to)
	if first >= end {
		return
	}
	pieces, spans, spanStart := len(c.Pieces), p.Spans, start
	s.runs = p.Select(s.runs[:0], s.filter)
	for _, run := range s.runs {
		runStart := start + batch.Position(run.First)
		runEnd := runStart + batch.Position(run.Count)
		from, to := max(runStart, first), min(runEnd, end)
		if from >= to {
			continue
		} else if uint64(to-from) >= s.left {
			to = from + batch.Position(s.left)
			end = to
		}
		_, entries := p.Entries[run.From:run.To].Cut(int(from - runStart))
		if to < runEnd {
			entries, _ = entries.Cut(int(to - from))
		}
		c.addTags(p.Tags.Slice(int(from-start), int(to-start)), int(to-from))
		c.Pieces, c.Count, c.Bytes, s.left = append(c.Pieces, entries), c.Count+int(to-from), c.Bytes+len(entries), s.left-uint64(to-from)
		for at := from; at < to; at++ {
			for at >= spanStart+batch.Position(spans[0].Count) {
				spanStart, spans = spanStart+batch.Position(spans[0].Count), spans[1:]
			}
			c.describe(at, &spans[0])
		}
	}
	if len(c.Pieces) > pieces && p.Buffer != nil {
		c.Refs = append(c.Refs, p.Buffer)
	}
	c.Skipped, c.scanned = uint64(end-c.Position)-uint64(c.Count), c.scanned+p.StoredBytes()
}

// describe adds an entry's position, and its span. Unlike [batch.Spans.Add], it cannot assume that atomic batches of one size are in step.
func (c *Chunk) describe(at batch.Position, of *batch.Span) {
	c.Positions = append(c.Positions, at)
	span := batch.Span{Count: 1, Time: of.Time, Attributes: of.Attributes}
	span.BatchStart, _ = of.Batch(at)
	if n := len(c.Spans); n > 0 {
		last := &c.Spans[n-1]
		moved := last.Attributes
		if moved.BatchStart, _ = last.Batch(at); last.Time == span.Time && moved == span.Attributes {
			last.Count++
			return
		}
	}
	c.Spans = append(c.Spans, span)
}

// addTags is given the tags of so many entries, before those are counted.
func (c *Chunk) addTags(tags batch.Tags, count int) {
	if tags = tags.OrNone(); len(tags) > 0 {
		c.Tags = append(append(c.Tags, make([]byte, batch.TagSize*c.Count-len(c.Tags))...), tags...)
	} else if len(c.Tags) > 0 {
		c.Tags = append(c.Tags, make([]byte, batch.TagSize*count)...)
	}
}

// PositionOf returns the position of the chunk's entry with that index.
func (c *Chunk) PositionOf(i int) batch.Position {
	if len(c.Positions) > 0 {
		return c.Positions[i]
	}
	return c.Position + batch.Position(i)
}

// Next is the position at which the following chunk begins, unless the read is a share.
func (c *Chunk) Next() batch.Position {
	return c.Position + batch.Position(c.Count) + batch.Position(c.Skipped)
}

// hasRoomFor reports whether the chunk may go on with a parcel. The first tag gives every entry before it one too.
func (c *Chunk) hasRoomFor(p *virtuallog.Parcel) bool {
	size := c.PlainBytes() + len(c.Spans)*spanBytes + len(c.Positions)*binary.MaxVarintLen64
	if len(c.Tags)+len(p.Tags) > 0 {
		size += c.Count * batch.TagSize
	}
	return size < chunkBytes
}
