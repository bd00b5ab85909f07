package batch

import (
	"hash/crc32"

	"github.com/cespare/xxhash/v2"
)

// A Digest stands for a record's entries and conditions. A narrow one has 32 bits.
// A wide one has 60, and the bit above those set. It needs cluster version 3.
type Digest uint64

// DigestBits is how many of a digest's bits are in use.
const DigestBits = 61

const wideMark = 1 << (DigestBits - 1)

// Widen makes a wide digest of the low bits of a number.
func Widen(bits uint64) Digest { return Digest(bits%wideMark | wideMark) }

// Wide reports whether the digest is a wide one.
func (d Digest) Wide() bool { return d&wideMark != 0 }

// Sign sets the digest from the entries, the tags and the conditions, and the hash from the entries and the tags.
func (r *Record) Sign() { r.Digest, r.Hash = r.crc(), r.hash() }

// Unchanged reports whether an undecided record still fits the digest that its gateway gave it.
// A record that was never signed has no entries, or comes from a copier through an older build.
func (r *Record) Unchanged() bool { return r.Digest == 0 || r.Digest == r.crc() }

func (r *Record) crc() Digest {
	conditions := le.AppendUint64(make([]byte, 0, 20), r.Fence)
	if r.Each != 0 {
		conditions = le.AppendUint32(conditions, uint32(r.Each))
	}
	if r.Conditional {
		conditions = le.AppendUint64(conditions, uint64(r.ExpectTail))
	}
	crc := ^uint32(0)
	for _, b := range conditions { // Package crc32 would move these few bytes to the heap.
		crc = castagnoli[byte(crc)^b] ^ crc>>8
	}
	if crc = crc32.Update(^crc, castagnoli, r.Entries); len(r.Tags) > 0 {
		crc = crc32.Update(crc, castagnoli, r.Tags)
	}
	return Digest(crc)
}

// hash covers the tags only if there are any, so a record without them has the digest that earlier releases stored.
func (r *Record) hash() uint64 {
	entries := xxhash.Sum64(r.Entries)
	if len(r.Tags) == 0 {
		return entries
	}
	var both [16]byte
	le.PutUint64(both[:], entries)
	le.PutUint64(both[8:], xxhash.Sum64(r.Tags))
	return xxhash.Sum64(both[:])
}

// EntriesHash returns [Record.Hash], and works it out if it is not known.
func (r *Record) EntriesHash() uint64 {
	if r.Hash != 0 {
		return r.Hash
	}
	return r.hash()
}

// StrongDigest is the digest that the sequencer records for a signed record. A CRC alone is the same for all entries of one
// length that end in their own CRC, as a database's often do. Gateways send the CRC, which is all that tables stored by 0.1.0 hold.
func (r *Record) StrongDigest() Digest { return r.Digest ^ Digest(uint32(r.EntriesHash())) }

// FullDigest is [Record.StrongDigest] with the fence's generation too. A record without a fence has none to raise. Its
// generation is only the one in which its writer began, and differs when a program replays its input after a reset.
func (r *Record) FullDigest() Digest {
	if r.Fence == 0 {
		return r.StrongDigest()
	}
	var generations [16]byte
	le.PutUint64(generations[:], r.Generation)
	le.PutUint64(generations[8:], r.GenerationAfter())
	return r.StrongDigest() ^ Digest(uint32(xxhash.Sum64(generations[:])))
}

// WideDigest covers the same as [Record.FullDigest]. It hashes the conditions again, since the CRC has only 32 bits for them.
func (r *Record) WideDigest() Digest {
	var expectTail, generation, generationAfter uint64
	if r.Conditional {
		expectTail = uint64(r.ExpectTail) + 1
	}
	if r.Fence != 0 {
		generation, generationAfter = r.Generation, r.GenerationAfter()
	}
	fields := make([]byte, 0, 7*8)
	for _, v := range [...]uint64{r.EntriesHash(), uint64(r.Digest), uint64(r.Each), expectTail, r.Fence, generation, generationAfter} {
		fields = le.AppendUint64(fields, v)
	}
	return Widen(xxhash.Sum64(fields))
}
