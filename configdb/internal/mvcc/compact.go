package mvcc

import (
	"cmp"
	"slices"
	"sort"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// step is how many versions a long job handles before it lets a write through.
const step = 512

// prunePause spreads pruning out. A compaction frees a tenth of history, under the lock that
// writes need, and every replica would otherwise stop for that at the same moment. Writes
// prune too, so that they cannot outrun it: see [Run.End].
const prunePause = time.Millisecond

// Compact puts the revisions before the given one out of reach. [Store.Prune] frees them.
func (s *Store) Compact(revision int64) (*pb.CompactionResponse, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case revision <= s.compacted:
		return nil, rpctypes.ErrGRPCCompacted
	case revision > s.revision:
		return nil, rpctypes.ErrGRPCFutureRev
	}
	s.compacted = revision
	return &pb.CompactionResponse{Header: s.header()}, nil
}

// Renumber moves the live keys' revisions after a settled one beyond where [Store.Leap] would go, in the
// same order. Leap must follow, with the same arguments, since history no longer adds up.
//
// It leaves no room between them. They may lie on both sides of an earlier leap, and to keep
// that distance would take the revision beyond the reach of later ones.
func (s *Store) Renumber(settled, base, revision int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var moved []*version
	var taken []int64
	for v := range s.scan(spanOf([]byte{0}, []byte{0}), s.revision) {
		if v.modified > settled {
			moved, taken = append(moved, v), append(taken, v.modified)
		}
		if v.created > settled {
			taken = append(taken, v.created)
		}
	}
	if len(moved) == 0 {
		return
	}
	slices.SortStableFunc(moved, func(a, b *version) int { return cmp.Compare(a.modified, b.modified) })
	slices.Sort(taken)
	taken = slices.Compact(taken)
	first := max(s.revision, max(base, s.imported)+revision) + 1
	anew := func(revision int64) int64 {
		rank, _ := slices.BinarySearch(taken, revision)
		return first + int64(rank)
	}
	for _, old := range moved {
		v := &version{record: old.record, value: old.value, created: old.created, modified: anew(old.modified), count: old.count, lease: old.lease}
		if v.created > settled {
			v.created = anew(v.created)
		}
		s.add(v)
	}
	s.revision = anew(taken[len(taken)-1])
}

// Leap raises the revision to at least the given one, counted from base or from that of an import,
// whichever is higher, and compacts all before it. Whoever watches or reads from an earlier revision then has
// to list again.
func (s *Store) Leap(base, revision int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, g := range s.watches.groups {
		s.watches.rouseGroup(g, s.revision+1)
	}
	s.revision = max(s.revision+1, max(base, s.imported)+revision)
	s.compacted, s.leapt = s.revision, s.revision
}

// Bump stands in for an import that was left out. It does again what the correction did, but counts from that import's revision, as later
// corrections will. Every key moves, since all were written behind the import. It does nothing if the store already counts from further on.
func (s *Store) Bump(imported, revision int64) {
	s.mu.Lock()
	if imported < s.imported {
		s.mu.Unlock()
		return
	}
	s.imported, s.position = imported, s.applying
	s.mu.Unlock()
	s.MoveAll(revision)
}

// MoveAll does what a correction would that left out the first entry.
func (s *Store) MoveAll(revision int64) {
	s.Renumber(1, 0, revision)
	s.Leap(0, revision)
	s.Corrected()
}

// forkedRevisions is more than a database gives out in a month.
const forkedRevisions = 1_000_000_000_000

// Fork leaps beyond the revisions of another store that has gone on from this state, and has leapt at most to a
// revision. As after an import, later corrections count from there. Keys keep their revisions, which both stores share.
func (s *Store) Fork(leapt int64) {
	s.mu.Lock()
	s.imported, s.position = max(s.revision, leapt)+forkedRevisions, s.applying
	s.mu.Unlock()
	s.Leap(0, 0)
	s.Corrected()
}

// CountFrom has later leaps count from a revision, as they do after an import.
func (s *Store) CountFrom(revision int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.imported = revision
}

// CompactionFor reports whether history is over its budget in bytes, and to which
// revision to compact it. That leaves a tenth free, so that it is not due again at once.
func (s *Store) CompactionFor(budget int64) (revision int64, due bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.history.costFrom(s.history.index(s.compacted)) <= budget {
		return 0, false
	}
	revision = s.oldestWithin(budget - budget/10)
	return revision, revision > s.compacted
}

// oldestWithin is about the oldest revision from which history fits a budget.
func (s *state) oldestWithin(budget int64) int64 {
	i := sort.Search(s.history.length, func(i int) bool { return s.history.costFrom(i) <= budget })
	if i == s.history.length {
		return s.revision
	}
	return s.history.at(i).modified
}

// Prune frees what has been compacted. It spares what a watch has yet to be sent,
// for as long as all of history fits in limit bytes.
func (s *Store) Prune(limit int64) {
	s.mu.RLock()
	before := s.compacted
	if s.history.startsBefore(before) {
		before = min(before, max(s.watches.oldestUnsent(), s.oldestWithin(limit)))
	}
	s.mu.RUnlock()
	for s.pruneStep(before) {
		time.Sleep(prunePause)
	}
}

func (s *Store) pruneStep(before int64) (more bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.prunable = min(before, s.compacted) // The state may have been replaced meanwhile.
	return s.prune(step)
}

// prune frees up to n versions. It needs the lock held for writing.
func (s *Store) prune(n int) (more bool) {
	before := s.prunable
	if len(s.pins) > 0 {
		before = min(before, slices.Min(s.pins))
	}
	for range n {
		if !s.history.startsBefore(before) {
			return false
		}
		v := s.history.takeOldest()
		s.pruned = v.modified

		r := v.record
		if r.versions[0] != v {
			r.dropOldest()
		}
		if v.deletion() {
			r.dropOldest()
		}
		if len(r.versions) == 0 {
			delete(s.records, r.key)
			s.ordered.Delete(r.key)
		}
	}
	return true
}

func dropFirst[T any](list []T) []T {
	clear(list[:1])
	return list[1:]
}
