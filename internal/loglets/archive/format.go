package archive

import (
	"bytes"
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
//	index:  | CRC32C of the rest (4) | format (4) | placement's ID (8) | one entry of 48 bytes for each block |
//
// That is format 5, whose batches are stamped (stamp.go). Format 4 has neither the stamps nor the placement's ID.
// Format 6 is laid out as format 5, but its batches may hold the records and checkpoints of cluster version 3.
// Format 7 may hold batches in columns too, and has rows for them in its directories. Its index ends with one more byte if no batch has a tag.
const (
	blockBytes = 256 << 10
	partBytes  = 8 << 20

	unstampedFormat, stampedFormat, wideFormat, columnFormat = 4, 5, 6, 7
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

// indexHead is what lies between an index's checksum and its entries.
func indexHead(p loglet.Placement) []byte {
	switch a := chain.ArchivedOf(p); {
	case a.Columns:
		return le.AppendUint64(le.AppendUint32(nil, columnFormat), p.ID)
	case a.Wide:
		return le.AppendUint64(le.AppendUint32(nil, wideFormat), p.ID)
	case a.Stamped:
		return le.AppendUint64(le.AppendUint32(nil, stampedFormat), p.ID)
	}
	return le.AppendUint32(nil, unstampedFormat)
}

func (x index) encode(p loglet.Placement, untagged bool) []byte {
	b, _ := binary.Append(append(make([]byte, 4), indexHead(p)...), le, []entry(x)) // Entries have a fixed size.
	if untagged && chain.ArchivedOf(p).Columns {
		b = append(b, 1)
	}
	le.PutUint32(b, crc32.Checksum(b[4:], castagnoli))
	return b
}

// saysUntagged reports whether an index is intact, and says that no batch has a tag.
func saysUntagged(p loglet.Placement, b []byte) bool {
	x, err := decodeIndex(p, b)
	return err == nil && bytes.Equal(b, x.encode(p, true))
}

func decodeIndex(p loglet.Placement, b []byte) (index, error) {
	if len(b) < 8 || le.Uint32(b) != crc32.Checksum(b[4:], castagnoli) {
		return nil, fmt.Errorf("an archive's index fails its checksum: %w", chain.ErrDamagedObject)
	}
	if v := le.Uint32(b[4:]); v < unstampedFormat || v > columnFormat {
		return nil, fmt.Errorf("%w: it is %d, and this version knows %d to %d", errFormat, v, unstampedFormat, columnFormat)
	}
	entries, own := bytes.CutPrefix(b[4:], indexHead(p))
	if !own {
		return nil, fmt.Errorf("the index is another segment's: %w", chain.ErrDamagedObject)
	}
	x := make([]entry, len(entries)/binary.Size(entry{}))
	_, err := binary.Decode(entries, le, x)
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
func decodeBlocks(p loglet.Placement, blocks []entry, data []byte) ([][]byte, error) {
	var batches [][]byte
	for _, e := range blocks {
		more, err := decodeBlock(p, e, data[:e.Size])
		if err != nil && len(batches) > 0 {
			break
		} else if err != nil {
			return nil, err
		}
		batches, data = append(batches, more...), data[e.Size:]
	}
	return batches, nil
}

func decodeBlock(p loglet.Placement, e entry, block []byte) ([][]byte, error) {
	if crc32.Checksum(block, castagnoli) != e.Sum {
		return nil, fmt.Errorf("batches %d to %d fail their checksum: %w", e.From, e.To, chain.ErrDamagedObject)
	}
	batches := splitBatches(stampOf(p), block[:e.Size-e.Directory])
	// In format 4, another segment's part passes that checksum if it has come with its own index.
	if first, ok := batch.Header(batches[0]); ok && p.Segment != 0 && first.Segment() != p.Segment {
		return nil, fmt.Errorf("batches %d to %d are another segment's: %w", e.From, e.To, chain.ErrDamagedObject)
	}
	return batches, nil
}

// splitBatches returns the batches in data, which has passed a checksum. It removes their stamps in place.
func splitBatches(stamp stamp, data []byte) (batches [][]byte) {
	for len(data) > 0 {
		end := 4 + le.Uint32(data)
		batches, data = append(batches, stamp.toggle(data[4:end:end])), data[end:]
	}
	return batches
}

// A layout deals batches into blocks and parts.
type layout struct {
	stamp     stamp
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
	head := min(len(raw), headerBytes)
	stored := [][]byte{prefix, l.stamp.toggle(bytes.Clone(raw[:head])), raw[head:]}
	l.directory.add(l.block.Size, raw, stored)
	for _, piece := range stored {
		l.write(piece)
	}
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
