package certs

import (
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
			require.NoError(t, p.await(host(1)))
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
		const flood, ticks = 2000, int(maxTurnWait / turnEvery)
		for range flood {
			callers.Go(func() {
				err := p.await(host(1))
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
			callers.Go(func() { _ = p.await(host(1)) })
		}
		time.Sleep(10*turnEvery + turnEvery/2)
		began := time.Now()
		require.NoError(t, p.await(host(2)))
		require.Less(t, time.Since(began), turnEvery)
	})
}
