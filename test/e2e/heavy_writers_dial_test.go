//go:build !race

// A client that cannot reach the sequencer's node, and has a few busy writers, can make no new connection to any node.
// Each writer keeps dialling the sequencer, for up to 10 s at a time, and a client has one attempt under way at most.
// Its other calls then get no answer, though four of the five nodes are in its reach and serving.

package e2e

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

func TestBusyWritersThatCannotReachTheSequencerHoldUpNoOtherCall(t *testing.T) {
	const writers = 5
	c := start(t, localcluster.Config{Nodes: 5, Binary: localtest.PlainBinary(t)})
	c.command(t).ok("status", "--wait")
	c.createLog(t, "orders", &api.Layout{Nodes: []string{"n1", "n2", "n3"}, Pin: new(true)}, "first")
	c.createLog(t, "quiet", &api.Layout{Nodes: []string{"n3", "n4", "n5"}}, "first")

	// Packets from this client to n1 are dropped. The nodes all reach each other.
	unreachable, tried, backlogged := c.Node("n1").Endpoint, make(chan struct{}, 1), make(chan struct{})
	user := must(client.Dial(startingAt(c.Endpoints(), 1), client.InOrder(), client.WithDialer(func(ctx context.Context, endpoint string) (net.Conn, error) {
		if endpoint != unreachable {
			select {
			case <-backlogged:
			case <-ctx.Done():
			}
			return new(net.Dialer).DialContext(ctx, "tcp", endpoint)
		}
		select {
		case tried <- struct{}{}:
		default:
		}
		<-ctx.Done()
		return nil, ctx.Err()
	})))(t)
	defer user.Close()

	// However slow the machine is, a writer counts as heavy if it has 4 MiB left to be answered when an answer comes.
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	for range writers {
		w := user.Log("orders").NewWriter()
		for range 12 {
			require.NoError(t, w.Send(ctx, client.Batch{Entries: [][]byte{make([]byte, api.MaxBatchBytes)}}, nil))
		}
		running.Go(func() {
			for sleep.For(ctx, time.Millisecond) {
				_ = w.Send(ctx, client.Batch{Entries: [][]byte{[]byte("entry")}}, nil)
			}
		})
	}
	close(backlogged)
	select {
	case <-tried:
	case <-time.After(testTimeout):
		t.Fatal("no writer has tried to reach the sequencer")
	}

	for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(500 * time.Millisecond) {
		step, cancel := context.WithTimeout(ctx, 2*maxOutage)
		for _, err := range user.Log("quiet").Read(step, client.Follow()) {
			require.NoError(t, err, "a follower of another log got no entry in %v", 2*maxOutage)
			break
		}
		cancel()
	}
}
