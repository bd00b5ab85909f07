//go:build !race

// The tests of this file run alone.

package e2e

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/internal/harness/randtest"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// Every node is frozen for five seconds, under 3,000 clients that each append once a second and give up
// after half of one. A client that took each silence for a dead node would connect again and again, and
// the nodes would wake to a queue of handshakes that nobody wants any more.
//
// With the race detector, so many clients in one process would take their own delay for the nodes' silence.
func TestAFrozenClusterWakesToNoStormOfConnections(t *testing.T) {
	const (
		clients     = 3000
		maxDials    = 3 // for each client
		maxRecovery = 2 * time.Second
	)
	cluster := localtest.Start(t, localcluster.Config{Nodes: 7, Binary: localtest.PlainBinary(t)})
	signalAll := func(s syscall.Signal) {
		for _, p := range cluster.Nodes() {
			require.NoError(t, p.Signal(s))
		}
	}
	var dials atomic.Int64
	dial := func() *client.Client {
		c, err := client.Dial(cluster.Endpoints(), client.WithDialer(func(ctx context.Context, endpoint string) (net.Conn, error) {
			dials.Add(1)
			return new(net.Dialer).DialContext(ctx, "tcp", endpoint)
		}))
		require.NoError(t, err)
		t.Cleanup(func() { c.Close() })
		return c
	}
	require.NoError(t, dial().CreateLog(t.Context(), "storm", nil))

	var (
		calling  sync.WaitGroup
		woke     atomic.Pointer[time.Time]
		answered [clients]atomic.Bool
		recovery [clients]atomic.Int64 // from the waking to each client's first answer
	)
	ctx, stop := context.WithCancel(t.Context())
	defer calling.Wait()
	defer stop()
	for i := range clients {
		log := dial().Log("storm")
		calling.Go(func() {
			for next := time.Now().Add(time.Second + randtest.N(time.Second)); sleep.For(ctx, time.Until(next)); next = next.Add(time.Second) {
				call, cancel := context.WithTimeout(ctx, time.Second/2)
				_, err := log.Append(call, []byte("x"))
				cancel()
				answered[i].CompareAndSwap(false, err == nil)
				if at := woke.Load(); err == nil && at != nil {
					recovery[i].CompareAndSwap(0, int64(time.Since(*at)))
				}
			}
		})
	}
	time.Sleep(8 * time.Second)
	for i := range answered {
		require.True(t, answered[i].Load(), "client %d has had no answer before the freeze", i)
	}
	before := dials.Load()
	signalAll(syscall.SIGSTOP)
	time.Sleep(5 * time.Second)
	woke.Store(new(time.Now()))
	signalAll(syscall.SIGCONT)
	time.Sleep(20 * time.Second) // Attempts that were only put off count too.

	var last time.Duration
	for i := range recovery {
		require.NotZero(t, recovery[i].Load(), "client %d has had no answer", i)
		last = max(last, time.Duration(recovery[i].Load()))
	}
	each := float64(dials.Load()-before) / clients
	t.Logf("%.1f new connections for each client, and the last was answered after %v", each, last)
	assert.LessOrEqual(t, each, float64(maxDials))
	assert.LessOrEqual(t, last, maxRecovery)
}
