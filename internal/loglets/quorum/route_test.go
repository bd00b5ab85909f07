package quorum

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/cluster/vouch/vouchtest"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/internal/transport/rpc/rpctest"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

// A relayStage is an open segment on replicas a, b and so on, whose appender is on a.
type relayStage struct {
	*loop.Task
	t         *testing.T
	caller    *Loglet
	placement loglet.Placement
	appender  *appender
	replicas  []*Replica
	// link, if set, is given each frame in place of the network.
	link    func(from, to string, f rpc.Frame, deliver func())
	network *rpctest.Network
	// free is when each slow member will have been given all that it was sent.
	free map[string]time.Time

	// These count from the last call of load.
	batches   map[string]int // by "from>to"
	committed int
	worst     time.Duration
}

const heavyBatch = 64 << 10

func relayScenario(t *testing.T, replicas int, body func(*relayStage)) {
	looptest.Run(t, func(task *loop.Task) {
		s, network := &relayStage{Task: task, t: t, batches: map[string]int{}}, rpctest.New(task.Loop)
		s.network = network
		network.Intercept = func(from, to string, f rpc.Frame, deliver func()) {
			s.batches[from+">"+to] += len(f.Blobs)
			if s.link == nil {
				deliver()
			} else {
				s.link(from, to, f, deliver)
			}
		}
		names := []string{"a", "b", "c", "d", "e"}[:replicas]
		for _, name := range names {
			store, err := disk.Open(s.Loop, memfs.New(), opaque())
			assert.NoError(t, err)
			e, r := network.Join(name), &Replica{Incarnation: s.NewID(), Store: store}
			r.Serve(e, vouchtest.Trusting{})
			s.replicas = append(s.replicas, r)
			table := health.New(e, func() health.Report { return health.Report{Incarnation: r.Incarnation} })
			if table.SetNodes(names); name == "a" {
				s.caller = New(e, table)
			}
			s.placement.Members = append(s.placement.Members, loglet.Member{Node: name, Incarnation: r.Incarnation, Copy: 1})
		}
		assert.NoError(t, s.caller.Prepare(task, s.placement))
		s.Sleep(time.Millisecond)
		s.appender = s.caller.Open(s.placement).(*appender)
		s.caller.uplink.probation[toPathAndHolder] = maxProbation // The link is known to need relays.
		s.load(40, heavyBatch)
		body(s)
	})
}

func (s *relayStage) append(size int) {
	began := s.Now()
	s.appender.Append(make([]byte, size), func(err error) {
		if err == nil {
			s.committed, s.worst = s.committed+1, max(s.worst, s.Since(began))
		}
	})
}

// load appends a batch in each millisecond.
func (s *relayStage) load(batches, size int) {
	s.batches, s.committed, s.worst = map[string]int{}, 0, 0
	for range batches {
		s.append(size)
		s.Sleep(time.Millisecond)
	}
}

func (s *relayStage) sentBy(node string) (batches int) {
	for _, m := range s.placement.Members {
		batches += s.batches[node+">"+m.Node]
	}
	return batches
}

// lose loses the frames that match.
func (s *relayStage) lose(match func(from, to string) bool) {
	s.link = func(from, to string, _ rpc.Frame, deliver func()) {
		if !match(from, to) {
			deliver()
		}
	}
}

func TestUnderLoadEveryNodeSendsEachBatchAtMostOnce(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		relayScenario(t, replicas, func(s *relayStage) {
			s.load(100, heavyBatch)
			for i, m := range s.placement.Members[:replicas-1] {
				assert.Equal(t, 100, s.batches[m.Node+">"+s.placement.Members[i+1].Node])
				assert.Equal(t, 100, s.sentBy(m.Node))
			}
			assert.Equal(t, 100, s.committed)
			assert.Empty(t, s.appender.kept)
		})
	}
}

func TestALightLoadIsNotRelayed(t *testing.T) {
	relayScenario(t, 3, func(s *relayStage) {
		s.load(100, 1<<10)
		s.load(100, 1<<10)
		assert.Equal(t, 200, s.sentBy("a"))
	})
}

