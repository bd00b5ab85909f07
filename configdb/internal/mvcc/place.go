package mvcc

import (
	"errors"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// A Place is a state's revision, and a position in the log: the commands before it have brought the store to that
// revision, and the later ones go beyond. A replay that leaves entries out shifts the revision, and never the position.
type Place struct {
	Position uint64
	Revision int64
}

// Applying says which entry the next writes come from. Only the goroutine that writes may call it, also within a [Run].
func (s *Store) Applying(position uint64) { s.applying = position + 1 }

// Reached says that the state, which no write has made, holds all the entries before a position.
func (s *Store) Reached(position uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.position = position
}

// movedRoom is more revisions than [Store.Renumber] can take, which is two for each key in memory.
const movedRoom = 1 << 32

// Corrected notes that the state is just behind a correction that may have moved keys. The next leap must pass their
// revisions too. The clock sees to that, unless leaps count from an import's revision, so that one moves on here.
func (s *Store) Corrected() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.corrected = Place{s.position, s.revision}
	if s.imported != 0 && s.version > FirstVersion {
		s.imported += movedRoom
	}
}

// RoomForMoved reports whether the last correction counted from an import's revision, moved keys beyond its leap,
// and left no room for them. It returns a revision to count from instead. beyond is a leap's length at a position.
func (s *Store) RoomForMoved(beyond func(position uint64) int64) (from int64, needed bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.imported == 0 || s.corrected.Position == 0 {
		return 0, false
	}
	overrun := s.corrected.Revision - s.imported - beyond(s.corrected.Position-1)
	return s.imported + movedRoom, 0 < overrun && overrun <= movedRoom
}

// LastCorrection returns the place just behind that, if there is one. Only the goroutine that writes may call it, also within a [Run].
func (s *Store) LastCorrection() Place { return s.corrected }

// KnownCorrection is [Store.LastCorrection] for any other goroutine.
func (s *Store) KnownCorrection() Place {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.corrected
}

// leastLeap is below the time in microseconds on any clock that has been set, and so below the revision of any key that has moved.
const leastLeap = 1_000_000_000_000

// Predates reports whether a revision is from before the last correction, and no key in a range was created at it, or
// by another target last put. If a key there has a later one, but from before that correction too, it may have been moved.
func (s *Store) Predates(revision int64, target pb.Compare_CompareTarget, key, end []byte) (predates, moved bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if revision >= s.corrected.Revision {
		return false, false
	}
	for v := range s.scan(spanOf(key, end), s.revision) {
		own := v.modified
		if target == pb.Compare_CREATE {
			own = v.created
		}
		if own == revision {
			return false, false
		}
		moved = moved || max(revision, leastLeap) < own && own < s.corrected.Revision
	}
	return true, moved
}

// A Verdict is how a comparison came out at some place.
type Verdict struct {
	Holds bool
	// Failing has the hashes of a range's keys that failed it. It holds once those are gone, unless there may be More.
	Failing []uint64
	More    bool
}

// MaxFailing bounds [Verdict.Failing].
const MaxFailing = 254

// Verdicts judges some comparisons, all at one place.
func (s *Store) Verdicts(compares []*pb.Compare) (at Place, verdicts []Verdict) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, c := range compares {
		versions := s.scan(spanOf(c.Key, c.RangeEnd), s.revision)
		verdict := Verdict{Holds: !fails(c, versions)}
		if !verdict.Holds && len(c.RangeEnd) > 0 {
			verdict.Failing, verdict.More = failing(c, versions)
		}
		verdicts = append(verdicts, verdict)
	}
	return Place{s.position, s.revision}, verdicts
}

func failing(c *pb.Compare, versions iter.Seq[*version]) (hashes []uint64, more bool) {
	for v := range versions {
		if v.satisfies(c) {
			continue
		} else if len(hashes) == MaxFailing {
			return hashes, true
		}
		hashes = append(hashes, xxhash.Sum64String(v.record.key))
	}
	return hashes, false
}

