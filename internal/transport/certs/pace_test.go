package certs

import (
	"io"
	"net"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func host(n byte) net.Addr { return &net.TCPAddr{IP: net.IPv4(10, 0, 0, n), Port: 1} }

func stays() <-chan struct{} { return nil }

// paced runs a test in virtual time, with two turns for each tick.
func paced(t *testing.T, test func(*testing.T, *pacer)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	synctest.Test(t, func(t *testing.T) {
		p := new(pacer)
		test(t, p)
		time.Sleep(2 * turnEvery) // The test fails if the pacer's goroutine outlives this.
		require.Zero(t, p.waiting.Len())
	})
}

func TestALoneHandshakeDoesNotWait(t *testing.T) {
	paced(t, func(t *testing.T, p *pacer) {
		for range 3 {
			began := time.Now()
			require.NoError(t, p.await(host(1), stays))
			require.Zero(t, time.Since(began))
			time.Sleep(2 * turnEvery)
		}
	})
}

func TestAFloodOfHandshakesIsPacedAndTheRestAreRefusedInTime(t *testing.T) {
	paced(t, func(t *testing.T, p *pacer) {
		var (
			began   = time.Now()
			callers sync.WaitGroup
			mu      sync.Mutex
			started = map[time.Duration]int{}
			refused int
		)
		const flood, ticks = 10_000, int(maxTurnWait / turnEvery)
		for range flood {
			callers.Go(func() {
				err := p.await(host(1), stays)
				mu.Lock()
				defer mu.Unlock()
				if err == nil {
					started[time.Since(began)]++
					return
				}
				refused++
				assert.ErrorIs(t, err, errBusy)
				assert.Equal(t, maxTurnWait, time.Since(began))
			})
		}
		callers.Wait()
		for at, n := range started {
			require.LessOrEqual(t, n, 2, "at %v", at)
		}
		require.InDelta(t, 2*ticks, flood-refused, 1)
	})
}

func TestOneHostsFloodDoesNotDelayAnothersHandshake(t *testing.T) {
	paced(t, func(t *testing.T, p *pacer) {
		var callers sync.WaitGroup
		defer callers.Wait()
		for range 2000 {
			callers.Go(func() { _ = p.await(host(1), stays) })
		}
		time.Sleep(10*turnEvery + turnEvery/2)
		began := time.Now()
		require.NoError(t, p.await(host(2), stays))
		require.Less(t, time.Since(began), turnEvery)
	})
}

// A client that is turned away comes back at once, and one that has waited longest is about to give up.
func TestInAStormNobodyIsTurnedAwayAndTheLatestGoesFirst(t *testing.T) {
	paced(t, func(t *testing.T, p *pacer) {
		var callers sync.WaitGroup
		for range 4000 {
			callers.Go(func() { assert.NoError(t, p.await(host(1), stays)) })
		}
		time.Sleep(10*turnEvery + turnEvery/2)
		require.Greater(t, time.Duration(p.backlog.Load()), 2*time.Second)
		began := time.Now()
		require.NoError(t, p.await(&net.TCPAddr{IP: net.IPv4(10, 0, 0, 1), Port: 2}, stays))
		require.Less(t, time.Since(began), turnEvery)
		callers.Wait()
		synctest.Wait()
		require.Zero(t, p.backlog.Load())
	})
}

func TestACallerThatHangsUpLeavesTheQueueAndOneThatStaysKeepsItsBytes(t *testing.T) {
	paced(t, func(t *testing.T, p *pacer) {
		require.NoError(t, p.await(host(1), stays))
		began := time.Now()
		server, caller := net.Pipe()
		go caller.Close()
		_, err := p.awaitFor(server)
		require.ErrorIs(t, err, errBusy)
		require.Zero(t, time.Since(began))

		server, caller = net.Pipe()
		go io.WriteString(caller, "hello")
		whole, err := p.awaitFor(server)
		require.NoError(t, err)
		caller.Close()
		hello, err := io.ReadAll(whole)
		require.NoError(t, err)
		require.Equal(t, "hello", string(hello))
	})
}
