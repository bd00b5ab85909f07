package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// Each batch has its own checksum, and names its segment and its offset. So damage to an index costs no batch, and damage to
// a block only those that it touches: the others are found by a search of the part. A read does that when no location has the block
// whole. Readers, repair and an accepted loss therefore agree on what is left, and a fill writes a lost index again.

const (
	// The findings of cachedSearches searches are kept, which is all of two full segments, for searchLasts at most.
	cachedSearches = 128
	searchLasts    = 10 * time.Minute
	// sectorBytes is how much of a file is given up around a byte that the medium cannot read.
	sectorBytes = 4 << 10
	// maxEnds is how many ends are tried for a batch whose length is damaged.
	maxEnds = 8
)

// An islet is consecutive batches of a part that are intact, each after its length.
type islet struct {
	loglet.Span
	position, size, sum uint32
	// firstLength stands for the first of those lengths, which may be damaged.
	firstLength uint32
}

// A search is the islets that were found in one object.
type search struct {
	location string
	part     blob.Object
	at       time.Time
	islets   []islet
}

// listParts lists a segment's parts in order, each followed by the copies that takeovers have kept of it.
func listParts(t *loop.Task, blobs blob.Store, site loglet.Placement) ([]blob.Object, error) {
	objects, err := list(t, blobs, prefix(site))
	return slices.DeleteFunc(objects, func(o blob.Object) bool { return originalName(o.Name) == indexName(site) }), err
}

// partsFor lists the objects that may have the batch at an offset. Without an index, that is all of them.
func partsFor(t *loop.Task, blobs blob.Store, site loglet.Placement, x index, at loglet.Offset) ([]blob.Object, error) {
	if x == nil {
		return listParts(t, blobs, site)
	}
	blocks := x.covering(at, at+1, 0)
	if len(blocks) == 0 {
		return nil, nil
	}
	return list(t, blobs, partName(site, int(blocks[0].Part)))
}

// salvage is Read at one location, with no trust in its blocks. It returns nothing if the first batch is not to be had there.
func (s *Store) salvage(t *loop.Task, site loglet.Placement, r loglet.Range) ([][]byte, error) {
	blobs, x, err := s.openIndex(t, site)
	if err != nil && !lasting(err) {
		return nil, nil
	}
	parts, err := partsFor(t, blobs, site, x, r.From)
	for _, part := range parts {
		islets, failure := s.search(t, blobs, site, x, part)
		if errors.Is(failure, context.DeadlineExceeded) {
			return nil, failure
		}
		err = errors.Join(err, failure)
		for _, i := range slices.Backward(islets) {
			if r.From < i.From || i.To <= r.From {
				continue
			}
			batches, err := loop.Block(t, readTimeout, func(ctx context.Context) ([][]byte, error) { return i.read(ctx, blobs, part.Name) })
			if err != nil {
				s.forget(site, part)
				return nil, fmt.Errorf("%s in %s: %w", part.Name, site.Location, err)
			}
			return within(batches[r.From-i.From:], r), nil
		}
	}
	return nil, err
}

func (i islet) read(ctx context.Context, blobs blob.Store, name string) ([][]byte, error) {
	data, err := blobs.GetRange(ctx, name, int64(i.position), int64(i.size))
	if err != nil {
		return nil, err
	}
	if le.PutUint32(data, i.firstLength); crc32.Checksum(data, castagnoli) != i.sum {
		return nil, fmt.Errorf("batches %d to %d fail their checksum: %w", i.From, i.To, chain.ErrDamagedObject)
	}
	return splitBatches(nil, data), nil
}

// salvageable searches anew the objects that may have the batch at an offset, and returns all that is intact in them.
func (s *Store) salvageable(t *loop.Task, blobs blob.Store, site loglet.Placement, x index, at loglet.Offset) (held []loglet.Span, _ error) {
	parts, err := partsFor(t, blobs, site, x, at)
	if err != nil {
		return nil, fmt.Errorf("%s answers, but does not list %s*: %w", site.Location, prefix(site), err)
	}
	for _, part := range parts {
		s.forget(site, part)
		islets, err := s.search(t, blobs, site, x, part)
		if err != nil {
			return nil, unsent(site, part.Name, err)
		}
		for _, i := range islets {
			held = append(held, i.Span)
		}
	}
	return held, nil
}

// search returns the islets of a part. A node makes one search at a time, since each takes the whole part into memory.
func (s *Store) search(t *loop.Task, blobs blob.Store, site loglet.Placement, x index, part blob.Object) ([]islet, error) {
	for ; ; s.searchEnded.Wait(t) {
		for _, done := range s.searches {
			if done.location == site.Location && done.part == part && t.Since(done.at) < searchLasts {
				return done.islets, nil
			}
		}
		if !s.searching {
			break
		}
	}
	s.searching = true
	defer func() {
		s.searching = false
		s.searchEnded.Broadcast()
	}()
	islets, err := loop.Block(t, writeTimeout, func(ctx context.Context) ([]islet, error) {
		data := make([]byte, part.Size)
		if err := readAround(ctx, blobs, part.Name, 0, data); err != nil {
			return nil, err
		}
		return findIslets(ctx, data, x.segmentOf(site, part, data))
	})
	if err == nil {
		s.searches = append(s.searches[max(0, len(s.searches)+1-cachedSearches):], search{site.Location, part, t.Now(), islets})
	}
	return islets, err
}

// segmentOf returns the segment's ID from any block of a part that is intact, or zero.
func (x index) segmentOf(site loglet.Placement, part blob.Object, data []byte) uint64 {
	for _, e := range x {
		if partName(site, int(e.Part)) != originalName(part.Name) || int(e.Position)+int(e.Size) > len(data) {
			continue
		}
		if block := data[e.Position:][:e.Size]; crc32.Checksum(block, castagnoli) == e.Sum {
			if header, ok := batch.Header(block[4:]); ok {
				return header.Segment()
			}
		}
	}
	return 0
}

