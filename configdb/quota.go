package configdb

import (
	"slices"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"
)

// Every replica holds all the data, so with no limit they would all run out of memory
// at the same entry, and again at every start. The replica that takes a request checks
// its own quota, so the replicas need not agree on it. It cannot see what is on its way
// to the log, so it also gives the command a condition, which all check as they apply it:
//
//	opWithin | the most live bytes that leave room for it (8 bytes) | the command
//
// An older version would stop on that, so it is left out until all replicas are upgraded.
// Unlike etcd's alarm, the refusal ends by itself once enough is deleted.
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
	return sizeOf(stats.LiveBytes, stats.Leases)
}

// sizeOf decides what commands do, so a change to it, or to how the store counts, needs a new op.
func sizeOf(keyBytes, leases int64) int64 { return emptyBytes + keyBytes + leaseBytes*leases }

// cutCondition splits off a command's condition, which may be empty.
func cutCondition(command []byte) (condition, rest []byte) {
	if len(command) < 1+8 || op(command[0]) != opWithin {
		return nil, command
	}
	return command[:1+8], command[1+8:]
}

func (m *machine) hasRoom(condition []byte) bool {
	return len(condition) == 0 || uint64(sizeOf(m.writes.Live())) <= numberAt(condition[1:], 0)
}

// refuse drops the parts of a large request.
func (m *machine) refuse(command []byte) result {
	if len(command) > 0 && op(command[0]) == opRun {
		m.writes.End()
		m.assemble(command[1:])
	}
	return result{err: rpctypes.ErrGRPCNoSpace}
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
