package dedup

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// Suppose that a program replays an input of which only the first batch has changed, and that the table has dropped
// that batch's answer. All the answers that it still has match. So the table sums the digests that it drops, and tells
// the client each replayed batch's part of that sum. The client adds up the parts, and needs no hash function of its own.

// A tally sums the digests of consecutive batches that landed, up to a writer's oldest answer.
type tally struct{ count, sum uint64 }

// dropped is what is left of a named writer's dropped answers. Both tallies start again after a failed
// condition, past which no replay gets, and after a narrow digest, whose kind a replay could not know.
type dropped struct {
	// A replay may begin where the name did, or where its latest run did, which is at the start of a pipeline.
	all, pipeline tally
}

// Forgotten lets a client compare the batches that are ALREADY_LANDED. It is an api.Error_Forgotten.
type Forgotten struct{ Part, Count, Sum uint64 }

// partOf is what a batch adds to a tally. It covers the sequence number, so that batches cannot change places.
func partOf(sequence uint64, digest batch.Digest) uint64 {
	var both [16]byte
	binary.LittleEndian.PutUint64(both[:], sequence)
	binary.LittleEndian.PutUint64(both[8:], uint64(digest))
	return xxhash.Sum64(both[:])
}

// markStart notes where the pipeline of a new answer began. A run that first repeats some batches began at an earlier answer.
func (w *writer) markStart(sequence uint64) {
	if a, kept := w.find(sequence); kept && w.named {
		*w.latest(int(w.sequence - sequence)) = newRemembered(a.value, a.digest(), a.verdict(), true)
	}
}

// retain drops all but the writer's latest n answers.
func (w *writer) retain(n int) {
	for back := w.len(); w.named && back > n; back-- {
		answer := w.latest(back)
		if answer.verdict() != batch.Landed || !answer.digest().Wide() {
			w.dropped = nil
			continue
		}
		if w.dropped == nil {
			w.dropped = new(dropped)
		}
		if answer.startsPipeline() {
			w.dropped.pipeline = tally{}
		}
		part := partOf(w.sequence-uint64(back), answer.digest())
		for _, t := range [...]*tally{&w.dropped.all, &w.dropped.pipeline} {
			t.count, t.sum = t.count+1, t.sum+part
		}
	}
	w.keep(n)
}

// describeDropped is for a record whose answer has been dropped. It returns nil if no tally can cover the record.
func (w *writer) describeDropped(r *batch.Record) *Forgotten {
	if w.dropped == nil {
		return nil
	}
	var t tally
	switch end := w.sequence - uint64(w.len()); {
	case r.Sequence+1 != end:
	case r.PipelineStart&^batch.Independent == end-w.dropped.pipeline.count && r.PipelineStart != r.Sequence: // A batch that names no run is a pipeline of its own.
		t = w.dropped.pipeline
	default:
		t = w.dropped.all
	}
	return &Forgotten{partOf(r.Sequence, r.WideDigest()), t.count, t.sum}
}
