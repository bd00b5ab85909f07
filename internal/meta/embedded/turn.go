package embedded

import (
	"context"
	"strconv"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// A member answers nothing while it defragments, which takes minutes for a large database. After a trim all
// want to at once. So they take turns, by a key that names the member whose turn it is.

const (
	turnKey     = etcd.UpkeepKey + "/turn"
	turnTimeout = 5 * time.Second
)

// turn returns the member whose turn it is as far as this one has heard, or zero, and the revision of that.
func (m *Member) turn(ctx context.Context) (id uint64, revision int64) {
	found, _ := m.server.Range(ctx, &pb.RangeRequest{Key: []byte(turnKey), Serializable: true})
	for _, kv := range found.GetKvs() {
		id, _ = strconv.ParseUint(string(kv.Value), 16, 64)
		revision = kv.ModRevision
	}
	return id, revision
}

// takeTurn reports whether this member may defragment now. It does not wait for one that has gone away in its turn.
func (m *Member) takeTurn() bool {
	if len(m.server.Alarms()) > 0 {
		return true // No key can be written, and nor is there a writer to hold up.
	}
	ctx, cancel := context.WithTimeout(m.stopping, turnTimeout)
	defer cancel()
	holder, revision := m.turn(ctx)
	if holder != 0 && holder != m.ID() && !m.absent(holder) {
		return false
	}
	taken, _ := m.server.Txn(ctx, &pb.TxnRequest{
		Compare: []*pb.Compare{etcd.WrittenAt(turnKey, revision)},
		Success: []*pb.RequestOp{etcd.Put(turnKey, strconv.AppendUint(nil, m.ID(), 16))},
	})
	return taken.GetSucceeded()
}

// endTurn gives up the turn if it is this member's, as it may also be after a restart or a timeout.
func (m *Member) endTurn() {
	ctx, cancel := context.WithTimeout(m.stopping, turnTimeout)
	defer cancel()
	if holder, revision := m.turn(ctx); holder == m.ID() {
		_, _ = m.server.Txn(ctx, &pb.TxnRequest{Compare: []*pb.Compare{etcd.WrittenAt(turnKey, revision)}, Success: []*pb.RequestOp{etcd.Delete(turnKey)}})
	}
}
