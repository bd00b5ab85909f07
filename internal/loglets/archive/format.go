package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"sort"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
)

// A block is what is fetched to read any batch in it, and a part is whole blocks.
// Each ends with the batch that brings it to its size. All numbers are little-endian.
//
//	block:  | length (4) | batch | length (4) | batch | ... | directory (find.go) |
//	index:  | CRC32C of the rest (4) | version (4) | one entry of 48 bytes for each block |
const (
	blockBytes = 256 << 10
	partBytes  = 8 << 20

	version = 4
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// errFormat is not damage, so nothing is written over the objects.
var errFormat = errors.New("an archive has an unknown format")

// An entry describes one block.
type entry struct {
	From, To             loglet.Offset
	Part, Position, Size uint32
	Sum                  uint32
	// First is the position in the log of its first entry.
	First uint64
	// Directory is the size of that, which counts in Size and Sum too.
	Directory, DirectorySum uint32
}

// An index lists a segment's blocks, in order.
type index []entry

func (x index) encode() []byte {
	b, _ := binary.Append(le.AppendUint32(make([]byte, 4), version), le, []entry(x)) // Entries have a fixed size.
	le.PutUint32(b, crc32.Checksum(b[4:], castagnoli))
	return b
}

func decodeIndex(b []byte) (index, error) {
	if len(b) < 8 || le.Uint32(b) != crc32.Checksum(b[4:], castagnoli) {
		return nil, fmt.Errorf("an archive's index fails its checksum: %w", chain.ErrDamagedObject)
	}
	if v := le.Uint32(b[4:]); v != version {
		return nil, fmt.Errorf("%w: it is %d, and this version knows %d", errFormat, v, version)
	}
	x := make([]entry, len(b[8:])/binary.Size(entry{}))
	_, err := binary.Decode(b[8:], le, x)
	return x, err
}

// covering returns the block that holds from, and those after it in the same part
// that it takes to reach to, or limit bytes.
func (x index) covering(from, to loglet.Offset, limit int) []entry {
	x = x[sort.Search(len(x), func(i int) bool { return from < x[i].To }):]
	n := 0
	for ; n < len(x) && x[n].From < to && x[n].Part == x[0].Part && (n == 0 || limit > 0); n++ {
		limit -= int(x[n].Size)
	}
	return x[:n]
}

// decodeBlocks splits the bytes of consecutive blocks into batches. It stops before a
// damaged block, and fails only if that is the first: a mirror may be damaged in another.
func decodeBlocks(blocks []entry, data []byte) ([][]byte, error) {
	var batches [][]byte
	for _, e := range blocks {
		block := data[:e.Size]
		data = data[e.Size:]
		if crc32.Checksum(block, castagnoli) != e.Sum {
			if len(batches) > 0 {
				break
			}
			return nil, fmt.Errorf("batches %d to %d fail their checksum: %w", e.From, e.To, chain.ErrDamagedObject)
		}
		batches = splitBatches(batches, block[:e.Size-e.Directory])
	}
	return batches, nil
}

// splitBatches appends the batches in data, which has passed a checksum.
func splitBatches(batches [][]byte, data []byte) [][]byte {
	for len(data) > 0 {
		end := 4 + le.Uint32(data)
		batches, data = append(batches, data[4:end:end]), data[end:]
	}
	return batches
}

// A layout deals batches into blocks and parts.
type layout struct {
	index     index
	next      loglet.Offset
	block     entry     // the one that is growing
	part      [][]byte  // the pieces of its part, so far
	directory directory // of that block
}

// add takes the next batch. If that ends a part, it returns the part and its number.
func (l *layout) add(raw []byte, last bool) (number int, part [][]byte) {
	if header, ok := batch.Header(raw); ok && l.block.Size == 0 {
		l.block.First = uint64(header.Start().Position)
	}
	prefix := le.AppendUint32(nil, uint32(len(raw)))
	l.directory.add(l.block.Size, prefix, raw)
	l.write(prefix)
	l.write(raw)
	l.next++
	if l.block.Size < blockBytes && !last {
		return 0, nil
	}
	directory := l.directory.encode()
	l.write(directory)
	done := l.block
	done.To, done.Directory, done.DirectorySum, l.directory = l.next, uint32(len(directory)), crc32.Checksum(directory, castagnoli), nil
	l.index = append(l.index, done)
	l.block = (entry{From: l.next, Part: done.Part, Position: done.Position + done.Size})
	if l.block.Position < partBytes && !last {
		return 0, nil
	}
	l.block.Part, l.block.Position = done.Part+1, 0
	part, l.part = l.part, nil
	return int(done.Part), part
}

func (l *layout) write(piece []byte) {
	l.part = append(l.part, piece)
	l.block.Size += uint32(len(piece))
	l.block.Sum = crc32.Update(l.block.Sum, castagnoli, piece)
}
