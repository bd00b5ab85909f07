package configdb

import (
	"context"
	"hash/maphash"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	shares "github.com/switchyard-log/switchyard/internal/flow/quota"
)

// A watch keeps its keys, and whoever may read may make any number of watches. So all of a replica's
// take at most an eighth of its quota, or minRoom if that is more, and one principal's half of that.
const (
	minRoom = 128 << 20
	// What a stream and a watch take, beyond the keys.
	streamBytes = 16 << 10
	watchBytes  = 512
)

const noRoomForWatches = "the replica has no room for more watches: cancel some, or raise its --quota"

var errNoRoomForWatches = status.Error(codes.ResourceExhausted, noRoomForWatches)

// A room is memory that principals share.
type room struct {
	mu    sync.Mutex
	quota shares.Quota
}

// A watchAccount is what one stream has taken.
type watchAccount struct {
	room      *room
	principal uint64
	taken     int
}

var principalSeed = maphash.MakeSeed()

func (db *DB) principalOf(call context.Context) uint64 {
	if db.config.Principal == nil {
		return 0
	}
	return maphash.String(principalSeed, db.config.Principal(call))
}

func (db *DB) newWatchAccount(call context.Context) watchAccount {
	return watchAccount{room: &db.watchRoom, principal: db.principalOf(call)}
}

func watchCost(create *pb.WatchCreateRequest) int {
	return watchBytes + len(create.Key) + len(create.RangeEnd)
}

func (a *watchAccount) take(bytes int) bool {
	a.room.mu.Lock()
	defer a.room.mu.Unlock()
	ok := a.room.quota.Take(a.principal, bytes)
	if ok {
		a.taken += bytes
	}
	return ok
}

func (a *watchAccount) give(bytes int) {
	a.room.mu.Lock()
	defer a.room.mu.Unlock()
	a.room.quota.Add(a.principal, -bytes)
	a.taken -= bytes
}

func (a *watchAccount) close() { a.give(a.taken) }
