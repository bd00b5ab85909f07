package vouch

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

// A table holds one part's [Extents] as they are saved, so that a count encodes only those that have changed.
// A node with 6,000 open copies counts hundreds of times a second, and few of the copies grow in between.
//
// The encoding is an ordinary CBOR map, whose entries may come in any order. Each record therefore still
// stands alone, and any version reads it. Entries of one size share a run, in which they are replaced in place.
//
//	| 0x1b | ID (8) | 0x19, 0x1a or 0x1b | extent (2, 4 or 8) |
type table struct {
	runs   [3][]byte
	places map[uint64]place
}

// A place is where an entry begins.
type place struct{ run, offset int }

const (
	cborUint16 = 0x19 // The next two codes are for 32 and 64 bits.
	cborUint64 = 0x1b
	cborMap32  = 0xba
	// entryHeader is the size of an entry without its extent.
	entryHeader = 10
)

func newTable(extents Extents) *table {
	t := &table{places: map[uint64]place{}}
	for _, id := range slices.Sorted(maps.Keys(extents)) {
		t.set(id, extents[id])
	}
	return t
}

// change takes the extents that have changed, among which zero means that the file has none any more.
func (t *table) change(changes Extents) *table {
	for _, id := range slices.Sorted(maps.Keys(changes)) { // In order, so that a simulation writes the same bytes each time.
		if extent := changes[id]; extent == 0 {
			t.remove(id)
		} else {
			t.set(id, extent)
		}
	}
	return t
}

func (t *table) set(id, extent uint64) {
	t.remove(id)
	run := 0
	if extent > math.MaxUint32 {
		run = 2
	} else if extent > math.MaxUint16 {
		run = 1
	}
	t.places[id] = place{run, len(t.runs[run])}
	var digits [8]byte
	binary.BigEndian.PutUint64(digits[:], extent)
	b := binary.BigEndian.AppendUint64(append(t.runs[run], cborUint64), id)
	t.runs[run] = append(append(b, cborUint16+byte(run)), digits[8-2<<run:]...)
}

// remove fills the entry's place with the last of its run.
func (t *table) remove(id uint64) {
	p, ok := t.places[id]
	if !ok {
		return
	}
	run := t.runs[p.run]
	last := len(run) - entryHeader - 2<<p.run
	t.places[binary.BigEndian.Uint64(run[last+1:])] = p
	copy(run[p.offset:], run[last:])
	t.runs[p.run] = run[:last]
	delete(t.places, id)
}

// encodeWith returns what [Record.Encode] would if the record, which has no parts, had these.
func (r Record) encodeWith(parts map[string]*table) []byte {
	b := r.Encode()
	b[1]++ // The record is a map of fewer than 24 fields, so its first byte counts them.
	b = appendMapHeader(appendText(b, "Parts"), len(parts))
	for _, name := range slices.Sorted(maps.Keys(parts)) {
		t := parts[name]
		b = slices.Concat(appendMapHeader(appendText(b, name), len(t.places)), t.runs[0], t.runs[1], t.runs[2])
	}
	return b
}

func appendMapHeader(b []byte, entries int) []byte {
	return binary.BigEndian.AppendUint32(append(b, cborMap32), uint32(entries))
}

func appendText(b []byte, text string) []byte {
	encoded, _ := cbor.Marshal(text) // Any string can be encoded.
	return append(b, encoded...)
}
