package batch

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// A WriterID stands for a writer's name. It begins with its [PrincipalID].
type WriterID [16]byte

// A PrincipalID stands for whoever uses a writer. Two principals that share one share a quota, and nothing else.
type PrincipalID [4]byte

// NameWriter derives an identity from a writer's name and from who uses it, so
// that nobody can spend another's tokens.
func NameWriter(principal, name string) WriterID {
	owner := protowire.AppendString(nil, principal)
	prefix, sum := sha256.Sum256(owner), sha256.Sum256(append(owner, name...))
	copy(sum[:len(PrincipalID{})], prefix[:])
	return WriterID(sum[:16])
}

// Principal says whose writer it is.
func (id WriterID) Principal() PrincipalID { return PrincipalID(id[:]) }

// A Verdict is what became of a token.
type Verdict uint8

// The verdicts that a record can carry. Each uses up the token.
const (
	Landed Verdict = iota
	WrongTail
	Fenced
	Forbidden
	// Tick marks a record that is no append, but the sequencer's word on the time. Package writers reads it.
	Tick
	// These mark the records of a copier, which have no token. They need cluster version 2. See import.go.
	Import
	ImportGap
	SourceReport
	Promotion
)

// FromNonAdmin takes the place of the verdict in an undecided append whose caller is no admin of the
// log. It becomes the verdict if the log is only for its admins.
const FromNonAdmin = Forbidden

// A Record is one atomic append: as a gateway submits it, and with its verdict
// as a batch holds it. One whose condition failed has lost its entries.
type Record struct {
	Writer   WriterID
	Sequence uint64
	// Epoch is an age of the log that the writer saw before it first sent this record, if HasEpoch is set.
	Epoch    uint64
	HasEpoch bool
	// Named is set if the writer may come back after a restart, and send settled appends again.
	Named bool
	// Settled is the lowest sequence number whose answer the writer lacks.
	Settled uint64
	// The record is stopped if one of the writer's from PipelineStart on has failed its condition.
	PipelineStart uint64

	// ExpectTail must be the tail, if the record is Conditional.
	ExpectTail  Position
	Conditional bool
	// Fence must not be below the log's, nor above it if MayNotRaise is set.
	Fence       uint64
	MayNotRaise bool
	// Generation must be that of the log's fence, if the record HasGeneration.
	// One that EndsGeneration begins the next, with its own fence, however low.
	// A record that has been decided has the log's generation, whether or not it asked for one.
	Generation                    uint64
	HasGeneration, EndsGeneration bool

	// Digest tells a retry from another append that reuses its token.
	Digest Digest
	// Hash is that of the entries and tags, or zero if it is not known. It saves a sequencer from reading them, and is not stored.
	Hash    uint64
	Verdict Verdict
	Count   int
	// Each is set if a client has joined several atomic batches, of so many entries each, under one token.
	Each int
	// Divisible is set if that client could still send them apart.
	Divisible bool
	Entries   Entries
	// Tags has one for each entry, or none if all are 0. They need cluster version 5.
	Tags Tags
}

// Independent may be added to the PipelineStart of a record that is in no pipeline. That puts it above every sequence
// number, so nothing stops the record, and the rest of it says where the writer's run began.
const Independent = 1 << 63

const (
	fixedHead = 16 + 4 + 1 + 1
	// The count, size and each take far fewer bytes than this allows them, which leaves room for the rest of a wide digest.
	maxHead = fixedHead + 10*binary.MaxVarintLen64

	wideFlag = 1 << 6
	// taggedBit is set in the verdict of a record that has tags, which only format 4 can hold. The bit below it is reserved.
	taggedBit = 1 << 7
)

// flags has the record's booleans as bits. [Record.setFlags] undoes it.
func (r *Record) flags() (flags byte) {
	for bit, set := range [...]bool{r.HasEpoch, r.Named, r.Conditional, r.MayNotRaise, r.HasGeneration, r.EndsGeneration, r.Digest.Wide(), r.Divisible} {
		if set {
			flags |= 1 << bit
		}
	}
	return flags
}

func (r *Record) setFlags(flags byte) {
	r.HasEpoch, r.Named, r.Conditional = flags&1 != 0, flags&2 != 0, flags&4 != 0
	r.Divisible = flags&128 != 0
	r.MayNotRaise, r.HasGeneration, r.EndsGeneration = flags&8 != 0, flags&16 != 0, flags&32 != 0
}

