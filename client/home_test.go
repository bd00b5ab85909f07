package client

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
)

// inLargeFleet is [virtually] with four nodes that ask for a spread.
func inLargeFleet(t *testing.T, spread time.Duration, test func(*testing.T, *fakeCluster, *Log)) {
	synctest.Test(t, func(t *testing.T) {
		f := startInMemory(t, 4, 0)
		f.locked(func() { f.spread = spread })
		log := f.dial(t).Log("log")
		appendOne(t, log)
		time.Sleep(linger + spread + ms)
		test(t, f, log)
	})
}

// announce has the client hear that all nodes are up but some, and gives it time to act on that.
func announce(t *testing.T, f *fakeCluster, log *Log, down ...*fakeNode) {
	var up []string
	for _, n := range f.nodes {
		if !slices.Contains(down, n) {
			up = append(up, n.endpoint)
		}
	}
	f.locked(func() { f.up, f.lost = up, nil })
	for _, n := range down {
		f.declareLost(n)
	}
	synctest.Wait()
	for _, n := range f.nodes {
		n.advice.Store(&api.Routing{Endpoints: up})
	}
	appendOne(t, log)
	time.Sleep(forgiveAfter + 4*fleetSpread)
}

// where returns the nodes of a client's two connections, and checks that it has no others.
func where(t *testing.T, f *fakeCluster, log *Log) [2]int {
	r := log.client.router
	r.mu.Lock()
	defer r.mu.Unlock()
	var at [2]int
	for i, n := range f.nodes {
		if role := slices.Index([]string{r.active.name, r.spare.name}, n.endpoint); role >= 0 {
			at[role] = i
		} else {
			require.Zero(t, n.conns.Load())
		}
	}
	return at
}

func TestAClientOfALargeFleetGoesBackToItsNode(t *testing.T) {
	inLargeFleet(t, fleetSpread, func(t *testing.T, f *fakeCluster, log *Log) {
		announce(t, f, log, f.nodes[0])
		require.Equal(t, [2]int{1, 2}, where(t, f, log))
		accepted := f.accepted()
		announce(t, f, log)
		require.Equal(t, [2]int{0, 2}, where(t, f, log))
		require.Equal(t, accepted+1, f.accepted(), "it keeps its spare")

		// The spare now watches that node. When it fails again so soon, the client stays away.
		f.nodes[0].frozen.shut()
		f.declareLost(f.nodes[0])
		takes(t, 0, 0, func() { appendOne(t, log) })
		f.nodes[0].frozen.open()
		announce(t, f, log, f.nodes[0])
		announce(t, f, log)
		require.Equal(t, 2, where(t, f, log)[0])
	})
}

func TestASpareGoesBackToItsNode(t *testing.T) {
	inLargeFleet(t, fleetSpread, func(t *testing.T, f *fakeCluster, log *Log) {
		announce(t, f, log, f.nodes[1])
		require.Equal(t, [2]int{0, 2}, where(t, f, log))
		announce(t, f, log)
		require.Equal(t, [2]int{0, 1}, where(t, f, log))
	})
}

func TestAClientThatGoesBackDoesNotKeepItsSpareInThatZone(t *testing.T) {
	inLargeFleet(t, fleetSpread, func(t *testing.T, f *fakeCluster, log *Log) {
		announce(t, f, log, f.nodes[0])
		f.nodes[0].sameZone = []string{f.nodes[0].endpoint, f.nodes[2].endpoint}
		announce(t, f, log)
		time.Sleep(4 * fleetSpread)
		require.Equal(t, [2]int{0, 1}, where(t, f, log))
	})
}

func TestAClientDoesNotGoBack(t *testing.T) {
	for name, test := range map[string]struct {
		spread  time.Duration
		prepare func(*testing.T, *fakeCluster, *Log)
	}{
		"in a small fleet":            {leastSpreadToGoBack - ms, func(*testing.T, *fakeCluster, *Log) {}},
		"to a node that cannot serve": {fleetSpread, func(_ *testing.T, f *fakeCluster, _ *Log) { f.nodes[0].lacksALog.Store(true) }},
		"while a follower waits":      {fleetSpread, func(t *testing.T, f *fakeCluster, log *Log) { follow(t, f, log) }},
	} {
		t.Run(name, func(t *testing.T) {
			inLargeFleet(t, test.spread, func(t *testing.T, f *fakeCluster, log *Log) {
				announce(t, f, log, f.nodes[0])
				test.prepare(t, f, log)
				announce(t, f, log)
				require.Equal(t, [2]int{1, 2}, where(t, f, log))
			})
		})
	}
}

func TestAWriterLosesNoTimeAndSendsNothingTwiceAsItGoesBack(t *testing.T) {
	inLargeFleet(t, fleetSpread, func(t *testing.T, f *fakeCluster, log *Log) {
		announce(t, f, log, f.nodes[0])
		l := &numberedWriter{t: t, w: log.NewWriter(), sent: []string{"", ""}, positions: []uint64{0, 1}}
		f.locked(func() { f.up, f.lost = append(f.up, f.nodes[0].endpoint), nil })
		f.nodes[1].advice.Store(&api.Routing{Endpoints: f.up})
		for began := time.Now(); time.Since(began) < 4*fleetSpread; {
			for _, n := range f.nodes {
				n.frozen.shut()
				time.AfterFunc(20*ms, n.frozen.open)
			}
			l.send(1)
			takes(t, 20*ms, 20*ms, l.flush)
			time.Sleep(ms)
		}
		l.wantAllLanded(f)
		require.Zero(t, where(t, f, log)[0])
		require.EqualValues(t, len(l.sent), f.nodes[0].landed.Load()+f.nodes[1].landed.Load())
	})
}
