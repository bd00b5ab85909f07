package batch

import (
	"errors"
	"hash/crc32"
	"iter"
	"sort"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/switchyard-log/switchyard/loglet"
)

// HeaderSize is how much of a batch [Header] needs.
const HeaderSize = headerSize

// Header returns the header with which raw begins, if it looks like one. Nothing
// has been checked, so the caller must vouch for the bytes or take them as a hint.
func Header(raw []byte) (header Batch, ok bool) {
	if len(raw) < headerSize || !Batch(raw).known() {
		return nil, false
	}
	return Batch(raw[:headerSize]), true
}

// A Section is a run of a batch's bytes that can be parsed without the rest. It
// begins and ends with an entry, and may have the heads of records in between.
type Section struct {
	// First is the position of its first entry.
	First Position
	// From and To are places in the batch.
	From, To int
	// Rest is how many bytes of its record's entries lie at From and after.
	Rest int
	// Attributes are those of that record, whose head may lie before the section.
	Attributes
}

// whole returns the section that is all of a batch's records.
func whole(b Batch) Section {
	if b.Kind() != Records || b.InColumns() {
		return Section{}
	}
	return Section{First: b.Start().Position, From: len(b) - len(b.Body()), To: len(b)}
}

// Sections divides a batch's entries into sections. Only one with a single entry is
// larger than size, and any two neighbours together are. A batch in columns has none: see [Referral].
func Sections(b Batch, size int) iter.Seq[Section] {
	return func(yield func(Section) bool) {
		var section Section // It ends at zero until it has an entry.
		all, wanted := whole(b), true
		all.walk(b[all.From:all.To], func(entry Section) bool {
			if section.To > 0 && entry.To-section.From <= size {
				section.To = entry.To
			} else {
				wanted = section.To == 0 || yield(section)
				section = entry
			}
			return wanted
		})
		if wanted && section.To > 0 {
			yield(section)
		}
	}
}

// walk visits each entry as a section of its own, given the bytes of s. It stops at anything malformed.
func (s Section) walk(data []byte, visit func(entry Section) bool) {
	var r Record
	for len(data) > 0 {
		if s.Rest == 0 {
			size, rest, err := r.ParseHead(data)
			if err != nil {
				return
			}
			s.From, s.Rest, data = s.From+len(data)-len(rest), size, rest
			s.Attributes = r.Attributes(s.First)
			continue
		}
		_, n := protowire.ConsumeBytes(data[1:])
		s.To = s.From + 1 + n
		if n < 0 || 1+n > s.Rest || !visit(s) {
			return
		}
		s.First, s.From, s.Rest, data = s.First+1, s.To, s.Rest-1-n, data[1+n:]
	}
}

// An Extract gathers the answer to a query from the sections of one batch.
type Extract struct {
	Query loglet.Query
	// These are the batch's.
	Segment uint64
	Offset  loglet.Offset
	Time    Time

	entries []byte
	spans   Spans
}

// Add takes those of the next section's entries that the query asks for, given the section's bytes.
func (x *Extract) Add(s Section, data []byte) {
	s.walk(data, func(entry Section) bool {
		if entry.First >= Position(x.Query.From) && entry.BatchSize > 0 {
			x.entries = append(x.entries, data[entry.From-s.From:entry.To-s.From]...)
			x.spans = x.spans.Add(entry.First, 1, x.Time, entry.Attributes)
		}
		return entry.First+1 < Position(x.Query.To)
	})
}

// Excerpt returns the entries, followed by their spans. Its Next is left to the store.
func (x *Extract) Excerpt() loglet.Excerpt {
	entries := x.spans.appendTo(x.entries)
	return loglet.Excerpt{Entries: entries, Sum: excerptSum(x.Segment, x.Offset, x.Query.From, entries)}
}

// Find answers a query from consecutive batches that are intact, the first of which is at offset from of their placement.
func Find(from loglet.Offset, batches [][]byte, q loglet.Query) (e loglet.Excerpt) {
	n := sort.Search(len(batches), func(n int) bool {
		header, ok := Header(batches[n])
		return !ok || uint64(header.Start().Position) > q.From
	})
	if n > 0 {
		e = Batch(batches[n-1]).excerpt(q)
	}
	e.Next = from + loglet.Offset(n)
	return e
}

func (b Batch) excerpt(q loglet.Query) loglet.Excerpt {
	if b.InColumns() && Position(q.From) < b.End().Position {
		return Referral(b.Segment(), b.Start().Offset, q)
	}
	all, x := whole(b), Extract{Query: q, Segment: b.Segment(), Offset: b.Start().Offset, Time: b.Time()}
	x.Add(all, b[all.From:all.To])
	return x.Excerpt()
}

// referral stands in the place of an excerpt's entries. No entry or span begins with it.
const referral = "\xff"

// Referral answers a query whose first position is in a batch in columns. It only names that batch, which the reader then
// reads whole. A frame cannot be entered in the middle, and an excerpt has no place for tags. Its Next is left to the store.
func Referral(segment uint64, offset loglet.Offset, q loglet.Query) loglet.Excerpt {
	entries := []byte(referral)
	return loglet.Excerpt{Entries: entries, Sum: excerptSum(segment, offset, q.From, entries)}
}

// excerptSum stands in for the batch's checksum, which only the whole batch can be
// checked against. Like that one, it ties the bytes to where they belong.
func excerptSum(segment uint64, offset loglet.Offset, first uint64, entries []byte) uint32 {
	place := le.AppendUint64(le.AppendUint64(le.AppendUint64(make([]byte, 0, 24), segment), uint64(offset)), first)
	return crc32.Update(crc32.Checksum(place, castagnoli), castagnoli, entries)
}

// A Piece is consecutive entries of one batch, and what a reader is told of them. Their tags are 0.
// That of a [Referral] is empty.
type Piece struct {
	Entries Entries
	Count   int
	Spans   Spans
}

// ParseExcerpt returns what an excerpt holds, without checking where it belongs.
func ParseExcerpt(e loglet.Excerpt) (p Piece, ok bool) {
	if string(e.Entries) == referral {
		return Piece{}, true
	}
	p.Entries, p.Count, _ = LeadingEntries(e.Entries)
	p.Spans, ok = parseSpans(e.Entries[len(p.Entries):], p.Count)
	return p, ok && p.Count > 0
}

// CheckExcerpt returns what an excerpt holds, if it is intact and answers that query of that segment.
func CheckExcerpt(e loglet.Excerpt, segment uint64, q loglet.Query) (Piece, error) {
	p, ok := ParseExcerpt(e)
	if !ok || uint64(p.Count) > q.To-q.From || e.Next > q.Length || e.Sum != excerptSum(segment, e.Next-1, q.From, e.Entries) {
		return Piece{}, errors.New("an excerpt of a batch fails its checksum")
	}
	return p, nil
}
