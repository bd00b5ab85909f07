package mvcc

import (
	"bytes"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// maxPending bounds the requests that have arrived in part. A proposer that dies
// half way leaves one behind, and nothing else ever removes it.
const maxPending = 64

// A pending request is too large for one entry of the log, and comes in parts.
// Values of this type are immutable, so a snapshot can keep them.
type pending struct {
	id    uint64
	parts [][]byte
	size  int64
	hash  uint64
}

func (p pending) with(part []byte) pending {
	return pending{p.id, append(slices.Clip(p.parts), part), p.size + int64(len(part)), hashOf(int64(p.hash), int64(xxhash.Sum64(part)))}
}

func (s *state) takePending(id uint64) pending {
	i := slices.IndexFunc(s.pending, func(p pending) bool { return p.id == id })
	if i < 0 {
		return pending{id: id}
	}
	p := s.pending[i]
	s.pending = slices.Concat(s.pending[:i], s.pending[i+1:])
	return p
}

// AddPart adds to a pending request. A part at offset 0 begins it anew, and one that
// does not follow the last drops it.
func (s *Store) AddPart(id uint64, offset int64, part []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.takePending(id)
	if offset == 0 {
		p = pending{id: id}
	}
	if p.size == offset {
		s.pending = slices.Concat(s.pending[max(0, len(s.pending)+1-maxPending):], []pending{p.with(bytes.Clone(part))})
	}
}

// TakeParts ends a pending request, and returns its bytes if it has that many.
func (s *Store) TakeParts(id uint64, size int64) (_ io.Reader, whole bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.takePending(id)
	readers := make([]io.Reader, len(p.parts))
	for i, part := range p.parts {
		readers[i] = bytes.NewReader(part)
	}
	return io.MultiReader(readers...), p.size == size
}
