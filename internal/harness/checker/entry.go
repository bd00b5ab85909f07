package checker

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
)

// An entry says which append it came from, so that a reader's record of it is
// one number. The checksum is salted with the log's name.
//
//	| CRC-32C of the rest: 4 | entryID: 8 | filler |

// MinEntryBytes is the size of the smallest entry.
const MinEntryBytes = 12

// An entryID is an append's number plus one, above 16 bits of index in its batch.
type entryID uint64

const (
	noEntry entryID = 0
	garbage entryID = 1 // bytes that nobody sent to this log
)

func entryOf(id AppendID, index uint64) entryID { return entryID(uint64(id+1)<<16 | index) }

func (e entryID) append() AppendID { return AppendID(e>>16) - 1 }
func (e entryID) index() uint64    { return uint64(e & 0xffff) }

func (e entryID) String() string {
	if e == garbage {
		return "garbage"
	}
	return fmt.Sprintf("entry %d of append %d", e.index(), e.append())
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Filler is what entries are padded with. It must not be changed.
var Filler = func() []byte {
	b := make([]byte, 1<<16)
	rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

// Entries returns the count entries of an append, each of size bytes or
// MinEntryBytes. They are the same on every call.
func (l *Log) Entries(id AppendID, count, size int) [][]byte {
	size = max(size, MinEntryBytes)
	entries := make([][]byte, count)
	for i := range entries {
		e := make([]byte, size)
		binary.LittleEndian.PutUint64(e[4:], uint64(entryOf(id, uint64(i))))
		for rest := e[MinEntryBytes:]; len(rest) > 0; {
			rest = rest[copy(rest, Filler[(int(id)*31+i)%(len(Filler)/2):]):]
		}
		binary.LittleEndian.PutUint32(e, crc32.Update(l.salt, castagnoli, e[4:]))
		entries[i] = e
	}
	return entries
}

func (l *Log) identify(e []byte) entryID {
	if len(e) < MinEntryBytes || binary.LittleEndian.Uint32(e) != crc32.Update(l.salt, castagnoli, e[4:]) {
		return garbage
	}
	return entryID(binary.LittleEndian.Uint64(e[4:]))
}
