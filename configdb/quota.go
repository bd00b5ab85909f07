package configdb

import (
	"slices"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// Every replica holds all the data, so with no limit they would all run out of memory
// at the same entry, and again at every start. The replica that takes a request checks
// the quota, so the replicas need not agree on it, and the data can go over by what is
// in flight. Unlike etcd's alarm, the refusal ends by itself once enough is deleted.
type quota struct {
	limit int64
	// used is the live data as last measured.
	used atomic.Int64
	// refusedAt is what was used when a request was last refused, until less is, and otherwise 0.
	refusedAt atomic.Int64
}

const (
	leaseBytes = 256
	// emptyBytes is the size of an empty database. etcdctl divides by the size.
	emptyBytes = 4096
)

func (db *DB) liveBytes() int64 {
	stats := db.store.Stats()
	return emptyBytes + stats.LiveBytes + leaseBytes*stats.Leases
}

func (db *DB) measure() {
	used := db.liveBytes()
	db.quota.used.Store(used)
	if at := db.quota.refusedAt.Load(); used < at {
		db.quota.refusedAt.CompareAndSwap(at, 0)
	}
}

func (q *quota) admit(size int64) bool {
	used := q.used.Load()
	fits := used+size <= q.limit
	if !fits {
		q.refusedAt.Store(used)
	}
	return fits
}

// alarmed reports whether the replica raises NOSPACE.
func (q *quota) alarmed() bool { return q.refusedAt.Load() != 0 || q.used.Load() >= q.limit }

// grows reports whether a request may add to the live data.
func grows(req proto.Message) bool {
	switch req := req.(type) {
	case *pb.PutRequest, *pb.LeaseGrantRequest:
		return true
	case *pb.TxnRequest:
		puts := func(op *pb.RequestOp) bool { return op.GetRequestPut() != nil || grows(op.GetRequestTxn()) }
		return slices.ContainsFunc(req.GetSuccess(), puts) || slices.ContainsFunc(req.GetFailure(), puts)
	}
	return false
}
