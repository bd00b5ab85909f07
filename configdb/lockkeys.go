package configdb

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/switchyard-log/switchyard/internal/transport/ping"
)

// etcd's clients have lock and election recipes of their own, such as Go's package concurrency. When a call of those
// is given up, it deletes its key and hides any failure to. A later call with the same lease takes that key as it finds it.
// If the delete landed after that, the lock would have two holders. So
//
//   - the later call puts the key, even though it is there;
//   - the delete follows a tail check, and spares a key that has been put since;
//   - it is proposed only if its caller still waits after that check, so the later call begins after the check.

// leaseInKey returns the lease that a key of the form name/lease or name/lease#tag names.
func leaseInKey(key []byte) (lease int64, ok bool) {
	slash := bytes.LastIndexByte(key, '/')
	if slash < 0 {
		return 0, false
	}
	digits, _, _ := bytes.Cut(key[slash+1:], []byte{tagMark})
	lease, err := strconv.ParseInt(string(digits), 16, 64)
	return lease, err == nil && lease != 0
}

// takenKey returns the key that a transaction takes as the recipes do: it creates the key with the lease in its name, or else reads it.
func takenKey(req *pb.TxnRequest) []byte {
	if len(req.Compare) != 1 || len(req.Success) == 0 || len(req.Failure) == 0 {
		return nil
	}
	c, put := req.Compare[0], req.Success[0].GetRequestPut()
	absent := c.Target == pb.Compare_CREATE && c.Result == pb.Compare_EQUAL && c.GetCreateRevision() == 0 && len(c.RangeEnd) == 0
	writes := func(op *pb.RequestOp) bool { return op.GetRequestRange() == nil }
	if lease, ok := leaseInKey(c.Key); ok && absent && put.GetLease() == lease && bytes.Equal(put.Key, c.Key) && !slices.ContainsFunc(req.Failure, writes) {
		return c.Key
	}
	return nil
}

// take runs such a transaction, and puts the key as it is if it is there.
//
// Suppose that it lands after its caller has given up, has taken the lock elsewhere, and has unlocked it. It would
// make a key that nobody deletes. So it is void if the key is absent, but has been there since the caller was last known to wait.
// No comparison sees that, and history may have been compacted. Hence this command, whose numbers have 8 bytes:
//
//	opTake | the replica's position before it asked the caller | 1 if the key was there, or 0 | the transaction
//
// No recipe's transaction names a revision. One that does goes as opStampedTake, which has a [stamp] before the transaction.
// A database of an earlier version has no command that is both. There it is refused: as a plain transaction it could
// land late, and without a stamp a skip of other keys could undo its acknowledged writes.
func (db *DB) take(ctx context.Context, key []byte, req *pb.TxnRequest) (*pb.TxnResponse, error) {
	again := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, IgnoreValue: true, IgnoreLease: true}}}
	txn := &pb.TxnRequest{Compare: req.Compare, Success: req.Success, Failure: append([]*pb.RequestOp{again}, req.Failure...)}
	op, cs := opTake, conditions{}
	if cs.gather(req); cs.count() > 0 {
		op = opStampedTake
	}
	if op == opStampedTake && db.store.Version() < stampedTakeVersion {
		if err := db.sync(ctx); err != nil || db.store.Version() < stampedTakeVersion {
			return nil, cmp.Or(err, errTakeNeedsUpgrade)
		}
	}
	for {
		at, absent := db.store.Verdicts(req.Compare)
		numbers := []uint64{at.Position, 1}
		if absent[0].Holds {
			numbers[1] = 0
		}
		if err := ping.Caller(ctx); err != nil {
			return nil, etcdError(err)
		}
		resp, err := propose[*pb.TxnResponse](ctx, db, op, txn, numbers...)
		if errors.Is(err, errLookAgain) {
			continue
		} else if err == nil && !resp.Succeeded {
			resp.Responses = resp.Responses[1:]
		}
		return resp, err
	}
}

var errTakeNeedsUpgrade = status.Error(codes.FailedPrecondition,
	"at version 3, a transaction that takes a lock and names a revision could land after it was given up: run 'switchyard db upgrade'")

// neverLate is the position for a take that cannot be void. It only makes earlier ones so.
const neverLate = math.MaxInt64

