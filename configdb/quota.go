package configdb

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// Every replica holds all the data, so with no limit they would all run out of memory
// at the same entry, and again at every start. The replica that takes a request checks
// the quota, so the replicas need not agree on it, and the data can go over by what is
// in flight. Unlike etcd's alarm, the refusal ends by itself once enough is deleted.

const (
	leaseBytes = 256
	// emptyBytes is the size of an empty database. etcdctl divides by the size.
	emptyBytes = 4096
)

func (db *DB) liveBytes() int64 {
	stats := db.store.Stats()
	return emptyBytes + stats.LiveBytes + leaseBytes*stats.Leases
}

func (db *DB) measure() { db.full.Store(db.liveBytes() >= db.config.QuotaBytes) }

func (db *DB) checkQuota() error {
	if db.full.Load() {
		return rpctypes.ErrGRPCNoSpace
	}
	return nil
}

func mayPut(req *pb.TxnRequest) bool {
	return slices.ContainsFunc(slices.Concat(req.GetSuccess(), req.GetFailure()), func(op *pb.RequestOp) bool {
		return op.GetRequestPut() != nil || mayPut(op.GetRequestTxn())
	})
}
