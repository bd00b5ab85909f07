package mvcc

import (
	"iter"
	"runtime"
	"slices"
	"sync"

	"github.com/tidwall/btree"
)

// A pin lets a long scan give up the lock between its steps, so that writes go on.
// While it holds, no record loses a version that was live just before the pinned
// revision or since. A restore replaces the tree, and leaves the old one alone.
type pin struct {
	store   *Store
	ordered *btree.Map[string, *record]
	release func()
}

// pin needs the lock held for writing.
func (s *Store) pin(revision int64) pin {
	s.pins = append(s.pins, revision)
	return pin{s, s.ordered, sync.OnceFunc(func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		i := slices.Index(s.pins, revision)
		s.pins = slices.Delete(s.pins, i, i+1)
	})}
}

// scan is [state.scan] for a span of many keys. It yields with the lock not held.
func (p pin) scan(sp span, revision int64) iter.Seq[*version] {
	return func(yield func(*version) bool) {
		found := make([]*version, 0, step)
		for next, more := sp.key, true; more; runtime.Gosched() {
			visited := 0
			found, more = found[:0], false
			p.store.mu.RLock()
			p.ordered.Ascend(next, func(key string, r *record) bool {
				if !sp.contains(key) {
					return false
				}
				visited++
				if visited > step {
					next, more = key, true
				} else if v := r.at(revision); v != nil {
					found = append(found, v)
				}
				return !more
			})
			p.store.mu.RUnlock()
			for _, v := range found {
				if !yield(v) {
					return
				}
			}
		}
	}
}
