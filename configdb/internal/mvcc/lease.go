package mvcc

import (
	"maps"
	"slices"
	"time"

	"github.com/tidwall/btree"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// A Term is one life of a lease, from a grant or renewal to the next.
type Term struct {
	Lease int64
	// Since is the position in the log of that grant or renewal.
	Since uint64
}

type lease struct {
	Term
	ttl  int64 // in seconds
	keys map[string]*record
	// deadline is the TTL after this replica learned of the term, which is after
	// the holder asked for it. So no replica finds a lease due too soon.
	deadline time.Time
	// began is the log's time at the start of the term, in Unix milliseconds, or zero if that is unknown.
	// No replica learned of the term before, so none ends it sooner than the TTL after that.
	began int64
}

// left is the whole seconds for which the lease will last at least. A replica that has restarted or
// lagged learned of the term late, and the others will end it before its own deadline.
func (l *lease) left() int64 {
	left := time.Until(l.deadline)
	if l.began > 0 {
		left = min(left, time.Until(time.UnixMilli(l.began).Add(time.Duration(l.ttl)*time.Second)))
	}
	return max(0, int64(left/time.Second))
}

type leases struct {
	byID       map[int64]*lease
	byDeadline *btree.BTreeG[*lease]
	hash       uint64 // the sum over the leases
}

func newLeases() leases {
	sooner := func(a, b *lease) bool {
		order := a.deadline.Compare(b.deadline)
		return order < 0 || order == 0 && a.Lease < b.Lease
	}
	return leases{byID: map[int64]*lease{}, byDeadline: btree.NewBTreeGOptions(sooner, btree.Options{NoLocks: true})}
}

func (ls *leases) add(l *lease) {
	l.deadline = time.Now().Add(time.Duration(l.ttl) * time.Second)
	ls.byID[l.Lease] = l
	ls.byDeadline.Set(l)
	ls.hash += hashOf(l.Lease, l.ttl, int64(l.Since))
}

func (ls *leases) remove(l *lease) {
	delete(ls.byID, l.Lease)
	ls.byDeadline.Delete(l)
	ls.hash -= hashOf(l.Lease, l.ttl, int64(l.Since))
}

// attach ignores a lease that is gone, which a restore meets in old versions.
func (ls *leases) attach(v *version) {
	if l := ls.byID[v.lease]; l != nil {
		if l.keys == nil {
			l.keys = map[string]*record{}
		}
		l.keys[v.record.key] = v.record
	}
}

func (ls *leases) detach(v *version) {
	if l := ls.byID[v.lease]; l != nil {
		delete(l.keys, v.record.key)
	}
}

// Grant starts the first term of a lease, whose ID is not zero.
func (s *Store) Grant(term Term, at time.Time, ttl int64) (*pb.LeaseGrantResponse, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.leases.byID[term.Lease] != nil {
		return nil, rpctypes.ErrGRPCLeaseExist
	}
	s.leases.add(&lease{Term: term, ttl: ttl, began: at.UnixMilli()})
	return &pb.LeaseGrantResponse{Header: s.header(), ID: term.Lease, TTL: ttl}, nil
}

// Renew starts another term. The response has no TTL if the lease is gone.
func (s *Store) Renew(term Term, at time.Time) *pb.LeaseKeepAliveResponse {
	s.mu.Lock()
	defer s.mu.Unlock()
	resp := &pb.LeaseKeepAliveResponse{Header: s.header(), ID: term.Lease}
	if l := s.leases.byID[term.Lease]; l != nil {
		s.leases.remove(l)
		l.Term, l.began, resp.TTL = term, at.UnixMilli(), l.ttl
		s.leases.add(l)
	}
	return resp
}

// Revoke ends a lease and deletes its keys.
func (s *Store) Revoke(id int64) (*pb.LeaseRevokeResponse, error) {
	w := s.begin(true)
	defer w.end()
	l := s.leases.byID[id]
	if l == nil {
		return nil, rpctypes.ErrGRPCLeaseNotFound
	}
	w.revoke(l)
	return &pb.LeaseRevokeResponse{Header: s.header()}, nil
}

// Expire revokes a lease if it is still in the given term.
func (s *Store) Expire(term Term) {
	w := s.begin(false)
	defer w.end()
	if l := s.leases.byID[term.Lease]; l != nil && l.Term == term {
		w.revoke(l)
	}
}

func (w write) revoke(l *lease) {
	for _, key := range slices.Sorted(maps.Keys(l.keys)) {
		w.change(&version{record: l.keys[key]})
	}
	w.leases.remove(l)
}

// Due lists up to limit terms that run out by a time on this replica's clock.
func (s *Store) Due(by time.Time, limit int) []Term {
	s.mu.RLock()
	defer s.mu.RUnlock()
	var due []Term
	s.leases.byDeadline.Scan(func(l *lease) bool {
		if len(due) == limit || l.deadline.After(by) {
			return false
		}
		due = append(due, l.Term)
		return true
	})
	return due
}

// TimeToLive describes a lease. The TTL is -1 if it is gone.
func (s *Store) TimeToLive(req *pb.LeaseTimeToLiveRequest) *pb.LeaseTimeToLiveResponse {
	s.mu.RLock()
	defer s.mu.RUnlock()
	resp := &pb.LeaseTimeToLiveResponse{Header: s.header(), ID: req.ID, TTL: -1}
	if l := s.leases.byID[req.ID]; l != nil {
		resp.GrantedTTL, resp.TTL = l.ttl, l.left()
		if req.Keys {
			for _, key := range slices.Sorted(maps.Keys(l.keys)) {
				resp.Keys = append(resp.Keys, []byte(key))
			}
		}
	}
	return resp
}

// Attached counts a lease's keys.
func (s *Store) Attached(id int64) int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if l := s.leases.byID[id]; l != nil {
		return int64(len(l.keys))
	}
	return 0
}

// Leases lists the leases, the soonest to expire first.
func (s *Store) Leases() *pb.LeaseLeasesResponse {
	s.mu.RLock()
	defer s.mu.RUnlock()
	resp := &pb.LeaseLeasesResponse{Header: s.header()}
	s.leases.byDeadline.Scan(func(l *lease) bool {
		resp.Leases = append(resp.Leases, &pb.LeaseStatus{ID: l.Lease})
		return true
	})
	return resp
}
