package client

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/randtest"
)

// These tests are of what thousands of clients do to a cluster together, in virtual time.

const (
	fleetSize = 2000
	// fleetSpread is what a cluster with 60,000 clients asks for.
	fleetSpread = 1600 * ms
)

// A member is one client of a fleet.
type member struct {
	log *Log
	// dials counts its connection attempts, and dialing those that are under way.
	dials, dialing atomic.Int64
	overlapped     atomic.Bool
}

// withFleet runs a test against nine nodes, with clients that each have a writer and a spare. While blackout is shut, no connection is accepted.
func withFleet(t *testing.T, test func(t *testing.T, f *fakeCluster, fleet []*member, blackout *gate)) {
	if onlyGRPC {
		t.Skip("thousands of HTTP/2 connections take too long, and the router is the same")
	}
	synctest.Test(t, func(t *testing.T) {
		f, blackout := startInMemory(t, 9, 1<<10), new(gate)
		f.locked(func() { f.spread = fleetSpread })
		fleet := make([]*member, fleetSize)
		for i := range fleet {
			m := new(member)
			m.log = f.dialWith(t, WithDialer(func(ctx context.Context, endpoint string) (net.Conn, error) {
				m.dials.Add(1)
				defer m.dialing.Add(-1)
				if m.dialing.Add(1) > 1 {
					m.overlapped.Store(true)
				}
				if opened := blackout.opened.Load(); opened != nil {
					select {
					case <-*opened:
					case <-ctx.Done():
						return nil, ctx.Err()
					}
				}
				return f.dialInMemory(ctx, endpoint)
			})).Log("log")
			appendOne(t, m.log)
			fleet[i] = m
		}
		time.Sleep(2 * fleetSpread)
		for _, m := range fleet {
			m.dials.Store(0)
		}
		test(t, f, fleet, blackout)
	})
}

func TestAPauseOfTheWholeClusterCostsEachClientThreeConnectionsAtMost(t *testing.T) {
	const pause = 5 * time.Second
	kinds := slices.Sorted(maps.Keys(abandoning))
	for name, unreachable := range map[string]bool{"frozen": false, "unreachable": true} {
		t.Run(name, func(t *testing.T) {
			withFleet(t, func(t *testing.T, f *fakeCluster, fleet []*member, blackout *gate) {
				for i, m := range fleet {
					must(t, abandoning[kinds[i%len(kinds)]](t.Context(), m.log))
					m.dials.Store(0)
				}
				var gates []*gate
				if unreachable {
					gates = append(gates, blackout)
				}
				for _, n := range f.nodes {
					gates = append(gates, &n.frozen)
				}
				for _, g := range gates {
					g.shut()
					time.AfterFunc(pause, g.open)
				}
				var callers sync.WaitGroup
				for i, m := range fleet {
					callers.Go(func() {
						time.Sleep(randtest.N(time.Second))
						insist(t.Context(), m.log, 500*ms, abandoning[kinds[i%len(kinds)]])
					})
				}
				takes(t, pause, pause+2*time.Second, callers.Wait)
				time.Sleep(20 * time.Second)

				dials, most := map[string]int64{}, map[string]int64{}
				for i, m := range fleet {
					kind := kinds[i%len(kinds)]
					dials[kind], most[kind] = dials[kind]+m.dials.Load(), max(most[kind], m.dials.Load())
					if m.overlapped.Load() {
						t.Fatalf("%s had two attempts under way", kind)
					}
				}
				for kind, n := range dials {
					t.Logf("%s: %.1f connections each, and %d at most", kind, float64(n)*float64(len(kinds))/fleetSize, most[kind])
					if most[kind] > 3 {
						t.Errorf("that is too many")
					}
				}
			})
		})
	}
}

// Each such connection would have to be accepted just as the nodes begin on their backlog.
func TestFewClientsLookForAThirdNodeWhileTheWholeClusterIsPausedForSeconds(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fakeCluster, fleet []*member, _ *gate) {
		for _, n := range f.nodes {
			n.frozen.shut()
			time.AfterFunc(silence+spareTimeout+3*fleetSpread/2, n.frozen.open)
		}
		var callers sync.WaitGroup
		var searched atomic.Int64
		for _, m := range fleet {
			callers.Go(func() {
				appendOne(t, m.log)
				searched.Add(min(m.dials.Load(), 1))
			})
		}
		if callers.Wait(); searched.Load() > fleetSize/5 {
			t.Errorf("%d of %d did", searched.Load(), fleetSize)
		}
	})
}

func TestALostNodesClientsMoveAtOnceAndReplaceTheirSparesSlowly(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fakeCluster, fleet []*member, _ *gate) {
		before := f.accepted()
		f.nodes[0].frozen.shut()
		f.locked(func() {
			for _, n := range f.nodes[1:] {
				f.up = append(f.up, n.endpoint)
			}
		})
		f.declareLost(f.nodes[0])
		takes(t, 0, 0, func() {
			for _, m := range fleet {
				appendOne(t, m.log)
			}
		})
		if f.accepted() != before {
			t.Errorf("the move took %d connections", f.accepted()-before)
		}

		const tenths = 10
		for range tenths + 2 {
			before = f.accepted()
			if time.Sleep(fleetSpread / tenths); f.accepted()-before > fleetSize/20 {
				t.Errorf("%d connections came in a tenth of the spread", f.accepted()-before)
			}
		}
		spares := 0
		for _, n := range f.nodes[1:] {
			spares += f.watchesAt(n)
		}
		if spares != fleetSize {
			t.Errorf("%d clients of %d have a spare", spares, fleetSize)
		}
	})
}

