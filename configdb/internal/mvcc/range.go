package mvcc

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"sort"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A span is etcd's way to name keys: one key if end is empty, all from key on if
// end is unbounded, and otherwise the half-open range.
type span struct{ key, end string }

const unbounded = "\x00"

func spanOf(key, end []byte) span { return span{string(key), string(end)} }

func (sp span) single() bool { return sp.end == "" }

func (sp span) contains(key string) bool {
	if sp.single() {
		return key == sp.key
	}
	return key >= sp.key && (sp.end == unbounded || key < sp.end)
}

// scan yields the versions in a span that were live at a revision, in key order.
func (s *state) scan(sp span, revision int64) iter.Seq[*version] {
	return func(yield func(*version) bool) {
		visit := func(key string, r *record) bool {
			if !sp.contains(key) {
				return false
			}
			v := r.at(revision)
			return v == nil || yield(v)
		}
		if sp.single() {
			visit(sp.key, s.records[sp.key])
		} else {
			s.ordered.Ascend(sp.key, visit)
		}
	}
}

// short reports whether a span can be scanned in one step.
func (s *state) short(sp span) bool {
	if sp.single() {
		return true
	}
	n := 0
	s.ordered.Ascend(sp.key, func(key string, _ *record) bool {
		n++
		return n <= step && sp.contains(key)
	})
	return n <= step
}

// Breadth is the most keys that a range can find. It does not visit them.
func (s *Store) Breadth(req *pb.RangeRequest) int64 {
	if len(req.RangeEnd) == 0 {
		return 1
	}
	sp := spanOf(req.Key, req.RangeEnd)
	s.mu.RLock()
	defer s.mu.RUnlock()
	first := func(such func(key string) bool) int {
		return sort.Search(s.ordered.Len(), func(i int) bool {
			key, _, _ := s.ordered.GetAt(i)
			return such(key)
		})
	}
	return int64(first(func(key string) bool { return key >= sp.key && !sp.contains(key) }) - first(func(key string) bool { return key >= sp.key }))
}

// view calls look with the versions in a span that were live at a revision, or now if
// that is 0. However many there are, it holds up writes for only a step at a time.
func (s *Store) view(sp span, revision int64, look func(Stats, iter.Seq[*version])) error {
	s.mu.RLock()
	if s.short(sp) {
		defer s.mu.RUnlock()
		err := s.checkRevision(revision)
		if err == nil {
			look(s.stats(), s.scan(sp, cmp.Or(revision, s.revision)))
		}
		return err
	}
	s.mu.RUnlock()

	s.mu.Lock()
	now, err := s.stats(), s.checkRevision(revision)
	revision = cmp.Or(revision, s.revision)
	past := s.pin(revision)
	s.mu.Unlock()
	defer past.release()
	if err == nil {
		look(now, past.scan(sp, revision))
	}
	return err
}

func (s *Store) gather(req *pb.RangeRequest) (f found, err error) {
	err = s.view(spanOf(req.Key, req.RangeEnd), max(req.Revision, 0), func(now Stats, versions iter.Seq[*version]) {
		f = filter(req, now.Revision, versions)
	})
	return f, err
}

// Range answers a range request.
func (s *Store) Range(req *pb.RangeRequest) (*pb.RangeResponse, error) {
	f, err := s.gather(req)
	if err != nil {
		return nil, err
	}
	return f.response(req), nil
}

// RangeInPieces is [Store.Range] with the keys apart from the response, in pieces of about
// pieceBytes. Each is built when it is asked for, so a range of the whole store takes
// only a pointer for each key, and a slow reader holds up neither writes nor pruning.
func (s *Store) RangeInPieces(req *pb.RangeRequest, pieceBytes int64) (*pb.RangeResponse, iter.Seq[[]*mvccpb.KeyValue], error) {
	f, err := s.gather(req)
	if err != nil {
		return nil, nil, err
	}
	resp, versions := f.arrange(req)
	return resp, func(yield func([]*mvccpb.KeyValue) bool) {
		for len(versions) > 0 {
			n, size := 1, versions[0].size()
			for ; n < len(versions) && size+versions[n].size() <= pieceBytes; n++ {
				size += versions[n].size()
			}
			piece := keyValues(req, versions[:n])
			clear(versions[:n])
			versions = versions[n:]
			if !yield(piece) {
				return
			}
		}
	}, nil
}

// Hash summarizes the keys that were live at a revision, or now if that is 0, by
// visiting them all.
func (s *Store) Hash(revision int64) (resp *pb.HashKVResponse, err error) {
	err = s.view(span{end: unbounded}, revision, func(now Stats, versions iter.Seq[*version]) {
		resp = &pb.HashKVResponse{Header: &pb.ResponseHeader{Revision: now.Revision}, HashRevision: cmp.Or(revision, now.Revision), CompactRevision: now.Compacted}
		for v := range versions {
			resp.Hash += uint32(v.hash)
		}
	})
	return resp, err
}

func (s *state) header() *pb.ResponseHeader { return &pb.ResponseHeader{Revision: s.revision} }

