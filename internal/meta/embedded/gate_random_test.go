package embedded_test

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/meta/members"
)

var gateSeeds = flag.Uint64("gate-seeds", 1000, "how many runs TestRaftOutlivesADiskThatGoesBack makes for each size of cluster")

// Real Raft runs behind the shipped gate, with floors from the shipped comparison. Messages are lost, delayed and
// reordered, every node crashes, and one node's disk goes back. No witness refutes it. The voters do not change.
func TestRaftOutlivesADiskThatGoesBack(t *testing.T) {
	for size := 3; size <= 5; size++ {
		t.Run(fmt.Sprint(size, " voters"), func(t *testing.T) {
			t.Parallel()
			for seed := range *gateSeeds {
				if failure := newTrial(size, seed).run(); failure != nil {
					t.Fatalf("seed %d: %v", seed, failure)
				}
			}
		})
	}
}

// A trial is one run. It panics, as Raft does, when something is wrong.
type trial struct {
	*rand.Rand
	voters []*voter
	group  vouch.Group
	// mail is in flight. It outlives both its sender and its receiver. A link that is slow delivers none.
	mail []letter
	slow [5][5]bool
	// odds has each kind of disturbance as often as this run favours it.
	odds []int

	// A forgetful member seldom does harm, so its word is checked too: what it has acknowledged, and voted for, in each term.
	acked, voted map[memberTerm]uint64
	stood        map[memberTerm]embedded.EntryID

	leaders map[uint64]*raft.RawNode
	commits []commit // From firstIndex on.
	reads   []uint64 // The last commit at the time of each read.
}

type memberTerm struct{ id, term uint64 }

type letter struct {
	from, to *voter
	open     func()
}

// A commit is an entry, and the term of the first member to apply it.
type commit struct {
	entry *raftpb.Entry
	term  uint64
}

const firstIndex = 2

// A voter is a node. It may be up while its member does not run.
type voter struct {
	index int
	// disk has all that the disk has ever held, and last what it holds.
	disk []diskState

	comparison *members.Comparison // nil while the node is down
	comparing  bool

	raft    *raft.RawNode // nil while the member does not run
	gate    embedded.Gated
	storage *raft.MemoryStorage
	ready   *raft.Ready // being written
	leads   bool
}

type diskState struct {
	hard     *raftpb.HardState
	snapshot *raftpb.Snapshot
	entries  []*raftpb.Entry
	fence    uint64
}

func (d diskState) position() embedded.Position {
	last := embedded.EntryID{Term: d.snapshot.GetMetadata().GetTerm(), Index: d.snapshot.GetMetadata().GetIndex()}
	if n := len(d.entries); n > 0 {
		last = embedded.EntryID{Term: d.entries[n-1].GetTerm(), Index: d.entries[n-1].GetIndex()}
	}
	return embedded.Position{Term: d.hard.GetTerm(), Last: last}
}

func (v *voter) id() uint64       { return uint64(v.index + 1) }
func (v *voter) saved() diskState { return v.disk[len(v.disk)-1] }

// A plainNode is what a gate needs of a [raft.Node].
type plainNode struct {
	raft.Node
	v *voter
}

func (n plainNode) Advance() { n.v.raft.Advance(*n.v.ready) }

func (n plainNode) Step(_ context.Context, m *raftpb.Message) error { return n.v.raft.Step(m) }

func newTrial(size int, seed uint64) *trial {
	t := &trial{Rand: rand.New(rand.NewPCG(seed, uint64(size))), leaders: map[uint64]*raft.RawNode{}}
	t.acked, t.voted, t.stood = map[memberTerm]uint64{}, map[memberTerm]uint64{}, map[memberTerm]embedded.EntryID{}
	for kind := range disturbances {
		t.odds = append(t.odds, slices.Repeat([]int{kind}, 1<<t.IntN(4))...)
	}
	t.group.Majority = size/2 + 1
	conf := new(raftpb.ConfState)
	founded := diskState{
		hard:     &raftpb.HardState{Term: new(uint64(1)), Commit: new(uint64(firstIndex - 1))},
		snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Term: new(uint64(1)), Index: new(uint64(firstIndex - 1)), ConfState: conf}},
	}
	for i := range size {
		v := &voter{index: i, disk: []diskState{founded}}
		t.voters, t.group.Members, conf.Voters = append(t.voters, v), append(t.group.Members, strconv.Itoa(i)), append(conf.Voters, v.id())
	}
	return t
}