func TestANodeWithManyClientsHasLongerToGetRoundToEach(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fakeCluster, fleet []*member, _ *gate) {
		before := f.accepted()
		f.nodes[0].frozen.shut()
		time.AfterFunc(silence+grace+fleetSpread-ms, f.nodes[0].frozen.open)
		var callers sync.WaitGroup
		for _, m := range fleet {
			callers.Go(func() { appendOne(t, m.log) })
		}
		callers.Wait()
		if time.Sleep(2 * fleetSpread); f.accepted() != before {
			t.Errorf("%d clients have left it", f.accepted()-before)
		}
	})
}

func TestAttemptsAtADeadClusterThinOut(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fakeCluster, fleet []*member, _ *gate) {
		for _, n := range f.nodes {
			n.stop()
		}
		fleet = fleet[:100]
		for _, m := range fleet {
			go insist(t.Context(), m.log, 10*ms, abandoning["a tail check"])
		}
		time.Sleep(5 * time.Second)
		for _, m := range fleet {
			m.dials.Store(0)
		}
		time.Sleep(10 * time.Second)
		for _, m := range fleet {
			if n := m.dials.Load(); n < 3 || n > 10 {
				t.Fatalf("a client made %d attempts in ten seconds", n)
			}
		}
	})
}

// startFor has every node answer as one that is starting does, for some time.
func (f *fakeCluster) startFor(start time.Duration) {
	ready := time.Now().Add(start)
	f.locked(func() { f.spread = 0 }) // The nodes have no clients yet.
	for _, n := range f.nodes {
		n.cutOff.Store(new(api.Routing))
		time.AfterFunc(start, func() { n.cutOff.Store(nil) })
		n.onRequest = func(*api.AppendStreamRequest) error {
			if time.Now().Before(ready) {
				return status.Error(codes.Unavailable, "starting")
			}
			return nil
		}
	}
}

func TestWritersMakeFewConnectionsWhileEveryNodeIsStarting(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fakeCluster, fleet []*member, _ *gate) {
		const start = 8 * time.Second
		f.startFor(start)
		fleet = fleet[:200]
		var callers sync.WaitGroup
		for _, m := range fleet {
			callers.Go(func() { appendOne(t, m.log) })
		}
		takes(t, start, start+2*time.Second, callers.Wait)
		var dials int64
		for _, m := range fleet {
			dials += m.dials.Load()
		}
		each := float64(dials) / float64(len(fleet))
		if t.Logf("each made %.1f connections", each); each > 4 {
			t.Error("that is too many")
		}
	})
}

func TestAfterAnOutageOfEveryNodeTheAppendsGoBeforeAnySpare(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fakeCluster, fleet []*member, _ *gate) {
		const down = time.Second
		fleet = fleet[:200]
		dials := func() (each float64) {
			for _, m := range fleet {
				each += float64(m.dials.Swap(0)) / float64(len(fleet))
			}
			return each
		}
		f.startFor(down)
		f.refusing.Store(true)
		time.AfterFunc(down, func() { f.refusing.Store(false) })
		var callers sync.WaitGroup
		for _, m := range fleet {
			callers.Go(func() { appendOne(t, m.log) })
		}
		takes(t, down, down+2*time.Second, callers.Wait)
		if each := dials(); each > 10 {
			t.Errorf("each made %.1f attempts in the outage", each)
		}
		if time.Sleep(fleetSpread / 2); dials() != 0 {
			t.Error("spares were made while other clients might have had no connection")
		}
		if time.Sleep(10 * fleetSpread); dials() < 0.99 {
			t.Error("some have no spare")
		}
	})
}

func TestALargeFleetDoesNotGiveUpASlowHandshakeForASpare(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fakeCluster, fleet []*member, slow *gate) {
		slow.shut()
		f.declareLost(f.nodes[0])
		time.Sleep(linger + fleetSpread)
		slow.open()
		time.Sleep(10 * fleetSpread)
		if i := slices.IndexFunc(fleet, func(m *member) bool { return m.dials.Load() > 1 }); i >= 0 {
			t.Errorf("a client made %d attempts", fleet[i].dials.Load())
		}
	})
}

// The nodes refuse connections for five seconds, and need two more to start.
func TestAWriterThatHasLostEveryNodeWaitsAtTheFirstToStart(t *testing.T) {
	if onlyGRPC {
		t.Skip("a stream that fails costs no HTTP/2 connection")
	}
	synctest.Test(t, func(t *testing.T) {
		const down, start = 5 * time.Second, 7 * time.Second
		f, killed := startInMemory(t, 5, 1<<10), time.Now().Add(time.Second)
		log := f.dialWith(t, WithDialer(func(ctx context.Context, endpoint string) (net.Conn, error) {
			since := time.Since(killed)
			if since >= 0 && since < down {
				return nil, syscall.ECONNREFUSED
			}
			c, err := f.dialInMemory(ctx, endpoint)
			if err == nil && since < 0 {
				time.AfterFunc(-since, func() { c.Close() })
			}
			return c, err
		})).Log("log")
		appendOne(t, log)
		time.Sleep(time.Until(killed) + ms)
		before := f.accepted()
		f.startFor(start)
		time.AfterFunc(start-ms, func() {
			if made := f.accepted() - before; made != 1 {
				t.Errorf("the writer made %d connections to nodes that were starting", made)
			}
		})
		takes(t, start, start+2*time.Second, func() { appendOne(t, log) })
	})
}