func (s *state) checkRevision(revision int64) error { return s.stats().checkRevision(revision) }

func (s Stats) checkRevision(revision int64) error {
	switch {
	case revision > s.Revision:
		return rpctypes.ErrGRPCFutureRev
	case revision != 0 && revision < s.Compacted:
		return rpctypes.ErrGRPCCompacted
	}
	return nil
}

// found is the part of a range that needs the lock.
type found struct {
	versions        []*version
	count, revision int64
}

// A scanner is the store under its lock, or a pin.
type scanner interface {
	scan(sp span, revision int64) iter.Seq[*version]
}

// An answerBudget is how many more bytes the ranges of one transaction may return. They may all name
// the same keys, so without one a small request could ask for thousands of times what the store holds.
type answerBudget int64

// spareAnswerBytes is how much more than the whole store a transaction may read.
const spareAnswerBytes = 128 << 20

// ErrAnswerTooLarge takes the place of a transaction's answer. Any writes have been made.
var ErrAnswerTooLarge = status.Error(codes.ResourceExhausted,
	"the transaction has run, but its answer is left out, since it would be far larger than the whole database; do not read the same keys many times")

func (s Stats) answerBudget() answerBudget {
	return answerBudget(s.LiveBytes + s.HistoryBytes + spareAnswerBytes)
}

// find returns nil once the budget is spent.
func (left *answerBudget) find(in scanner, now int64, req *pb.RangeRequest) *pb.RangeResponse {
	if *left < 0 {
		return nil
	}
	resp, versions := filter(req, now, in.scan(spanOf(req.Key, req.RangeEnd), cmp.Or(max(req.Revision, 0), now))).arrange(req)
	for _, v := range versions {
		*left -= answerBudget(v.size())
		if req.KeysOnly {
			*left += answerBudget(len(v.value))
		}
	}
	if *left < 0 {
		return nil
	}
	resp.Kvs = keyValues(req, versions)
	return resp
}

func filter(req *pb.RangeRequest, now int64, versions iter.Seq[*version]) found {
	// As in etcd, the limit comes before the sort unless an order or a filter is given.
	filtered := req.MinModRevision|req.MaxModRevision|req.MinCreateRevision|req.MaxCreateRevision != 0
	reordered := req.SortOrder == pb.RangeRequest_DESCEND || req.SortOrder == pb.RangeRequest_ASCEND && req.SortTarget != pb.RangeRequest_KEY
	wantsAll := req.Limit <= 0 || filtered || reordered

	f := found{revision: now}
	for v := range versions {
		f.count++
		if !req.CountOnly && (wantsAll || int64(len(f.versions)) <= req.Limit) &&
			within(v.modified, req.MinModRevision, req.MaxModRevision) &&
			within(v.created, req.MinCreateRevision, req.MaxCreateRevision) {
			f.versions = append(f.versions, v)
		}
	}
	return f
}

func within(revision, least, most int64) bool {
	return revision >= least && (most == 0 || revision <= most)
}

var sortOrders = map[pb.RangeRequest_SortTarget]func(a, b *version) int{
	pb.RangeRequest_KEY:     func(a, b *version) int { return strings.Compare(a.record.key, b.record.key) },
	pb.RangeRequest_VERSION: func(a, b *version) int { return cmp.Compare(a.count, b.count) },
	pb.RangeRequest_CREATE:  func(a, b *version) int { return cmp.Compare(a.created, b.created) },
	pb.RangeRequest_MOD:     func(a, b *version) int { return cmp.Compare(a.modified, b.modified) },
	pb.RangeRequest_VALUE:   func(a, b *version) int { return bytes.Compare(a.value, b.value) },
}

func (f found) response(req *pb.RangeRequest) *pb.RangeResponse {
	resp, versions := f.arrange(req)
	resp.Kvs = keyValues(req, versions)
	return resp
}

// arrange sorts and limits what was found. The response lacks its keys.
func (f found) arrange(req *pb.RangeRequest) (*pb.RangeResponse, []*version) {
	if order := sortOrders[req.SortTarget]; req.SortOrder == pb.RangeRequest_DESCEND {
		slices.SortStableFunc(f.versions, func(a, b *version) int { return order(b, a) })
	} else if req.SortTarget != pb.RangeRequest_KEY {
		slices.SortStableFunc(f.versions, order)
	}
	resp := &pb.RangeResponse{Header: &pb.ResponseHeader{Revision: f.revision}, Count: f.count}
	if req.Limit > 0 && int64(len(f.versions)) > req.Limit {
		f.versions, resp.More = f.versions[:req.Limit], true
	}
	return resp, f.versions
}

func keyValues(req *pb.RangeRequest, versions []*version) []*mvccpb.KeyValue {
	kvs := make([]*mvccpb.KeyValue, len(versions))
	for i, v := range versions {
		kv := v.keyValue()
		if req.KeysOnly {
			kv.Value = nil
			if req.SortTarget != pb.RangeRequest_VALUE {
				kv.Lease = 0 // etcd answers these from its index, which has no leases.
			}
		}
		kvs[i] = kv
	}
	return kvs
}
