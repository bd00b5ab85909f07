package batch

import (
	"cmp"
	"encoding/binary"
)

// Attributes are what a reader is told of an entry's append.
type Attributes struct {
	// Fence and Generation are the log's, once the append had landed.
	Fence, Generation uint64
	// The client's atomic batches have BatchSize entries each, and follow one another from BatchStart.
	BatchStart Position
	BatchSize  int
}

// Attributes returns those of the record's entries, the first of which is at a position.
func (r *Record) Attributes(first Position) Attributes {
	if r.Verdict == Import {
		first = r.Imported().BatchStart
	}
	return Attributes{r.Fence, r.Generation, first, cmp.Or(r.Each, r.Count)}
}

// A Span describes consecutive entries that have the same time and attributes. A thousand
// appends of one entry each that committed together take one span, so a reader pays for
// the description once in a batch, and not once for each entry.
type Span struct {
	Count int
	Time  Time
	// BatchStart is that of the span's first entry. It is before the span if a read begins inside an atomic batch.
	Attributes
}

// Spans describe consecutive entries, in order.
type Spans []Span

// Add describes count more entries, the first of which is at a position.
func (s Spans) Add(first Position, count int, time Time, a Attributes) Spans {
	if n := len(s); n > 0 {
		// An atomic batch ends where the next begins, so those of one size stay in step.
		if last := &s[n-1]; last.Time == time && last.BatchSize == a.BatchSize && last.Fence == a.Fence && last.Generation == a.Generation {
			last.Count += count
			return s
		}
	}
	a.BatchStart = first - (first-a.BatchStart)%Position(a.BatchSize)
	return append(s, Span{count, time, a})
}

// spanTag begins each span of an excerpt. No entry begins with it.
const spanTag = 0

func (s Spans) appendTo(b []byte) []byte {
	for _, span := range s {
		b = append(b, spanTag)
		for _, v := range [...]uint64{uint64(span.Count), uint64(span.Time), span.Fence, span.Generation, uint64(span.BatchStart), uint64(span.BatchSize)} {
			b = binary.AppendUvarint(b, v)
		}
	}
	return b
}

// parseSpans undoes appendTo. It fails unless the spans describe exactly so many entries.
func parseSpans(b []byte, entries int) (spans Spans, ok bool) {
	for len(b) > 0 && b[0] == spanTag {
		var v [6]uint64
		b = b[1:]
		for i := range v {
			var n int
			v[i], n = binary.Uvarint(b)
			if n <= 0 {
				return nil, false
			}
			b = b[n:]
		}
		if v[0] > uint64(entries) || v[5] == 0 || v[5] > MaxBody {
			return nil, false
		}
		entries -= int(v[0])
		spans = append(spans, Span{int(v[0]), Time(v[1]), Attributes{v[2], v[3], Position(v[4]), int(v[5])}})
	}
	return spans, len(b) == 0 && entries == 0
}

// Batch returns the bounds of the atomic batch of the span's entry at a position.
func (s *Span) Batch(p Position) (start, end Position) {
	start = p - (p-s.BatchStart)%Position(s.BatchSize)
	return start, start + Position(s.BatchSize)
}
