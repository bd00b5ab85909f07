package client

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
)

// loseFirstNode leaves part of a fleet without a spare, and returns once all their turns are open. The failover's appends take so long.
func loseFirstNode(t *testing.T, f *fakeCluster, fleet []*member, pause time.Duration) {
	failOver(t, f, fleet, pause)
	time.Sleep(linger + fleetSpread/backlogShare)
}

func failOver(t *testing.T, f *fakeCluster, fleet []*member, pause time.Duration) {
	f.nodes[0].frozen.shut()
	f.locked(func() {
		for _, n := range f.nodes[1:] {
			f.up = append(f.up, n.endpoint)
		}
	})
	f.declareLost(f.nodes[0])
	appendInPause(t, f, fleet, pause)
}

func appendWithEach(t *testing.T, fleet []*member) {
	var callers sync.WaitGroup
	for _, m := range fleet {
		callers.Go(func() { appendOne(t, m.log) })
	}
	callers.Wait()
}

func appendInPause(t *testing.T, f *fakeCluster, fleet []*member, length time.Duration) {
	for _, n := range f.nodes[1:] {
		n.frozen.shut()
		time.AfterFunc(length, n.frozen.open)
	}
	appendWithEach(t, fleet)
}

func TestClientsThatHaveNoSpareYetLeaveASecondLostNodeSoon(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fakeCluster, fleet []*member, _ *gate) {
		loseFirstNode(t, f, fleet, ms)
		f.nodes[1].frozen.shut()
		f.declareLost(f.nodes[1])
		f.nodes[2].cutOff.Store(new(api.Routing)) // Some clients find this node first, and must try another.
		takes(t, overdueAnswer, overdueAnswer+fleetSpread/hurryFactor, func() { appendWithEach(t, fleet) })
	})
}

func TestAShortPauseBringsFewTurnsForwardAndALongOneAddsNoConnection(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fakeCluster, fleet []*member, _ *gate) {
		loseFirstNode(t, f, fleet, ms)
		before := f.accepted()
		if appendInPause(t, f, fleet, overdueAnswer+5*ms); f.accepted()-before > fleetSize/20 {
			t.Errorf("the pause brought %d connections", f.accepted()-before)
		}
		appendInPause(t, f, fleet, 400*ms)
		time.Sleep(2 * fleetSpread)
		for _, m := range fleet {
			if m.dials.Load() > 1 {
				t.Fatalf("a client made %d connections", m.dials.Load())
			}
		}
	})
}

func TestAClusterThatStaysSlowBringsNoTurnForward(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fakeCluster, fleet []*member, _ *gate) {
		const latency = fleetSpread / 10
		loseFirstNode(t, f, fleet, ms)
		for _, length := range []time.Duration{latency / 5, latency / 2, latency, latency} {
			before := f.accepted()
			if appendInPause(t, f, fleet, length); f.accepted()-before > fleetSize/20 {
				t.Errorf("%d connections came in %v", f.accepted()-before, length)
			}
		}
	})
}

func TestABacklogBehindNodesThatRespondBringsNoTurnForward(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fakeCluster, fleet []*member, _ *gate) {
		f.locked(func() { f.spread = time.Minute }) // No turn is due within the first eighth of that.
		for _, m := range fleet {
			m.log.client.nodes.setSpread(time.Minute)
		}
		f.keepalive.Store(int64(api.Keepalive))
		failOver(t, f, fleet, ms)
		before := f.accepted()
		for _, n := range f.nodes {
			n.holding.shut()
			time.AfterFunc(900*ms, n.holding.open)
		}
		if appendWithEach(t, fleet); f.accepted() != before {
			t.Errorf("the backlog brought %d connections", f.accepted()-before)
		}
	})
}