func TestASilentRelayIsBypassedWithinMilliseconds(t *testing.T) {
	for _, c := range []struct {
		replicas int
		silent   []string
	}{{3, []string{"b"}}, {3, []string{"c"}}, {5, []string{"b"}}, {5, []string{"c"}}, {5, []string{"b", "c"}}, {5, []string{"b", "d"}}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			relayScenario(t, c.replicas, func(s *relayStage) {
				s.lose(func(_, to string) bool { return slices.Contains(c.silent, to) })
				s.load(50, heavyBatch)
				assert.Equal(t, 50, s.committed)
				assert.Less(t, s.worst, time.Duration(len(c.silent))*5*time.Millisecond)
				s.load(20, heavyBatch)
				assert.Equal(t, 20, s.sentBy("a"), "the silent members should be at the end of the path")
			})
		})
	}
}

// A standby's segment has the lost sequencer among its members, and begins with the backlog of the failover.
func TestANewSegmentRelaysNothingThroughANodeThatIsLost(t *testing.T) {
	relayScenario(t, 3, func(s *relayStage) {
		s.lose(func(from, to string) bool { return from == "b" || to == "b" })
		b := s.caller.peers.Get("b")
		for !b.Lost {
			s.Sleep(time.Millisecond)
		}
		assert.False(t, b.Down)
		s.appender.Close()
		for i := range s.placement.Members {
			s.placement.Members[i].Copy++
		}
		s.Go(func(t *loop.Task) { _ = s.caller.Prepare(t, s.placement) }) // One member never answers.
		s.Sleep(time.Millisecond)
		s.appender = s.caller.Open(s.placement).(*appender)
		s.load(10, 4*heavyBatch)
		assert.Equal(t, 10, s.committed)
		assert.Less(t, s.worst, minSlack)
	})
}

func TestARelayThatWasLateGetsItsPlaceBack(t *testing.T) {
	relayScenario(t, 3, func(s *relayStage) {
		thaw := s.Now().Add(20 * time.Millisecond)
		s.link = func(_, to string, _ rpc.Frame, deliver func()) {
			if to == "b" {
				s.After(max(thaw.Sub(s.Now()), 0), deliver)
			} else {
				deliver()
			}
		}
		s.load(20+2*int(demotedFor/time.Millisecond), heavyBatch)
		assert.Positive(t, s.batches["c>b"])
		s.load(20, heavyBatch)
		assert.Equal(t, 20, s.batches["b>c"])
	})
}

func TestAMemberThatARelayCannotReachIsSentItsBatchesDirectly(t *testing.T) {
	relayScenario(t, 3, func(s *relayStage) {
		s.lose(func(from, to string) bool { return from == "b" && to == "c" })
		s.load(2*int(timeouts.Silence/time.Millisecond), heavyBatch)
		assert.Equal(t, s.appender.next, s.appender.streams[2].synced)
		assert.Empty(t, loglet.Failing(s.appender))

		s.link = nil
		s.Sleep(directFor)
		s.load(40, heavyBatch)
		assert.Positive(t, s.batches["b>c"])
	})
}

// Such a relay is never silent for long, and so is never bypassed.
func TestARelayWhoseLinkIsSlowGoesToTheEndOfTheChain(t *testing.T) {
	relayScenario(t, 3, func(s *relayStage) {
		free := s.Now()
		s.link = func(_, to string, f rpc.Frame, deliver func()) {
			if to != "b" || len(f.Blobs) == 0 {
				deliver()
				return
			}
			free = s.Now().Add(max(free.Sub(s.Now()), 0) + 1200*time.Microsecond)
			s.After(free.Sub(s.Now()), deliver)
		}
		s.load(300, heavyBatch)
		s.load(50, heavyBatch)
		assert.Less(t, s.worst, 2*time.Millisecond)
	})
}

func TestAMemberThatIsFarBehindCostsTheAppendersLinkNothing(t *testing.T) {
	relayScenario(t, 3, func(s *relayStage) {
		s.link = func(_, to string, f rpc.Frame, deliver func()) {
			if to == "c" && len(f.Blobs) > 0 {
				s.After(40*time.Millisecond, deliver)
			} else {
				deliver()
			}
		}
		s.load(80, maxOutBytes/32)
		assert.Equal(t, 80, s.sentBy("a"))
	})
}

func TestBatchesThatWaitedForRoomAreRelayedToo(t *testing.T) {
	relayScenario(t, 3, func(s *relayStage) {
		const batches = 2*maxOutBytes>>20 + 8
		clear(s.batches)
		for range batches {
			s.append(1 << 20)
		}
		s.Sleep(100 * time.Millisecond)
		assert.Equal(t, batches, s.sentBy("a"))
		assert.Empty(t, s.appender.kept)
	})
}