// BareReset reports whether a record is a reset that has no token, since its generation makes a
// repeat harmless. Every writer is named or has an epoch. It needs cluster version 5.
func (r *Record) BareReset() bool { return r.EndsGeneration && !r.HasEpoch && !r.Named }

// GenerationAfter is the log's generation once a record has landed.
func (r *Record) GenerationAfter() uint64 {
	if r.EndsGeneration {
		return r.Generation + 1
	}
	return r.Generation
}

// MaxSize bounds the record's encoding.
func (r *Record) MaxSize() int { return maxHead + r.Payload() }

// Payload is the size of the entries and the tags, which is what a quota counts.
func (r *Record) Payload() int { return len(r.Entries) + len(r.Tags) }

// AppendHead encodes all of the record but its entries and tags:
//
//	| writer (16) | digest (4) | verdict (1) | flags (1) | rest of a wide digest (4) | varints |
//	varints: sequence, epoch, settled, pipeline start, expected tail, fence, generation, count, size, each
func (r *Record) AppendHead(b []byte) []byte {
	verdict := byte(r.Verdict)
	if len(r.Tags) > 0 {
		verdict |= taggedBit
	}
	b = append(le.AppendUint32(append(b, r.Writer[:]...), uint32(r.Digest)), verdict, r.flags())
	if r.Digest.Wide() {
		b = le.AppendUint32(b, uint32(r.Digest>>32))
	}
	for _, v := range [...]uint64{
		r.Sequence, r.Epoch, r.Settled, r.PipelineStart, uint64(r.ExpectTail), r.Fence, r.Generation,
		uint64(r.Count), uint64(len(r.Entries)), uint64(r.Each),
	} {
		b = binary.AppendUvarint(b, v)
	}
	return b
}

// ErrMalformed means that bytes which passed their checksum are not records.
var ErrMalformed = errors.New("malformed record")

// ParseHead undoes [Record.AppendHead]. It returns the size of the entries and the bytes after the head.
// It is for encodings that have no place for tags, and so refuses the head of a record that has any.
func (r *Record) ParseHead(b []byte) (size int, rest []byte, err error) {
	size, tagged, rest, err := r.parseHead(b)
	if tagged {
		return 0, nil, ErrMalformed
	}
	return size, rest, err
}

func (r *Record) parseHead(b []byte) (size int, tagged bool, rest []byte, err error) {
	if len(b) < fixedHead {
		return 0, false, nil, ErrMalformed
	}
	verdict, flags, rest := Verdict(b[20]&^taggedBit), b[21], b[fixedHead:]
	digest := Digest(le.Uint32(b[16:]))
	if flags&wideFlag != 0 {
		if len(rest) < 4 {
			return 0, false, nil, ErrMalformed
		}
		digest, rest = Widen(uint64(digest)|uint64(le.Uint32(rest))<<32), rest[4:]
	}
	var v [10]uint64
	for i := range v {
		var n int
		if len(rest) > 0 && rest[0] < 0x80 { // as most are
			v[i], n = uint64(rest[0]), 1
		} else if v[i], n = binary.Uvarint(rest); n <= 0 {
			return 0, false, nil, ErrMalformed
		}
		rest = rest[n:]
	}
	if v[7] > v[8] || v[8] > MaxBody-maxHead || v[9] > MaxBody || verdict > Promotion {
		return 0, false, nil, ErrMalformed
	}
	// To build a whole Record and copy it would take as long as all the rest.
	r.Writer, r.Digest, r.Hash, r.Verdict, r.Entries, r.Tags = WriterID(b), digest, 0, verdict, nil, nil
	r.Sequence, r.Epoch, r.Settled, r.PipelineStart, r.ExpectTail = v[0], v[1], v[2], v[3], Position(v[4])
	r.Fence, r.Generation, r.Count, r.Each = v[5], v[6], int(v[7]), int(v[9])
	r.setFlags(flags)
	return int(v[8]), b[20]&taggedBit != 0, rest, nil
}

// rows yields the records of a batch in format 3, in one reused value.
func (b Batch) rows() iter.Seq[*Record] {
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
			rest = rest[1+size:]
			if !yield(entry) {
				return
			}
		}
	}
}
