package dedup

import (
	"math/bits"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// A history is a writer's latest answers. They are consecutive and end just before sequence.
//
// The answers lie in a ring, so that one which replaces the oldest moves no other and allocates nothing.
// The ring of most writers is the room in the history itself.
type history struct {
	sequence uint64
	// kept is how many answers there are, and end the place in the ring after the latest, before wrapping around.
	kept, end uint32
	room      [4]remembered
	larger    []remembered // a power of two of them, or nil while the room is the ring
}

type remembered struct {
	value uint64
	// packed has the digest, then a bit that is set if the record started a pipeline, and then the verdict.
	packed uint64
}

func newRemembered(value uint64, digest batch.Digest, verdict batch.Verdict, startsPipeline bool) remembered {
	packed := uint64(digest) | uint64(verdict)<<(batch.DigestBits+1)
	if startsPipeline && digest.Wide() { // A checkpoint of cluster version 2 has no room for the bit.
		packed |= 1 << batch.DigestBits
	}
	return remembered{value, packed}
}

func (r remembered) digest() batch.Digest   { return batch.Digest(r.packed % (1 << batch.DigestBits)) }
func (r remembered) startsPipeline() bool   { return r.packed>>batch.DigestBits&1 != 0 }
func (r remembered) verdict() batch.Verdict { return batch.Verdict(r.packed >> (batch.DigestBits + 1)) }

func (h *history) len() int { return int(h.kept) }

func (h *history) ring() []remembered {
	if h.larger != nil {
		return h.larger
	}
	return h.room[:]
}

// latest returns an answer by how far back it is. The last one is 1 back.
func (h *history) latest(back int) *remembered {
	ring := h.ring()
	return &ring[(h.end-uint32(back))&uint32(len(ring)-1)]
}

func (h *history) push(sequence uint64, answer remembered) {
	if h.len() == len(h.ring()) {
		h.resize(h.len() + 1)
	}
	h.sequence, h.kept, h.end = sequence+1, h.kept+1, h.end+1
	*h.latest(1) = answer
}

// keep drops all but the latest n answers. A writer whose burst is over gives
// its ring back, or its memory would be far more than [writer.bytes] says.
func (h *history) keep(n int) {
	h.kept = uint32(min(n, h.len()))
	if h.larger != nil && 4*h.len() <= len(h.larger) {
		h.resize(h.len() + 1)
	}
}

// resize moves the answers to the smallest ring that holds n.
func (h *history) resize(n int) {
	old := *h
	if h.larger = nil; n > len(h.room) {
		h.larger = make([]remembered, 1<<bits.Len(uint(n-1)))
	}
	for back := 1; back <= h.len(); back++ {
		*h.latest(back) = *old.latest(back)
	}
}

func (h *history) find(sequence uint64) (remembered, bool) {
	if back := h.sequence - sequence; sequence < h.sequence && back <= uint64(h.kept) {
		return *h.latest(int(back)), true
	}
	return remembered{}, false
}

// failedBetween reports whether a remembered answer in [from, to) is a failed condition.
func (h *history) failedBetween(from, to uint64) bool {
	for sequence := max(from, h.sequence-uint64(h.kept)); sequence < min(to, h.sequence); sequence++ {
		if h.latest(int(h.sequence-sequence)).verdict() != batch.Landed {
			return true
		}
	}
	return false
}