func (t *trial) run() (failure any) {
	defer func() { failure = recover() }()
	t.recover(t.voters)
	for range 100 {
		disturbances[t.odds[t.IntN(len(t.odds))]](t, t.any())
		t.work(t.IntN(1 << t.IntN(8)))
	}
	// The power may fail. Then all come back, or all but one if the rest can compare their logs without it.
	if t.IntN(2) == 0 {
		for _, v := range t.voters {
			v.crash()
		}
	}
	back := slices.Clone(t.voters)
	if i := t.IntN(2 * len(back)); i < len(back) && len(back) > 3 {
		back[i].crash()
		back = slices.Delete(back, i, i+1)
	}
	t.recover(back)
	return nil
}

func (t *trial) any() *voter { return t.voters[t.IntN(len(t.voters))] }

var disturbances = []func(t *trial, v *voter){
	func(t *trial, _ *voter) { t.rollBack(t.voters[0]) },
	func(t *trial, v *voter) {
		if t.IntN(4) == 0 {
			v.crash()
		}
	},
	(*trial).boot,
	func(t *trial, _ *voter) {
		for _, v := range t.voters {
			t.start(v)
		}
	},
	func(t *trial, _ *voter) { t.slow = [5][5]bool{} },
	func(t *trial, v *voter) { t.slow[v.index][t.any().index] = true },
	func(t *trial, v *voter) { t.seclude(v) },
	func(t *trial, _ *voter) {
		t.mail = slices.DeleteFunc(t.mail, func(letter) bool { return t.IntN(8) == 0 })
	},
	func(t *trial, v *voter) {
		if v.comparing {
			v.comparison.SetFence()
		}
	},
	func(t *trial, v *voter) {
		if v.raft != nil {
			t.campaign(v, t.voters)
		}
	},
	func(t *trial, v *voter) {
		if v.raft != nil {
			v.raft.TransferLeader(t.any().id())
		}
	},
	func(t *trial, _ *voter) {
		for _, v := range t.voters {
			if v.leads {
				t.request(v)
			}
		}
	},
	(*trial).ambush,
}

func (t *trial) rollBack(v *voter) {
	v.crash()
	v.disk = v.disk[:max(1, len(v.disk)-t.IntN(2<<t.IntN(4)))]
	t.start(v)
}

// seclude leaves a node in touch only with the one whose disk goes back.
func (t *trial) seclude(v *voter) {
	t.slow = [5][5]bool{}
	for i := 1; i < len(t.voters); i++ {
		t.slow[v.index][i], t.slow[i][v.index] = true, true
	}
}

// ambush has a leader or a candidate get the word of the member that then forgets it, and fall silent before the others hear of it.
func (t *trial) ambush(v *voter) {
	victim := t.voters[0]
	if i := slices.IndexFunc(t.voters, func(v *voter) bool { return v.leads }); i >= 0 && t.IntN(2) == 0 {
		v = t.voters[i]
	}
	if v.raft == nil || v == victim {
		return
	}
	t.slow = [5][5]bool{}
	if v.leads {
		t.request(v)
	} else {
		t.campaign(v, t.voters)
		for i := 0; i < 300 && v.raft.BasicStatus().RaftState == raft.StatePreCandidate; i++ {
			t.work(1)
		}
	}
	t.seclude(v)
	t.work(100)
	t.slow[v.index][0] = t.IntN(4) > 0
	t.rollBack(victim)
	for range t.IntN(4) {
		t.work(100)
		victim.comparison.SetFence()
	}
}

func (t *trial) request(v *voter) {
	_ = v.raft.Propose(strconv.AppendUint(nil, t.Uint64(), 36))
	v.raft.ReadIndex([]byte(strconv.Itoa(len(t.reads))))
	t.reads = append(t.reads, uint64(firstIndex+len(t.commits)-1))
}

// campaign stands in for the election timeout, which Raft draws from a source that has no seed.
func (t *trial) campaign(candidate *voter, impatient []*voter) {
	for _, v := range impatient {
		if v.raft != nil {
			_ = v.raft.ForgetLeader()
		}
	}
	_ = candidate.raft.Campaign()
}

// work takes some steps that are no faults.
func (t *trial) work(steps int) {
	for range steps {
		switch v, n := t.any(), t.IntN(100); {
		case n < 45:
			t.deliver()
		case n < 48 && v.comparing:
			t.compare(v)
		case v.raft == nil:
		case n < 52 && v.leads:
			v.raft.Tick()
		case v.ready != nil:
			t.write(v)
		case v.raft.HasReady():
			t.take(v)
			t.checkFloor(t.voters[0])
		}
	}
}

