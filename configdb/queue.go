package configdb

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
	"github.com/switchyard-log/switchyard/internal/transport/ping"
	"github.com/switchyard-log/switchyard/replica"
)

// A queue is the callers of one lock or election. As in etcd's recipes, each lease has one key in it,
// name/lease or name/lease#tag, and the key that was created first holds the lock.
//
// A replica that is cut off or frozen sends its writes whenever it comes back. By then its caller
// may have been granted the lock elsewhere, under the same lease and so the same key. Hence every
// call puts its key, even one that is there already, and every put or delete is conditional on the
// key's last put as the call saw it while its caller waited. What an old call leaves on its way cannot touch a later one's key.
//
// So calls with one lease make each other's puts void. If each tried until its own took effect, the last of n would ask
// its caller n times, and HTTP/1 allows only a few. Instead it borrows another's put where that does as well.
type queue struct {
	db          *DB
	prefix, end []byte
}

// tagMark sorts before '/' and the digits, so a lease's keys are a range that holds no others.
const tagMark = '#'

// maxJoining is how many callers' keys may be on their way through the log.
const maxJoining = 4096

// acquire returns the caller's key once that is the first. If the lease has none yet, the new one ends in suffix.
func (q queue) acquire(ctx context.Context, lease int64, suffix string, value []byte) (*mvccpb.KeyValue, *pb.ResponseHeader, error) {
	lease, err := q.db.leaseOrNew(ctx, lease)
	if err != nil {
		return nil, nil, err
	}
	for {
		own, err := q.enter(ctx, lease, suffix, value)
		if err != nil {
			return nil, nil, err
		}
		header := own.header
		if own.waits {
			header, err = q.awaitTurn(ctx, own.KeyValue)
		}
		if errors.Is(err, errLookAgain) || own.borrowed && own.waits && (err == nil || errors.Is(err, concurrency.ErrSessionExpired)) {
			continue // The put that it has borrowed may be withdrawn, or have been.
		} else if err = cmp.Or(err, etcdError(ctx.Err())); err != nil && !own.borrowed {
			go q.withdraw(own)
		}
		return own.KeyValue, header, err
	}
}

// A place is a key as one call has put it.
type place struct {
	*mvccpb.KeyValue
	header *pb.ResponseHeader
	waits  bool // Another key was ahead at the time.
	// borrowed says that the put was another call's.
	borrowed bool
}

// placeOf reads the response to the transaction of [queue.enter].
func placeOf(resp *pb.TxnResponse) place {
	holder, own := found(resp, 0), found(resp, 2)
	return place{KeyValue: own, header: resp.Header, waits: holder != nil && holder.CreateRevision != own.CreateRevision}
}

// enter puts the lease's key.
func (q queue) enter(ctx context.Context, lease int64, suffix string, value []byte) (place, error) {
	leases := q.first()
	leases.Key, leases.RangeEnd = fmt.Appendf(nil, "%s%x", q.prefix, lease), fmt.Appendf(nil, "%s%x%c", q.prefix, lease, tagMark+1)
	var atHead *mvccpb.KeyValue // the key, as this call has seen it there
	for tries := 1; ; tries++ {
		seen, err := kvServer{db: q.db}.Range(ctx, leases)
		if err != nil {
			return place{}, err
		} else if err := ping.Caller(ctx); err != nil {
			return place{}, etcdError(err)
		}
		key, unchanged := fmt.Appendf(nil, "%s%s", leases.Key, suffix), []*pb.Compare{notPutAfter(leases.Key, seen.Header.Revision)}
		start := []byte{byte(opTxn)}
		if len(seen.Kvs) > 0 { // A key that has been deleted must not come back, for an unlock of it may be on its way.
			key = seen.Kvs[0].Key
			unchanged = append(unchanged, createdAt(key, seen.Kvs[0].CreateRevision))
		} else if suffix == "" {
			// It makes the key that a recipe would, so it must count as a take: see [DB.take]. That has no stamp, and so names no revision.
			start, unchanged[0] = appendNumbers([]byte{byte(opTake)}, neverLate, 0), createdAt(key, 0)
		}
		unchanged[0].RangeEnd = leases.RangeEnd
		resp, err := q.join(ctx, start, &pb.TxnRequest{
			Compare: unchanged,
			Success: []*pb.RequestOp{rangeOp(q.first()), putOp(key, value, lease), rangeOp(&pb.RangeRequest{Key: key})},
			Failure: []*pb.RequestOp{rangeOp(q.first()), rangeOp(leases)},
		})
		if err != nil {
			return place{}, err
		} else if resp.Succeeded {
			return placeOf(resp), nil
		}
		holder, own := found(resp, 0), found(resp, 1)
		if own == nil || own.Lease != lease {
			continue
		}
		// A key that has been put again at the head is never withdrawn, and that put has made void what earlier calls left on their way.
		// Where the values differ, this call's counts as replaced by it, but only after a few tries: the other may have been given up.
		putAgain := atHead != nil && own.CreateRevision == atHead.CreateRevision && own.ModRevision > atHead.ModRevision
		if waits := holder.CreateRevision != own.CreateRevision; waits || putAgain && (bytes.Equal(own.Value, value) || tries > 3) {
			return place{own, resp.Header, waits, true}, nil
		}
		atHead = own
	}
}

