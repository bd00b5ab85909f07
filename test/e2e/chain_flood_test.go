//go:build !race

// The tests of this file run alone.

package e2e

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// Each call lists all of the log's cursors. With the race detector, the 4,000 callers would
// hold up this process's own appends for longer than any node does.
func TestAReaderOfOneLogCannotStopAnotherByAskingForItsChain(t *testing.T) {
	const nodes, burst, perSecond = 5, 50, 50
	c := startSecure(t, localcluster.Config{Nodes: nodes})
	orders := c.createLog(t, "orders", nil)
	c.createLog(t, "a", nil, "x")
	token := c.issue(t, "intern", "read:a")
	c.setCursors(t, token, "a", "intern")

	var served atomic.Int64
	getChain := flood{multiplexed: true, connect: func(node *localcluster.Process, token accessToken) (func(context.Context), func()) {
		conn := dialTLS(t, node.Endpoint, c.trust)
		return func(ctx context.Context) {
			if _, err := api.NewAdminClient(conn).GetChain(token.on(ctx), &api.GetChainRequest{Log: "a"}); err == nil {
				served.Add(1)
			}
		}, func() { conn.Close() }
	}}
	flooded := time.Now()
	defer getChain.start(t, c.Nodes(), token, 4, 200)()
	var worst time.Duration
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); {
		began := time.Now()
		must(orders.Append(bounded(t), []byte("x")))(t)
		worst = max(worst, time.Since(began))
	}
	calls := float64(served.Load())
	t.Logf("%.0f calls were served, and the worst append took %v", calls, worst)
	require.Less(t, worst, time.Second, "the worst latency of an append to the other log")
	require.Positive(t, calls)
	require.LessOrEqual(t, calls, nodes*(burst+perSecond*time.Since(flooded).Seconds()), "the calls that the gate let through")
}
