package main

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"sync"
)

// Each sector of a copy ends in a CRC of its place and its contents, so no compressor finds anything to repeat.
// The codec leaves out each CRC that is right. It stores what remains as its differences from the bytes one entry earlier:
//
//	| squeezed | runs of sectors with another CRC: count, first, CRC ... 0 | differences ... 0 |
//
// All are varints. An even difference is (gap<<8 | delta)<<1. An odd one says how many times the
// difference before the last is repeated, since an entry of the rig has its number at both ends.
const (
	sectorSize = 512
	sectorData = sectorSize - 4
	// maxChunk is the most that is encoded together, and so the most that must be decoded for a small read.
	maxChunk = 256 << 10
	// stride is the distance between two entries of 1,024 bytes in a batch.
	stride = 1027
)

// A chunk's first byte says how the rest is stored.
const (
	verbatim byte = iota
	squeezed
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// A scratch has room for a chunk without its CRCs, after one stride of zeros that is never written.
type scratch struct {
	flat  [stride + maxChunk]byte
	coded []byte
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func sectorCRC(data []byte, position int64) uint32 {
	return crc32.Update(uint32(position/sectorSize), castagnoli, data[:sectorData])
}

// encode returns the chunk for up to maxChunk bytes that are written at a position.
func encode(data []byte, at int64) []byte {
	if at%sectorSize == 0 && len(data)%sectorSize == 0 {
		s := scratches.Get().(*scratch)
		defer scratches.Put(s)
		flat := s.flat[:stride+len(data)/sectorSize*sectorData]
		s.coded = appendDifferences(stripCRCs(append(s.coded[:0], squeezed), flat[stride:], data, at), flat)
		if len(s.coded) < len(data) {
			return bytes.Clone(s.coded)
		}
	}
	return append([]byte{verbatim}, data...)
}

// stripCRCs copies the sectors' contents to flat, and appends the runs of those whose CRC is not right.
func stripCRCs(out, flat, data []byte, at int64) []byte {
	var count, first, crc uint64
	endRun := func() {
		if count > 0 {
			out = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(out, count), first), crc)
		}
	}
	for i := range uint64(len(data) / sectorSize) {
		sector := data[i*sectorSize:]
		copy(flat[i*sectorData:], sector[:sectorData])
		switch found := le.Uint32(sector[sectorData:]); {
		case found == sectorCRC(sector, at+int64(i)*sectorSize):
		case i == first+count && uint64(found) == crc:
			count++
		default:
			endRun()
			count, first, crc = 1, i, uint64(found)
		}
	}
	endRun()
	return append(out, 0)
}

func appendDifferences(out, flat []byte) []byte {
	var earlier, last, repeats uint64
	endRepeats := func() {
		if repeats > 0 {
			out, repeats = binary.AppendUvarint(out, repeats<<1|1), 0
		}
	}
	for i := stride; ; i++ {
		gap := commonPrefix(flat[i:], flat[i-stride:])
		if i += gap; i == len(flat) {
			endRepeats()
			return append(out, 0)
		}
		difference := uint64(gap)<<8 | uint64(flat[i]-flat[i-stride])
		if difference == earlier {
			repeats++
		} else {
			endRepeats()
			out = binary.AppendUvarint(out, difference<<1)
		}
		earlier, last = last, difference
	}
}

// commonPrefix returns how many of a's first bytes are those of b, which is no shorter.
func commonPrefix(a, b []byte) (n int) {
	const leap = 192
	for n+leap <= len(a) && bytes.Equal(a[n:n+leap], b[n:n+leap]) {
		n += leap
	}
	for ; n+8 <= len(a); n += 8 {
		if x := le.Uint64(a[n:]) ^ le.Uint64(b[n:]); x != 0 {
			return n + bits.TrailingZeros64(x)/8
		}
	}
	for n < len(a) && a[n] == b[n] {
		n++
	}
	return n
}

type varints []byte

func (v *varints) next() int {
	x, n := binary.Uvarint(*v)
	*v = (*v)[n:]
	return int(x)
}

// decode fills out from a chunk that was encoded for a position, leaving out its first skip bytes.
func decode(out, chunk []byte, at int64, skip int) {
	if chunk[0] == verbatim {
		copy(out, chunk[1+skip:])
		return
	}
	runs := varints(chunk[1:])
	differences := runs
	for differences.next() != 0 {
		differences.next()
		differences.next()
	}
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	sectors := (skip + len(out) + sectorSize - 1) / sectorSize
	applyDifferences(s.flat[:stride+sectors*sectorData], differences)

	var first, end, other int // the run of sectors that end in another CRC
	for i := skip / sectorSize; i < sectors; i++ {
		for end <= i {
			if count := runs.next(); count == 0 {
				first, end = sectors, sectors
			} else {
				first, other = runs.next(), runs.next()
				end = first + count
			}
		}
		// The CRC briefly takes the place of the next sector's first bytes.
		sector, crc := s.flat[stride+i*sectorData:][:sectorSize], uint32(other)
		if i < first {
			crc = sectorCRC(sector, at+int64(i)*sectorSize)
		}
		displaced := le.Uint32(sector[sectorData:])
		le.PutUint32(sector[sectorData:], crc)
		out = out[copy(out, sector[max(0, skip-i*sectorSize):]):]
		le.PutUint32(sector[sectorData:], displaced)
	}
}

func applyDifferences(flat []byte, differences varints) {
	var earlier, last, repeats int
	for i := stride; i < len(flat); i++ {
		difference := earlier
		if repeats > 0 {
			repeats--
		} else if v := differences.next(); v == 0 {
			difference = len(flat) << 8
		} else if v&1 == 1 {
			repeats = v>>1 - 1
		} else {
			difference = v >> 1
		}
		for end := min(i+difference>>8, len(flat)); i < end; {
			i += copy(flat[i:end], flat[i-stride:i])
		}
		if i < len(flat) {
			flat[i] = flat[i-stride] + byte(difference)
		}
		earlier, last = last, difference
	}
}
