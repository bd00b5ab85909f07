package batch

import (
	"errors"
	"fmt"
	"iter"

	"github.com/switchyard-log/switchyard/internal/transport/compression"
)

// In format 3 the body of a batch of records is each record's head, followed by its entries. Format 4 is for
// a batch that has tags or is compressed. It needs cluster version 5, and its body is in columns:
//
//	| size of heads (4) | size of tags (4) | plain size of entries (4) | codec (1) | zero (3) | heads | tags | entries |
//
// The tags are eight bytes for each entry of each record whose head says that it has tags. The entries are those of
// all the records, either as they are or as one zstd frame. So whoever needs only heads or tags decompresses nothing.
// The checksum and a boundary's Bytes cover what is stored, and every limit applies to the plain size.

const (
	directorySize = 16

	codecPlain, codecZstd = 0, 1
)

// A columnar is the parts of a body in format 4.
type columnar struct {
	heads  Heads
	tags   Tags
	stored []byte // the entries, in the codec
	plain  int
	codec  byte
}

// InColumns reports whether the batch has format 4, and so may have tags or be compressed. Its header is enough to tell.
func (b Batch) InColumns() bool { return b[4] == columnFormat }

func appendDirectory(b Batch, heads, tags, plain int, codec byte) Batch {
	return append(le.AppendUint32(le.AppendUint32(le.AppendUint32(b, uint32(heads)), uint32(tags)), uint32(plain)), codec, 0, 0, 0)
}

func (b Batch) columnar() columnar {
	body := b.Body()
	tags := directorySize + int(le.Uint32(body))
	entries := tags + int(le.Uint32(body[4:]))
	return columnar{Heads(body[directorySize:tags:tags]), body[tags:entries:entries], body[entries:], int(le.Uint32(body[8:])), body[12]}
}

// checkColumns fails unless the directory, the heads and the header agree. [Batch.Open] checks the entries.
func (b Batch) checkColumns() error {
	body := b.Body()
	if len(body) < directorySize || uint64(le.Uint32(body))+uint64(le.Uint32(body[4:])) > uint64(len(body)-directorySize) {
		return errors.New("a batch is shorter than its columns")
	}
	if codec := le.Uint32(body[12:]); codec > codecZstd {
		return fmt.Errorf("a batch has codec %d, which this version does not know", codec)
	}
	var (
		c                  = b.columnar()
		r                  Record
		count, tags, plain int
	)
	for heads := []byte(c.heads); len(heads) > 0; {
		size, tagged, rest, err := r.parseHead(heads)
		if err != nil {
			return err
		}
		if heads, count, plain = rest, count+r.Count, plain+size; tagged {
			tags += TagSize * r.Count
		}
	}
	if count != b.count() || tags != len(c.tags) || plain != c.plain || c.codec == codecPlain && plain != len(c.stored) || b.PlainSize()-b.bodyStart() > MaxBody {
		return errors.New("a batch's columns do not match its heads")
	}
	return nil
}

// records yields the records with their tags, and the size of the entries that each one has.
func (c columnar) records() iter.Seq2[*Record, int] {
	return func(yield func(*Record, int) bool) {
		var r Record
		for heads, tags := []byte(c.heads), c.tags; len(heads) > 0; {
			size, tagged, rest, err := r.parseHead(heads)
			if err != nil {
				panic(err) // The batch has passed checkColumns.
			}
			if heads = rest; tagged {
				r.Tags, tags = tags.Slice(0, r.Count), tags[TagSize*r.Count:]
			}
			if !yield(&r, size) {
				return
			}
		}
	}
}

// PlainSize is the size that the batch would have if it were not compressed.
func (b Batch) PlainSize() int {
	if !b.InColumns() {
		return len(b)
	}
	c := b.columnar()
	return len(b) - len(c.stored) + c.plain
}

// A Frame is consecutive entries, compressed.
type Frame struct {
	Data []byte
	// Count is how many entries it has, and Plain their size as [Entries].
	Count, Plain int
}

// Frame returns all the batch's entries if they are compressed. It shares the batch's memory.
func (b Batch) Frame() (f Frame, compressed bool) {
	if !b.InColumns() {
		return Frame{}, false
	}
	c := b.columnar()
	if c.codec != codecZstd {
		return Frame{}, false
	}
	return Frame{c.stored, b.count(), c.plain}, true
}

// Room is the capacity that [Frame.Expand] needs.
func (f Frame) Room() int { return f.Plain + compression.Slack }

// Expand decompresses the entries into some room, and fails if they are not what the frame is said to have. It belongs off the loop.
func (f Frame) Expand(room []byte) (Entries, error) {
	plain := room[:f.Plain]
	if err := compression.Expand(plain, f.Data); err != nil {
		return nil, err
	}
	return plain, Entries(plain).check(f.Count)
}

// check fails unless e is exactly so many entries.
func (e Entries) check(count int) error {
	if leading, n, _ := LeadingEntries(e); len(leading) != len(e) || n != count {
		return ErrMalformed
	}
	return nil
}

// Open returns the batch's records with their entries and tags, which are yielded in one reused value. A checkpoint has none.
// It is the only way to a record's entries. It may decompress, so whoever needs no entries takes [Batch.Heads] or [Batch.Tags].
func (b Batch) Open() (iter.Seq[*Record], error) {
	if !b.InColumns() {
		return b.rows(), nil
	}
	c := b.columnar()
	entries := Entries(c.stored)
	if f, compressed := b.Frame(); compressed {
		var err error
		if entries, err = f.Expand(make([]byte, f.Room())); err != nil {
			return nil, err
		}
	}
	records := func(yield func(*Record) bool) {
		rest := entries
		for r, size := range c.records() {
			if r.Entries, rest = rest[:size:size], rest[size:]; !yield(r) {
				return
			}
		}
	}
	for r := range records {
		if err := r.Entries.check(r.Count); err != nil {
			return nil, err
		}
	}
	return records, nil
}