func TestANodeThatIsBackWithinTheSpreadIsNotTheFirstChoiceForASpare(t *testing.T) {
	ns := newNodes([]string{"lost", "active", "other"}, options{})
	lost, c, other := ns.all[0], &conn{node: ns.all[1]}, ns.all[2]
	ns.spread = time.Hour
	for _, step := range []struct {
		ago      time.Duration
		sameZone []string
		want     *node
	}{
		{forgiveAfter, nil, other},
		{forgiveAfter, []string{"lost", "other"}, other},
		{forgiveAfter, []string{"other"}, lost},
		{forgiveAfter + ns.spread, nil, lost},
	} {
		lost.failed, c.sameZone = time.Now().Add(-step.ago), step.sameZone
		if got := ns.spareFor(c); got != step.want {
			t.Errorf("%v after the loss, with %v in the same zone, the spare is at %q", step.ago, step.sameZone, got.endpoint)
		}
	}
}

func TestAClientWhoseTurnFailsWhileItWaitsForAnAnswerTriesAnotherNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startInMemory(t, 3, 1<<10)
		f.locked(func() { f.spread = fleetSpread })
		log := f.dialWith(t, WithDialer(f.dialInMemory)).Log("log")
		appendOne(t, log)
		synctest.Wait()
		active := log.client.router.current()
		active.mu.Lock()
		due := active.turn.due
		active.mu.Unlock()
		time.Sleep(time.Until(due) - ms) // The turn comes before the answer is overdue.

		for _, n := range f.nodes {
			switch n.endpoint {
			case active.node.endpoint:
				n.frozen.shut()
				f.declareLost(n)
			case log.client.nodes.spareFor(active).endpoint:
				n.cutOff.Store(new(api.Routing))
			}
		}
		takes(t, 0, overdueAnswer, func() { appendOne(t, log) })
	})
}

func TestClientsLeaveANodeSoonThatIsLostJustAfterAnother(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fakeCluster, fleet []*member, _ *gate) {
		f.locked(func() { f.spread = 7 * time.Second }) // So it is with 60,000 clients.
		appendWithEach(t, fleet)
		failOver(t, f, fleet, ms)
		f.nodes[1].frozen.shut()
		f.declareLost(f.nodes[1])
		takes(t, 0, 500*ms, func() { appendWithEach(t, fleet) })
	})
}

func TestFollowersLeaveANodeSoonThatIsLostJustAfterAnother(t *testing.T) {
	if knownbug.Open(t, "second-fault-finds-no-spare", "it took 1.5s") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		f := startInMemory(t, 3, 1<<10)
		f.locked(func() { f.spread, f.entries = time.Minute, [][]byte{{0}} }) // The follower has no spare yet.
		var began time.Time
		for entry, err := range f.dial(t).Log("log").Read(t.Context(), Follow(), To(2)) {
			if must(t, err); entry.Position == 0 {
				f.nodes[0].frozen.shut()
				f.declareLost(f.nodes[0])
				f.locked(func() { f.entries = append(f.entries, []byte{1}) })
				began = time.Now()
			}
		}
		if took := time.Since(began); took >= silence {
			t.Errorf("it took %v", took)
		}
	})
}

func TestAClientMakesNoSpareWhileOthersWaitForTheirHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backlog = 10 * time.Second
		f := startInMemory(t, 3, 1<<10)
		f.locked(func() { f.backlog = backlog })
		log := f.dialWith(t, WithDialer(f.dialInMemory)).Log("log")
		appendOne(t, log)
		before := f.accepted()
		if time.Sleep(backlog - ms); f.accepted() != before {
			t.Error("it has made its spare")
		}
		if time.Sleep(backlog + time.Second); f.accepted() != before+1 {
			t.Errorf("it has made %d more connections", f.accepted()-before)
		}
	})
}

func TestASlowNodeBringsNoTurnForwardWhileOthersWaitForTheirHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startInMemory(t, 3, 1<<10)
		f.locked(func() { f.backlog = 10 * time.Second })
		log := f.dialWith(t, InOrder(), WithDialer(f.dialInMemory)).Log("log")
		appendOne(t, log)
		before := f.accepted()
		f.nodes[0].frozen.shut()
		time.AfterFunc(time.Second, f.nodes[0].frozen.open)
		if appendOne(t, log); f.accepted() != before {
			t.Error("it has made its spare")
		}
	})
}