// join proposes the transaction that puts a caller's key. If the call ends first, the put lands all
// the same, and would block the lock for as long as its lease lasts. So someone stays to withdraw it.
func (q queue) join(ctx context.Context, start []byte, req *pb.TxnRequest) (*pb.TxnResponse, error) {
	if err := q.db.requireLeader(ctx); err != nil {
		return nil, err
	}
	command, err := q.db.admit(start, req)
	if err != nil {
		return nil, err
	}
	var outcome result
	err = q.db.withLog(ctx, writeTimeout, rpctypes.ErrGRPCTimeoutDueToConnectionLost, func(ctx context.Context) error {
		select {
		case q.db.joining <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		landed := make(chan result)
		go func() { // It ends with the replica, if not before.
			defer func() { <-q.db.joining }()
			r, err := q.db.submit(context.Background(), command, req)
			r.err = cmp.Or(etcdError(err), r.err)
			select {
			case landed <- r:
			case <-ctx.Done():
				if resp, _ := r.response.(*pb.TxnResponse); r.err == nil && resp.Succeeded {
					q.withdraw(placeOf(resp))
				}
			}
		}()
		select {
		case outcome = <-landed:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	if err = cmp.Or(err, outcome.err); err != nil {
		return nil, err
	}
	q.db.sign(outcome.response)
	return outcome.response.(*pb.TxnResponse), nil
}

// awaitTurn waits until no key is ahead of the caller's. It returns errLookAgain if another
// call has put the key meanwhile: that call's withdrawal must be made void by a put before the lock is granted.
func (q queue) awaitTurn(ctx context.Context, own *mvccpb.KeyValue) (*pb.ResponseHeader, error) {
	justAhead := q.first()
	justAhead.SortOrder, justAhead.MaxCreateRevision = pb.RangeRequest_DESCEND, own.CreateRevision-1
	for {
		resp, err := kvServer{db: q.db}.Txn(ctx, &pb.TxnRequest{
			Compare: []*pb.Compare{createdAt(own.Key, own.CreateRevision)},
			Success: []*pb.RequestOp{rangeOp(justAhead), rangeOp(&pb.RangeRequest{Key: own.Key, KeysOnly: true})},
		})
		switch {
		case err != nil:
			return nil, cmp.Or(q.db.requireLeader(ctx), err)
		case !resp.Succeeded:
			return nil, concurrency.ErrSessionExpired
		case found(resp, 0) == nil && found(resp, 1).ModRevision != own.ModRevision:
			return nil, errLookAgain
		case found(resp, 0) == nil:
			return resp.Header, nil
		}
		deletion := func(key []byte) *pb.WatchCreateRequest {
			return &pb.WatchCreateRequest{Key: key, StartRevision: resp.Header.Revision + 1, Filters: []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT}}
		}
		err = q.db.follow(ctx, func(*mvccpb.Event) error { return errLookAgain }, deletion(found(resp, 0).Key), deletion(own.Key))
		if !errors.Is(err, errLookAgain) {
			return nil, err
		}
	}
}

// withdraw deletes the key of a call that has failed, unless a later call has put it again. It spares a key that was at the head of
// the queue already when the call put it, since an earlier call with the same lease may have been granted the lock.
// It lasts as long as the log is out of reach, and ends with the replica.
func (q queue) withdraw(own place) {
	if own.Version > 1 && !own.waits {
		return
	}
	req := deleteUnchanged(own.KeyValue)
	command, err := q.db.admit([]byte{byte(opTxn)}, req)
	for again := err == nil; again; {
		r, err := q.db.submit(context.Background(), command, req)
		again = (errors.Is(err, replica.ErrRecovering) || errors.Is(err, client.ErrUnknown) || errors.Is(r.err, errTryAnother)) && sleep.For(context.Background(), refusalDelay)
	}
}

// release deletes a key if it is the one meant. It looks first, so that a delete which lands
// after its call has ended spares a key that has been put since.
func (db *DB) release(ctx context.Context, key []byte, meant func(*mvccpb.KeyValue) bool) (*pb.ResponseHeader, error) {
	seen, err := kvServer{db: db}.Range(ctx, &pb.RangeRequest{Key: key})
	if err != nil || len(seen.Kvs) == 0 || !meant(seen.Kvs[0]) {
		return seen.GetHeader(), err
	}
	_, header, err := db.unlock(ctx, key, seen.Header.Revision, deleteOp(&pb.DeleteRangeRequest{Key: key}))
	return header, err
}

var errLookAgain = errors.New("what was read is out of date")

// follow passes the events of some watches to hear, until that fails or a client's watch would end.
// It returns errLookAgain if events have been compacted.
func (db *DB) follow(ctx context.Context, hear func(*mvccpb.Event) error, watches ...*pb.WatchCreateRequest) error {
	contact, trust, stream := db.contact.Load(), db.replica.Trust(), db.store.NewStream()
	defer stream.Close()
	var responses []*pb.WatchResponse
	for _, watch := range watches {
		responses = append(responses, stream.Watch(watch)...)
	}
	for {
		switch {
		case trust.Err() != nil:
			return etcdError(context.Cause(trust))
		case !contact.inTouch:
			return cmp.Or(db.requireLeader(ctx), errCutOff)
		}
		for _, resp := range responses {
			if resp.Canceled {
				return errLookAgain
			}
			for _, event := range resp.Events {
				if err := hear(event); err != nil {
					return err
				}
			}
		}
		responses = nil
		select {
		case <-stream.Ready():
			responses, _ = stream.Poll()
		case <-contact.Done():
			contact = db.contact.Load()
		case <-trust.Done():
		case <-ctx.Done():
			return etcdError(ctx.Err())
		case <-db.Done():
			return rpctypes.ErrGRPCStopped
		}
	}
}

// first asks for the key that holds the lock.
func (q queue) first() *pb.RangeRequest {
	return &pb.RangeRequest{Key: q.prefix, RangeEnd: q.end, SortTarget: pb.RangeRequest_CREATE, SortOrder: pb.RangeRequest_ASCEND, Limit: 1}
}

// found returns the key that a transaction's range has found, if any.
func found(resp *pb.TxnResponse, op int) *mvccpb.KeyValue {
	if kvs := resp.Responses[op].GetResponseRange().Kvs; len(kvs) > 0 {
		return kvs[0]
	}
	return nil
}

func rangeOp(req *pb.RangeRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: req}}
}

func putOp(key, value []byte, lease int64) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value, Lease: lease}}}
}

func deleteOp(req *pb.DeleteRangeRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: req}}
}

func createdAt(key []byte, revision int64) *pb.Compare {
	return &pb.Compare{Key: key, Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: revision}}
}

func notPutAfter(key []byte, revision int64) *pb.Compare {
	return &pb.Compare{Key: key, Target: pb.Compare_MOD, Result: pb.Compare_LESS, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision + 1}}
}

func deleteUnchanged(kv *mvccpb.KeyValue) *pb.TxnRequest {
	return &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: kv.Key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: kv.ModRevision}}},
		Success: []*pb.RequestOp{deleteOp(&pb.DeleteRangeRequest{Key: kv.Key})},
	}
}
