package quorum

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/internal/transport/rpc/rpctest"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

// A library is three members that answer every read with their names, unless they refuse it, and a fourth node.
type library struct {
	*loop.Task
	network   *rpctest.Network
	placement loglet.Placement
	nodes     map[string]*Loglet
	refusing  map[string]bool
	delays    map[string]time.Duration
}

var memberNames = []string{"a", "b", "c"}

func newLibrary(task *loop.Task, load map[string]int) *library {
	l := &library{Task: task, network: rpctest.New(task.Loop), nodes: map[string]*Loglet{}, refusing: map[string]bool{}}
	for _, name := range append(memberNames, "d") {
		e := l.network.Join(name)
		table := health.New(e, func() health.Report { return health.Report{Load: load[name]} })
		table.SetNodes(append(memberNames, "d"))
		answer := func(_ string, _ *readRequest, reply func(*readReply, error)) {
			e.After(l.delays[name], func() {
				reply(&readReply{Overloaded: l.refusing[name], Payload: rpc.Payload{Blobs: [][]byte{[]byte(name)}}}, nil)
			})
		}
		readMethod.Handle(e, answer)
		bulkReadMethod.Handle(e, answer)
		if l.nodes[name] = New(e, table); name != "d" {
			l.placement.Members = append(l.placement.Members, loglet.Member{Node: name, Copy: task.NewID()})
		}
	}
	task.Sleep(time.Second)
	return l
}

// ask returns the member that served a node's read.
func (l *library) ask(node string, class loglet.Class, offset loglet.Offset) (string, error) {
	batches, err := l.nodes[node].Read(l.Task, l.placement, loglet.Range{From: offset, To: offset + 1, Limit: 1, Priority: loglet.Priority{Class: class}})
	if err != nil {
		return "", err
	}
	return string(batches[0]), nil
}

// sources returns the members that serve some reads of a node's, each so far on from the last and so much later.
func (l *library) sources(t *testing.T, node string, class loglet.Class, step loglet.Offset, pause time.Duration) []string {
	used := map[string]bool{}
	for n := range loglet.Offset(50) {
		member, err := l.ask(node, class, n*step)
		require.NoError(t, err)
		used[member] = true
		l.Sleep(pause)
	}
	return slices.Sorted(maps.Keys(used))
}

func TestScansOfHistoryAskTheSameMemberAndOtherReadsTheNearest(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		l := newLibrary(task, nil)
		for offset := range loglet.Offset(40 * stretch) {
			l.Sleep(l.UntilBeat(time.Second))
			first, _ := l.ask("d", loglet.History, offset)
			for _, node := range memberNames {
				member, err := l.ask(node, loglet.History, offset)
				require.NoError(t, err)
				require.Equal(t, first, member)
			}
		}
		require.Equal(t, memberNames, l.sources(t, "a", loglet.History, stretch, 0))
		require.Equal(t, memberNames, l.sources(t, "d", loglet.History, 0, time.Second), "a retry must be able to find another copy")
		require.Equal(t, memberNames, l.sources(t, "d", loglet.Follow, 0, 0), "a retry must be able to find another copy")
		require.Equal(t, []string{"c"}, newLibrary(task, nil).sources(t, "d", loglet.Follow, 1, 0), "no commit waits for the last member's link")
		for _, node := range memberNames {
			require.Equal(t, []string{node}, l.sources(t, node, loglet.Follow, stretch, 0), "the tail is in memory, and is best read at home")
		}
	})
}

func TestScansOfHistorySpareOnlyTheBusiestSequencer(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		l := newLibrary(task, map[string]int{"a": 2, "b": 1})
		require.Equal(t, []string{"b", "c"}, l.sources(t, "d", loglet.History, stretch, 0))
		require.Equal(t, []string{"c"}, l.sources(t, "d", loglet.Follow, stretch, 0))
	})
}

func TestAMemberThatWasSlowIsAskedLastForAWhile(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		l := newLibrary(task, nil)
		l.delays = map[string]time.Duration{"c": 2 * slowBy}
		_, err := l.ask("d", loglet.Follow, 1000)
		require.NoError(t, err)
		l.Sleep(2 * slowBy)
		l.delays = nil
		require.Equal(t, []string{"b"}, l.sources(t, "d", loglet.Follow, 1, 0))
		l.Sleep(delayMemory)
		member, err := l.ask("d", loglet.Follow, 2000)
		require.NoError(t, err)
		require.Equal(t, "c", member)
	})
}

func TestAReadIsRefusedOnlyIfEveryMemberRefusesIt(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		l := newLibrary(task, nil)
		l.refusing["a"], l.refusing["b"] = true, true
		require.Equal(t, []string{"c"}, l.sources(t, "a", loglet.History, stretch, 0))
		l.refusing["c"] = true
		_, err := l.ask("d", loglet.History, 0)
		require.ErrorIs(t, err, loglet.ErrOverloaded)
	})
}

func TestASlowMemberIsAskedBeforeOneThatIsDown(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		const slow = 250 * time.Millisecond
		l := newLibrary(task, nil)
		l.refusing["a"], l.delays = true, map[string]time.Duration{"b": slow}
		l.network.Isolate("c")
		task.Sleep(5 * time.Second)
		l.sources(t, "d", loglet.History, stretch, 0) // It learns which is slow.
		for n := range loglet.Offset(50) {
			began := task.Now()
			_, err := l.ask("d", loglet.History, n*stretch)
			require.NoError(t, err)
			require.Less(t, task.Since(began), slow+minHedge, "the read waited for the member that is down")
		}
	})
}

// A failover reads the last batch a few milliseconds after the verdict, long before the link is down.
func TestAMemberThatIsLostIsAskedLast(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		l := newLibrary(task, nil)
		for _, node := range l.nodes {
			node.peers.Quicken()
		}
		task.Sleep(200 * time.Millisecond)
		l.network.Isolate("c")
		task.Sleep(30 * time.Millisecond)
		reader := l.nodes["d"]
		require.True(t, reader.peers.Get("c").Lost && !reader.peers.Get("c").Down)
		for range 20 {
			require.Equal(t, "c", reader.byPreference(l.placement.Members, atRandom, 0)[2].Node)
		}
	})
}

func TestARefusedReadDoesNotWaitForAMemberThatIsLost(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		l := newLibrary(task, nil)
		l.nodes["d"].peers.Quicken()
		l.Sleep(20 * time.Millisecond)
		l.refusing["a"], l.refusing["b"] = true, true
		l.network.Intercept = func(from, to string, _ rpc.Frame, deliver func()) {
			if from != "c" && to != "c" {
				deliver()
			}
		}
		// The first read asks it before it is lost, and the second begins afterwards.
		for _, limit := range []time.Duration{3 * minHedge, minHedge} {
			began := l.Now()
			_, err := l.ask("d", loglet.Follow, 0)
			require.ErrorIs(t, err, loglet.ErrOverloaded)
			require.Less(t, l.Since(began), limit)
		}
	})
}
