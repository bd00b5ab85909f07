package mvcc

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// A write is the changes of one request, which all get the same revision. It is
// checked before it changes anything, so there is nothing to roll back.
type write struct {
	*Store
	next int64
	// answer is false on the replicas where nobody waits for the response. There
	// it is nil, and the ranges in a transaction are not run.
	answer bool
}

func (s *Store) begin(answer bool) write {
	s.mu.Lock()
	return write{s, s.revision + 1, answer}
}

func (w write) end() { w.mu.Unlock() }

func (w write) change(v *version) {
	v.modified, w.revision, w.position = w.next, w.next, w.applying
	w.add(v)
	w.watches.wake(v)
}

func (s *state) checkPut(req *pb.PutRequest) error {
	switch {
	case req.Lease != 0 && s.leases.byID[req.Lease] == nil:
		return rpctypes.ErrGRPCLeaseNotFound
	case (req.IgnoreValue || req.IgnoreLease) && s.records[string(req.Key)].at(s.revision) == nil:
		return rpctypes.ErrGRPCKeyNotFound
	}
	return nil
}

func (w write) put(req *pb.PutRequest) *pb.PutResponse {
	v := &version{record: w.recordOf(req.Key), value: req.Value, created: w.next, count: 1, lease: req.Lease}
	old := v.record.at(w.revision)
	if old != nil {
		v.created, v.count = old.created, old.count+1
		if req.IgnoreValue {
			v.value = old.value
		}
		if req.IgnoreLease {
			v.lease = old.lease
		}
	}
	w.change(v)
	if !w.answer {
		return nil
	}
	resp := &pb.PutResponse{Header: w.header()}
	if req.PrevKv {
		resp.PrevKv = old.keyValue()
	}
	return resp
}

func (w write) deleteRange(req *pb.DeleteRangeRequest) *pb.DeleteRangeResponse {
	doomed := slices.Collect(w.scan(spanOf(req.Key, req.RangeEnd), w.revision))
	for _, v := range doomed {
		w.change(&version{record: v.record})
	}
	if !w.answer {
		return nil
	}
	resp := &pb.DeleteRangeResponse{Header: w.header(), Deleted: int64(len(doomed))}
	if req.PrevKv {
		for _, v := range doomed {
			resp.PrevKvs = append(resp.PrevKvs, v.keyValue())
		}
	}
	return resp
}

// ReadTxn answers a transaction whose operations are all ranges. Like [Store.Range], it
// holds up writes for only a step at a time.
func (s *Store) ReadTxn(req *pb.TxnRequest) (*pb.TxnResponse, error) {
	s.mu.RLock()
	longCompare := func(c *pb.Compare) bool { return !s.short(spanOf(c.Key, c.RangeEnd)) }
	longRange := func(op *pb.RequestOp) bool {
		return !s.short(spanOf(op.GetRequestRange().Key, op.GetRequestRange().RangeEnd))
	}
	if !slices.ContainsFunc(req.Compare, longCompare) && !slices.ContainsFunc(slices.Concat(req.Success, req.Failure), longRange) {
		defer s.mu.RUnlock()
		return readTxn(&s.state, s.stats(), req)
	}
	s.mu.RUnlock()

	s.mu.Lock()
	now, past := s.stats(), s.pin(s.compacted)
	s.mu.Unlock()
	defer past.release()
	return readTxn(past, now, req)
}

func readTxn(in scanner, now Stats, req *pb.TxnRequest) (*pb.TxnResponse, error) {
	b, left := branchOf(in, now.Revision, req), now.answerBudget()
	resp := &pb.TxnResponse{Header: &pb.ResponseHeader{Revision: now.Revision}, Succeeded: b.succeeded}
	for _, op := range b.ops {
		if err := now.checkRevision(op.GetRequestRange().Revision); err != nil {
			return nil, err
		}
		found := left.find(in, now.Revision, op.GetRequestRange())
		if left < 0 {
			return nil, ErrAnswerTooLarge
		}
		resp.Responses = append(resp.Responses, &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: found}})
	}
	return resp, nil
}

func (w write) txn(req *pb.TxnRequest) (*pb.TxnResponse, error) {
	chosen, err := w.choose(req)
	if err != nil {
		return nil, err
	}
	if !w.answer {
		w.runSilently(chosen)
		return nil, nil
	}
	left := w.stats().answerBudget()
	resp := w.run(chosen, &left)
	if left < 0 {
		return nil, ErrAnswerTooLarge
	}
	resp.Header = w.header()
	return resp, nil
}

