package embedded

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// Raft takes it that a member remembers every entry that it has acknowledged, and every vote. One whose disk has
// lost its last writes does not, and cannot tell. So a gate stands between the network and each member's Raft. It
// drops the messages that the member would answer wrongly if the others know of more than it does. Dropping a
// message or a tick, moving to a later term and proposing (announce.go) are safe in Raft at any moment, and the gate does nothing else.

// An EntryID names an entry of the Raft log.
type EntryID struct{ Term, Index uint64 }

// Compare orders logs by their last entries, as an election does.
func (a EntryID) Compare(b EntryID) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

// A Position is how far a member has got. It covers every message that the member has sent.
type Position struct {
	Term uint64
	Last EntryID
}

// A gate is a [raft.Node]. It is shut until it has a floor.
type gate struct {
	raft.Node
	ready   chan raft.Ready
	stopped chan struct{}
	// unticked is how much time has not yet been passed on as ticks, with a second for each that etcd has made.
	slowdown *etcd.Slowdown
	unticked time.Duration
	// deaf, if set, says when to drop every message, given the size of the entries that have arrived and not been written.
	deaf func(unwritten int) bool
	// arrived counts the bytes of the entries since Raft's last output, and writing those before.
	arrived, writing atomic.Int64
	logger           *slog.Logger

	// replaying is positive while etcd may drop entries from memory before Raft knows that they are applied. Raft panics if it stands then.
	replaying atomic.Int32
	// rosterChanged is the index of the last entry that etcd has been given and that [mayChangeRoster].
	rosterChanged atomic.Uint64

	mu       sync.Mutex
	position Position
	// synced is as much of that as has reached the disk.
	synced Position
	// floor is the furthest that the member may have got before its disk went back. Its entry is cleared once the log reaches it.
	floor  *Position
	tenure tenure
	// replays is set if the output that etcd is yet to finish counts in replaying.
	replays bool
}

// newGate takes a node of which nothing has been asked yet, and the storage that it started from.
func newGate(node raft.Node, storage *raft.MemoryStorage) *gate {
	state, _, _ := storage.InitialState() // None of these fails in memory.
	index, _ := storage.LastIndex()
	term, _ := storage.Term(index)
	g := &gate{
		Node: node, ready: make(chan raft.Ready), stopped: make(chan struct{}),
		position: Position{state.GetTerm(), EntryID{term, index}}, synced: Position{Last: EntryID{term, index}},
	}
	first, _ := storage.FirstIndex()
	if g.replays = state.GetCommit() >= first; g.replays {
		g.replaying.Add(1)
	}
	go g.relay()
	return g
}

// relay notes Raft's output before etcd acts on it. A leader sends entries before it has written them.
func (g *gate) relay() {
	for {
		select {
		case ready := <-g.Node.Ready():
			g.note(ready)
			select {
			case g.ready <- ready:
			case <-g.stopped:
			}
		case <-g.stopped:
			return
		}
	}
}

func (g *gate) note(ready raft.Ready) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.writing.Store(g.arrived.Swap(0))
	if !g.replays && uint64(len(ready.CommittedEntries)) >= tunings[etcd.Data].logEntries { // No profile keeps fewer.
		g.replays = true
		g.replaying.Add(1)
	}
	for _, entry := range ready.CommittedEntries {
		if mayChangeRoster(entry) {
			g.rosterChanged.Store(entry.GetIndex())
		}
	}
	g.tenure.note(ready)
	g.position.Term = max(g.position.Term, ready.HardState.GetTerm())
	if n := len(ready.Entries); n > 0 {
		g.position.Last = EntryID{ready.Entries[n-1].GetTerm(), ready.Entries[n-1].GetIndex()}
	} else if !raft.IsEmptySnap(ready.Snapshot) {
		g.position.Last = EntryID{ready.Snapshot.GetMetadata().GetTerm(), ready.Snapshot.GetMetadata().GetIndex()}
	}
}

func (g *gate) Ready() <-chan raft.Ready { return g.ready }

func (g *gate) Advance() {
	g.mu.Lock()
	g.synced = g.position
	g.writing.Store(0)
	g.reached()
	if g.replays {
		g.replays = false
		defer g.replaying.Add(-1)
	}
	g.mu.Unlock()
	g.Node.Advance()
}

func (g *gate) Stop() {
	g.Node.Stop()
	close(g.stopped)
}

// reached reports whether the log on the disk has reached the floor. It then has every committed entry that the member had lost, for good.
func (g *gate) reached() bool {
	if g.floor == nil || g.behind(g.synced.Last) {
		return false
	}
	g.floor.Last = EntryID{}
	return true
}

