package disk

import (
	"sort"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
)

// A batch's checksum holds only for the whole of it, which may be a megabyte. So that one
// entry can be read without the rest, a large batch has a frame to itself, and ahead of it
// in the frame's first block is a directory of its sections, each with a checksum of its own:
//
//	+-------------------------+---------+--------------------+-----------+
//	| directoryBit|length (4) | CRC (4) | the batch's header | count (4) |
//	+-------------------------+---------+--------------------+-----------+
//	| first (4) | from (4) | to (4) | rest (4) | attributes (24) | CRC (4) |  count times, then zeros, and last: verified (4)
//	+-----------+----------+--------+----------+-----------------+---------+
//
// The attributes are those of the section's first entry: batch start (4), batch size (4), fence (8) and generation (8).
//
// Verified is 1 if the batch fitted its own checksum after the sections had been given theirs. Only then
// may a section's checksum stand in for the batch's. Earlier releases wrote no such field, and ignore it.
//
// The checksums are seeded as the batch's is. None covers directoryBit, so the directory's own is
// inverted: otherwise one flipped bit would make it pass for the batch. A directory is only a
// shortcut: if it is damaged, the batch is read whole.
const (
	directoryBit = 1 << 31
	sectionSize  = 44
	verifiedSize = 4
	// With sections of at least this fraction of their batch, a directory fits the first block.
	maxSections = 40
)

// A directory is the bytes that its CRC covers.
type directory []byte

// sectionBytesOf returns the size of a batch's sections, given the least, or zero if the batch gets no directory.
func sectionBytesOf(raw []byte, least int64) int {
	if _, ok := batch.Header(raw); !ok || int64(len(raw)) <= least {
		return 0
	}
	return max(int(least), len(raw)/maxSections+1)
}

// directorySize is the room to leave for a directory, before the batch has been looked into.
func directorySize(raw []byte, sectionBytes int) int64 {
	return int64(batchOverhead + batch.HeaderSize + 4 + sectionSize*(2*(len(raw)/sectionBytes)+1) + verifiedSize)
}

// encodeDirectory fills buf, whose length is from [directorySize].
func (i identity) encodeDirectory(buf []byte, offset loglet.Offset, b batch.Batch, sectionBytes int) {
	d := le.AppendUint32(append(buf[batchOverhead:batchOverhead:len(buf)], b[:batch.HeaderSize]...), 0)
	for s := range batch.Sections(b, sectionBytes) {
		le.PutUint32(d[batch.HeaderSize:], uint32(directory(d).count()+1))
		for _, n := range [...]int{int(s.First - b.Start().Position), s.From, s.To, s.Rest, int(s.BatchStart - b.Start().Position), s.BatchSize} {
			d = le.AppendUint32(d, uint32(n))
		}
		d = le.AppendUint64(le.AppendUint64(d, s.Fence), s.Generation)
		d = le.AppendUint32(d, i.batchCRC(offset, b[s.From:s.To]))
	}
	clear(d[len(d):cap(d)])
	if batch.Unchanged(b) {
		le.PutUint32(buf[len(buf)-verifiedSize:], 1)
	}
	le.PutUint32(buf, directoryBit|uint32(cap(d)))
	le.PutUint32(buf[4:], ^i.batchCRC(offset, d[:cap(d)]))
}

// skipDirectory returns how much of a frame's body is a directory.
func skipDirectory(body []byte) int {
	if len(body) < batchOverhead || le.Uint32(body)&directoryBit == 0 {
		return 0
	}
	return min(batchOverhead+int(le.Uint32(body)&^directoryBit), len(body))
}

// decodeDirectory returns the directory with which a frame's body begins, if there is an intact one.
func (i identity) decodeDirectory(body []byte, offset loglet.Offset) directory {
	size := skipDirectory(body)
	if size < batchOverhead+batch.HeaderSize+4 || le.Uint32(body[4:]) != ^i.batchCRC(offset, body[batchOverhead:size]) {
		return nil
	}
	return body[batchOverhead:size]
}

func (d directory) header() batch.Batch { return batch.Batch(d[:batch.HeaderSize]) }

func (d directory) verified() bool {
	return (len(d)-batch.HeaderSize-4)%sectionSize == verifiedSize && le.Uint32(d[len(d)-verifiedSize:]) == 1
}

func (d directory) count() int { return int(le.Uint32(d[batch.HeaderSize:])) }

func (d directory) section(n int) (s batch.Section, crc uint32) {
	row, first := d[batch.HeaderSize+4+n*sectionSize:], d.header().Start().Position
	field := func(k int) uint32 { return le.Uint32(row[4*k:]) }
	return batch.Section{
		First: first + batch.Position(field(0)), From: int(field(1)), To: int(field(2)), Rest: int(field(3)),
		Attributes: batch.Attributes{
			// The first atomic batch of a copy of a trimmed log may start before the copy does.
			BatchStart: first + batch.Position(int32(field(4))), BatchSize: int(field(5)), Fence: le.Uint64(row[24:]), Generation: le.Uint64(row[32:]),
		},
	}, le.Uint32(row[40:])
}

// below returns how many sections begin below a position.
func (d directory) below(position uint64) int {
	return sort.Search(d.count(), func(n int) bool {
		s, _ := d.section(n)
		return uint64(s.First) >= position
	})
}
