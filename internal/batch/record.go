package batch

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// A WriterID stands for a writer's name.
type WriterID [16]byte

// NameWriter derives an identity from a writer's name and from who uses it, so
// that nobody can spend another's tokens.
func NameWriter(principal, name string) WriterID {
	sum := sha256.Sum256(append(protowire.AppendString(nil, principal), name...))
	return WriterID(sum[:16])
}

// A Verdict is what became of a token.
type Verdict uint8

// The verdicts that a record can carry. Each uses up the token.
const (
	Landed Verdict = iota
	WrongTail
	Fenced
)

// A Record is one atomic append: as a gateway submits it, and with its verdict
// as a batch holds it. One whose condition failed has lost its entries.
type Record struct {
	Writer   WriterID
	Sequence uint64
	// Birth is a tail that the writer saw before it first wrote, if it is Born.
	Birth Position
	Born  bool
	// Settled is the lowest sequence number that the writer may still retry.
	Settled uint64

	// ExpectTail must be the tail, if the record is Conditional.
	ExpectTail  Position
	Conditional bool
	Fence       uint64

	// Digest tells a retry from another append that reuses its token.
	Digest  uint32
	Verdict Verdict
	Count   int
	Entries Entries
}

const (
	flagBorn = 1 << iota
	flagConditional
	verdictShift = iota

	fixedHead = 16 + 4 + 1
	maxHead   = fixedHead + 7*binary.MaxVarintLen64
)

// Sign sets the digest from the entries and the conditions.
func (r *Record) Sign() {
	conditions := le.AppendUint64(make([]byte, 0, 16), r.Fence)
	if r.Conditional {
		conditions = le.AppendUint64(conditions, uint64(r.ExpectTail))
	}
	r.Digest = crc32.Update(crc32.Checksum(conditions, castagnoli), castagnoli, r.Entries)
}

// MaxSize bounds the record's encoding.
func (r *Record) MaxSize() int { return maxHead + len(r.Entries) }

// AppendHead encodes all of the record but its entries:
//
//	| writer (16) | digest (4) | flags (1) | varints: sequence, birth, settled, expected tail, fence, count, size |
func (r *Record) AppendHead(b []byte) []byte {
	flags := byte(r.Verdict) << verdictShift
	if r.Born {
		flags |= flagBorn
	}
	if r.Conditional {
		flags |= flagConditional
	}
	b = append(le.AppendUint32(append(b, r.Writer[:]...), r.Digest), flags)
	for _, v := range [...]uint64{
		r.Sequence, uint64(r.Birth), r.Settled, uint64(r.ExpectTail), r.Fence, uint64(r.Count), uint64(len(r.Entries)),
	} {
		b = binary.AppendUvarint(b, v)
	}
	return b
}

// ErrMalformed means that bytes which passed their checksum are not records.
var ErrMalformed = errors.New("malformed record")

// ParseHead undoes [Record.AppendHead]. It returns the size of the entries and the bytes after the head.
func (r *Record) ParseHead(b []byte) (size int, rest []byte, err error) {
	if len(b) < fixedHead {
		return 0, nil, ErrMalformed
	}
	flags, rest := b[20], b[fixedHead:]
	var v [7]uint64
	for i := range v {
		var n int
		if v[i], n = binary.Uvarint(rest); n <= 0 {
			return 0, nil, ErrMalformed
		}
		rest = rest[n:]
	}
	if v[5] > v[6] || v[6] > MaxBody-maxHead || Verdict(flags>>verdictShift) > Fenced {
		return 0, nil, ErrMalformed
	}
	*r = Record{
		Writer: WriterID(b), Digest: le.Uint32(b[16:]), Verdict: Verdict(flags >> verdictShift),
		Born: flags&flagBorn != 0, Conditional: flags&flagConditional != 0,
		Sequence: v[0], Birth: Position(v[1]), Settled: v[2], ExpectTail: Position(v[3]), Fence: v[4], Count: int(v[5]),
	}
	return int(v[6]), rest, nil
}

// Records yields the batch's records, in one reused value. A checkpoint has none.
func (b Batch) Records() iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		var r Record
		for body := b.Body(); b.Kind() == Records && len(body) > 0; {
			size, rest, err := r.ParseHead(body)
			if err != nil || size > len(rest) {
				panic(ErrMalformed) // Only Encode makes a batch that passes Check.
			}
			r.Entries, body = rest[:size:size], rest[size:]
			if !yield(&r) {
				return
			}
		}
	}
}

// Entries is consecutive entries, encoded as field 1 of a protocol buffer. The API's
// messages keep their entries in that field, so these pass through as they are.
type Entries []byte

const entryTag = 1<<3 | byte(protowire.BytesType)

// PackEntries encodes entries.
func PackEntries(entries [][]byte) Entries { return Entries(nil).Append(entries...) }

// Append returns e with more entries, and leaves the memory of e alone.
func (e Entries) Append(entries ...[]byte) Entries {
	size := 0
	for _, entry := range entries {
		size += 1 + protowire.SizeBytes(len(entry))
	}
	e = slices.Grow(slices.Clip(e), size)
	for _, entry := range entries {
		e = protowire.AppendBytes(append(e, entryTag), entry)
	}
	return e
}

// LeadingEntries returns as much of the start of a message as is entries in the
// shortest encoding, and how many entries and bytes of entries that is.
func LeadingEntries(message []byte) (leading Entries, count, size int) {
	rest := message
	for len(rest) > 0 && rest[0] == entryTag {
		entry, n := protowire.ConsumeBytes(rest[1:])
		if n != protowire.SizeBytes(len(entry)) {
			break
		}
		rest, count, size = rest[1+n:], count+1, size+len(entry)
	}
	return message[:len(message)-len(rest)], count, size
}

// Cut splits e after n entries.
func (e Entries) Cut(n int) (before, after Entries) {
	after = e
	for ; n > 0 && len(after) > 0; n-- {
		_, size := protowire.ConsumeBytes(after[1:])
		after = after[1+size:]
	}
	return e[:len(e)-len(after)], after
}

// All yields the entries, which share the memory of e.
func (e Entries) All() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := e; len(rest) > 0; {
			entry, size := protowire.ConsumeBytes(rest[1:])
			if size < 0 {
				panic(ErrMalformed)
			}
			if rest = rest[1+size:]; !yield(entry) {
				return
			}
		}
	}
}
