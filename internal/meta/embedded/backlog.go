package embedded

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// etcd keeps a number of entries in memory whatever their size, all that it has yet to apply, and all that arrive while it sends its
// database to another member. A backlog bounds each of those by a share of the node's memory. Appends have been slowed down well before.
type backlog struct {
	server *etcdserver.EtcdServer
	log    *raft.MemoryStorage
	// sending counts the members that are being sent the database, or have just been.
	sending *atomic.Int64
	// usualEntries is how many etcd keeps.
	usualEntries uint64
	memory       int
}

const (
	// memorySnapshotCount is how many entries etcd applies before it drops older ones from memory.
	memorySnapshotCount = 100
	// maxExcess is where a member that does not apply its entries stops taking more, however much memory there is.
	maxExcess = 128 << 20
	// largestEntry is above etcd's limit on a request.
	largestEntry = 2 << 20
)

func newBacklog(server *etcdserver.EtcdServer, config MemberConfig) *backlog {
	return &backlog{
		server: server, log: *raftField[*raft.MemoryStorage](server, "raftStorage"),
		sending:      privateField(server, "inflightSnapshots").Addr().Interface().(*atomic.Int64),
		usualEntries: tunings[config.Profile].logEntries + memorySnapshotCount, memory: cmp.Or(config.Memory, 1<<30),
	}
}

// These are the bounds on the entries that wait to be written or applied, on those that are kept for slower members, and on those that are kept for a new one.
func (b *backlog) maxWaiting() int { return b.memory / 10 }
func (b *backlog) maxKept() int    { return b.memory / 8 }
func (b *backlog) maxSending() int { return b.memory / 8 * 3 }

// Excess is the size of the entries that the member holds in memory beyond the usual number or size.
// It grows while the member applies more slowly than the majority commits, and while it sends its database to another.
func (m *Member) Excess() (bytes int) {
	b := m.backlog
	if b.sending.Load() > 0 {
		bytes = b.bytes(0, math.MaxUint64) - b.maxKept()
	}
	return max(bytes, b.beyondUsual(), b.waiting())
}

// overfull reports whether a member must act as if it were down. It would not do to drop only entries: a leader that still
// heard from it would send its database again and again, and keep its whole log meanwhile.
func (b *backlog) overfull(unwritten int) bool {
	applied := b.server.AppliedIndex()
	behind := max(b.server.CommittedIndex(), applied) - applied
	room := b.maxWaiting() - unwritten
	return int(behind)*largestEntry > room && b.waiting() > room || behind > b.usualEntries && b.beyondUsual() > maxExcess
}

func (b *backlog) waiting() int { return b.bytes(b.server.AppliedIndex(), math.MaxUint64) }

func (b *backlog) beyondUsual() int {
	last, _ := b.log.LastIndex()
	return b.bytes(0, last-min(last, b.usualEntries))
}

// bytes is the size of the entries in memory after one index and up to another.
func (b *backlog) bytes(after, upTo uint64) (bytes int) {
	for _, entry := range b.entries(after, upTo) {
		bytes += len(entry.Data)
	}
	return bytes
}

func (b *backlog) entries(after, upTo uint64) []*raftpb.Entry {
	return committedEntries(b.log, b.server.CommittedIndex, after, upTo)
}

// committedEntries asks what is committed before it looks at the log. That lacks the last committed entries for a moment, and may
// hold others in their place, but is never again cut below them. Raft panics if it is asked for entries beyond its last.
func committedEntries(log *raft.MemoryStorage, committed func() uint64, after, upTo uint64) []*raftpb.Entry {
	upTo = min(upTo, committed())
	first, _ := log.FirstIndex()
	last, _ := log.LastIndex()
	if first, last = max(first, after+1), min(last, upTo); last < first {
		return nil
	}
	entries, _ := log.Entries(first, last+1, math.MaxUint64)
	return entries
}

// shed drops the oldest entries that are beyond the bound. A member that still needs one is sent the database.
//
// etcd itself drops none while it sends its database, nor for 30 s afterwards, though the receiver
// usually catches up within a second. Those entries would count as [Member.Excess], and slow the
// appends down. So meanwhile only those that some member has yet to get are kept beyond the usual.
func (b *backlog) shed(node raft.Node) {
	last := b.lastBeyond(b.maxKept())
	if b.sending.Load() > 0 {
		applied := b.server.AppliedIndex()
		usual := max(last, applied-min(applied, b.usualEntries))
		last = max(min(usual, b.receivedByAll(node.Status())), b.lastBeyond(b.maxSending()))
	}
	if last > 0 {
		snapshot, _ := b.log.Snapshot() // Neither fails but for what has gone already.
		_ = b.log.Compact(min(last, snapshot.GetMetadata().GetIndex(), node.Status().Applied))
	}
}

// lastBeyond is the index of the last applied entry that does not fit into so many bytes beside the later ones, or zero.
func (b *backlog) lastBeyond(limit int) uint64 {
	for _, entry := range slices.Backward(b.entries(0, b.server.AppliedIndex())) {
		if limit -= len(entry.Data); limit < 0 {
			return entry.GetIndex()
		}
	}
	return 0
}

// receivedByAll is the index up to which no member needs the entries in memory: each has them, or is getting them in the database.
func (b *backlog) receivedByAll(status raft.Status) uint64 {
	first, _ := b.log.FirstIndex()
	received := uint64(math.MaxUint64)
	for _, peer := range status.Progress {
		has := peer.Match
		if peer.State != tracker.StateReplicate {
			has = peer.Next - 1
		}
		if has+1 >= first { // One that is further behind has yet to be sent the database.
			received = min(received, has)
		}
	}
	return received
}
