package disk

import (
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
//	| from (8) | to (8) | position (8) | size (8)  count times
//	+----------+--------+--------------+---------+
const (
	sidecarVersion    = 1
	sidecarHeaderSize = 40
	pointSize         = 32
)

func (i identity) encodeSidecar(x index) []byte {
	buf := aligned(roundUp(sidecarHeaderSize + pointSize*int64(len(x.points))))
	le.PutUint32(buf[4:], sidecarVersion)
	le.PutUint64(buf[8:], i.nonce)
	le.PutUint64(buf[16:], uint64(x.end))
	le.PutUint64(buf[24:], uint64(x.commit))
	if x.damaged {
		buf[32] = 1
	}
	le.PutUint32(buf[36:], uint32(len(x.points)))
	filled := buf[:sidecarHeaderSize]
	for _, p := range x.points {
		for _, n := range [...]uint64{uint64(p.From), uint64(p.To), uint64(p.position), uint64(p.size)} {
			filled = le.AppendUint64(filled, n)
		}
	}
	le.PutUint32(buf, crc32.Checksum(filled[4:], castagnoli))
	return buf
}

// decodeSidecar returns an empty index for anything but an intact sidecar of this copy.
func (i identity) decodeSidecar(buf []byte) index {
	if len(buf) < sidecarHeaderSize || le.Uint32(buf[4:]) != sidecarVersion || le.Uint64(buf[8:]) != i.nonce {
		return index{}
	}
	count := int64(le.Uint32(buf[36:]))
	size := sidecarHeaderSize + pointSize*count
	if size > int64(len(buf)) || le.Uint32(buf) != crc32.Checksum(buf[4:size], castagnoli) {
		return index{}
	}
	x := index{
		points:  make([]point, count),
		end:     int64(le.Uint64(buf[16:])),
		commit:  loglet.Offset(le.Uint64(buf[24:])),
		damaged: buf[32] != 0,
	}
	for n := range x.points {
		p := buf[sidecarHeaderSize+pointSize*n:]
		x.points[n] = point{
			Range:    Range{loglet.Offset(le.Uint64(p)), loglet.Offset(le.Uint64(p[8:]))},
			position: int64(le.Uint64(p[16:])),
			size:     int64(le.Uint64(p[24:])),
		}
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