// recover fails unless some nodes, left in peace, all apply a new entry.
func (t *trial) recover(voters []*voter) {
	t.slow = [5][5]bool{}
	for _, v := range voters {
		t.start(v)
	}
	goal := uint64(firstIndex + len(t.commits))
	for round := 0; slices.ContainsFunc(voters, func(v *voter) bool { return v.comparing || v.saved().hard.GetCommit() < goal }); round++ {
		if round == 200 {
			panic("the cluster does not recover")
		}
		if i := slices.IndexFunc(voters, func(v *voter) bool { return v.leads }); i >= 0 {
			t.request(voters[i])
		} else {
			t.campaign(voters[round%len(voters)], voters)
		}
		for _, v := range voters {
			if v.comparing && round > 5 && v.raft.BasicStatus().Lead == raft.None {
				v.comparison.SetFence()
			}
		}
		t.work(300)
	}
}

func (t *trial) send(from, to *voter, open func()) { t.mail = append(t.mail, letter{from, to, open}) }

// deliver mostly takes the oldest letter.
func (t *trial) deliver() {
	skip := t.IntN(1 << t.IntN(4))
	for i, l := range t.mail {
		if !t.slow[l.from.index][l.to.index] {
			if skip--; skip < 0 {
				t.mail = slices.Delete(t.mail, i, i+1)
				l.open()
				return
			}
		}
	}
}

func (v *voter) crash() { *v = voter{index: v.index, disk: v.disk} }

func (t *trial) boot(v *voter) {
	if v.comparison == nil {
		v.comparing = true
		v.comparison = &members.Comparison{Name: t.group.Members[v.index], Groups: []vouch.Group{t.group}, Reports: map[string]members.LogReport{}}
		t.compare(v)
	}
}

var quiet = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

func (t *trial) start(v *voter) {
	if t.boot(v); v.raft != nil {
		return
	}
	disk := v.saved()
	v.storage = raft.NewMemoryStorage()
	must(v.storage.ApplySnapshot(disk.snapshot))
	must(v.storage.SetHardState(disk.hard))
	must(v.storage.Append(disk.entries))
	node, err := raft.NewRawNode(&raft.Config{
		ID: v.id(), Storage: v.storage, ElectionTick: 20, HeartbeatTick: 1, CheckQuorum: true, PreVote: true,
		MaxSizePerMsg: 64, MaxCommittedSizePerReady: math.MaxUint32, MaxInflightMsgs: 16, Logger: quiet,
	})
	must(err)
	v.raft, v.gate = node, embedded.NewGated(plainNode{v: v}, disk.position())
	v.applyFloor()
}

// compare asks each partner once, as a members.Host does.
func (t *trial) compare(v *voter) {
	c, fence := v.comparison, v.comparison.Fence
	for i, partner := range t.voters {
		if partner == v {
			continue
		}
		t.send(v, partner, func() {
			if partner.comparison == nil {
				return
			}
			report := partner.report(fence)
			t.send(partner, v, func() {
				if v.comparison == c && v.comparing {
					c.Reports[t.group.Members[i]] = report
					c.Review()
					v.applyFloor()
				}
			})
		})
	}
}

func (v *voter) report(fence uint64) (r members.LogReport) {
	if v.raft == nil {
		disk := v.saved()
		if fence > disk.fence {
			disk.fence = fence
			v.disk = append(v.disk, disk)
		}
		return members.LogReport{Position: disk.position(), SyncedTerm: fence}
	}
	if r.Position, r.SyncedTerm = v.gate.Position(); r.Term < fence {
		v.gate.Raise(fence)
	}
	return r
}

func (v *voter) applyFloor() {
	if floor := v.comparison.Floor; floor != nil && v.raft != nil {
		v.comparing = !v.gate.HoldTo(embedded.Position{Term: max(floor.Term, v.saved().fence), Last: floor.Last})
	}
}

// take does what etcd does with Raft's output before it writes it, and checks it.
func (t *trial) take(v *voter) {
	ready := v.raft.Ready()
	v.ready = &ready
	v.gate.Note(ready)
	status := v.raft.BasicStatus()
	term := status.GetTerm()
	for _, entry := range ready.CommittedEntries {
		if i := int(entry.GetIndex() - firstIndex); i == len(t.commits) {
			t.commits = append(t.commits, commit{entry, term})
		} else if !proto.Equal(entry, t.commits[i].entry) {
			panic(fmt.Sprintf("%d applies {%v}, and another has applied {%v}", v.id(), entry, t.commits[i].entry))
		}
	}
	for _, read := range ready.ReadStates {
		if i, _ := strconv.Atoi(string(read.RequestCtx)); read.Index < t.reads[i] {
			panic(fmt.Sprintf("%d reads at %d after %d was applied", v.id(), read.Index, t.reads[i]))
		}
	}
	if v.leads = status.RaftState == raft.StateLeader; v.leads {
		if other := t.leaders[term]; other != nil && other != v.raft {
			panic(fmt.Sprintf("%d and %d lead in term %d", other.BasicStatus().ID, v.id(), term))
		}
		t.leaders[term] = v.raft
		t.post(v, ready.Messages)
	}
}

