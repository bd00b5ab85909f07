package archive

import (
	"context"
	"encoding/binary"
	"hash/crc32"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
)

// A scan looks for a batch at each byte of a damaged part that is not within one. An entry may hold bytes that look like a batch.
// In format 5 those lack the stamp, so whatever passes its checksum is proven. In format 4 a batch is proven only by its digest, or if it begins where one is
// known to begin: at the start of the part, where the index or a directory says, or behind another whose end is known.

// maxOffset is beyond any segment's last batch.
const maxOffset = 1 << 32

// An islet is consecutive batches of a part that are intact, each after its length. It ends once it is as large as a block.
type islet struct {
	loglet.Span
	position, size, sum uint32
	// firstLength stands for the first of those lengths, which may be damaged.
	firstLength uint32
	proven      bool
}

type scan struct {
	data  []byte
	stamp stamp
	// segment is the ID that the batches must carry. If the caller does not know it, the first proven batch sets it.
	segment uint64
	// starts are positions at which a batch's length is known to begin.
	starts  map[int]bool
	digests digests
	found   []islet
}

// newScan prepares to scan the part with that number. It believes the index about a block only if the block's directory passes its checksum.
func newScan(site loglet.Placement, x index, part int, data []byte) *scan {
	s := &scan{data: data, stamp: stampOf(site), segment: site.Segment, starts: map[int]bool{0: true}}
	for _, e := range x {
		end := int(e.Position) + int(e.Size)
		if int(e.Part) != part || end > len(data) {
			continue
		}
		d, err := decodeDirectory(e, data[end-int(e.Directory):end])
		if err != nil || len(d) == 0 {
			continue
		}
		if s.segment == 0 {
			s.segment = d[0].Segment
		}
		s.starts[int(e.Position)], s.starts[end] = true, true
		for _, r := range d {
			if r.Rest == wholeBatches {
				s.starts[int(e.Position+r.Position)] = true
			}
		}
	}
	return s
}

// run returns the part's islets. It mends the lengths in the data as it goes.
func (s *scan) run(ctx context.Context) ([]islet, error) {
	aligned := false // whether a batch's length, or a row of a directory, is known to begin here
	for at := 0; at+4+headerBytes <= len(s.data); {
		aligned = aligned || s.starts[at]
		if length, candidate := s.measure(at); candidate && ctx.Err() != nil {
			return nil, ctx.Err()
		} else if length > 0 {
			_, offset := s.identity(at)
			aligned = aligned || s.digests.prove(offset, s.data[at+4:][:length])
			s.take(at, length, aligned || s.stamp != stamp{})
			at += 4 + length
		} else if aligned && s.isRow(at, s.segment) {
			at += binary.Size(row{})
		} else if aligned && s.lengthHolds(at) {
			at += 4 + int(le.Uint32(s.data[at:]))
		} else {
			at, aligned = at+1, false
		}
	}
	return s.found, nil
}

// identity returns the segment and the offset of the batch whose length is at a position, if there is one.
func (s *scan) identity(at int) (segment uint64, offset loglet.Offset) {
	var head [offsetInHeader + 8]byte
	if at+4+len(head) > len(s.data) {
		return 0, maxOffset
	}
	copy(head[:], s.data[at+4:])
	s.stamp.toggle(head[:])
	return le.Uint64(head[segmentInHeader:]), loglet.Offset(le.Uint64(head[offsetInHeader:]))
}

// isRow reports whether a row of one of a segment's directories seems to begin at a position.
func (s *scan) isRow(at int, segment uint64) bool {
	const segmentInRow = 8
	return segment != 0 && at+segmentInRow+8 <= len(s.data) && le.Uint64(s.data[at+segmentInRow:]) == segment
}

// measure returns the length of the intact batch that follows the four bytes at a position, or zero if there is none.
// It also reports whether a header was there, which makes the answer costly.
func (s *scan) measure(at int) (length int, candidate bool) {
	rest := s.data[at+4:]
	if _, ok := batch.Header(rest); !ok {
		return 0, false
	}
	segment, offset := s.identity(at)
	if offset >= maxOffset || s.segment != 0 && segment != s.segment {
		return 0, false
	}
	s.stamp.toggle(rest)
	defer s.stamp.toggle(rest)
	intact := func(length int) bool {
		_, err := batch.Intact(rest[:length])
		return err == nil
	}
	if stated := int(le.Uint32(s.data[at:])); stated <= len(rest) && intact(stated) {
		return stated, true
	}
	// The damage may be to the length alone. The batch then ends where the next one, or a directory, begins.
	stored := segment ^ le.Uint64(s.stamp[:])
	sum, summed := uint32(0), 4
	for end := headerBytes; end+4+offsetInHeader <= min(len(rest), 2*loglet.MaxBatch); end++ {
		if le.Uint64(rest[end+4+segmentInHeader:]) == stored || s.isRow(at+4+end, segment) {
			if sum, summed = crc32.Update(sum, castagnoli, rest[summed:end]), end; sum == le.Uint32(rest) && intact(end) {
				return end, true
			}
		}
	}
	return 0, true
}

// lengthHolds reports whether the length of a damaged batch can be believed. It must lead to the next batch or to a
// directory, and the header beside it must have kept its segment or its offset: damage that took both may have reached the length.
func (s *scan) lengthHolds(at int) bool {
	length := int(le.Uint32(s.data[at:]))
	if s.stamp != (stamp{}) || length < headerBytes { // Stamped batches need no such proof.
		return false
	}
	segment, offset := s.identity(at)
	nextSegment, nextOffset := s.identity(at + 4 + length)
	if segment != 0 && (s.segment == 0 || segment == s.segment) && (nextSegment == segment && nextOffset == offset+1 || s.isRow(at+4+length, segment)) {
		return true
	}
	due := offset
	if len(s.found) > 0 {
		due = s.found[len(s.found)-1].To
	}
	return s.segment != 0 && (segment == s.segment || offset == due) &&
		(nextSegment == s.segment && (nextOffset == due+1 || at == 0) || s.isRow(at+4+length, s.segment))
}

// take adds an intact batch to the last islet, or begins a new one with it. A batch whose length was damaged must be the first of its islet.
func (s *scan) take(at, length int, proven bool) {
	segment, offset := s.identity(at)
	if proven {
		s.segment = segment
	}
	mended := le.Uint32(s.data[at:]) != uint32(length)
	le.PutUint32(s.data[at:], uint32(length))
	var last *islet
	if len(s.found) > 0 {
		last = &s.found[len(s.found)-1]
	}
	if last == nil || mended || last.proven != proven || last.To != offset || last.position+last.size != uint32(at) || last.size >= blockBytes {
		s.found = append(s.found, islet{Span: loglet.Span{From: offset, To: offset}, position: uint32(at), firstLength: uint32(length), proven: proven})
		last = &s.found[len(s.found)-1]
	}
	framed := s.data[at : at+4+length]
	last.To, last.size, last.sum = last.To+1, last.size+uint32(len(framed)), crc32.Update(last.sum, castagnoli, framed)
}