// Its disk is hung, so it goes on relaying, and nothing else would move it from the head of the path.
func TestOnlyAWindowIsOutToARelayThatIsBehind(t *testing.T) {
	relayScenario(t, 3, func(s *relayStage) {
		s.lose(func(from, to string) bool { return from == "b" && to == "a" })
		const window = maxOutBytes >> 20
		s.load(window+4, 1<<20)
		assert.Equal(t, window, s.batches["a>b"])
		assert.Equal(t, window+4, s.committed)
	})
}

func TestARelayThatFailsIsBypassedAtOnce(t *testing.T) {
	relayScenario(t, 3, func(s *relayStage) {
		s.lose(func(_, to string) bool { return to == "b" })
		s.committed = 0
		s.append(heavyBatch)
		s.caller.endpoint.Broken("b")
		s.Sleep(time.Millisecond)
		assert.Equal(t, 1, s.committed)
	})
}

func TestBatchesThatComeOutOfOrderOrTwiceAreAcknowledgedOnlyInOrder(t *testing.T) {
	relayScenario(t, 3, func(s *relayStage) {
		var held []func()
		s.link = func(_, to string, f rpc.Frame, deliver func()) {
			if to != "b" || len(f.Blobs) == 0 {
				deliver()
			} else {
				held = append(held, deliver)
			}
		}
		s.committed = 0
		for range 3 {
			s.append(heavyBatch)
		}
		for _, i := range []int{2, 1, 2} {
			held[i]()
		}
		s.Sleep(time.Millisecond)
		assert.Zero(t, s.committed, "only a has the first batch")
		held[0]()
		held[1]()
		s.Sleep(time.Millisecond)
		assert.Equal(t, 3, s.committed)
		assert.Equal(t, s.appender.next, s.appender.streams[2].synced)
	})
}

func TestARelayedBatchThatComesAfterASealIsNotAcknowledged(t *testing.T) {
	relayScenario(t, 3, func(s *relayStage) {
		// The seal reaches b and c while two batches are on their way, and the second has overtaken the first.
		var held []func()
		s.link = func(_, to string, f rpc.Frame, deliver func()) {
			if to == "b" && len(f.Blobs) > 0 {
				held = append(held, deliver)
			} else {
				deliver()
			}
		}
		s.committed = 0
		s.append(heavyBatch)
		s.append(heavyBatch)
		held[1]()
		s.Sleep(300 * time.Microsecond)
		for _, m := range s.placement.Members[1:] {
			r, err := sealMethod.Call(s.Task, s.caller.endpoint, m.Node, &memberRequest{Member: m}, askTimeout)
			assert.NoError(t, err)
			assert.Equal(t, s.appender.next-2, r.Tail)
		}
		held[0]()
		s.Sleep(2 * timeouts.Write)
		assert.Zero(t, s.committed)
		assert.ErrorIs(t, s.appender.err, loglet.ErrSealed)
	})
}

// A process that wakes runs its overdue timers before it has read what waits in its sockets.
func TestAReplicaDoesNotBlameItsOwnPauseOnTheLink(t *testing.T) {
	relayScenario(t, 3, func(s *relayStage) {
		s.Sleep(time.Second)
		var unread []func()
		s.link = func(_, to string, f rpc.Frame, deliver func()) {
			if to == "c" && len(f.Blobs) > 0 {
				unread = append(unread, deliver)
			} else {
				deliver()
			}
		}
		s.append(1)
		s.link = nil
		s.append(1)
		s.Sleep(time.Millisecond)
		looptest.Pause(s.Task, gapTimeout+gapTimeout/10)
		s.Sleep(time.Millisecond)
		assert.NotEmpty(t, unread)
		for _, deliver := range unread {
			deliver()
		}
		s.Sleep(2 * gapTimeout)
		assert.NoError(t, s.appender.streams[2].err)
	})
}

func TestAGapThatIsNeverFilledDropsTheMember(t *testing.T) {
	relayScenario(t, 3, func(s *relayStage) {
		s.Sleep(time.Second)
		s.lose(func(_, to string) bool { return to == "c" })
		s.append(1)
		s.link = nil
		s.append(1)
		s.Sleep(gapTimeout + time.Millisecond)
		assert.ErrorContains(t, s.appender.streams[2].err, "did not")
	})
}
