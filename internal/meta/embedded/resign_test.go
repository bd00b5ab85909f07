package embedded

import (
	"context"
	"io"
	"log"
	"log/slog"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A council is real Raft behind gates, on a network that delivers each message a chosen number of ticks later.
type council struct {
	t     *testing.T
	seats []*seat
	now   int
	mail  map[int][]*raftpb.Message // by the tick at which it arrives
	delay func(*raftpb.Message) int
}

// A seat is what a gate needs of a [raft.Node].
type seat struct {
	raft.Node
	raw     *raft.RawNode
	gate    *gate
	storage *raft.MemoryStorage
}

func (s *seat) Tick()                                           { s.raw.Tick() }
func (s *seat) Status() raft.Status                             { return s.raw.Status() }
func (s *seat) Step(_ context.Context, m *raftpb.Message) error { return s.raw.Step(m) }

// newCouncil returns one that member 1 leads.
func newCouncil(t *testing.T, voters ...uint64) *council {
	c := &council{t: t, mail: map[int][]*raftpb.Message{}, delay: func(*raftpb.Message) int { return 0 }}
	for _, id := range voters {
		s := &seat{storage: raft.NewMemoryStorage()}
		founded := &raftpb.SnapshotMetadata{Term: new(uint64(1)), Index: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: voters}}
		require.NoError(t, s.storage.ApplySnapshot(&raftpb.Snapshot{Metadata: founded}))
		var err error
		s.raw, err = raft.NewRawNode(&raft.Config{
			ID: id, Storage: s.storage, ElectionTick: 5, HeartbeatTick: 1, CheckQuorum: true, PreVote: true,
			MaxSizePerMsg: math.MaxUint32, MaxInflightMsgs: 512, Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
		})
		require.NoError(t, err)
		s.gate = &gate{Node: s, floor: new(Position), logger: slog.New(slog.DiscardHandler)}
		c.seats = append(c.seats, s)
	}
	require.NoError(t, c.seats[0].raw.Campaign())
	c.settle()
	return c
}

func (c *council) settle() {
	for busy := true; busy; {
		for _, s := range c.seats {
			for s.raw.HasReady() {
				ready := s.raw.Ready()
				s.gate.note(ready)
				require.NoError(c.t, s.storage.Append(ready.Entries))
				for _, m := range ready.Messages {
					due := c.now + c.delay(m)
					c.mail[due] = append(c.mail[due], m)
				}
				s.raw.Advance(ready)
			}
		}
		due := c.mail[c.now]
		delete(c.mail, c.now)
		for _, m := range due {
			_ = c.seats[m.GetTo()-1].gate.Step(c.t.Context(), m)
		}
		busy = len(due) > 0
	}
}

// run has any leader propose an entry at each of some ticks. It returns the last leader, and how many entries were committed.
func (c *council) run(ticks int) (leader, committed uint64) {
	commit := func() (index uint64) {
		for _, s := range c.seats {
			index = max(index, s.raw.BasicStatus().GetCommit())
		}
		return index
	}
	before := commit()
	for range ticks {
		c.now++
		for _, s := range c.seats {
			if status := s.raw.BasicStatus(); status.RaftState == raft.StateLeader {
				leader, _ = status.ID, s.raw.Propose([]byte("entry"))
			}
			s.gate.Tick()
		}
		c.settle()
	}
	return leader, commit() - before
}

const never = math.MaxInt32

// slowEntries delays the entries that some members send.
func slowEntries(ticks int, from func(id uint64) bool) func(*raftpb.Message) int {
	return func(m *raftpb.Message) int {
		if len(m.Entries) > 0 && from(m.GetFrom()) {
			return ticks
		}
		return 0
	}
}

func TestALeaderWhoseEntriesDoNotArriveResigns(t *testing.T) {
	for _, voters := range [][]uint64{{1, 2, 3}, {1, 2, 3, 4}, {1, 2, 3, 4, 5}} {
		c := newCouncil(t, voters...)
		c.delay = slowEntries(never, func(id uint64) bool { return id == 1 })
		leader, committed := c.run(200) // Raft draws its timeouts, so votes may be split a few times.
		require.NotEqualValues(t, 1, leader)
		require.NotZero(t, committed)
	}
}

func TestALeaderStaysIfNoOtherWouldDoBetter(t *testing.T) {
	var c *council
	for why, delay := range map[string]func(*raftpb.Message) int{
		"the others answer only between slow syncs": func(m *raftpb.Message) int {
			switch {
			case m.GetFrom() == 1:
				return 0
			case m.GetType() == raftpb.MsgAppResp:
				return 8 - c.now%4
			}
			return 4 - c.now%4
		},
		"the others are too few to elect one": func(m *raftpb.Message) int {
			if m.GetFrom() == 3 || len(m.Entries) > 0 {
				return never
			}
			return 0
		},
	} {
		c = newCouncil(t, 1, 2, 3)
		c.delay = delay
		term := c.seats[0].raw.BasicStatus().GetTerm()
		c.run(200)
		require.Equal(t, term, c.seats[0].raw.BasicStatus().GetTerm(), why)
	}
}

func TestResignationsEndIfEveryLinkIsSlow(t *testing.T) {
	c := newCouncil(t, 1, 2, 3, 4, 5)
	c.delay = slowEntries(20, func(uint64) bool { return true })
	c.run(2000)
	_, committed := c.run(200)
	require.GreaterOrEqual(t, committed, uint64(180))
}
