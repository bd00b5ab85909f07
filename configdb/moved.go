package configdb

import (
	"context"
	"math"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A correction moves keys to new revisions, while the recipes and the Election service know a caller's key by its old one.

var errKeyMoved = status.Error(codes.FailedPrecondition, "entries were lost or skipped, and the key has another revision: campaign again and then resign, or revoke the lease")

// lostItsPlace reports whether a request may be that of a recipe for the keys ahead of its own, which a correction has moved
// or left out. The keys ahead may have moved beyond the revision that it names, and it would take the lock.
func (db *DB) lostItsPlace(req *pb.RangeRequest) bool {
	most := req.GetMaxCreateRevision()
	if req.GetSortTarget() == pb.RangeRequest_CREATE && req.SortOrder == pb.RangeRequest_DESCEND && req.Limit == 1 && isBound(most) {
		predates, moved := db.store.Predates(most+1, pb.Compare_CREATE, req.Key, req.RangeEnd) // That is Mutex, whose own key is in the range.
		return moved || predates && db.mayBeQueue(req.Key, req.RangeEnd)
	}
	return db.movedBeyond(most, pb.Compare_CREATE, req.GetKey(), req.GetRangeEnd()) || db.movedBeyond(req.GetMaxModRevision(), pb.Compare_MOD, req.GetKey(), req.GetRangeEnd())
}

// mayBeQueue reports whether a range is empty, or begins with a key that is named like a lock's.
func (db *DB) mayBeQueue(key, end []byte) bool {
	first, err := db.store.Range(&pb.RangeRequest{Key: key, RangeEnd: end, Limit: 1})
	if err != nil || len(first.Kvs) == 0 {
		return true
	}
	_, named := leaseInKey(first.Kvs[0].Key)
	return named && first.Kvs[0].Lease != 0
}

// txnLostItsPlace is [DB.lostItsPlace] for a recipe that asks in a transaction: by a range, or whether all the keys of one are later than some revision.
// One that also compares the revision of a single key for equality, such as its own, hears of a move from that, and so has only its failure looked at.
func (db *DB) txnLostItsPlace(req *pb.TxnRequest) bool {
	success := req.GetSuccess()
	for _, c := range req.GetCompare() {
		switch revision := max(c.GetCreateRevision(), c.GetModRevision()); {
		case len(c.RangeEnd) > 0 && c.Result == pb.Compare_GREATER && db.movedBeyond(revision, c.Target, c.Key, c.RangeEnd):
			return true
		case len(c.RangeEnd) == 0 && c.Result == pb.Compare_EQUAL && slices.ContainsFunc(success, db.opLostItsPlace) && db.movedBeyond(revision, c.Target, c.Key, nil):
			success = nil
		}
	}
	return slices.ContainsFunc(success, db.opLostItsPlace) || slices.ContainsFunc(req.GetFailure(), db.opLostItsPlace)
}

func (db *DB) opLostItsPlace(op *pb.RequestOp) bool {
	return db.lostItsPlace(op.GetRequestRange()) || db.txnLostItsPlace(op.GetRequestTxn())
}

// sendTxn proposes the command of a transaction that writes, unless that has lost its place.
//
// The replica may be yet to hear of a correction that lands before the command. A [stamp], which is made before this look, then makes the command void.
// One without a stamp takes effect, but a list in its answer may lack the keys that have moved, so its caller gets none.
func (db *DB) sendTxn(ctx context.Context, req *pb.TxnRequest, command []byte) (result, error) {
	known := db.store.KnownCorrection()
	if db.txnLostItsPlace(req) {
		return result{err: rpctypes.ErrGRPCCompacted}, nil
	}
	r, err := db.send(ctx, command)
	if err == nil && r.err == nil && listsUpToRevision(req) && db.store.KnownCorrection() != known {
		r = result{err: rpctypes.ErrGRPCTimeout} // As in etcd, that leaves the outcome open.
	}
	return r, err
}

func listsUpToRevision(req *pb.TxnRequest) bool {
	lists := func(op *pb.RequestOp) bool {
		read := op.GetRequestRange()
		return isBound(read.GetMaxCreateRevision()) || isBound(read.GetMaxModRevision()) || listsUpToRevision(op.GetRequestTxn())
	}
	return slices.ContainsFunc(req.GetSuccess(), lists) || slices.ContainsFunc(req.GetFailure(), lists)
}

func isBound(revision int64) bool { return revision > 0 && revision < math.MaxInt64 }

// movedBeyond reports whether a correction may have moved a key of a range from some revision, or an earlier one, to a later.
// It has not if a key still has that revision or the next.
func (db *DB) movedBeyond(revision int64, target pb.Compare_CompareTarget, key, end []byte) bool {
	moved := func(revision int64) bool {
		_, moved := db.store.Predates(revision, target, key, end)
		return moved
	}
	return isBound(revision) && moved(revision+1) && moved(revision)
}

// checkUnmoved keeps a Resign from doing nothing, and succeeding, because its key has moved.
func (db *DB) checkUnmoved(key []byte, created int64) error {
	if _, moved := db.store.Predates(created, pb.Compare_CREATE, key, nil); moved && created > 0 {
		return errKeyMoved
	}
	return nil
}
