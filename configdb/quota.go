package configdb

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// Every replica holds all the data, so with no limit they would all run out of memory
// at the same entry, and again at every start. The replica that takes a request checks
// the quota, so the replicas need not agree on it, and the data can go over by what the
// others have in flight. Unlike etcd's alarm, the refusal ends by itself once enough is deleted.
type quota struct {
	limit int64
	// used is the live data as last measured.
	used atomic.Int64
	// refusedAt is what was used when a request was last refused, until less is, and otherwise 0.
	refusedAt atomic.Int64

	// pending is the most that this replica's own writes may add to used. Of that, landed
	// is those that have been applied, and abandoned those of which nobody knows.
	pending, landed, abandoned atomic.Int64
	measuring                  sync.Mutex
	// turn holds a value while a write waits to see how much room those leave.
	turn chan struct{}
}

const (
	leaseBytes = 256
	// newKeyBytes is about what a key or a lease takes beyond its request.
	newKeyBytes = 288
	// emptyBytes is the size of an empty database. etcdctl divides by the size.
	emptyBytes = 4096
)

func (db *DB) liveBytes() int64 {
	stats := db.store.Stats()
	return emptyBytes + stats.LiveBytes + leaseBytes*stats.Leases
}

func (db *DB) measure() {
	db.quota.measuring.Lock()
	defer db.quota.measuring.Unlock()
	landed := db.quota.landed.Swap(0)
	used := db.liveBytes()
	db.quota.used.Store(used)
	db.quota.pending.Add(-landed)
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

// reserve counts a write that may add some keys as pending, and returns how much. If it fits only
// without the other pending ones, it waits for those: they may replace what is there, and add nothing.
func (db *DB) reserve(ctx context.Context, size, keys int64) (cost int64, fits bool, err error) {
	q := &db.quota
	cost = size + keys*newKeyBytes
	if pending := q.pending.Add(cost); pending+q.used.Load() <= q.limit {
		return cost, true, nil
	}
	q.pending.Add(-cost)
	select {
	case q.turn <- struct{}{}:
		defer func() { <-q.turn }()
	case <-ctx.Done():
		return 0, false, ctx.Err()
	}
	q.pending.Add(cost) // So no later write overtakes it.
	for pause := 100 * time.Microsecond; err == nil; pause = min(2*pause, upkeepInterval) {
		db.measure()
		pending := q.pending.Load()
		if !q.admit(size) {
			break
		} else if pending == cost || pending+q.used.Load() <= q.limit {
			return cost, true, nil
		}
		sleep.For(ctx, pause)
		err = cmp.Or(ctx.Err(), db.Err())
	}
	q.pending.Add(-cost)
	return 0, false, err
}

// settle ends a reservation, given what became of its write.
func (q *quota) settle(cost int64, err error) {
	if errors.Is(err, client.ErrUnknown) {
		q.abandoned.Add(cost)
	} else {
		q.landed.Add(cost)
	}
}

// followAbandoned waits for the writes that may still be on their way, by sending an empty command behind them.
func (db *DB) followAbandoned(ctx context.Context) {
	if cost := db.quota.abandoned.Swap(0); cost > 0 {
		if _, err := db.replica.Propose(ctx, expiryOf(nil)); err != nil {
			db.quota.abandoned.Add(cost)
		} else {
			db.quota.landed.Add(cost)
		}
	}
}

// additions is the most keys and leases that a request may add.
func additions(req proto.Message) (n int64) {
	switch req := req.(type) {
	case *pb.PutRequest, *pb.LeaseGrantRequest:
		return 1
	case *pb.TxnRequest:
		for _, ops := range [][]*pb.RequestOp{req.GetSuccess(), req.GetFailure()} {
			for _, op := range ops {
				if op.GetRequestPut() != nil {
					n++
				}
				n += additions(op.GetRequestTxn())
			}
		}
	}
	return n
}
