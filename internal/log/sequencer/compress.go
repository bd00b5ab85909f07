package sequencer

import (
	"context"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/fifo"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// To compress a batch takes up to milliseconds, so it is done off the loop, and for several batches at once. A batch's
// header has the size and the checksum of the one before it, so the batches are then placed in the order of their cuts:
//
//	cut ──> staged ──compressed, and all before it are placed──> placed, and with the loglet ──> committed
//	        └─────────────────────────────── in flight ───────────────────────────────┘
//
// A staged batch is a flight like any other. So the window bounds the stage by plain sizes, a
// handover drains it, and a sequencer that closes gives it up as it does what the loglet has.

const (
	// DefaultMinCompressed is the usual [Host.MinCompressed].
	DefaultMinCompressed = 1 << 10
	// After batches that have not shrunk, ever more are sent untried, up to maxUntried. So random data costs almost nothing.
	maxUntried = 64
)

// A stage has the last of the flights, which are not placed yet.
type stage struct {
	staged      fifo.Queue[*stagedBatch]
	stagedBytes int
	// untried is how many more batches go as they are, and lastUntried how many did after the last that did not shrink.
	untried, lastUntried int
}

type stagedBatch struct {
	batch.Unplaced
	time  time.Time
	plain int
	ready bool
}

// stageBatch places the batch of the newest flight, once it and those before it are ready.
func (s *Sequencer) stageBatch(u batch.Unplaced, at time.Time) {
	compress := s.worthCompressing(u)
	if !compress && s.staged.Len() == 0 {
		s.place(u, at)
		return
	}
	b := &stagedBatch{Unplaced: u, time: at, plain: u.Size(), ready: !compress}
	s.staged.Push(b)
	s.stagedBytes += b.plain
	s.measure()
	if compress {
		s.host.Offload(func(context.Context) { b.Unplaced = u.Compress() }, func() {
			b.ready = true
			s.noteShrinking(b.Size() < b.plain)
			s.placeStaged()
		})
	}
}

// worthCompressing leaves out a segment's first batch, since a handover waits for that.
func (s *Sequencer) worthCompressing(u batch.Unplaced) bool {
	if !s.log.Chain.Layout.Compress || !u.HasEntries() || u.Size() < s.host.MinCompressed || s.next.Offset == 0 {
		return false
	} else if s.untried > 0 {
		s.untried--
		return false
	}
	return true
}

func (s *stage) noteShrinking(shrank bool) {
	if shrank {
		s.untried, s.lastUntried = 0, 0
	} else {
		s.lastUntried = min(2*s.lastUntried+1, maxUntried)
		s.untried = s.lastUntried
	}
}

// placeStaged finds the stage empty if appends have ended meanwhile.
func (s *Sequencer) placeStaged() {
	for s.staged.Len() > 0 && s.staged.Items()[0].ready {
		b := s.staged.Pop()
		s.stagedBytes -= b.plain
		s.place(b.Unplaced, b.time)
	}
}

// A shrinkage is the plain and the stored size of a log's recent batches of entries.
type shrinkage struct{ plain, stored int }

// shrinkageBytes is about how much of a log's recent history a shrinkage covers.
const shrinkageBytes = 256 << 20

func (s *shrinkage) add(b batch.Batch) {
	if b.End().Position == b.Start().Position {
		return
	}
	if s.plain, s.stored = s.plain+b.PlainSize(), s.stored+len(b); s.plain > shrinkageBytes {
		s.plain, s.stored = s.plain/2, s.stored/2
	}
}

// CompressionRatio is the plain size of the log's recent batches over their stored size. It is
// zero if the log is not compressed, or has had no entries since its sequencer came to this process.
func (s *Sequencer) CompressionRatio() float64 {
	if !s.log.Chain.Layout.Compress || s.shrinkage == nil || s.shrinkage.stored == 0 {
		return 0
	}
	return float64(s.shrinkage.plain) / float64(s.shrinkage.stored)
}
