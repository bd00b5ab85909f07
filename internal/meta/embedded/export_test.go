package embedded

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
)

// CutOff drops all Raft messages to and from the member, until mend is called.
func (m *Member) CutOff() (mend func()) {
	peers := m.server.Cluster().Members()
	for _, peer := range peers {
		m.server.CutPeer(peer.ID)
	}
	return func() {
		for _, peer := range peers {
			m.server.MendPeer(peer.ID)
		}
	}
}

// Campaign acts on a suspicion of the leader, however groundless.
func (m *Member) Campaign() { m.campaign() }

// MoveLeader makes the named member the leader. Any member may ask.
func (m *Member) MoveLeader(ctx context.Context, to string) error {
	for _, member := range m.server.Cluster().Members() {
		if member.Name == to && !member.IsLearner {
			return m.moveLeader(ctx, uint64(member.ID))
		}
	}
	return fmt.Errorf("etcd has no voting member named %q", to)
}

// AwaitAttributes lets a cluster of two running members finish starting.
func (m *Member) AwaitAttributes() {
	for published := 0; published < 2 || m.server.ClusterVersion() == nil; time.Sleep(retryPause) {
		published = 0
		for _, member := range m.server.Cluster().Members() {
			published += len(member.ClientURLs)
		}
	}
}

// ForgetAMember takes one from the database behind etcd's back.
func (m *Member) ForgetAMember() {
	key := schema.BackendMemberKey(m.server.Cluster().Members()[0].ID)
	tx := m.server.Backend().BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	tx.UnsafeDelete(schema.Members, key)
}

// LoseRecord takes one from the database behind etcd's back.
func (m *Member) LoseRecord(revision, sub int64) {
	m.server.KV().Commit()
	tx := m.server.Backend().BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	tx.UnsafeDelete(schema.Key, mvcc.RevToBytes(mvcc.Revision{Main: revision, Sub: sub}, mvcc.NewRevBytes()))
}

// Reload has the member take its own database as it would one that the leader had sent.
func (m *Member) Reload() error {
	m.server.KV().Commit()
	return m.server.KV().Restore(m.server.Backend())
}

// CommitOnDisk returns the commit index that the member would find in the first file of its log after a crash.
func (m *Member) CommitOnDisk() (commit uint64, _ error) {
	logs, _ := filepath.Glob(filepath.Join(m.config.Dir, "member", "wal", "*.wal"))
	_, err := readLog(logs[0], func(record *walpb.Record) {
		if record.GetType() == wal.StateType {
			commit = wal.MustUnmarshalState(record.Data).GetCommit()
		}
	})
	return commit, err
}

// WedgeDatabase does what a failed commit of the database does: its lock is never released, and a
// request waits for that. It first lets a cluster of two running members finish starting.
func (m *Member) WedgeDatabase() {
	m.AwaitAttributes()
	m.server.Backend().BatchTx().LockOutsideApply()
	m.users.Add(1)
	m.wedge(errors.New("failed to commit tx"))
}

// HoldMembers takes the lock on the list of members, as a change to it does while it waits for the disk.
func (m *Member) HoldMembers() (release func()) {
	lock := m.server.Cluster().(sync.Locker)
	lock.Lock()
	return lock.Unlock
}

// Compacted is the revision of the last compaction.
func (m *Member) Compacted() int64 { return m.server.KV().FirstRev() }

// AroundDefragment has every member defragment by way of f, until restore is called. No other test may be running.
func AroundDefragment(f func(defragment func() error) error) (restore func()) {
	was := defragment
	defragment = func(s *etcdserver.EtcdServer) error { return f(func() error { return was(s) }) }
	return func() { defragment = was }
}

// HoldDatabase keeps the member from applying anything, as a defragmentation or a slow disk does.
func (m *Member) HoldDatabase() (release func()) {
	tx := m.server.Backend().BatchTx()
	tx.LockOutsideApply()
	return tx.Unlock
}

// Backlog is how many committed entries the member holds in memory and has not applied.
func (m *Member) Backlog() uint64 { return m.server.CommittedIndex() - m.server.AppliedIndex() }

// Wedge reports a failed commit, and locks nothing.
func (m *Member) Wedge() { m.wedge(errors.New("failed to commit tx")) }

// Flush commits the member's database.
func (m *Member) Flush() { m.server.Backend().ForceCommit() }

// KeptBytes is the size of the committed entries that the member holds in memory.
func (m *Member) KeptBytes() int { return m.backlog.bytes(0, math.MaxUint64) }

// ReceiveDamage does what the arrival of a database that fails its tally does.
func (m *Member) ReceiveDamage() {
	m.condemn(errors.New("its keys and its revision do not add up to its tally"))
	m.Withhold(true)
}

// Withheld reports whether the member refuses to answer.
func (m *Member) Withheld() bool { return m.withheld.Load() }

var CheckPages, CommittedEntries = checkPages, committedEntries

// BeginSending makes the member count a transfer of its database as under way, until end is called.
func (m *Member) BeginSending() (end func()) {
	m.backlog.sending.Add(1)
	return func() { m.backlog.sending.Add(-1) }
}
