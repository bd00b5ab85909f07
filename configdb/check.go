package configdb

import (
	"cmp"
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// This file refuses the requests that etcd refuses whatever its state, with the
// same errors, and those that would take every replica too long. Those never reach the log.

// maxTxnOps bounds each list in a transaction, and is shared with those nested in it.
const maxTxnOps = 128

// maxScans bounds the ranges of keys that one transaction may go through, at what one without nesting can
// ask for. Nesting would otherwise allow tens of thousands, each of which may cover the whole database.
const maxScans = 2 * maxTxnOps

var errTooManyScans = status.Errorf(codes.InvalidArgument, "the transaction, with those nested in it, has more than %d comparisons and operations on ranges of keys; split it", maxScans)

func checkKey(key []byte) error {
	if len(key) == 0 {
		return rpctypes.ErrGRPCEmptyKey
	}
	return nil
}

func checkRange(req *pb.RangeRequest) error {
	if len(req.Key) > 0 && (pb.RangeRequest_SortOrder_name[int32(req.SortOrder)] == "" || pb.RangeRequest_SortTarget_name[int32(req.SortTarget)] == "") {
		return rpctypes.ErrGRPCInvalidSortOption
	}
	return checkKey(req.Key)
}

func checkPut(req *pb.PutRequest) error {
	switch {
	case len(req.Key) == 0:
		return rpctypes.ErrGRPCEmptyKey
	case req.IgnoreValue && len(req.Value) > 0:
		return rpctypes.ErrGRPCValueProvided
	case req.IgnoreLease && req.Lease != 0:
		return rpctypes.ErrGRPCLeaseProvided
	}
	return nil
}

func checkTxn(req *pb.TxnRequest) error {
	if err := checkOps(req, maxTxnOps); err != nil {
		return err
	}
	if _, ok := writesOfTxn(req); !ok {
		return rpctypes.ErrGRPCDuplicateKey
	}
	if costOf(req, func(_, _ []byte) int64 { return 1 }) > maxScans {
		return errTooManyScans
	}
	return nil
}

// freeVisits is how many keys any transaction may go through, and maxPasses how often one may go through a larger database.
const freeVisits, maxPasses = 1 << 22, 4

var errTooManyVisits = status.Errorf(codes.InvalidArgument,
	"the transaction's ranges together have over %d keys, and over %d times the database's, which would hold up every replica; split it", freeVisits, maxPasses)

// checkVisits is for a transaction that goes through the log.
func (db *DB) checkVisits(req *pb.TxnRequest) error {
	keys := func(key, end []byte) int64 { return db.store.Breadth(&pb.RangeRequest{Key: key, RangeEnd: end}) }
	if visits := costOf(req, keys); visits > freeVisits && visits > maxPasses*keys([]byte{0}, []byte{0}) {
		return errTooManyVisits
	}
	return nil
}

// A rangeCost says what it costs to go through a range of keys.
type rangeCost func(key, end []byte) int64

// of is zero for a single key.
func (cost rangeCost) of(key, end []byte) int64 {
	if len(end) == 0 {
		return 0
	}
	return cost(key, end)
}

func costOf(req *pb.TxnRequest, cost rangeCost) int64 {
	return max(scansOf(req, cost), stampScansOf(req, cost))
}

// scansOf is the most that a transaction's ranges can cost, whichever way its comparisons come out.
func scansOf(req *pb.TxnRequest, cost rangeCost) (scans int64) {
	for _, ops := range [][]*pb.RequestOp{req.Success, req.Failure} {
		var branch int64
		for _, op := range ops {
			if txn := op.GetRequestTxn(); txn != nil {
				branch += scansOf(txn, cost)
			}
			read, deletion := op.GetRequestRange(), op.GetRequestDeleteRange()
			branch += cost.of(read.GetKey(), read.GetRangeEnd()) + cost.of(deletion.GetKey(), deletion.GetRangeEnd())
		}
		scans = max(scans, branch)
	}
	for _, c := range req.Compare {
		scans += cost.of(c.Key, c.RangeEnd)
	}
	return scans
}

// stampScansOf is the cost of the ranges that a transaction's [stamp] has verdicts on. Those are in all its branches, taken or not.
// Its proposer goes through them, and so does every replica for an attempt, or in a replay behind a correction.
func stampScansOf(req *pb.TxnRequest, cost rangeCost) (scans int64) {
	var cs conditions
	cs.gather(req)
	for _, c := range cs.compares {
		scans += cost.of(c.Key, c.RangeEnd)
	}
	return scans
}

func checkOps(req *pb.TxnRequest, allowed int) (err error) {
	allowed -= max(len(req.Compare), len(req.Success), len(req.Failure))
	if allowed < 0 {
		return rpctypes.ErrGRPCTooManyOps
	}
	for _, c := range req.Compare {
		err = cmp.Or(err, checkKey(c.Key))
	}
	for _, op := range slices.Concat(req.Success, req.Failure) {
		switch op := op.Request.(type) {
		case *pb.RequestOp_RequestRange:
			err = cmp.Or(err, checkRange(op.RequestRange))
		case *pb.RequestOp_RequestPut:
			err = cmp.Or(err, checkPut(op.RequestPut))
		case *pb.RequestOp_RequestDeleteRange:
			err = cmp.Or(err, checkKey(op.RequestDeleteRange.Key))
		case *pb.RequestOp_RequestTxn:
			err = cmp.Or(err, checkOps(op.RequestTxn, allowed))
		default:
			err = cmp.Or(err, rpctypes.ErrGRPCKeyNotFound)
		}
	}
	return err
}

// writes is what some operations may write.
type writes struct {
	puts    map[string]bool
	deletes []*pb.DeleteRangeRequest
}

func (w *writes) include(other writes) {
	maps.Copy(w.puts, other.puts)
	w.deletes = append(w.deletes, other.deletes...)
}

// touches reads a range's end literally, as etcd does here. So a transaction may
// delete everything from a key on, and put some keys back.
func (w *writes) touches(key string) bool {
	return w.puts[key] || slices.ContainsFunc(w.deletes, func(d *pb.DeleteRangeRequest) bool {
		return len(d.RangeEnd) == 0 && key == string(d.Key) || key >= string(d.Key) && key < string(d.RangeEnd)
	})
}

// writesOfTxn is not ok if either branch may put a key that it also writes otherwise.
func writesOfTxn(req *pb.TxnRequest) (w writes, ok bool) {
	w, ok = writesOfBranch(req.Success)
	other, otherOK := writesOfBranch(req.Failure)
	w.include(other)
	return w, ok && otherOK
}

func writesOfBranch(ops []*pb.RequestOp) (w writes, ok bool) {
	w.puts = map[string]bool{}
	for _, op := range ops {
		if d := op.GetRequestDeleteRange(); d != nil {
			w.deletes = append(w.deletes, d)
		}
	}
	for _, op := range ops {
		if txn := op.GetRequestTxn(); txn != nil {
			nested, ok := writesOfTxn(txn)
			if !ok || slices.ContainsFunc(slices.Collect(maps.Keys(nested.puts)), w.touches) {
				return w, false
			}
			w.include(nested)
		}
	}
	for _, op := range ops {
		if put := op.GetRequestPut(); put != nil {
			if w.touches(string(put.Key)) {
				return w, false
			}
			w.puts[string(put.Key)] = true
		}
	}
	return w, true
}
