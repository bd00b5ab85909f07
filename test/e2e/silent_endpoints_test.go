//go:build !race

package e2e

// A connection attempt is given as long as the client's outage has lasted, up to 10 s, and there is one at a time.
// So after any outage of 10 s, each machine that is still silent costs a client 10 s more while the log serves.

import (
	"context"
	"net"
	"slices"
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
)

func TestAClientFindsTheNodesThatServeSoonAfterALongOutage(t *testing.T) {
	const clients = 40
	cluster := localtest.Start(t, localcluster.Config{Nodes: 5, Binary: localtest.PlainBinary(t)})
	silent := cluster.Endpoints()[3:] // Their packets are dropped, as those of a machine without power are.
	var back atomic.Bool
	dialer := client.WithDialer(func(ctx context.Context, endpoint string) (net.Conn, error) {
		if slices.Contains(silent, endpoint) {
			<-ctx.Done()
			return nil, ctx.Err()
		} else if !back.Load() {
			return nil, syscall.ECONNREFUSED
		}
		return new(net.Dialer).DialContext(ctx, "tcp", endpoint)
	})
	admin, err := client.Dial(cluster.Endpoints())
	require.NoError(t, err)
	defer admin.Close()
	require.NoError(t, admin.CreateLog(t.Context(), "orders", nil))

	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	defer cancel()
	var (
		calling  sync.WaitGroup
		answered [clients]time.Time
	)
	for i := range clients {
		c, err := client.Dial(cluster.Endpoints(), dialer)
		require.NoError(t, err)
		defer c.Close()
		calling.Go(func() {
			_, err := c.Log("orders").Append(ctx, []byte("x"))
			assert.NoError(t, err)
			answered[i] = time.Now()
		})
	}
	time.Sleep(20 * time.Second)
	back.Store(true)
	since := time.Now()
	calling.Wait()

	last := slices.MaxFunc(answered[:], time.Time.Compare).Sub(since)
	t.Logf("the last client was answered %v after three of five nodes could be reached again", last)
	assert.Less(t, last, 10*time.Second)
}
