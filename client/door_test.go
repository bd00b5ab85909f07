package client

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const crowdOfClients = 10 * doorWidth

// inOneProcess runs a test with many clients that share their doors, and have yet to connect. Each dial calls before first.
func inOneProcess(t *testing.T, nodes int, before func(context.Context), test func(f *fakeCluster, appendAll func())) {
	if onlyGRPC {
		t.Skip("the doors are the same")
	}
	synctest.Test(t, func(t *testing.T) {
		f, shared := startInMemory(t, nodes, 1<<10), new(doors)
		var logs []*Log
		for range crowdOfClients {
			c := f.dialWith(t, InOrder(), WithDialer(func(ctx context.Context, endpoint string) (net.Conn, error) {
				before(ctx)
				return f.dialInMemory(ctx, endpoint)
			}))
			c.nodes.doors.Store(shared)
			logs = append(logs, c.Log("log"))
		}
		test(f, func() {
			var callers sync.WaitGroup
			for _, log := range logs {
				callers.Go(func() { appendOne(t, log) })
			}
			callers.Wait()
		})
	})
}

// The handshakes share one core, which needs three times an attempt's timeout for them all.
func TestClientsOfOneProcessWasteNoHandshake(t *testing.T) {
	const slices, each = 5, 3 * connectTimeout / crowdOfClients
	var (
		dials atomic.Int64
		core  chan struct{}
	)
	inOneProcess(t, 1, func(ctx context.Context) {
		dials.Add(1)
		for range slices {
			select {
			case core <- struct{}{}:
				sleep(ctx, each/slices)
				<-core
			case <-ctx.Done():
			}
		}
	}, func(_ *fakeCluster, appendAll func()) {
		core = make(chan struct{}, 1)
		takes(t, 0, 4*connectTimeout, appendAll)
		// By then some have also looked for a spare behind their only endpoint.
		require.Less(t, dials.Load(), int64(crowdOfClients*3/2))
	})
}

func TestClientsOfOneProcessSeldomDialAnEndpointThatRefuses(t *testing.T) {
	const outage = 2 * time.Second
	var dials, refused atomic.Int64
	inOneProcess(t, 1, func(context.Context) { dials.Add(1) }, func(f *fakeCluster, appendAll func()) {
		f.refusing.Store(true)
		time.AfterFunc(outage, func() {
			refused.Store(dials.Load())
			f.refusing.Store(false)
		})
		takes(t, outage, outage+maxConnectPause+refusedEvery, appendAll)
		require.LessOrEqual(t, refused.Load(), int64(2*doorWidth+outage/refusedEvery))
	})
}

func TestClientsOfOneProcessDoNotQueueForAFrozenNode(t *testing.T) {
	inOneProcess(t, 2, func(context.Context) {}, func(f *fakeCluster, appendAll func()) {
		f.nodes[0].frozen.shut()
		takes(t, connectTimeout, 2*connectTimeout, appendAll)
	})
}

func TestClientsShareDoorsOnceTheirDialerHasMadeASocket(t *testing.T) {
	f := startFake(t, 1)
	require.Same(t, &processDoors, f.dial(t).nodes.doors.Load())
	c := f.dialWith(t, WithDialer(func(ctx context.Context, endpoint string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", endpoint)
	}))
	require.Nil(t, c.nodes.doors.Load())
	appendOne(t, c.Log("log"))
	require.Same(t, &processDoors, c.nodes.doors.Load())
}
