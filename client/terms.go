package client

import (
	"math"
	"sync"
)

// noGeneration is one that no log reaches, so a batch that names it is FENCED.
const noGeneration = math.MaxUint64

// terms keeps the terms that a client has won from counting in a later log of the same name.
//
// Suppose that a leader's log is deleted and made again. The new log's fence starts at zero, so the leader's next batch would land
// there, and might depose that log's own leader. A batch names only a fence and a generation, so the client remembers which log those
// came from. Any other log is sent the batch with noGeneration, and fails it in its turn, as it would any deposed leader's.
type terms struct {
	mu      sync.Mutex
	highest map[namedGeneration]wonTerm
}

type namedGeneration struct {
	log        string
	generation uint64
}

type wonTerm struct{ logID, fence uint64 }

func (t *terms) won(log string, logID uint64, term Term) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.highest == nil {
		t.highest = map[namedGeneration]wonTerm{}
	}
	if key := (namedGeneration{log, term.Generation}); term.Fence > t.highest[key].fence {
		t.highest[key] = wonTerm{logID, term.Fence}
	}
}

// leastFence is the lowest fence that cannot be that of a term in another log. It is zero if there was no such term.
func (t *terms) leastFence(log string, logID, generation uint64) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	if term, ok := t.highest[namedGeneration{log, generation}]; ok && term.logID != logID {
		return max(term.fence, term.fence+1)
	}
	return 0
}
