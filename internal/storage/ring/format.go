package ring

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/loglet"
)

// The file has a label, a table, and then the blocks. It ends wherever it has not yet had to grow.
//
//	 0       4 KiB   8 KiB
//	+-------+-------+---------+---------+- - -
//	| label | table | block 0 | block 1 |
//	+-------+-------+---------+---------+- - -
//
// A device writes a sector whole or not at all. Each sector ends in a stamp, whose CRC32C covers
// the rest of the sector and is seeded with its place. Numbers are little-endian.
//
//	 0                496          504     508   512
//	+----------------+------------+-------+-----+
//	| the next bytes | generation | group | CRC |
//	+----------------+------------+-------+-----+
//
// A block gets a new generation each time that it is reused, and no sector is written twice in one
// generation. So whatever a tear leaves is sound, and says which write it belongs to. A sector that
// is neither sound nor zeros has been damaged.
//
// The records that share one write and one sync are a group, which is a whole number of pages. A
// group is written only once the one before it is synced. The stamp has the group's position in
// its block, so any sector proves all before that durable. A group's bytes are its size (4), the
// number of its records (4), and then the records:
//
//	+----------+------------+------------+------------+-------+
//	| copy (8) | offset (8) | commit (8) | length (4) | batch |
//	+----------+------------+------------+------------+-------+
//
// The label and the table each fit one sector, so they are replaced atomically.
const (
	fileName = "ring"
	format   = 1

	pageSize   = disk.BlockSize
	sectorSize = 512
	sectorData = sectorSize - 16

	labelAt  = 0
	tableAt  = pageSize
	blocksAt = 2 * pageSize

	groupHeader  = 8
	recordHeader = 28

	maxBlocks       = 32
	maxBlockBytes   = 64 << 20
	maxIncarnations = 60
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	le         = binary.LittleEndian
)

// A generation is the boot that began to write a block, and then a count. Zero means none.
type generation uint64

func (g generation) boot() uint32 { return uint32(g >> 32) }

// A stamp says which write a sector belongs to.
type stamp struct {
	generation generation
	group      int64
}

// sizeOf is how much of the file n bytes take.
func sizeOf(n int64) int64 { return roundUp((n + sectorData - 1) / sectorData * sectorSize) }

func roundUp(n int64) int64 { return (n + pageSize - 1) &^ (pageSize - 1) }

// spread copies data to a place among the bytes of the sectors in buf. It returns the place after the data.
func spread(buf []byte, at int, data []byte) int {
	sector, skip := buf[at/sectorData*sectorSize:], at%sectorData
	for rest := data; len(rest) > 0; sector, skip = sector[sectorSize:], 0 {
		rest = rest[copy(sector[skip:sectorData], rest):]
	}
	return at + len(data)
}

// seal zeroes what follows the first used bytes of buf, and stamps each sector for writing at position.
func (s stamp) seal(buf []byte, used int, position int64) {
	clear(buf[used/sectorData*sectorSize+used%sectorData:])
	for ; len(buf) > 0; buf, position = buf[sectorSize:], position+sectorSize {
		le.PutUint64(buf[sectorData:], uint64(s.generation))
		le.PutUint32(buf[sectorData+8:], uint32(s.group))
		le.PutUint32(buf[sectorSize-4:], sectorCRC(buf, position))
	}
}

func sectorCRC(sector []byte, position int64) uint32 {
	return crc32.Update(uint32(position/sectorSize), castagnoli, sector[:sectorSize-4])
}

var unwritten [sectorSize]byte

// stampOf reads the stamp of the sector at the start of buf, which was read at position.
// A sector of zeros is sound, and has no generation.
func stampOf(buf []byte, position int64) (s stamp, sound bool) {
	if le.Uint32(buf[sectorSize-4:]) != sectorCRC(buf, position) {
		return stamp{}, bytes.HasPrefix(buf, unwritten[:])
	}
	return stamp{generation(le.Uint64(buf[sectorData:])), int64(le.Uint32(buf[sectorData+8:]))}, true
}

// gather appends the bytes of the sectors in buf to data, as far as those have this stamp.
func (s stamp) gather(data, buf []byte, position int64) []byte {
	for ; len(buf) > 0; buf, position = buf[sectorSize:], position+sectorSize {
		if found, _ := stampOf(buf, position); found != s {
			break
		}
		data = append(data, buf[:sectorData]...)
	}
	return data
}

// A record is a batch with what is stored beside it.
type record struct {
	copy           uint64
	offset, commit loglet.Offset
	batch          []byte
	// at is the batch's place among the bytes of its group.
	at int64
}

// encodeGroup fills buf, which is to be written at position.
func (s stamp) encodeGroup(buf []byte, records []record, position int64) {
	le.PutUint32(buf, uint32(len(buf)))
	le.PutUint32(buf[4:], uint32(len(records)))
	at := groupHeader
	for _, r := range records {
		var header [recordHeader]byte
		le.PutUint64(header[0:], r.copy)
		le.PutUint64(header[8:], uint64(r.offset))
		le.PutUint64(header[16:], uint64(r.commit))
		le.PutUint32(header[24:], uint32(len(r.batch)))
		at = spread(buf, spread(buf, at, header[:]), r.batch)
	}
	s.seal(buf, at, position)
}

