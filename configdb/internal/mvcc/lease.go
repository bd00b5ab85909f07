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
func (s *Store) Grant(term Term, ttl int64) (*pb.LeaseGrantResponse, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.leases.byID[term.Lease] != nil {
		return nil, rpctypes.ErrGRPCLeaseExist
	}
	s.leases.add(&lease{Term: term, ttl: ttl})
	return &pb.LeaseGrantResponse{Header: s.header(), ID: term.Lease, TTL: ttl}, nil
}

// Renew starts another term. The response has no TTL if the lease is gone.
func (s *Store) Renew(term Term) *pb.LeaseKeepAliveResponse {
	s.mu.Lock()
	defer s.mu.Unlock()
	resp := &pb.LeaseKeepAliveResponse{Header: s.header(), ID: term.Lease}
	if l := s.leases.byID[term.Lease]; l != nil {
		s.leases.remove(l)
		l.Term, resp.TTL = term, l.ttl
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

// Due lists up to limit terms that have run out by this replica's clock.
func (s *Store) Due(limit int) []Term {
	s.mu.RLock()
	defer s.mu.RUnlock()
	var due []Term
	now := time.Now()
	s.leases.byDeadline.Scan(func(l *lease) bool {
		if len(due) == limit || l.deadline.After(now) {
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
		resp.GrantedTTL, resp.TTL = l.ttl, max(0, int64(time.Until(l.deadline)/time.Second))
		if req.Keys {
			for _, key := range slices.Sorted(maps.Keys(l.keys)) {
				resp.Keys = append(resp.Keys, []byte(key))
			}
		}
	}
	return resp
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
