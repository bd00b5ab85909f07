package archive

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"sort"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// sectionBytes is about the most that is fetched for one small entry, after its block's directory.
const sectionBytes = 16 << 10

// A row of a directory describes either a run of small batches, with their lengths, or a section of a large one.
type row struct {
	// First is the position in the log of its first entry, and Offset that of its first batch.
	First, Segment uint64
	Offset         loglet.Offset
	// Position is where it begins in its block.
	Position, Size, Sum uint32
	// Rest is that of the section, or wholeBatches or inColumns.
	Rest int32
	// A section has its batch's time, and the attributes of its first entry.
	BatchSize                     uint32
	BatchStart, Fence, Generation uint64
	Time                          batch.Time
}

func (r row) section() batch.Section {
	return batch.Section{First: batch.Position(r.First), To: int(r.Size), Rest: int(r.Rest), Attributes: batch.Attributes{
		Fence: r.Fence, Generation: r.Generation, BatchStart: batch.Position(r.BatchStart), BatchSize: int(r.BatchSize),
	}}
}

// A row that is inColumns stands for all of a large batch in that format, which has no sections. It has no size or sum.
const wholeBatches, inColumns = -1, -2

// A directory lists the rows of one block, in order.
type directory []row

// add takes in a batch, given where its length is in the block, and the pieces that are stored from there on.
func (d *directory) add(position uint32, raw []byte, stored [][]byte) {
	header, ok := batch.Header(raw)
	if !ok {
		return
	}
	r := row{First: uint64(header.Start().Position), Segment: header.Segment(), Offset: header.Start().Offset, Position: position, Rest: wholeBatches}
	size := uint32(4 + len(raw))
	if size > sectionBytes && header.InColumns() {
		if r.Rest = inColumns; header.End().Position > header.Start().Position {
			*d = append(*d, r)
		}
		return
	} else if size > sectionBytes {
		for s := range batch.Sections(raw, sectionBytes) {
			r.First, r.Rest = uint64(s.First), int32(s.Rest)
			r.BatchSize, r.BatchStart, r.Fence, r.Generation, r.Time = uint32(s.BatchSize), uint64(s.BatchStart), s.Fence, s.Generation, header.Time()
			r.Position, r.Size, r.Sum = position+uint32(4+s.From), uint32(s.To-s.From), crc32.Checksum(raw[s.From:s.To], castagnoli)
			*d = append(*d, r)
		}
		return
	}
	if n := len(*d); n == 0 || !(*d)[n-1].takes(position, size) {
		*d = append(*d, r)
	}
	run := &(*d)[len(*d)-1]
	run.Size += size
	for _, piece := range stored {
		run.Sum = crc32.Update(run.Sum, castagnoli, piece)
	}
}

// takes reports whether a small batch can join a row.
func (r row) takes(position, size uint32) bool {
	return r.Rest == wholeBatches && r.Position+r.Size == position && r.Size+size <= sectionBytes
}

func (d directory) encode() []byte {
	b, _ := binary.Append(nil, le, []row(d)) // Rows have a fixed size.
	return b
}

func decodeDirectory(block entry, data []byte) (directory, error) {
	d := make(directory, len(data)/binary.Size(row{}))
	if _, err := binary.Decode(data, le, []row(d)); err != nil || crc32.Checksum(data, castagnoli) != block.DirectorySum {
		return nil, errChecksum
	}
	return d, nil
}

// rows returns those that have the entries of a query, as far as they are in one batch.
func (d directory) rows(q loglet.Query) []row {
	low := sort.Search(len(d), func(i int) bool { return d[i].First > q.From }) - 1
	if low < 0 {
		return nil
	}
	high := low + 1
	for high < len(d) && d[high].Offset == d[low].Offset && d[high].First < q.To {
		high++
	}
	return d[low:high]
}

// Find implements [loglet.Finder]. The index leads to a block, and that block's directory to the bytes.
func (s *Store) Find(t *loop.Task, p loglet.Placement, q loglet.Query) (loglet.Excerpt, error) {
	return atAnySite(t, s, p, func(blobs blob.Store, site loglet.Placement, x index) (loglet.Excerpt, error) {
		n := sort.Search(len(x), func(i int) bool { return x[i].First > q.From })
		if n == 0 {
			return loglet.Excerpt{}, fmt.Errorf("%s in %s has no position %d", indexName(site), site.Location, q.From)
		}
		block, name := x[n-1], partName(site, int(x[n-1].Part))
		return fetch(t, readPatience, func(ctx context.Context) (loglet.Excerpt, error) {
			e, err := findIn(block, stampOf(site), q, func(position, size uint32) ([]byte, error) {
				return getRange(ctx, blobs, name, block.Position+position, size)
			})
			if err != nil {
				err = fmt.Errorf("%s in %s: %w", name, site.Location, err)
			}
			return e, err
		})
	}, func(loglet.Placement) {})
}

var errChecksum = fmt.Errorf("a part of a block fails its checksum: %w", chain.ErrDamagedObject)

// findIn answers a query from a block, of which get fetches a range.
func findIn(block entry, stamp stamp, q loglet.Query, get func(position, size uint32) ([]byte, error)) (loglet.Excerpt, error) {
	if block.Directory == 0 {
		return loglet.Excerpt{}, errors.ErrUnsupported
	}
	data, err := get(block.Size-block.Directory, block.Directory)
	if err != nil {
		return loglet.Excerpt{}, err
	}
	d, err := decodeDirectory(block, data)
	if err != nil {
		return loglet.Excerpt{}, err
	}
	rows := d.rows(q)
	if len(rows) == 0 {
		return loglet.Excerpt{}, fmt.Errorf("no batch has position %d", q.From)
	}
	first, last := rows[0], rows[len(rows)-1]
	if first.Rest == inColumns {
		e := batch.Referral(first.Segment, first.Offset, q)
		e.Next = first.Offset + 1
		return e, nil
	}
	if data, err = get(first.Position, last.Position+last.Size-first.Position); err != nil {
		return loglet.Excerpt{}, err
	}
	x := batch.Extract{Query: q, Segment: first.Segment, Offset: first.Offset, Time: first.Time}
	for _, r := range rows {
		bytes := data[r.Position-first.Position:][:r.Size]
		if crc32.Checksum(bytes, castagnoli) != r.Sum {
			return loglet.Excerpt{}, errChecksum
		}
		if r.Rest == wholeBatches {
			return batch.Find(r.Offset, splitBatches(stamp, bytes), q), nil
		}
		x.Add(r.section(), bytes)
	}
	e := x.Excerpt()
	e.Next = first.Offset + 1
	return e, nil
}