// submitStampedTake puts the stamp behind the command's operation and its two numbers.
func (db *DB) submitStampedTake(ctx context.Context, command []byte, req *pb.TxnRequest) (result, error) {
	var cs conditions
	cs.gather(req)
	s, err := db.stampFor(ctx, cs)
	if err != nil {
		return result{}, err
	}
	return db.sendTxn(ctx, req, s.between(command[:1+16], command[1+16:]))
}

func (m *machine) take(req *pb.TxnRequest, s stamp, since uint64, wasThere, answer bool) (response, error) {
	if len(req.Compare) != 1 {
		return nil, errMalformed
	}
	if err := m.heedStamp(req, s); err != nil {
		return nil, err
	}
	resp, void, err := m.writes.Take(req, req.Compare[0].Key, since, wasThere, answer)
	if void {
		return nil, errLookAgain
	}
	return resp, err
}

// takeByRevision runs a take whose last comparison names a revision from which its key must be unchanged.
// What it does must stay as it is, or a replay would come to another state than its clients saw.
func (m *machine) takeByRevision(req *pb.TxnRequest, answer bool) (response, error) {
	if len(req.Compare) != 2 {
		return nil, errMalformed
	}
	if displaced := m.settled != 0; !displaced && !m.store.UnchangedFrom(req.Compare[1].Key, req.Compare[1].GetModRevision()) {
		return nil, errLookAgain
	}
	req.Compare = req.Compare[:1]
	return m.writes.Txn(req, answer)
}

// lockKeyAt returns the revision at the log's tail if a request deletes a lock's key, and otherwise 0.
// A key only looks like one if the lease in its name does not exist, or if it is there without that lease.
func (db *DB) lockKeyAt(ctx context.Context, req *pb.DeleteRangeRequest) (revision int64, err error) {
	lease, ok := leaseInKey(req.GetKey())
	if !ok || len(req.RangeEnd) > 0 {
		return 0, nil
	}
	now, err := kvServer{db: db}.Range(ctx, &pb.RangeRequest{Key: req.Key})
	if err != nil || len(now.Kvs) > 0 && now.Kvs[0].Lease != lease || db.store.TimeToLive(&pb.LeaseTimeToLiveRequest{ID: lease}).GrantedTTL == 0 {
		return 0, err
	}
	return now.Header.Revision, nil
}

// unlock runs an operation that deletes a lock's key, unless the key has been put after a
// revision that the call has read. Then it has no effect, and it is for the caller to ask again.
func (db *DB) unlock(ctx context.Context, key []byte, revision int64, op *pb.RequestOp) (*pb.ResponseOp, *pb.ResponseHeader, error) {
	if err := ping.Caller(ctx); err != nil {
		return nil, nil, etcdError(err)
	}
	resp, err := propose[*pb.TxnResponse](ctx, db, opTxn, &pb.TxnRequest{
		Compare: []*pb.Compare{notPutAfter(key, revision)},
		Success: []*pb.RequestOp{op},
	})
	if err != nil {
		return nil, nil, err
	} else if !resp.Succeeded {
		return nil, nil, errTryAnother
	}
	return resp.Responses[0], resp.Header, nil
}

func (db *DB) deleteRange(ctx context.Context, req *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	revision, err := db.lockKeyAt(ctx, req)
	if err != nil {
		return nil, err
	} else if revision == 0 {
		return propose[*pb.DeleteRangeResponse](ctx, db, opDeleteRange, req)
	}
	resp, header, err := db.unlock(ctx, req.Key, revision, deleteOp(req))
	if err != nil {
		return nil, err
	}
	resp.GetResponseDeleteRange().Header = header
	return resp.GetResponseDeleteRange(), nil
}

// resign runs a transaction that deletes a lock's key on a condition of its own, as an election's recipe does.
func (db *DB) resign(ctx context.Context, key []byte, revision int64, req *pb.TxnRequest) (*pb.TxnResponse, error) {
	resp, header, err := db.unlock(ctx, key, revision, &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: req}})
	if err != nil {
		return nil, err
	}
	if !resp.GetResponseTxn().Succeeded && len(req.Compare) == 1 && len(req.Failure) == 0 {
		if err := db.checkUnmoved(key, req.Compare[0].GetCreateRevision()); err != nil {
			return nil, err
		}
	}
	resp.GetResponseTxn().Header = header
	return resp.GetResponseTxn(), nil
}
