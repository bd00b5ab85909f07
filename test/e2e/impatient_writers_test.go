//go:build !race

package e2e

// A writer that is closed with a batch unanswered takes its connection with it, so callers that give up, close the
// writer and send again from a new one connect once for every try. With tens of thousands of them the connecting
// alone keeps every answer later than their timeout, and the stall outlasts its cause.
//
// The tests of this file run alone.

import (
	"context"
	"fmt"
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

// It is TestAFrozenClusterWakesToNoStormOfConnections, with named writers that are replaced after each timeout.
func TestWritersThatAreReplacedAtEachTimeoutMakeNoStormOfConnections(t *testing.T) {
	const (
		clients  = 1000
		maxDials = 3 // for each client
	)
	cluster := localtest.Start(t, localcluster.Config{Nodes: 5, Binary: localtest.PlainBinary(t)})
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

	var calling sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer calling.Wait()
	defer stop()
	for i := range clients {
		log, name := dial().Log("storm"), fmt.Sprint("service-", i)
		calling.Go(func() {
			sequence := uint64(0)
			writer := log.NewWriter(client.Named(name, sequence))
			defer func() { writer.Close() }()
			for pause := randtest.N(time.Second); sleep.For(ctx, pause); {
				call, cancel := context.WithTimeout(ctx, time.Second/4)
				_, err := writer.Append(call, client.Batch{Entries: [][]byte{[]byte("x")}})
				cancel()
				if err == nil {
					sequence, pause = sequence+1, time.Second
					continue
				}
				writer.Close()
				writer, pause = log.NewWriter(client.Named(name, sequence)), time.Second/10
			}
		})
	}
	time.Sleep(8 * time.Second)
	before := dials.Load()
	signalAll(syscall.SIGSTOP)
	time.Sleep(5 * time.Second)
	signalAll(syscall.SIGCONT)
	time.Sleep(10 * time.Second)

	each := float64(dials.Load()-before) / clients
	t.Logf("%.1f new connections for each client", each)
	assert.LessOrEqual(t, each, float64(maxDials))
}
