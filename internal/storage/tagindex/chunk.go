// Package tagindex says which batches of a segment have no entry with some tags.
//
// An index is any number of chunks, each of which stands alone. A chunk deals some batches into cells of about
// 128 KiB, and lists every tag of every cell, in order of tag. So a search reads its head and one page for each tag.
//
//	head:  | CRC32C (4) | version (4) | owner (8) | head's pages (4) | other pages (4) | cells (4) | each page's first tag (8) | varints: each cell's offset and length |
//	page:  | CRC32C (4) | pairs (2) | tag (8) | cell (2) | tag | cell | ...
//
// An index is only a cache, and absence proves nothing: a batch is left out of a read only if
// an intact head has it in a cell, and intact pages show that the cell lacks every wanted tag.
// A page's checksum covers its number and its head's checksum, so no page can pass for another.
package tagindex

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/switchyard-log/switchyard/loglet"
)

const (
	// PageSize divides the size of every chunk, and the place and the size of every read.
	PageSize = 4096

	version      = 1
	fixedHead    = 28
	pageHead     = 6
	pairSize     = 10
	pairsPerPage = (PageSize - pageHead) / pairSize
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errDamaged = errors.New("an index of tags is damaged")
)

// A pair says that a cell has a tag.
type pair struct {
	tag  uint64
	cell uint16
}

func comparePairs(a, b pair) int {
	return cmp.Or(cmp.Compare(a.tag, b.tag), cmp.Compare(a.cell, b.cell))
}

// A head describes a chunk.
type head struct {
	sum    uint32
	pages  int      // of the head itself
	firsts []uint64 // the first tag of each other page
	cells  []loglet.Run
}

func (h *head) size() int64 { return int64(h.pages+len(h.firsts)) * PageSize }

func pageSum(headSum uint32, number int, page []byte) uint32 {
	return crc32.Update(crc32.Update(headSum, castagnoli, le.AppendUint32(nil, uint32(number))), castagnoli, page[4:])
}

// encode takes pairs that are in order.
func encode(owner uint64, cells []loglet.Run, pairs []pair) []byte {
	pages := slices.Collect(slices.Chunk(pairs, pairsPerPage))
	b := make([]byte, fixedHead)
	for _, page := range pages {
		b = le.AppendUint64(b, page[0].tag)
	}
	var last loglet.Offset
	for _, c := range cells {
		b, last = binary.AppendUvarint(binary.AppendVarint(b, int64(c.From-last)), uint64(c.To-c.From)), c.To
	}
	headPages := (len(b) + PageSize - 1) / PageSize
	b = append(b, make([]byte, (headPages+len(pages))*PageSize-len(b))...)
	le.PutUint32(b[4:], version)
	le.PutUint64(b[8:], owner)
	le.PutUint32(b[16:], uint32(headPages))
	le.PutUint32(b[20:], uint32(len(pages)))
	le.PutUint32(b[24:], uint32(len(cells)))
	sum := crc32.Checksum(b[4:headPages*PageSize], castagnoli)
	le.PutUint32(b, sum)
	for n, pairs := range pages {
		page := b[(headPages+n)*PageSize:][:PageSize]
		le.PutUint16(page[4:], uint16(len(pairs)))
		for i, p := range pairs {
			le.PutUint64(page[pageHead+i*pairSize:], p.tag)
			le.PutUint16(page[pageHead+i*pairSize+8:], p.cell)
		}
		le.PutUint32(page, pageSum(sum, n, page))
	}
	return b
}

// maxHeadPages is more than the head of any chunk that a [Builder] makes.
const maxHeadPages = 256

// readHead returns the head of the chunk at a place in a file.
func readHead(f File, owner uint64, at int64) (*head, error) {
	b, err := f.Read(at, PageSize)
	if err != nil {
		return nil, err
	}
	headPages, pages, cells := int64(le.Uint32(b[16:])), int64(le.Uint32(b[20:])), int64(le.Uint32(b[24:]))
	if le.Uint32(b[4:]) != version || le.Uint64(b[8:]) != owner || headPages > maxHeadPages ||
		fixedHead+8*pages+2*cells > headPages*PageSize || at+(headPages+pages)*PageSize > f.Size {
		return nil, errDamaged
	}
	if headPages > 1 {
		if b, err = f.Read(at, headPages*PageSize); err != nil {
			return nil, err
		}
	}
	h := &head{sum: le.Uint32(b), pages: int(headPages), firsts: make([]uint64, pages), cells: make([]loglet.Run, cells)}
	if h.sum != crc32.Checksum(b[4:], castagnoli) {
		return nil, errDamaged
	}
	b = b[fixedHead:]
	for i := range h.firsts {
		h.firsts[i], b = le.Uint64(b), b[8:]
	}
	var last loglet.Offset
	for i := range h.cells {
		step, n := binary.Varint(b)
		length, m := binary.Uvarint(b[max(n, 0):])
		if n <= 0 || m <= 0 {
			return nil, errDamaged
		}
		from := last + loglet.Offset(step)
		last, b = from+loglet.Offset(length), b[n+m:]
		h.cells[i] = loglet.Run{From: from, To: last}
	}
	return h, nil
}

// mark sets in found each cell for which a page lists one of the tags, which are in order.
func (h *head) mark(found []bool, number int, page []byte, tags []uint64) error {
	count := int(le.Uint16(page[4:]))
	if le.Uint32(page) != pageSum(h.sum, number, page) || count > pairsPerPage {
		return errDamaged
	}
	for p := range slices.Chunk(page[pageHead:][:count*pairSize], pairSize) {
		if _, wanted := slices.BinarySearch(tags, le.Uint64(p)); wanted {
			cell := int(le.Uint16(p[8:]))
			if cell >= len(found) {
				return errDamaged
			}
			found[cell] = true
		}
	}
	return nil
}
