package configdb

import (
	"context"
	"iter"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

type kvServer struct {
	pb.UnimplementedKVServer
	db *DB
}

func (s kvServer) Range(ctx context.Context, req *pb.RangeRequest) (*pb.RangeResponse, error) {
	if err := checkRange(req); err != nil {
		return nil, err
	}
	return read(ctx, s.db, req.Serializable, func() (*pb.RangeResponse, error) { return s.db.store.Range(req) })
}

// RangeStream sends what Range would, in pieces. The last has the header and the count.
func (s kvServer) RangeStream(req *pb.RangeRequest, stream pb.KV_RangeStreamServer) error {
	if err := checkRange(req); err != nil {
		return err
	}
	var pieces iter.Seq[[]*mvccpb.KeyValue]
	last, err := read(stream.Context(), s.db, req.Serializable, func() (resp *pb.RangeResponse, err error) {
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
	return propose[*pb.DeleteRangeResponse](ctx, s.db, opDeleteRange, req)
}

func (s kvServer) Txn(ctx context.Context, req *pb.TxnRequest) (*pb.TxnResponse, error) {
	if err := checkTxn(req); err != nil {
		return nil, err
	}
	serializable := true
	for _, op := range slices.Concat(req.Success, req.Failure) {
		if op.GetRequestRange() == nil {
			return propose[*pb.TxnResponse](ctx, s.db, opTxn, req)
		}
		serializable = serializable && op.GetRequestRange().Serializable
	}
	// A transaction that only compares has not asked for stale answers.
	serializable = serializable && len(req.Success)+len(req.Failure) > 0
	return read(ctx, s.db, serializable, func() (*pb.TxnResponse, error) { return s.db.store.ReadTxn(req) })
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