// write does the rest.
func (t *trial) write(v *voter) {
	ready, disk := v.ready, v.saved()
	if !raft.IsEmptySnap(ready.Snapshot) {
		must(v.storage.ApplySnapshot(ready.Snapshot))
	}
	must(v.storage.Append(ready.Entries))
	if !raft.IsEmptyHardState(ready.HardState) {
		disk.hard = ready.HardState
	}
	if n := len(ready.CommittedEntries); n > 0 && t.IntN(16) == 0 {
		index := ready.CommittedEntries[n-1].GetIndex()
		_, err := v.storage.CreateSnapshot(index, nil, nil)
		must(err)
		must(v.storage.Compact(index))
	}
	first, _ := v.storage.FirstIndex() // None of these fails in memory.
	last, _ := v.storage.LastIndex()
	disk.snapshot, _ = v.storage.Snapshot()
	disk.entries, _ = v.storage.Entries(first, last+1, math.MaxUint64)
	if ready.MustSync || disk.hard != v.saved().hard {
		v.disk = append(v.disk, disk)
	}
	if v.leads {
		t.checkLeader(v)
	} else {
		t.post(v, ready.Messages)
	}
	v.gate.Advance()
	v.ready = nil
}

func (t *trial) checkLeader(v *voter) {
	for _, c := range t.commits {
		term, err := v.storage.Term(c.entry.GetIndex())
		if c.term < v.saved().hard.GetTerm() && err != raft.ErrCompacted && term != c.entry.GetTerm() {
			panic(fmt.Sprintf("%d leads without {%v}", v.id(), c.entry))
		}
	}
}

// owed returns the last entry that a member acknowledged to the leader that committed it.
func (t *trial) owed(v *voter) embedded.EntryID {
	for _, c := range slices.Backward(t.commits) {
		if c.entry.GetTerm() == c.term && t.acked[memberTerm{v.id(), c.term}] >= c.entry.GetIndex() {
			return embedded.EntryID{Term: c.term, Index: c.entry.GetIndex()}
		}
	}
	return embedded.EntryID{}
}

func (t *trial) checkFloor(v *voter) {
	if v.raft == nil || v.comparison.Floor == nil {
		return
	}
	position, _ := v.gate.Position()
	if owed := t.owed(v); position.Last.Compare(owed) < 0 && v.comparison.Floor.Last.Compare(owed) < 0 {
		panic(fmt.Sprintf("%d has forgotten %v, and its floor is %v", v.id(), owed, v.comparison.Floor))
	}
}

func (t *trial) checkWord(v *voter, m *raftpb.Message) {
	own, candidate := memberTerm{v.id(), m.GetTerm()}, memberTerm{m.GetTo(), m.GetTerm()}
	switch kind := m.GetType(); {
	case m.GetReject():
		return
	case kind == raftpb.MsgAppResp:
		t.acked[own] = max(t.acked[own], m.GetIndex())
		return
	case kind == raftpb.MsgVote:
		candidate, t.stood[own] = own, embedded.EntryID{Term: m.GetLogTerm(), Index: m.GetIndex()}
	case kind != raftpb.MsgVoteResp:
		return
	}
	if earlier := t.voted[own]; earlier != candidate.id && earlier != own.id && earlier != 0 { // A candidacy ends with a restart.
		panic(fmt.Sprintf("%d votes for %d and %d in term %d", own.id, earlier, candidate.id, own.term))
	}
	t.voted[own] = candidate.id
	if owed := t.owed(v); own.term > owed.Term && t.stood[candidate].Compare(owed) < 0 {
		panic(fmt.Sprintf("%d has forgotten %v, and votes for a log that ends at %v", own.id, owed, t.stood[candidate]))
	}
}

func (t *trial) post(from *voter, messages []*raftpb.Message) {
	for _, m := range messages {
		t.checkWord(from, m)
		to := t.voters[m.GetTo()-1]
		t.send(from, to, func() {
			if to.raft != nil {
				_ = to.gate.Step(context.Background(), m)
			}
		})
		if m.GetType() == raftpb.MsgSnap {
			from.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFinish)
		}
	}
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
