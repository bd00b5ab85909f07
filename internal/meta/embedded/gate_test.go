package embedded

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"go.uber.org/zap/zaptest/observer"
)

func TestTheGateHoldsAMemberToItsFloor(t *testing.T) {
	message := func(kind raftpb.MessageType, term uint64, last EntryID) *raftpb.Message {
		return &raftpb.Message{Type: &kind, Term: &term, LogTerm: &last.Term, Index: &last.Index}
	}
	heartbeat := func(term, commit uint64) *raftpb.Message {
		return &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: &term, Commit: &commit}
	}
	own, newest := EntryID{3, 10}, EntryID{4, 12}
	for name, c := range map[string]struct {
		m    *raftpb.Message
		pass bool
		term uint64
	}{
		"a second vote in a term":         {message(raftpb.MsgVote, 5, newest), false, 5},
		"a vote for an older log":         {message(raftpb.MsgVote, 6, EntryID{4, 11}), false, 5},
		"a vote for the newest log":       {message(raftpb.MsgVote, 6, newest), true, 5},
		"a pre-vote for an older log":     {message(raftpb.MsgPreVote, 6, own), false, 5},
		"a pre-vote from far ahead":       {message(raftpb.MsgPreVote, 9, newest), true, 8},
		"its own campaign":                {message(raftpb.MsgPreVoteResp, 6, EntryID{}), false, 5},
		"a handover":                      {message(raftpb.MsgTimeoutNow, 5, EntryID{}), false, 5},
		"a leader that has been replaced": {message(raftpb.MsgApp, 3, own), true, 5},
		"a commit of lost entries":        {heartbeat(5, 12), true, 6},
		"a commit of what they replaced":  {heartbeat(5, 10), true, 6},
		"a later leader's commit":         {heartbeat(6, 10), true, 5},
	} {
		g := &gate{position: Position{3, own}}
		pass, _ := g.judge(c.m)
		require.False(t, pass, "%s passes a shut gate", name)

		g.floor = &Position{5, newest}
		pass, term := g.judge(c.m)
		require.Equal(t, []any{c.pass, c.term}, []any{pass, term}, name)
	}
}

type idleNode struct{ raft.Node }

func (idleNode) Advance() {}

func (idleNode) Step(context.Context, *raftpb.Message) error { return nil }

// A leader sends a member whose disk is slow hundreds of messages before it waits for an answer.
func TestEntriesCountAgainstAMembersMemoryUntilTheyAreWritten(t *testing.T) {
	var unwritten int
	g := &gate{Node: idleNode{}, floor: new(Position), deaf: func(bytes int) bool { unwritten = bytes; return false }}
	step := func() int {
		require.NoError(t, g.Step(t.Context(), &raftpb.Message{Type: raftpb.MsgApp.Enum(), Entries: []*raftpb.Entry{{Data: make([]byte, 10)}}}))
		return unwritten
	}
	require.Equal(t, []int{0, 10}, []int{step(), step()})
	g.note(raft.Ready{})
	require.Equal(t, 20, step())
	g.Advance()
	require.Equal(t, 10, step())
}

// If the write fails, the node starts the member again on what the disk has, and must still know its floor.
func TestAFloorIsReachedOnlyOnceTheDiskHasIt(t *testing.T) {
	g, floor := NewGated(idleNode{}, Position{3, EntryID{3, 10}}), Position{3, EntryID{3, 11}}
	require.False(t, g.HoldTo(floor))
	g.Note(raft.Ready{Entries: []*raftpb.Entry{{Term: &floor.Last.Term, Index: &floor.Last.Index}}})
	require.False(t, g.HoldTo(floor), "while the entry is being written")
	g.Advance()
	require.True(t, g.HoldTo(floor))
}

// An upgrade of etcd that changed this line would let messages past the gate as a member starts.
func TestEveryStreamReaderLogsTheLineAtWhichItIsHeld(t *testing.T) {
	m := &Member{config: MemberConfig{
		Name: "a", Dir: t.TempDir(), AdvertisePeer: "127.0.0.1:1", AdvertiseClient: "127.0.0.1:2",
		Peers: map[string]string{"a": "127.0.0.1:1", "b": "127.0.0.1:3"}, Logger: slog.Default(),
	}}
	core, lines := observer.New(zapcore.InfoLevel)
	config := m.embedConfig()
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.New(core))
	server, _, err := startServer(config, m)
	require.NoError(t, err)
	server.HardStop()
	require.Equal(t, 2, lines.FilterMessage(readerStarted).Len())
}

func TestAMembersPositionIsReadFromItsLog(t *testing.T) {
	m, err := StartMember(MemberConfig{Name: "a", Dir: t.TempDir(), ListenPeer: "127.0.0.1:0", ListenClient: "127.0.0.1:0", Peers: map[string]string{"a": "127.0.0.1:0"}})
	require.NoError(t, err)
	<-m.server.ReadyNotify()
	m.Close()
	running, _ := m.Position()
	stopped, err := ReadPosition(m.config.Dir)
	require.NoError(t, err)
	require.NotZero(t, stopped.Last.Index)
	// The gate notes entries before etcd writes them, and Raft's storage gets them after.
	storage := *raftField[*raft.MemoryStorage](m.server, "raftStorage")
	written, _ := storage.LastIndex()
	require.Equal(t, Position{running.Term, EntryID{running.Last.Term, written}}, stopped)
	require.GreaterOrEqual(t, running.Last.Index, written)
}

// A Gated is a member that has only a gate, and no goroutines. It is for gate_random_test.go, which
// is outside this package because it needs package members too.
type Gated struct {
	*gate
	member *Member
}

func NewGated(node raft.Node, p Position) Gated {
	g := &gate{Node: node, position: p, synced: Position{Last: p.Last}}
	return Gated{g, &Member{gate: g}}
}

func (g Gated) Note(ready raft.Ready)        { g.note(ready) }
func (g Gated) Raise(term uint64)            { _ = g.raise(context.Background(), term) }
func (g Gated) HoldTo(floor Position) bool   { return g.member.HoldTo(floor) }
func (g Gated) Position() (Position, uint64) { return g.member.Position() }

// etcd drops entries that it has applied before it tells Raft, which looks through them as it stands.
func TestAMemberDoesNotStandWhileItReplaysEntriesThatEtcdHasDropped(t *testing.T) {
	storage := raft.NewMemoryStorage()
	require.NoError(t, storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Term: new(uint64(1)), Index: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{1, 2, 3}},
	}}))
	require.NoError(t, storage.Append([]*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(2))}, {Term: new(uint64(1)), Index: new(uint64(3))}}))
	require.NoError(t, storage.SetHardState(&raftpb.HardState{Term: new(uint64(1)), Commit: new(uint64(3))}))
	g := newGate(raft.RestartNode(&raft.Config{ID: 1, Storage: storage, ElectionTick: 5, HeartbeatTick: 1, PreVote: true, MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 1}), storage)
	defer g.Stop()
	(&Member{gate: g}).HoldTo(Position{})
	stand := func() raft.StateType {
		require.NoError(t, g.Step(t.Context(), &raftpb.Message{Type: raftpb.MsgHup.Enum(), From: new(raft.LocalAppendThread)}))
		return g.Status().RaftState
	}

	require.Len(t, (<-g.Ready()).CommittedEntries, 2)
	require.NoError(t, storage.Compact(2))
	require.Equal(t, raft.StateFollower, stand())
	g.Advance()
	require.Equal(t, raft.StatePreCandidate, stand())
}
