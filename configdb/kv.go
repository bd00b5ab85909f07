package configdb

import (
	"context"
	"iter"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

type kvServer struct {
	pb.UnimplementedKVServer
	db *DB
}

func (s kvServer) Range(ctx context.Context, req *pb.RangeRequest) (*pb.RangeResponse, error) {
	if err := checkRange(req); err != nil {
		return nil, err
	}
	return read(ctx, s.db, req.Serializable, inTurn(ctx, s.db, s.db.store.Breadth(req), func() (*pb.RangeResponse, error) {
		if s.db.lostItsPlace(req) {
			return nil, rpctypes.ErrGRPCCompacted
		}
		return s.db.store.Range(req)
	}))
}

// RangeStream sends what Range would, in pieces. The last has the header and the count.
func (s kvServer) RangeStream(req *pb.RangeRequest, stream pb.KV_RangeStreamServer) error {
	if err := checkRange(req); err != nil {
		return err
	}
	account := s.db.newWatchAccount(stream.Context()) // The stream keeps a pointer to each key.
	defer account.close()
	if !account.take(16 * int(s.db.store.Breadth(req))) {
		return errNoRoomForAnswer
	}
	var pieces iter.Seq[[]*mvccpb.KeyValue]
	last, err := read(stream.Context(), s.db, req.Serializable, func() (resp *pb.RangeResponse, err error) {
		if s.db.lostItsPlace(req) {
			return nil, rpctypes.ErrGRPCCompacted
		}
		resp, pieces, err = s.db.store.RangeInPieces(req, fragmentBytes)
		return resp, err
	})
	if err != nil {
		return err
	}
	for piece := range pieces {
		if last.Kvs != nil {
			if err := stream.Send(&pb.RangeStreamResponse{RangeResponse: &pb.RangeResponse{Kvs: last.Kvs}}); err != nil {
				return err
			}
		}
		last.Kvs = piece
	}
	return stream.Send(&pb.RangeStreamResponse{RangeResponse: last})
}

func (s kvServer) Put(ctx context.Context, req *pb.PutRequest) (*pb.PutResponse, error) {
	if err := checkPut(req); err != nil {
		return nil, err
	}
	return propose[*pb.PutResponse](ctx, s.db, opPut, req)
}

func (s kvServer) DeleteRange(ctx context.Context, req *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	if err := checkKey(req.Key); err != nil {
		return nil, err
	}
	return s.db.deleteRange(ctx, req)
}

func (s kvServer) Txn(ctx context.Context, req *pb.TxnRequest) (*pb.TxnResponse, error) {
	if err := checkTxn(req); err != nil {
		return nil, err
	}
	if key := takenKey(req); key != nil {
		return s.db.take(ctx, key, req)
	}
	if len(req.Success) == 1 {
		deletion := req.Success[0].GetRequestDeleteRange()
		if revision, err := s.db.lockKeyAt(ctx, deletion); err != nil {
			return nil, err
		} else if revision != 0 {
			return s.db.resign(ctx, deletion.Key, revision, req)
		}
	}
	serializable, keys := true, int64(0)
	for _, op := range slices.Concat(req.Success, req.Failure) {
		if op.GetRequestRange() == nil {
			return propose[*pb.TxnResponse](ctx, s.db, opTxn, req)
		}
		serializable, keys = serializable && op.GetRequestRange().Serializable, keys+s.db.store.Breadth(op.GetRequestRange())
	}
	// A transaction that only compares has not asked for stale answers.
	serializable = serializable && len(req.Success)+len(req.Failure) > 0
	return read(ctx, s.db, serializable, inTurn(ctx, s.db, keys, func() (*pb.TxnResponse, error) {
		if s.db.txnLostItsPlace(req) {
			return nil, rpctypes.ErrGRPCCompacted
		}
		return s.db.store.ReadTxn(req)
	}))
}

func (s kvServer) Compact(ctx context.Context, req *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	return propose[*pb.CompactionResponse](ctx, s.db, opCompact, req)
}

// read answers from this replica's store, linearizably unless stale is set.
func read[Response response](ctx context.Context, db *DB, stale bool, look func() (Response, error)) (resp Response, err error) {
	if err := db.requireLeader(ctx); err != nil {
		return resp, err
	}
	if !stale {
		if err := db.sync(ctx); err != nil {
			return resp, err
		}
	}
	trust := db.replica.Trust()
	seen, err := look()
	if trust.Err() != nil {
		return resp, etcdError(context.Cause(trust))
	}
	db.sign(seen)
	return seen, err
}