// A branch is the side of a transaction that its comparisons chose.
type branch struct {
	succeeded bool
	ops       []*pb.RequestOp
	nested    []branch // one for each transaction in ops
}

func branchOf(in scanner, revision int64, req *pb.TxnRequest) branch {
	if slices.ContainsFunc(req.Compare, func(c *pb.Compare) bool { return fails(c, in.scan(spanOf(c.Key, c.RangeEnd), revision)) }) {
		return branch{ops: req.Failure}
	}
	return branch{succeeded: true, ops: req.Success}
}

// choose makes every comparison, nested ones too, before anything is written,
// and checks the operations that will run.
func (s *state) choose(req *pb.TxnRequest) (branch, error) {
	b := branchOf(s, s.revision, req)
	for _, op := range b.ops {
		var err error
		switch op := op.Request.(type) {
		case *pb.RequestOp_RequestRange:
			err = s.checkRevision(op.RequestRange.Revision)
		case *pb.RequestOp_RequestPut:
			err = s.checkPut(op.RequestPut)
		case *pb.RequestOp_RequestTxn:
			var nested branch
			nested, err = s.choose(op.RequestTxn)
			b.nested = append(b.nested, nested)
		}
		if err != nil {
			return branch{}, err
		}
	}
	return b, nil
}

func (w write) run(b branch, left *answerBudget) *pb.TxnResponse {
	resp := &pb.TxnResponse{Header: &pb.ResponseHeader{}, Succeeded: b.succeeded}
	for _, op := range b.ops {
		result := new(pb.ResponseOp)
		switch op := op.Request.(type) {
		case *pb.RequestOp_RequestRange:
			result.Response = &pb.ResponseOp_ResponseRange{ResponseRange: left.find(&w.state, w.revision, op.RequestRange)}
		case *pb.RequestOp_RequestPut:
			result.Response = &pb.ResponseOp_ResponsePut{ResponsePut: w.put(op.RequestPut)}
		case *pb.RequestOp_RequestDeleteRange:
			result.Response = &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: w.deleteRange(op.RequestDeleteRange)}
		case *pb.RequestOp_RequestTxn:
			result.Response = &pb.ResponseOp_ResponseTxn{ResponseTxn: w.run(b.nested[0], left)}
			b.nested = b.nested[1:]
		}
		resp.Responses = append(resp.Responses, result)
	}
	return resp
}

func (w write) runSilently(b branch) {
	for _, op := range b.ops {
		switch op := op.Request.(type) {
		case *pb.RequestOp_RequestPut:
			w.put(op.RequestPut)
		case *pb.RequestOp_RequestDeleteRange:
			w.deleteRange(op.RequestDeleteRange)
		case *pb.RequestOp_RequestTxn:
			w.runSilently(b.nested[0])
			b.nested = b.nested[1:]
		}
	}
}

// fails reports whether any of the versions in c's span fails it. Where there is no key, its
// numbers count as zero, and its value fails every comparison.
func fails(c *pb.Compare, versions iter.Seq[*version]) bool {
	empty := true
	for v := range versions {
		empty = false
		if !v.satisfies(c) {
			return true
		}
	}
	return empty && (c.Target == pb.Compare_VALUE || !new(version).satisfies(c))
}

func (v *version) satisfies(c *pb.Compare) bool {
	var order int
	switch c.Target {
	case pb.Compare_VALUE:
		order = bytes.Compare(v.value, c.GetValue())
	case pb.Compare_CREATE:
		order = cmp.Compare(v.created, c.GetCreateRevision())
	case pb.Compare_MOD:
		order = cmp.Compare(v.modified, c.GetModRevision())
	case pb.Compare_VERSION:
		order = cmp.Compare(v.count, c.GetVersion())
	case pb.Compare_LEASE:
		order = cmp.Compare(v.lease, c.GetLease())
	}
	switch c.Result {
	case pb.Compare_EQUAL:
		return order == 0
	case pb.Compare_NOT_EQUAL:
		return order != 0
	case pb.Compare_GREATER:
		return order > 0
	case pb.Compare_LESS:
		return order < 0
	}
	return true
}
