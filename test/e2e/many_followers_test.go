//go:build !race

// A client with more than 4,104 reads and writers open starves those beyond that number. A node allows a connection 4,096
// streams, and the client has one such connection. Each call that waits for a stream takes the node for stalled, and
// moves all the others to the next node, where the same happens. The cluster is healthy, and no call is told of a limit.

package e2e

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

func TestEveryFollowerOfOneClientIsServedOrRefused(t *testing.T) {
	const followers = 4500
	c := start(t, localcluster.Config{Nodes: 3, Binary: localtest.PlainBinary(t)})
	c.createLog(t, "config", nil, "first")
	user := dial(t, c.Endpoints())

	ctx, stop := context.WithCancel(t.Context())
	var (
		running  sync.WaitGroup
		answered atomic.Int64
	)
	defer running.Wait()
	defer stop()
	for range followers {
		running.Go(func() {
			for range user.Log("config").Read(ctx, client.Follow()) { // There is one entry, or else one error.
				answered.Add(1)
			}
		})
	}
	for began := time.Now(); time.Since(began) < 4*maxOutage && answered.Load() < followers; {
		time.Sleep(poll)
	}
	require.EqualValues(t, followers, answered.Load(), "followers that had the log's first entry, or an error, after %v", 4*maxOutage)
}
