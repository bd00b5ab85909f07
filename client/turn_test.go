package client

import (
	"sync"
	"testing"
	"time"
)

// loseFirstNode leaves two ninths of a fleet without a spare, and returns once all their turns are open.
func loseFirstNode(t *testing.T, f *fakeCluster, fleet []*member) {
	f.nodes[0].frozen.shut()
	f.locked(func() {
		for _, n := range f.nodes[1:] {
			f.up = append(f.up, n.endpoint)
		}
	})
	f.declareLost(f.nodes[0])
	appendWithEach(t, fleet)
	time.Sleep(linger + fleetSpread/backlogShare)
}

func appendWithEach(t *testing.T, fleet []*member) {
	var callers sync.WaitGroup
	for _, m := range fleet {
		callers.Go(func() { appendOne(t, m.log) })
	}
	callers.Wait()
}

func TestClientsThatHaveNoSpareYetLeaveASecondLostNodeSoon(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fakeCluster, fleet []*member, _ *gate) {
		loseFirstNode(t, f, fleet)
		f.nodes[1].frozen.shut()
		f.declareLost(f.nodes[1])
		takes(t, overdueAnswer, overdueAnswer+fleetSpread/hurryFactor, func() { appendWithEach(t, fleet) })
	})
}

func TestAShortPauseBringsFewTurnsForwardAndALongOneAddsNoConnection(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fakeCluster, fleet []*member, _ *gate) {
		loseFirstNode(t, f, fleet)
		pause := func(length time.Duration) {
			for _, n := range f.nodes[1:] {
				n.frozen.shut()
				time.AfterFunc(length, n.frozen.open)
			}
			appendWithEach(t, fleet)
		}
		before := f.accepted()
		if pause(overdueAnswer + 5*ms); f.accepted()-before > fleetSize/20 {
			t.Errorf("the pause brought %d connections", f.accepted()-before)
		}
		pause(400 * ms)
		time.Sleep(2 * fleetSpread)
		for _, m := range fleet {
			if m.dials.Load() > 1 {
				t.Fatalf("a client made %d connections", m.dials.Load())
			}
		}
	})
}
