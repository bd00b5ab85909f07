package batch

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/internal/transport/compression"
)

// Encode makes the batch of records that follows a boundary.
func Encode(segment uint64, at Boundary, now time.Time, records []Record) Batch {
	return EncodePooled(segment, at, now, nil, records).Batch
}

// EncodePooled is [Encode] into pooled buffers, with a description if the batch is its segment's first.
func EncodePooled(segment uint64, at Boundary, now time.Time, description []byte, records []Record) Pooled {
	return Prepare(description, records).Place(segment, at, now)
}

// An Unplaced batch lacks only its header, which depends on the size and the checksum of the batch before it.
// It has its own copy of all that it was made from.
type Unplaced struct {
	pooled Pooled
	count  int
}

// Prepare encodes records. The batch has format 4 if any of them has tags, and otherwise format 3.
func Prepare(description []byte, records []Record) Unplaced {
	heads, size := buffer.Get(maxHead*len(records)), headerSize+len(description)+directorySize
	var count, tags, plain int
	for i := range records {
		r := &records[i]
		size, count, tags, plain = size+r.MaxSize(), count+r.Count, tags+len(r.Tags), plain+len(r.Entries)
	}
	holder := buffer.Get(size)
	b := beginIn(holder.B, description)
	heads.B = heads.B[:0]
	for i := range records {
		start := len(heads.B)
		if heads.B = records[i].AppendHead(heads.B); tags == 0 {
			b = append(append(b, heads.B[start:]...), records[i].Entries...)
		}
	}
	if tags > 0 {
		b[4] = columnFormat
		b = append(appendDirectory(b, len(heads.B), tags, plain, codecPlain), heads.B...)
		for i := range records {
			b = append(b, records[i].Tags...)
		}
		for i := range records {
			b = append(b, records[i].Entries...)
		}
	}
	b[5], holder.B = byte(Records), b
	return Unplaced{Pooled{Batch: b, Heads: heads.B, Holder: holder, headsHolder: heads}, count}
}

// PrepareCheckpoint encodes a part of a checkpoint, or its last. Only a segment's first batch has a description.
func PrepareCheckpoint(description, part []byte, last bool) Unplaced {
	b := append(begin(description, len(part)), part...)
	if b[5] = byte(CheckpointPart); last {
		b[5] = byte(CheckpointEnd)
	}
	return Unplaced{pooled: Pooled{Batch: b}}
}

// HasEntries reports whether the batch will take any positions.
func (u Unplaced) HasEntries() bool { return u.count > 0 }

// Size is the size that the batch will have.
func (u Unplaced) Size() int { return len(u.pooled.Batch) }

// Place writes the header, for the batch to follow a boundary. The result takes the place of u.
func (u Unplaced) Place(segment uint64, at Boundary, now time.Time) Pooled {
	u.pooled.Batch.finish(u.pooled.Batch.Kind(), segment, at, now, u.count)
	return u.pooled
}

// Compress returns the batch with its entries compressed, or as it is unless that saves an eighth of it.
// The result takes the place of u, which must have entries, and not be compressed already. It belongs off the loop.
func (u Unplaced) Compress() Unplaced {
	old, c := u.pooled.Batch, columnar{heads: u.pooled.Heads}
	if old.InColumns() {
		c = old.columnar()
	} else {
		gathered := buffer.Get(len(old))
		defer gathered.Release()
		c.stored = gathered.B[:0]
		for r := range old.rows() {
			c.stored = append(c.stored, r.Entries...)
		}
	}
	frame := buffer.Get(compression.Bound(len(c.stored)))
	defer frame.Release()
	frame.B = compression.Append(frame.B[:0], c.stored)
	size := old.bodyStart() + directorySize + len(c.heads) + len(c.tags) + len(frame.B)
	if size > len(old)-len(old)/8 || !expands(frame.B, len(c.stored)) {
		return u
	}
	// Rings and caches count a batch by its size, so it must not keep a buffer of its plain size.
	holder := buffer.Get(size)
	b := beginIn(holder.B, old.Description())
	b[4], b[5] = columnFormat, byte(Records)
	b = append(append(append(appendDirectory(b, len(c.heads), len(c.tags), len(c.stored), codecZstd), c.heads...), c.tags...), frame.B...)
	u.pooled.Holder.Release()
	u.pooled.Batch, u.pooled.Holder = b, holder
	return u
}

// expands tries a new frame, whose checksum is that of the entries. Every copy will have
// only that frame, so a fault of the compressor would otherwise lose entries that were acknowledged.
func expands(frame []byte, plain int) bool {
	scratch := buffer.Get(plain + compression.Slack)
	defer scratch.Release()
	return compression.Expand(scratch.B[:plain], frame) == nil
}
