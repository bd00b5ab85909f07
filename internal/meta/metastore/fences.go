package metastore

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// A deleted log leaves its fence to the next log of its name: see [chain.InheritedFence]. A restore
// cannot bring the tombstone back, since a disk may have a later log of that name. So backups and
// manifests have only the fences, and a restored store keeps those under keys of their own.

const (
	fencePrefix = livePrefix + "fences/"
	// A fence takes fenceBytes, and a key has up to fencesPerKey.
	fenceBytes, fencesPerKey = 24, 4096
)

// LeftFences are those that deleted logs have left. Each is a hash of the name, a generation and a
// fence, in 8 bytes each. Two names with one hash both get the higher fence, which is safe.
type LeftFences []byte

// A fenceTable has the highest fence that was left under each name.
type fenceTable struct {
	all LeftFences
	at  map[uint64]int // by the name's hash
	// shared is set while a caller has all, which must then be copied before it changes.
	shared bool
}

func hashOfName(name string) uint64 {
	sum := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(sum[:])
}

// each yields the fences with their names' hashes.
func (f LeftFences) each(yield func(uint64, chain.InheritedFence) bool) {
	for order := binary.BigEndian; len(f) >= fenceBytes; f = f[fenceBytes:] {
		if !yield(order.Uint64(f), chain.InheritedFence{Generation: order.Uint64(f[8:]), Fence: order.Uint64(f[16:])}) {
			return
		}
	}
}

func (f *fenceTable) get(name uint64) chain.InheritedFence {
	if at, found := f.at[name]; found {
		for _, fence := range f.all[at:].each {
			return fence
		}
	}
	return chain.InheritedFence{}
}

func (f *fenceTable) lacks(name uint64, fence chain.InheritedFence) bool {
	has := f.get(name)
	return cmp.Or(cmp.Compare(fence.Generation, has.Generation), cmp.Compare(fence.Fence, has.Fence)) > 0
}

func (f *fenceTable) raise(name uint64, fence chain.InheritedFence) {
	if !f.lacks(name, fence) {
		return
	}
	order := binary.BigEndian
	record := order.AppendUint64(order.AppendUint64(order.AppendUint64(nil, name), fence.Generation), fence.Fence)
	if at, found := f.at[name]; found {
		if f.shared {
			f.all, f.shared = slices.Clone(f.all), false
		}
		copy(f.all[at:], record)
		return
	} else if f.at == nil {
		f.at = map[uint64]int{}
	}
	f.at[name], f.all = len(f.all), append(f.all, record...)
}

// LeftFences returns all that the mirror has. The result never changes.
func (s *Store) LeftFences() LeftFences {
	s.fences.shared = true
	return slices.Clip(s.fences.all)
}

// UnknownFences returns those of some fences that are higher than the mirror's.
func (s *Store) UnknownFences(t *loop.Task, fences LeftFences) LeftFences {
	var unknown fenceTable
	seen := 0
	for name, fence := range fences.each {
		if seen++; s.fences.lacks(name, fence) {
			unknown.raise(name, fence)
		}
		t.Breathe(seen)
	}
	return unknown.all
}

// RestoreFences makes one attempt to give a restored store those of some fences that it lacks.
func (s *Store) RestoreFences(t *loop.Task, fences LeftFences) error {
	for _, pair := range fencePairs(s.UnknownFences(t, fences)) {
		if err := s.write(t, pair); err != nil {
			return err
		} else if err := s.absorbFences(pair); err != nil {
			return err
		}
	}
	return nil
}

// fencePairs names each key after its value, so that no node's write undoes another's.
func fencePairs(fences LeftFences) (pairs []Pair) {
	for some := range slices.Chunk(fences, fencesPerKey*fenceBytes) {
		pairs = append(pairs, Pair{Key: fmt.Sprintf("%s%x", fencePrefix, sha256.Sum256(some)), Value: encode(some)})
	}
	return pairs
}

func (s *Store) absorbFences(pair Pair) error {
	var fences LeftFences
	err := decode(pair, &fences)
	for name, fence := range fences.each {
		s.fences.raise(name, fence)
	}
	return err
}
