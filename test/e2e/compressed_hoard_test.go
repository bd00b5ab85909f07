//go:build !race

package e2e

// The memory guard counts the bytes that cross a socket. A compressed request of 4 KiB could be 4 MiB, and any access token may send one.

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

func TestCompressedRequestsKeepANodeWithinItsMemory(t *testing.T) {
	// The first is the control: the same calls, which the guard does see.
	t.Run("plain", func(t *testing.T) { hoardByHealthWatches(t) })
	t.Run("gzip", func(t *testing.T) { hoardByHealthWatches(t, grpc.UseCompressor(gzip.Name)) })
}

func hoardByHealthWatches(t *testing.T, options ...grpc.CallOption) {
	c := startSecure(t, localcluster.Config{Binary: shippedBinary(t), Nodes: 3}) // with --memory 1GiB
	log := c.createLog(t, "orders", nil, "before")
	n1, token := c.Node("n1"), c.issue(t, "guest", "read:some-other-log")

	health := grpc_health_v1.NewHealthClient(dialTLS(t, n1.Endpoint, c.trust))
	request := &grpc_health_v1.HealthCheckRequest{Service: strings.Repeat("a", 4<<20)}
	for range 500 { // One connection may have 4,096 calls, which would be 16 GiB.
		if stream, err := health.Watch(token.on(t.Context()), request, append(options, grpc.WaitForReady(true))...); err == nil {
			_, _ = stream.Recv() // To refuse the call, or to close its connection, is fine.
		}
	}
	time.Sleep(2 * time.Second) // The guard looks four times a second.
	now, _ := localcluster.Memory([]int{n1.PID()})
	t.Logf("n1 has %d MiB resident now", now>>20)
	requireAppend(t, log, "after", 1)
	require.True(t, n1.Running())
	requireBoundedMemory(t, n1)
}
