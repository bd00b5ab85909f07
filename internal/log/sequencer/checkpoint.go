package sequencer

import (
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// Each segment has a checkpoint of the deduplication table as of its start, so that a node
// with no table need not replay the segments before it, and those can be trimmed.
//
// A small table goes in the segment's first batch, if no appends are waiting. Otherwise it must not
// delay them, so it follows in parts between them, one part in flight at a time. A segment
// may therefore end before its checkpoint does, and the one before it then stays.
const partBytes = 64 << 10

// sendBegin sends the segment's first batch, which has its description.
func (s *Sequencer) sendBegin(description []byte) {
	s.descriptionBytes = uint64(len(description))
	s.dedupState.encode(s.host.Loop, func(checkpoint []byte, _ virtuallog.ReadPosition) {
		s.unwritten, s.checkpointBytes = checkpoint, uint64(len(checkpoint))
		s.sendParts()
	})
	if s.cutDelay() == 0 {
		s.cut(description) // Appends that are waiting already share the begin's fsync.
		return
	}
	whole := len(s.unwritten) <= partBytes && s.unwritten != nil
	var body []byte
	if whole {
		body, s.unwritten = s.unwritten, nil
	}
	s.partsOut++
	s.send(batch.PrepareCheckpoint(description, body, whole), 0)
}

// LargeCheckpoint is the size of the segment's checkpoint if that takes more than a block of a disk, and otherwise zero.
func (s *Sequencer) LargeCheckpoint() uint64 {
	if s.checkpointBytes <= 4<<10 {
		return 0
	}
	return s.checkpointBytes
}

// sendParts sends the parts of the checkpoint that are due.
func (s *Sequencer) sendParts() {
	for s.is(Open) && s.unwritten != nil && (s.partsOut == 0 || s.holdsUpSwap() && s.window.Bytes() < s.window.Size()/2) {
		part, last := s.unwritten[:min(len(s.unwritten), partBytes)], len(s.unwritten) <= partBytes
		s.unwritten, s.partsOut = s.unwritten[len(part):], s.partsOut+1
		if last {
			s.unwritten = nil
		}
		s.send(batch.PrepareCheckpoint(nil, part, last), 0)
	}
}

// holdsUpSwap reports whether a swap is waiting for the checkpoint, as it does in a log with a limit on size.
// One part for each commit could take minutes on slow disks, so the parts may then fill half of the window.
func (s *Sequencer) holdsUpSwap() bool {
	return s.log.Chain.Swap != nil && s.log.Chain.Policy.Retain.Bytes > 0
}