func (s *Store) forget(site loglet.Placement, part blob.Object) {
	s.searches = slices.DeleteFunc(s.searches, func(done search) bool { return done.location == site.Location && done.part == part })
}

// readAround fills data from an object, and leaves zeros where the medium fails.
func readAround(ctx context.Context, blobs blob.Store, name string, offset int, data []byte) error {
	if len(data) == 0 {
		return nil
	}
	got, err := blobs.GetRange(ctx, name, int64(offset), int64(len(data)))
	if copy(data, got); !mediumFailed(err) {
		return err
	} else if len(data) <= sectorBytes {
		return nil
	}
	half := max(1, len(data)/sectorBytes/2) * sectorBytes
	if err := readAround(ctx, blobs, name, offset, data[:half]); err != nil {
		return err
	}
	return readAround(ctx, blobs, name, offset+half, data[half:])
}

func mediumFailed(err error) bool {
	failure, ok := errors.AsType[*fs.PathError](err)
	return ok && failure.Op == "read"
}

// lasting reports whether an error shows that an object is damaged or gone.
func lasting(err error) bool {
	return mediumFailed(err) || errors.Is(err, blob.ErrNotFound) || errors.Is(err, chain.ErrDamagedObject)
}

// findIslets looks for a batch at each byte of a part that is not within one. It mends the lengths in data as it goes.
//
// An entry may itself hold batches. So a damaged batch is passed over whole if its end can be told, and
// only the batches of one segment count. If that is not given, it is that of the part's first batch or, if that is damaged, of its last.
func findIslets(ctx context.Context, data []byte, segment uint64) ([]islet, error) {
	found, certain := map[uint64][]islet{}, segment != 0
	for at := 0; at+4 < len(data); {
		header, ok := batch.Header(data[at+4:])
		if !ok || certain && header.Segment() != segment {
			at += max(1, disguised(data[at:], ok, at == 0, segment, found[segment]))
			continue
		} else if err := ctx.Err(); err != nil {
			return nil, err
		}
		length, intact := measure(data[at:], header)
		if intact {
			mended := le.Uint32(data[at:]) != uint32(length)
			le.PutUint32(data[at:], uint32(length))
			segment, certain = header.Segment(), certain || at == 0
			found[segment] = extend(found[segment], header.Start().Offset, uint32(at), data[at:at+4+length], mended)
		}
		if length > 0 {
			at += 4 + length
		} else {
			at++
		}
	}
	return found[segment], nil
}

// measure returns the length of the batch that data has after four bytes, or zero if that cannot be told.
func measure(data []byte, header batch.Batch) (length int, intact bool) {
	stated, rest := int(le.Uint32(data)), data[4:]
	isBatch := func(length int) bool {
		if length < len(header) || length > len(rest) {
			return false
		}
		_, err := batch.Intact(rest[:length])
		return err == nil
	}
	if isBatch(stated) {
		return stated, true
	}
	id := le.AppendUint64(nil, header.Segment())
	for from, tries := len(header), 0; tries < maxEnds; tries++ {
		i := bytes.Index(rest[from:min(len(rest), max(from, 2*loglet.MaxBatch))], id)
		if i < 0 {
			break
		}
		for _, end := range []int{from + i - idInBatch, from + i - idInDirectory} {
			if isBatch(end) {
				return end, true
			}
		}
		from += i + 1
	}
	return statedLength(data, header.Segment()), false
}

// A batch is followed by another or by a directory, and each of those has the segment's ID at a fixed place. A batch's offset comes next.
const idInDirectory, idInBatch, offsetInBatch, headerBytes = 8, 12, 20, 64

// statedLength returns the length that data begins with, if something of the segment follows that many bytes, and otherwise zero.
func statedLength(data []byte, segment uint64) int {
	stated, rest, id := int(le.Uint32(data)), data[4:], le.AppendUint64(nil, segment)
	if stated >= headerBytes && stated+idInBatch <= len(rest) &&
		(bytes.HasPrefix(rest[stated+idInDirectory:], id) || bytes.HasPrefix(rest[stated+idInBatch:], id)) {
		return stated
	}
	return 0
}

// disguised returns how much to pass over if data begins with the batch that is due, damaged so that its header does not parse or names another segment.
func disguised(data []byte, parses, first bool, segment uint64, before []islet) int {
	if len(data) < 4+headerBytes {
		return 0
	}
	id, offset := le.Uint64(data[idInBatch:]), loglet.Offset(le.Uint64(data[offsetInBatch:]))
	if first {
		segment = cmp.Or(segment, id)
	} else if len(before) == 0 || offset != before[len(before)-1].To || !parses && id != segment {
		return 0
	}
	if length := statedLength(data, segment); length > 0 {
		return 4 + length
	}
	return 0
}

// extend adds a batch, with its length before it, to the last islet or as a new one. One whose length was mended must be the first of its islet.
func extend(islets []islet, offset loglet.Offset, position uint32, framed []byte, mended bool) []islet {
	if n := len(islets); n == 0 || mended || islets[n-1].To != offset || islets[n-1].position+islets[n-1].size != position {
		islets = append(islets, islet{Span: loglet.Span{From: offset, To: offset}, position: position, firstLength: le.Uint32(framed)})
	}
	last := &islets[len(islets)-1]
	last.To, last.size, last.sum = last.To+1, last.size+uint32(len(framed)), crc32.Update(last.sum, castagnoli, framed)
	return islets
}
