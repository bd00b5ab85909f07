package embedded

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// UpkeepKeys is a regular expression for the keys that members write for themselves.
const UpkeepKeys = etcd.UpkeepKey + "(/turn)?"

const (
	// worthFreeing is the least free space that justifies rewriting the database.
	// It is well above the 16 MiB by which the file grows.
	worthFreeing = 40 << 20
	// A compaction reads and hashes every value in the database, however little it drops. Writes wait for each part of
	// that, and for the two syncs that follow it. So the next one waits compactionRest times as long as the last took.
	compactionRest = 9
	// A database that has grown by more than this since the last look will soon use its free space again.
	busyGrowth = 1 << 20
	idleLooks  = 3
)

// keepSmall drops old revisions and gives their space back, until the member closes.
func (m *Member) keepSmall() {
	history := tunings[m.config.Profile].history
	ticker := time.NewTicker(history)
	defer ticker.Stop()
	var (
		previous int64 // the revision at the last tick
		wasteful int   // for how many ticks the file has been mostly free
		used     int64 // at the last tick
		rested   time.Time
	)
	for {
		m.holdRoomToGrow()
		select {
		case <-ticker.C:
		case <-m.stopping.Done():
			return
		}
		wasUsed, revision := used, m.server.KV().Rev()
		used = m.server.Backend().SizeInUse()
		began, full := time.Now(), len(m.server.Alarms()) > 0
		ctx, cancel := context.WithTimeout(m.stopping, history)
		m.clearAlarm(ctx)
		switch {
		case !m.Leads():
		case previous > max(1, m.server.KV().FirstRev()) && (full || began.After(rested)):
			m.compact(ctx, previous)
			rested = time.Now().Add(compactionRest * time.Since(began))
		case previous == revision && m.server.Backend().Size() > worthFreeing:
			// bbolt counts a page as free only after later commits, which an idle cluster lacks.
			_, _ = m.server.Put(ctx, &pb.PutRequest{Key: []byte(etcd.UpkeepKey)})
		}
		cancel()
		previous = revision

		// A member applies nothing while it defragments, and keeps in memory all that arrives meanwhile. So a large one
		// waits until it is idle, unless it is at its quota. One look cannot show that, if it follows a compaction.
		f := m.measure()
		waste, large := f.File-f.Used, used > worthFreeing
		wasteful++
		if busy := large && used-wasUsed > busyGrowth; busy || waste <= max(worthFreeing, f.Used) {
			wasteful = 0
		}
		due := wasteful > idleLooks || wasteful > 0 && !large || f.tight() && waste > max(worthFreeing, f.margin()/2)
		if due && m.mayCopy(f) && m.takeTurn() {
			wasteful = 0
			m.defragmenting.Store(true)
			err := defragment(m.server)
			m.defragmenting.Store(false)
			if err != nil {
				m.config.Logger.Warn("etcd could not defragment its database", "error", err)
			}
		}
		m.endTurn()
	}
}

// followSnapshots proposes an empty entry whenever the member stands still short of what is committed, until it closes.
//
// etcd counts a snapshot as applied only once an entry follows it, and refuses its own proposals while 5,000 entries
// seem to wait. In an idle cluster a new member could then never announce itself. Raft itself refuses nothing.
func (m *Member) followSnapshots() {
	for applied, committed := uint64(0), uint64(0); sleep.For(m.stopping, time.Second); {
		wasApplied, wasCommitted := applied, committed
		if applied, committed = m.Applied(), m.server.CommittedIndex(); applied < committed && applied == wasApplied && committed == wasCommitted {
			ctx, cancel := context.WithTimeout(m.stopping, time.Second)
			_ = m.gate.Propose(ctx, nil)
			cancel()
		}
	}
}

// defragment is a variable for the sake of tests.
var defragment = (*etcdserver.EtcdServer).Defragment

// compact drops the revisions before the given one, and waits until this member has done so. If it fails, the next covers it.
func (m *Member) compact(ctx context.Context, revision int64) {
	// etcd can wait for the work itself, but nothing interrupts that wait.
	_, _ = m.server.Compact(ctx, &pb.CompactionRequest{Revision: revision})
	// A member that no longer leads may be sent another database, and closes this one.
	for m.Leads() && m.compacting() && sleep.For(m.stopping, 10*time.Millisecond) {
	}
}

func (m *Member) compacting() bool {
	tx := m.server.Backend().ReadTx()
	tx.RLock()
	defer tx.RUnlock()
	scheduled, _ := mvcc.UnsafeReadScheduledCompact(tx)
	finished, _ := mvcc.UnsafeReadFinishedCompact(tx)
	return finished < scheduled
}

// clearAlarm lets a cluster that was full take writes again, once this member has room. The leader also speaks for
// a member that has been removed or is away. If that one returns without room, it raises its alarm again.
func (m *Member) clearAlarm(ctx context.Context) {
	for _, alarm := range m.server.Alarms() {
		ours := alarm.MemberID == m.ID() || m.Leads() && m.absent(alarm.MemberID)
		if alarm.Alarm == pb.AlarmType_NOSPACE && ours && !m.measure().tight() {
			_, _ = m.server.Alarm(ctx, &pb.AlarmRequest{
				Action: pb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm,
			})
		}
	}
}

// absent reports whether another member has been removed, or has no connection to this one.
func (m *Member) absent(id uint64) bool { return m.transport().ActiveSince(types.ID(id)).IsZero() }

// Size returns that of the member's database, and the size beyond which it refuses writes.
func (m *Member) Size() (bytes, quota uint64) {
	return uint64(m.server.Backend().Size()), uint64(tunings[m.config.Profile].quota)
}
