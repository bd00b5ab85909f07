package tagindex

import (
	"cmp"
	"slices"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
)

const (
	// cellBytes is about what a read of one rare entry fetches. A disk or an archive fetches as much for any batch.
	cellBytes = 128 << 10
	// A builder is full with 4 MiB of tags, or with 2 GiB of batches.
	fullTags, fullCells = 512 << 10, 16 << 10
)

// A Builder gathers one chunk. Adding to it costs a checksum and a copy of the tags, so that may be done on the loop.
type Builder struct {
	// CellBytes, if set, is how large a cell grows. The simulator's are small.
	CellBytes int

	cells []cell
	tags  batch.Tags
	bytes int
}

type cell struct {
	loglet.Run
	bytes int
	// Its tags are those of the builder from end of the cell before it to its own, and 0 if untagged is set.
	end      int
	untagged bool
}

// tagsOf returns a batch's tags, which are empty if all are 0. Nothing is known of a batch that is damaged, nor of a filler, which every read must meet.
func tagsOf(raw []byte) (tags batch.Tags, known bool) {
	header, ok := batch.Header(raw)
	if !ok || !header.InColumns() {
		return nil, ok && header.Kind() != batch.Filler
	}
	b, err := batch.Intact(raw)
	if err != nil {
		return nil, false
	}
	return b.Tags(), true
}

// Untagged reports whether a batch is known to have no tag but 0.
func Untagged(raw []byte) bool {
	tags, known := tagsOf(raw)
	return known && len(tags) == 0
}

// Add takes in the batch at an offset. Offsets may come in any order, and more than once. The batch is left out if the builder has been full for long.
func (b *Builder) Add(offset loglet.Offset, raw []byte) {
	if tags, known := tagsOf(raw); known {
		b.add(loglet.Run{From: offset, To: offset + 1}, tags, len(raw))
	}
}

// AddUntagged takes in batches that are all [Untagged], and have about so many bytes.
func (b *Builder) AddUntagged(r loglet.Run, bytes int) { b.add(r, nil, bytes) }

func (b *Builder) add(r loglet.Run, tags batch.Tags, bytes int) {
	if b.Tags() >= 2*fullTags || len(b.cells) >= 2*fullCells {
		return
	}
	if n := len(b.cells); n == 0 || b.cells[n-1].To != r.From || b.cells[n-1].bytes >= cmp.Or(b.CellBytes, cellBytes) {
		b.cells = append(b.cells, cell{Run: r})
	}
	b.tags, b.bytes = append(b.tags, tags...), b.bytes+bytes
	c := &b.cells[len(b.cells)-1]
	c.To, c.bytes, c.end, c.untagged = r.To, c.bytes+bytes, len(b.tags), c.untagged || len(tags) == 0
}

// Tags is how many tags the builder holds.
func (b *Builder) Tags() int { return len(b.tags) / batch.TagSize }

// Bytes is the size of the batches that it has taken in.
func (b *Builder) Bytes() int { return b.bytes }

// Full reports whether it is time to encode the chunk.
func (b *Builder) Full() bool { return b.Tags() >= fullTags || len(b.cells) >= fullCells }

// Encode returns the chunk, which only a search for that owner accepts. It sorts the tags, so it belongs off the loop.
func (b *Builder) Encode(owner uint64) []byte {
	var (
		runs  []loglet.Run
		pairs []pair
		tags  []uint64
		begin int
	)
	for n, c := range b.cells {
		if tags = tags[:0]; c.untagged {
			tags = append(tags, 0)
		}
		for ; begin < c.end; begin += batch.TagSize {
			tags = append(tags, uint64(b.tags[begin:].At(0)))
		}
		slices.Sort(tags)
		for _, tag := range slices.Compact(tags) {
			pairs = append(pairs, pair{tag, uint16(n)})
		}
		runs = append(runs, c.Run)
	}
	slices.SortFunc(pairs, comparePairs)
	return encode(owner, runs, pairs)
}
