package chain

import "github.com/switchyard-log/switchyard/internal/storage/batch"

// diskBlock is the unit in which a replica writes to its disk.
const diskBlock = 4 << 10

// Footprint estimates how much space one copy of the segment takes, up to a boundary.
//
// A replica pads each write to whole blocks, so a log that gets one append of 100 bytes at a time
// takes twenty times the space of its batches. A small batch therefore counts as a block, and a large
// one as half a block more than its size. An archive, or a protocol outside the nodes, pads nothing.
// Batches that share a write take less, so nothing is trimmed on this alone.
func (s *Segment) Footprint(to batch.Boundary) uint64 {
	if len(s.Placement.Members)+len(s.Placement.Children) == 0 {
		return to.Bytes
	}
	batches := uint64(to.Offset)
	return max(batches*diskBlock, to.Bytes+batches*diskBlock/2)
}
