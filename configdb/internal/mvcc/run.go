package mvcc

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// A Run is consecutive writes that share the store's lock, for up to a step of changes.
//
// A write that takes the lock must first wait for the readers that the last one let in,
// and for the scheduler to run them. That is far longer than the write takes. With the lock
// taken for each, a scan or a few thousand reads a second would hold a replica behind its log.
//
// Until End, the run's goroutine must not call the store in any other way.
type Run struct {
	store  *Store
	locked bool
	// began is the length of history when the lock was taken.
	began int
}

// NewRun returns a run that does not hold the lock yet.
func (s *Store) NewRun() Run { return Run{store: s} }

// End frees as many compacted versions as the run has added, and lets readers in.
// The run may be used again.
func (r *Run) End() {
	if r.locked {
		r.locked = false
		r.store.prune(r.store.history.length - r.began)
		r.store.mu.Unlock()
	}
}

func (r *Run) next(answer bool) write {
	s := r.store
	if r.locked && s.history.length-r.began >= step {
		r.End()
	}
	if !r.locked {
		s.mu.Lock()
		r.locked, r.began = true, s.history.length
	}
	return write{s, s.revision + 1, answer}
}

// Put applies a put. The response is nil unless answer is set.
func (r *Run) Put(req *pb.PutRequest, answer bool) (*pb.PutResponse, error) {
	w := r.next(answer)
	if err := w.checkPut(req); err != nil {
		return nil, err
	}
	return w.put(req), nil
}

// DeleteRange applies a delete. The response is nil unless answer is set.
func (r *Run) DeleteRange(req *pb.DeleteRangeRequest, answer bool) *pb.DeleteRangeResponse {
	return r.next(answer).deleteRange(req)
}

// Txn applies a transaction. The response is nil unless answer is set.
func (r *Run) Txn(req *pb.TxnRequest, answer bool) (*pb.TxnResponse, error) {
	return r.next(answer).txn(req)
}
