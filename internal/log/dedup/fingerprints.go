package dedup

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// Suppose that a request with an idempotency key lies in a paused node for an hour, and its retry landed long ago. It
// has no epoch, so nothing in it tells it from a new one. The table therefore keeps a fingerprint of each named writer
// that it has forgotten, and a name without an epoch is new only if it has none there. With it goes the writer's next
// sequence number, since a client that renews its epoch cannot know of a token that its earlier run has sent late.
//
// Nothing bounded can do that for ever. A principal's fingerprints are given up when they are too many, and everyone's
// when the log loses batches. From then on any name may be an old one, and so must come with an epoch.
//
// After such a lapse the table keeps fingerprints again. They are complete for a writer that knows
// that it began later, which may ask for them alone with [api.AskSinceLapse].

const (
	// maxFingerprints bounds one principal's, and maxFingerprintBytes those of all. That is room for two such principals.
	maxFingerprints     = 1_000_000
	maxFingerprintBytes = 52 << 20

	// These are about the sizes in memory.
	fingerprintBytes = 26
	principalBytes   = 256
)

// fingerprints are those of a table. The zero value has none.
type fingerprints struct {
	// of has nil for a principal whose fingerprints have been given up.
	of    map[batch.PrincipalID]*fingerprintSet
	bytes int
	// lost is set by a lapse. The sets then have only the names that were forgotten afterwards.
	lost bool
}

type fingerprintSet struct {
	next    map[uint64]uint64 // each writer's sequence number
	inOrder []uint64          // so that equal tables give equal checkpoints
}

// fingerprint is 64 bits of the name's SHA-256, so no fresh name is refused by chance.
func fingerprint(id batch.WriterID) uint64 {
	return binary.LittleEndian.Uint64(id[8:]) ^ uint64(binary.LittleEndian.Uint32(id[4:]))<<32
}

// mayHave is true of every name that has been added.
func (f *fingerprints) mayHave(id batch.WriterID) bool {
	return f.givenUp(id.Principal()) || f.next(id) > 0
}

// givenUp reports whether any of a principal's forgotten names may have no fingerprint.
func (f *fingerprints) givenUp(principal batch.PrincipalID) bool {
	return f.lost || f.overflowed(principal)
}

// overflowed reports whether a principal has had too many since the last lapse.
func (f *fingerprints) overflowed(principal batch.PrincipalID) bool {
	set, known := f.of[principal]
	return known && set == nil
}

// next is the sequence number that a name had reached when it was last added, or zero if that is not known.
func (f *fingerprints) next(id batch.WriterID) uint64 {
	if set := f.of[id.Principal()]; set != nil {
		return set.next[fingerprint(id)]
	}
	return 0
}

func (f *fingerprints) add(id batch.WriterID, next uint64, mostBytes int) {
	if f.overflowed(id.Principal()) {
		return
	}
	if set := f.put(id.Principal(), fingerprint(id), next); len(set.inOrder) > maxFingerprints {
		f.giveUp(id.Principal())
	}
	for f.bytes > mostBytes { // The largest goes, so a principal within an equal share loses nothing.
		f.giveUp(slices.MaxFunc(f.principals(), func(a, b batch.PrincipalID) int { return f.of[a].len() - f.of[b].len() }))
	}
}

func (f *fingerprints) put(principal batch.PrincipalID, value, next uint64) *fingerprintSet {
	set := f.of[principal]
	if set == nil {
		set = &fingerprintSet{next: map[uint64]uint64{}}
		f.replace(principal, set)
		f.bytes += principalBytes
	}
	if _, has := set.next[value]; !has {
		set.inOrder = append(set.inOrder, value)
		f.bytes += fingerprintBytes
	}
	set.next[value] = next
	return set
}

func (f *fingerprints) giveUp(principal batch.PrincipalID) {
	if set := f.of[principal]; set != nil {
		f.bytes -= principalBytes + set.len()*fingerprintBytes
	}
	f.replace(principal, nil)
}

func (f *fingerprints) replace(principal batch.PrincipalID, set *fingerprintSet) {
	if f.of == nil {
		f.of = map[batch.PrincipalID]*fingerprintSet{}
	}
	f.of[principal] = set
}

func (s *fingerprintSet) len() int {
	if s == nil {
		return 0
	}
	return len(s.inOrder)
}

func (f *fingerprints) principals() []batch.PrincipalID {
	return slices.SortedFunc(maps.Keys(f.of), func(a, b batch.PrincipalID) int { return bytes.Compare(a[:], b[:]) })
}

// appendTo adds the last part of a checkpoint, which is empty until a name has been forgotten:
//
//	fingerprints: zero after a lapse; then, unless there are none, the count of principals, and each principal
//	principal:    id (4 bytes), count or zero if they were given up, then each fingerprint (8 bytes) and its sequence number
func (f *fingerprints) appendTo(b []byte) []byte {
	if f.lost {
		b = append(b, 0)
	}
	if len(f.of) == 0 {
		return b
	}
	b = binary.AppendUvarint(b, uint64(len(f.of)))
	for _, principal := range f.principals() {
		set := f.of[principal]
		b = binary.AppendUvarint(append(b, principal[:]...), uint64(set.len()))
		for i := range set.len() {
			b = binary.AppendUvarint(binary.LittleEndian.AppendUint64(b, set.inOrder[i]), set.next[set.inOrder[i]])
		}
	}
	return b
}

func (f *fingerprints) decode(d *decoder) {
	if d.rest, f.lost = bytes.CutPrefix(d.rest, []byte{0}); len(d.rest) == 0 {
		return
	}
	for principals := d.count(); principals > 0 && !d.failed; principals-- {
		principal, n := batch.PrincipalID(d.bytes(len(batch.PrincipalID{}))), d.count()
		for f.giveUp(principal); n > 0 && !d.failed; n-- {
			f.put(principal, binary.LittleEndian.Uint64(d.bytes(8)), d.number())
		}
	}
}
