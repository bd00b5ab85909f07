// Package mvcc is the state of the config database: keys with their history,
// leases, and the watches on them, all in memory and with etcd's semantics.
//
// Whatever a write does or answers is a function of the writes before it, so
// replicas that make the same calls hold the same state. Only lease deadlines,
// watches and the pace of pruning are a replica's own.
package mvcc

import (
	"encoding/binary"
	"math"
	"sort"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/btree"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

const (
	// overhead is about what a version costs in memory beyond its key and value.
	overhead = 128
	// recordOverhead is about what a key costs besides: its record, and its place in the map and the tree.
	recordOverhead = 160
)

// A Store is safe for concurrent use. Requests must be valid, and the values in
// requests and responses are shared with the store: nobody may modify them.
// It keeps nothing else of a request.
type Store struct {
	mu sync.RWMutex
	state
	watches watches
	// pins has the compacted revision of each snapshot that is still gathering
	// versions, and the revision of each long range. Pruning stays below them all.
	pins []int64
	// applying is the position behind the entry that is being applied.
	applying uint64
}

// state is what a restore replaces.
type state struct {
	revision int64
	// compacted is the oldest revision that a request may name.
	compacted int64
	// pruned is the newest revision of which history has lost anything. It trails
	// compacted, so that a compaction costs nothing where it is applied.
	pruned int64
	// prunable is the revision before which history may be freed. It lies between the two.
	prunable int64
	// leapt is the revision of the last [Store.Leap]. No watch may cross it, even while history is whole.
	leapt int64
	// position makes a [Place] with revision. Replicas may differ in it.
	position  uint64
	corrected Place
	// takes is oldest first. Its elements are never modified, so a snapshot can keep it.
	takes []take

	// Every key is in both. A put to a key that exists touches only the map.
	records map[string]*record
	ordered *btree.Map[string, *record]
	// history holds every change after pruned, oldest first.
	history history

	leases leases

	// These two are replaced, never modified, so a snapshot can keep them.
	pending     []pending // oldest first
	members     []Member
	membersHash uint64
	// imported is the revision that an import brought, or zero. See [Store.Corrected] for how it then moves on.
	imported int64
	// version is the database's. See [Store.Version].
	version int64

	liveKeys, liveBytes int64
	liveHash            uint64 // the sum over the live versions
}

// A record is one key's versions, oldest first: those in history, and the one
// before them unless that is a deletion. It has at least one.
type record struct {
	key      string
	versions []*version
	// few backs versions while they fit, which saves most puts a cache miss and an allocation.
	few [7]*version
}

// A version is immutable. A deletion has only record and modified.
type version struct {
	record                   *record
	value                    []byte
	created, modified, count int64
	lease                    int64
	hash                     uint64
}

// New returns an empty store, at revision 1.
func New() *Store {
	return &Store{state: newState(), watches: newWatches()}
}

func newState() state {
	return state{
		revision:  1,
		compacted: -1,
		version:   FirstVersion,
		records:   map[string]*record{},
		ordered:   new(btree.Map[string, *record]),
		leases:    newLeases(),
	}
}

// Stats describes a store at one moment.
type Stats struct {
	Revision, Compacted int64
	Keys, Leases        int64
	// LiveBytes and HistoryBytes estimate the memory of the newest versions, and of the rest.
	LiveBytes, HistoryBytes int64
}

// Stats describes the store.
func (s *Store) Stats() Stats {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.stats()
}

func (s *state) stats() Stats {
	return Stats{s.revision, s.compacted, s.liveKeys, int64(len(s.leases.byID)), s.liveBytes + recordOverhead*s.liveKeys, s.history.costFrom(0)}
}

// UnchangedFrom reports whether a key is known not to have been put or deleted at a revision or after it. All
// replicas say the same, since it goes only by history that none can have pruned.
func (s *Store) UnchangedFrom(key []byte, revision int64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	r := s.records[string(key)]
	return revision > s.compacted && (r == nil || r.versions[len(r.versions)-1].modified < revision)
}

// Watches counts the watches.
func (s *Store) Watches() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.watches.mu.Lock()
	defer s.watches.mu.Unlock()
	return s.watches.count
}

// Digest summarizes the revisions, the live keys and the leases, in constant
// time. A restore works it out afresh from what it reads.
func (s *Store) Digest() uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	var pending uint64
	for _, p := range s.pending {
		pending += p.id + p.hash
	}
	return hashOf(s.revision, s.compacted, s.imported, int64(s.liveHash), int64(s.leases.hash), int64(s.membersHash), int64(pending))
}

// add makes v the newest version of its key, and appends it to history.
func (s *state) add(v *version) {
	s.history.add(v, overhead+s.install(v).size())
}

// install makes v the newest version of its key, and returns the live one that it replaced.
func (s *state) install(v *version) *version {
	r := v.record
	old := r.at(math.MaxInt64)
	r.versions = append(r.versions, v)
	if len(r.versions) == len(r.few)+1 {
		clear(r.few[:])
	}
	if old != nil {
		s.liveKeys--
		s.liveBytes -= old.size()
		s.liveHash -= old.hash
		s.leases.detach(old)
	}
	if !v.deletion() {
		v.hash = hashOf(int64(xxhash.Sum64String(r.key)), int64(xxhash.Sum64(v.value)), v.created, v.modified, v.count, v.lease)
		s.liveKeys++
		s.liveBytes += v.size()
		s.liveHash += v.hash
		s.leases.attach(v)
	}
	return old
}

// recordOf finds or makes a key's record. The caller gives a new one its first version.
func (s *state) recordOf(key []byte) *record {
	r := s.records[string(key)]
	if r == nil {
		r = &record{key: string(key)}
		r.versions = r.few[:0]
		s.records[r.key] = r
		s.ordered.Set(r.key, r)
	}
	return r
}

// after is the index of the first version newer than a revision.
func (r *record) after(revision int64) int {
	if n := len(r.versions); n == 0 || r.versions[n-1].modified <= revision {
		return n
	}
	return sort.Search(len(r.versions), func(i int) bool { return r.versions[i].modified > revision })
}

func (r *record) dropOldest() {
	r.versions = dropFirst(r.versions)
	if len(r.versions) <= len(r.few) {
		r.versions = append(r.few[:0], r.versions...)
		clear(r.few[len(r.versions):])
	}
}

// at returns the version that was live at a revision, or nil. So does a nil record.
func (r *record) at(revision int64) *version {
	if r == nil {
		return nil
	}
	if i := r.after(revision); i > 0 && !r.versions[i-1].deletion() {
		return r.versions[i-1]
	}
	return nil
}

func (v *version) deletion() bool { return v.count == 0 }

func (v *version) size() int64 {
	if v == nil {
		return 0
	}
	return int64(overhead + len(v.record.key) + len(v.value))
}

func (v *version) keyValue() *mvccpb.KeyValue {
	if v == nil {
		return nil
	}
	return &mvccpb.KeyValue{
		Key:            []byte(v.record.key),
		Value:          v.value,
		CreateRevision: v.created,
		ModRevision:    v.modified,
		Version:        v.count,
		Lease:          v.lease,
	}
}

func hashOf(numbers ...int64) uint64 {
	data := make([]byte, 0, 64)
	for _, n := range numbers {
		data = binary.LittleEndian.AppendUint64(data, uint64(n))
	}
	return xxhash.Sum64(data)
}
