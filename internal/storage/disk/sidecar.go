package disk

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/switchyard-log/switchyard/loglet"
)

// A sidecar is a copy's index at some moment. It saves reading the frames below
// its end, and proves them synced, which nothing else can do for the last group.
// It is a cache: without it, or with a bad one, the whole file is scanned.
//
//	 0     4         8       16    24       32        36      40
//	+-----+---------+-------+-----+--------+---------+-------+
//	| CRC | version | nonce | end | commit | damaged | count |
//	+-----+---------+-------+-----+--------+---------+-------+
//	| varints: from, to, position, size, later, first   count times
//	+--------------------------------------------------+
//
// The second byte of damaged is [index.repaired], and the third [index.tagged].
//
// A read of one entry of a copy that is not open pays for the whole sidecar. So each of a
// point's numbers but later is given as the step from the one before, and places are in blocks.
const (
	sidecarVersion    = 2
	sidecarHeaderSize = 40
)

func (i identity) encodeSidecar(x index) []byte {
	filled := make([]byte, sidecarHeaderSize, sidecarHeaderSize+16*len(x.points))
	le.PutUint32(filled[4:], sidecarVersion)
	le.PutUint64(filled[8:], i.nonce)
	le.PutUint64(filled[16:], uint64(x.end))
	le.PutUint64(filled[24:], uint64(x.commit))
	if x.damaged {
		filled[32] = 1
	}
	if x.repaired {
		filled[33] = 1
	}
	if x.tagged {
		filled[34] = 1
	}
	le.PutUint32(filled[36:], uint32(len(x.points)))
	var last point
	for _, p := range x.points {
		for _, n := range [...]int64{
			int64(p.From - last.To), int64(p.To - p.From), (p.position - last.end()) / blockSize, p.size / blockSize,
			int64(p.later), int64(p.first - last.first),
		} {
			filled = binary.AppendVarint(filled, n)
		}
		last = p
	}
	le.PutUint32(filled, crc32.Checksum(filled[4:], castagnoli))
	buf := aligned(roundUp(int64(len(filled))))
	copy(buf, filled)
	return buf
}

// decodeSidecar returns an empty index for anything but an intact sidecar of this copy.
func (i identity) decodeSidecar(buf []byte) index {
	if len(buf) < sidecarHeaderSize || le.Uint32(buf[4:]) != sidecarVersion || le.Uint64(buf[8:]) != i.nonce {
		return index{}
	}
	count, rest := int64(le.Uint32(buf[36:])), buf[sidecarHeaderSize:]
	var v [6]int64
	if count*int64(len(v)) > int64(len(rest)) {
		return index{}
	}
	x := index{
		points:   make([]point, count),
		end:      int64(le.Uint64(buf[16:])),
		commit:   loglet.Offset(le.Uint64(buf[24:])),
		damaged:  buf[32] != 0,
		repaired: buf[33] != 0,
		tagged:   buf[34] != 0,
	}
	var last point
	for n := range x.points {
		for k := range v {
			var size int
			v[k], size = binary.Varint(rest)
			if size <= 0 {
				return index{}
			}
			rest = rest[size:]
		}
		from := last.To + loglet.Offset(v[0])
		last = point{Range{from, from + loglet.Offset(v[1])}, last.end() + v[2]*blockSize, v[3] * blockSize, uint64(v[4]), last.first + uint64(v[5])}
		x.points[n] = last
	}
	if le.Uint32(buf) != crc32.Checksum(buf[4:len(buf)-len(rest)], castagnoli) {
		return index{}
	}
	return x
}

func readSidecar(fs FS, i identity) (index, error) {
	f, err := fs.Open(i.name(sidecarSuffix))
	if err != nil {
		return index{}, ifExists(err)
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return index{}, err
	}
	buf := aligned(roundUp(size))
	if err := readPadded(f, buf, 0); err != nil {
		return index{}, err
	}
	return i.decodeSidecar(buf), nil
}

// writeSidecar replaces the sidecar atomically, so that a crash cannot take
// away what the old one proved.
func writeSidecar(fs FS, i identity, x index) error {
	f, err := fs.Create(i.name(newSuffix))
	if err != nil {
		return err
	}
	defer f.Close()
	if err := writeAndSync(f, i.encodeSidecar(x), 0); err != nil {
		return err
	}
	if err := fs.Rename(i.name(newSuffix), i.name(sidecarSuffix)); err != nil {
		return err
	}
	return fs.SyncDir()
}
