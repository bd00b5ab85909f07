package disk

import (
	"bytes"
	"fmt"
	"hash/crc32"
)

// A device writes a sector whole or not at all. Each sector of a frame ends in a
// checksum of the rest, seeded with its place in the file and with nothing else:
//
//	 0                        508   512
//	+------------------------+-----+
//	| the frame's next bytes | CRC |
//	+------------------------+-----+
//
// So whatever a tear leaves is sound, be it the new sector, zeros, or a sector from
// the file's earlier life. One that is not sound has been damaged. Only recovery
// asks that: a read goes by the checksums of the batches.
const (
	sectorSize = 512
	sectorData = sectorSize - 4
)

// format numbers the layout of a copy's file. A store refuses any other.
const format = 1

func unknownFormat(file string, found uint32) error {
	return fmt.Errorf("%s is in format %d: %w", file, found, ErrVersion)
}

// frameSize is how much of the file a frame of n bytes takes.
func frameSize(n int64) int64 {
	return roundUp((n + sectorData - 1) / sectorData * sectorSize)
}

// spread copies data to a place among a frame's bytes, in buf, which has the frame's sectors. It returns the place after the data.
func spread(buf []byte, at int, data []byte) int {
	sector, skip := buf[at/sectorData*sectorSize:], at%sectorData
	for rest := data; len(rest) > 0; sector, skip = sector[sectorSize:], 0 {
		rest = rest[copy(sector[skip:sectorData], rest):]
	}
	return at + len(data)
}

// sealSectors zeroes what follows the first used bytes of a frame, and ends each sector in its checksum, for writing at position.
func sealSectors(buf []byte, used int, position int64) {
	clear(buf[used/sectorData*sectorSize+used%sectorData:])
	for ; len(buf) > 0; buf, position = buf[sectorSize:], position+sectorSize {
		le.PutUint32(buf[sectorData:], sectorCRC(buf, position))
	}
}

// gather takes the checksums out of some sectors, in place, and returns the frame's bytes.
func gather(buf []byte) []byte {
	frame := buf[:0]
	for ; len(buf) > 0; buf = buf[sectorSize:] {
		frame = append(frame, buf[:sectorData]...)
	}
	return frame
}

// showsDamage reports whether buf, which was read at position, has a whole sector that is not sound.
func showsDamage(buf []byte, position int64) bool {
	var unwritten [sectorSize]byte
	for ; len(buf) >= sectorSize; buf, position = buf[sectorSize:], position+sectorSize {
		if le.Uint32(buf[sectorData:]) != sectorCRC(buf, position) && !bytes.HasPrefix(buf, unwritten[:]) {
			return true
		}
	}
	return false
}

func sectorCRC(sector []byte, position int64) uint32 {
	return crc32.Update(uint32(position/sectorSize), castagnoli, sector[:sectorData])
}
