package batch

import (
	"math"

	"github.com/switchyard-log/switchyard/loglet"
)

// A batch that is lost for good leaves a hole in its segment. A filler takes its offset and its positions, and has no entries.
// Its body has the rest of the boundary that follows it, so the intact batches need no change, and the segment keeps its end.
//
//	| bytes (8) | sum (4) | partial (1) |

const fillerBody = 13

// A Hole is the consecutive batches between two boundaries, all of which are lost.
type Hole struct{ From, To Boundary }

// Fillable reports whether the hole's offsets can take its positions.
func (h Hole) Fillable() bool {
	return h.From.Position <= h.To.Position && uint64(h.To.Position-h.From.Position) <= uint64(h.To.Offset-h.From.Offset)*math.MaxUint32
}

// Filler returns the batch for one of the hole's offsets. Nobody knows how its positions
// were divided, so the first filler takes all that it can. Only one at offset 0 has a description.
func (h Hole) Filler(segment uint64, offset loglet.Offset, description []byte) Batch {
	boundary := func(offset loglet.Offset) Boundary {
		if offset == h.From.Offset {
			return h.From
		}
		at := h.To
		at.Offset, at.Position = offset, min(at.Position, h.From.Position+Position(offset-h.From.Offset)*math.MaxUint32)
		return at
	}
	start, end, partial := boundary(offset), boundary(offset+1), byte(0)
	if end.Partial {
		partial = 1
	}
	if offset > 0 {
		description = nil
	}
	b := append(Batch(le.AppendUint32(le.AppendUint64(begin(description, fillerBody), end.Bytes), end.Sum)), partial)
	return b.finish(Filler, segment, start, end.Time.UTC(), int(end.Position-start.Position))
}

// Follows reports whether b may come next after another batch. A restore may find an old copy
// beside one with fillers, and the two agree only on the ends of each hole.
func (b Batch) Follows(before Batch) bool {
	return b.Start() == before.End() || b.Kind() == Filler || before.Kind() == Filler
}

// A copy with fillers says so in its description. That changes the size and the checksum of its first
// batch, from which the next one goes on. So the batch keeps the old ones, before the new description.
//
//	| bytes (8) | sum (4) | description |

const relabelSize = 12

// Relabelled returns a segment's first batch with another description, and the same boundaries.
func (b Batch) Relabelled(description []byte) Batch {
	end := b.End()
	label := append(le.AppendUint32(le.AppendUint64(nil, end.Bytes), end.Sum), description...)
	relabelled := append(begin(label, len(b.Body())), b.Body()...)
	relabelled[4] = b[4]
	return relabelled.finish(b.Kind()|relabelledBit, b.Segment(), b.Start(), b.Time().UTC(), int(end.Position-b.Start().Position))
}

func (b Batch) descriptionStart() int {
	if b[5]&relabelledBit != 0 {
		return headerSize + relabelSize
	}
	return headerSize
}