func (g *gate) behind(log EntryID) bool { return log.Compare(g.floor.Last) < 0 }

// wouldElectItself reports whether the member is short of its floor and has the only vote that it knows
// of. It may have forgotten the second voter, and its election would take no message that could be dropped.
func (g *gate) wouldElectItself() bool {
	g.mu.Lock()
	reached := g.reached()
	g.mu.Unlock()
	return !reached && len(g.Status().Config.Voters[0]) <= 1
}

// Tick slows Raft's clock with the disks. etcd calls it under a lock.
func (g *gate) Tick() {
	tick := g.slowdown.Stretch(time.Second)
	if g.unticked += time.Second; g.unticked < tick {
		return
	}
	if g.unticked %= tick; g.replaying.Load() > 0 {
		return
	}
	if g.wouldElectItself() {
		_ = g.ForgetLeader(context.Background()) // Without ticks it would hold to a dead leader for ever.
		return
	}
	g.resignIfStalled()
	g.Node.Tick()
}

func (g *gate) Step(ctx context.Context, m *raftpb.Message) error {
	if g.deaf != nil && g.deaf(int(g.arrived.Load()+g.writing.Load())) {
		return nil
	}
	pass, term := g.judge(m)
	stands := m.GetType() == raftpb.MsgHup || m.GetType() == raftpb.MsgTimeoutNow
	if !pass || stands && g.replaying.Load() > 0 || m.GetType() == raftpb.MsgHup && g.wouldElectItself() {
		return nil
	}
	if term > 0 {
		if err := g.raise(ctx, term); err != nil {
			return err
		}
	}
	if m.GetType() == raftpb.MsgApp {
		for _, entry := range m.Entries {
			g.arrived.Add(int64(len(entry.Data)))
		}
	}
	return g.Node.Step(ctx, m)
}

// judge says whether Raft may have a message, and the term to which it must move first, if any.
func (g *gate) judge(m *raftpb.Message) (pass bool, term uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.floor == nil || !g.tenure.hear(m) {
		return false, 0
	}
	pass, term = true, g.floor.Term
	switch last, candidate := g.position.Last, (EntryID{m.GetLogTerm(), m.GetIndex()}); m.GetType() {
	case raftpb.MsgPreVote:
		// So no candidate is ever more than one term ahead of a majority, which [Position.Fence] relies on.
		pass, term = !g.behind(candidate), max(term, m.GetTerm()-1)
	case raftpb.MsgVote:
		pass = !g.behind(candidate) && m.GetTerm() > g.floor.Term
	case raftpb.MsgPreVoteResp, raftpb.MsgTimeoutNow: // The member would vote for itself.
		pass = !g.behind(last) || m.GetReject()
	case raftpb.MsgHeartbeat:
		// A leader that counts on entries which the member has lost never sends them again, and has it commit
		// whatever is in their place, or panic. The answer from a later term makes that leader step down.
		if m.GetCommit() > last.Index || m.GetCommit() > 0 && last.Term < m.GetTerm() && m.GetTerm() <= g.floor.Term {
			term = max(term, m.GetTerm()+1)
		}
	}
	if term <= g.position.Term {
		term = 0
	}
	return pass, term
}

// raise moves Raft to a term, unless it has got there, with a message that has no other effect.
func (g *gate) raise(ctx context.Context, term uint64) error {
	return g.Node.Step(ctx, &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(raft.LocalAppendThread), Term: &term})
}

// Fence returns a term that nobody has stood in, if p has the highest among some members that meet every majority.
func (p Position) Fence() uint64 { return p.Term + 2 }

// Position says how far the member has got, and the last term that has reached its disk. It does not block.
func (m *Member) Position() (_ Position, syncedTerm uint64) {
	m.gate.mu.Lock()
	defer m.gate.mu.Unlock()
	return m.gate.position, m.gate.synced.Term
}

// HoldTo lets a member that was started [MemberConfig.Shut] take part. It follows no leader from before the floor's term, and
// votes only in later ones. Until its log reaches the floor it votes for no log that does not, its own included.
//
// HoldTo reports whether the log has. It does not block, and may be called again with a lower entry.
func (m *Member) HoldTo(floor Position) (reached bool) {
	g := m.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.floor == nil || g.behind(floor.Last) {
		g.floor = &floor
	}
	return g.reached()
}

// Raise moves the member to a term, unless it has got there, and so ends any earlier leader's hold on it.
func (m *Member) Raise(ctx context.Context, term uint64) error {
	return m.use(ctx, func(ctx context.Context) error {
		defer m.suspectLeader()
		return m.gate.raise(ctx, term)
	})
}