// WouldHold judges a comparison of revisions as if none had shifted. At the place of a verdict the revision was
// first. In this replay the revision there is now.
func (s *Store) WouldHold(c *pb.Compare, was Verdict, first, now int64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	empty := true
	for v := range s.scan(spanOf(c.Key, c.RangeEnd), s.revision) {
		empty = false
		revision, holds := v.modified, was.Holds
		if c.Target == pb.Compare_CREATE {
			revision = v.created
		}
		if revision > now {
			revision += first - now
			holds = (&version{created: revision, modified: revision}).satisfies(c)
		} else if len(was.Failing) > 0 {
			holds = !slices.Contains(was.Failing, xxhash.Sum64String(v.record.key))
		}
		if !holds {
			return false
		}
	}
	return !empty || new(version).satisfies(c)
}

// Foreseen reports whether [Store.WouldHold] is right about a comparison even if the revisions behind the verdict's place have
// shifted too, and whatever keys the verdict leaves out. Near says that it names a revision which one of those may be.
func (s *Store) Foreseen(c *pb.Compare, was Verdict, first, now int64, near bool) bool {
	if !near && !was.More {
		return true
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	doubt := false
	for v := range s.scan(spanOf(c.Key, c.RangeEnd), s.revision) {
		revision := v.modified
		if c.Target == pb.Compare_CREATE {
			revision = v.created
		}
		var fails bool
		switch {
		case revision > now && near:
			doubt = true
		case revision > now:
			fails = !(&version{created: first + 1, modified: first + 1}).satisfies(c)
		case len(was.Failing) > 0:
			fails, doubt = slices.Contains(was.Failing, xxhash.Sum64String(v.record.key)), doubt || was.More
		default:
			fails = !was.Holds
		}
		if fails {
			return true
		}
	}
	return !doubt
}

// takeHorizon is for how many positions the store remembers a take. That is some seconds of the busiest log, and at most 4 MiB.
const takeHorizon = 1 << 18

// A take is the creation of a lock's key, or an attempt that has run.
type take struct {
	keyHash uint64
	// after is the position behind its entry.
	after uint64
}

// Take runs a transaction that creates a key unless it is there. If the key is absent, and may have been there at a
// position or been taken since, the transaction is void. Nothing but the key's own entries has a say in that.
func (r *Run) Take(req *pb.TxnRequest, key []byte, since uint64, wasThere, answer bool) (resp *pb.TxnResponse, void bool, err error) {
	w := r.next(answer)
	w.position = w.applying // The next attempt starts from here.
	if w.records[string(key)].at(w.revision) != nil {
		resp, err = w.txn(req)
		return resp, false, err
	}
	hash := xxhash.Sum64(key)
	if wasThere || w.mayBeTaken(hash, since) {
		return nil, true, nil
	}
	w.noteTake(hash)
	resp, err = w.txn(req)
	return resp, false, err
}

// Attempt runs a transaction, and notes it if it has an effect. First is the position behind its first attempt.
func (r *Run) Attempt(req *pb.TxnRequest, first uint64, answer bool) (*pb.TxnResponse, error) {
	w := r.next(answer)
	resp, err := w.txn(req)
	if err == nil || errors.Is(err, ErrAnswerTooLarge) {
		w.noteTake(hashOf(int64(first)))
	}
	return resp, err
}

// MayHaveRun reports whether [Run.Attempt] has noted a transaction, or may have forgotten it.
func (s *Store) MayHaveRun(first uint64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.mayBeTaken(hashOf(int64(first)), first-1)
}

func (s *Store) mayBeTaken(hash, since uint64) bool {
	if since+takeHorizon < s.applying {
		return true
	}
	for i := len(s.takes) - 1; i >= 0 && s.takes[i].after > since; i-- {
		if s.takes[i].keyHash == hash {
			return true
		}
	}
	return false
}

func (s *Store) noteTake(hash uint64) {
	for len(s.takes) > 0 && s.takes[0].after+takeHorizon < s.applying {
		s.takes = s.takes[1:]
	}
	s.takes = append(s.takes, take{hash, s.applying})
}