// decodeGroup returns the group at the start of buf, which was read at position. Its size is zero unless it is whole.
func (s stamp) decodeGroup(buf []byte, position int64) (records []record, size int64) {
	size = int64(le.Uint32(buf))
	if first, _ := stampOf(buf, position); first != s || size == 0 || size%pageSize != 0 || size > int64(len(buf)) {
		return nil, 0
	}
	data := s.gather(make([]byte, 0, size), buf[:size], position)
	if int64(len(data)) < size/sectorSize*sectorData {
		return nil, 0
	}
	rest := data[groupHeader:]
	for range le.Uint32(data[4:]) {
		if len(rest) < recordHeader || int64(le.Uint32(rest[24:])) > int64(len(rest)-recordHeader) {
			return nil, 0
		}
		end := recordHeader + int(le.Uint32(rest[24:]))
		records = append(records, record{
			copy: le.Uint64(rest), offset: loglet.Offset(le.Uint64(rest[8:])), commit: loglet.Offset(le.Uint64(rest[16:])),
			batch: rest[recordHeader:end:end], at: int64(len(data) - len(rest) + recordHeader),
		})
		rest = rest[end:]
	}
	return records, size
}

// A label says for which incarnations the ring can answer. Every later format must keep the meaning of its first four bytes.
//
//	| format (4) | block size (4) | boot (4) | starts (4) | incarnations (8 each) |
type label struct {
	blockBytes int64
	// boot counts the incarnations that have opened the file, but for those that lost their place.
	boot uint32
	// starts counts those since the last trial. Earlier releases write zero. See starts.go.
	starts uint32
	// incarnations are the last of those, newest first. One is replaced by zero once a batch of its may have been lost.
	incarnations [maxIncarnations]uint64
}

// A table says what each block holds. It is synced with the first group of each generation.
//
//	| the file's size (8) | generation (8), end (4), open (1), for each block |
type table struct {
	size   int64
	blocks [maxBlocks]extent
}

// An extent is a block in the table. A free block has the zero extent.
type extent struct {
	generation generation
	// end is how far the block is known to be synced. An open block may have been written further.
	end  int64
	open bool
}

// headerStamp marks the label and the table, so that zeros do not pass for either.
var headerStamp = stamp{generation: 1}

func encodePage(data []byte, position int64) []byte {
	page := disk.Aligned(pageSize)
	headerStamp.seal(page[:sectorSize], spread(page, 0, data), position)
	return page
}

func (l *label) encode() []byte {
	data := le.AppendUint64(le.AppendUint32(le.AppendUint32(nil, format), uint32(l.blockBytes)), uint64(l.starts)<<32|uint64(l.boot))
	for _, incarnation := range l.incarnations {
		data = le.AppendUint64(data, incarnation)
	}
	return encodePage(data, labelAt)
}

func (t *table) encode() []byte {
	data := le.AppendUint64(nil, uint64(t.size))
	for _, b := range t.blocks {
		data = append(le.AppendUint32(le.AppendUint64(data, uint64(b.generation)), uint32(b.end)), 0)
		if b.open {
			data[len(data)-1] = 1
		}
	}
	return encodePage(data, tableAt)
}

// A header is what precedes the blocks.
type header struct {
	label
	table
}

// decodeHeader reports whether buf, which is the start of the file, has both a label and a table.
func decodeHeader(buf []byte) (h header, ok bool, err error) {
	l, t := headerStamp.gather(nil, buf[labelAt:][:sectorSize], labelAt), headerStamp.gather(nil, buf[tableAt:][:sectorSize], tableAt)
	if l != nil && le.Uint32(l) != format {
		return header{}, false, fmt.Errorf("the ring is in format %d: %w", le.Uint32(l), disk.ErrVersion)
	}
	if l == nil || t == nil {
		return header{}, false, nil
	}
	h.blockBytes, h.boot, h.size = int64(le.Uint32(l[4:])), le.Uint32(l[8:]), int64(le.Uint64(t))
	h.starts = le.Uint32(l[12:])
	for i := range h.incarnations {
		h.incarnations[i] = le.Uint64(l[16+8*i:])
	}
	ok = 0 < h.blockBytes && h.blockBytes <= maxBlockBytes && h.blockBytes%pageSize == 0 && h.size >= blocksAt && h.size%pageSize == 0
	for i := range h.blocks {
		entry := t[8+13*i:]
		h.blocks[i] = extent{generation(le.Uint64(entry)), int64(le.Uint32(entry[8:])), entry[12] != 0}
		ok = ok && h.blocks[i].end <= h.blockBytes
	}
	return h, ok, nil
}

// start is where a block begins in the file.
func (l *label) start(block int) int64 { return blocksAt + int64(block)*l.blockBytes }

// disown gives up answering for the incarnation that wrote a generation.
func (l *label) disown(g generation) {
	if age := l.boot - g.boot(); age < maxIncarnations {
		l.incarnations[age] = 0
	}
}
