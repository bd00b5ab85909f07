//go:build !race

package e2e

// A name in a request may be 4 MiB long, and four times that when quoted. A node keeps an error until its caller reads it.

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// A goingDeafConn takes nothing more from its socket once it is told not to.
type goingDeafConn struct {
	net.Conn
	deaf *atomic.Bool
	over <-chan struct{}
}

func (c goingDeafConn) Read(p []byte) (int, error) {
	if c.deaf.Load() {
		<-c.over
	}
	return c.Conn.Read(p)
}

func TestErrorsThatAreNeverReadKeepANodeWithinItsMemory(t *testing.T) {
	long := strings.Repeat("\x00", 3<<20)
	t.Run("a log's name, from a reader of some prefix", func(t *testing.T) {
		leaveErrorsUnread(t, "read:guest.*", func(ctx context.Context, conn *grpc.ClientConn) {
			_, _ = api.NewLogClient(conn).DeleteCursor(ctx, &api.DeleteCursorRequest{Log: "guest." + long, Name: "guest", Attempt: &api.Attempt{Revision: 1}})
		})
	})
	t.Run("a protocol's name, from the admin of one log", func(t *testing.T) {
		leaveErrorsUnread(t, "admin:sandbox", func(ctx context.Context, conn *grpc.ClientConn) {
			_, _ = api.NewAdminClient(conn).CreateLog(ctx, &api.CreateLogRequest{Log: "sandbox", Layout: &api.Layout{Protocol: long}})
		})
	})
}

func leaveErrorsUnread(t *testing.T, grant string, call func(context.Context, *grpc.ClientConn)) {
	c := startSecure(t, localcluster.Config{Binary: shippedBinary(t), Nodes: 3}) // with --memory 1GiB
	log := c.createLog(t, "orders", nil, "before")
	n1, token := c.Node("n1"), c.issue(t, "guest", grant)

	// Sixty calls of 3 MiB, one at a time, on twelve connections.
	for range 12 {
		deaf := new(atomic.Bool)
		conn := dialTLS(t, n1.Endpoint, c.trust, grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			raw, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			return goingDeafConn{raw, deaf, t.Context().Done()}, err
		}))
		must(grpc_health_v1.NewHealthClient(conn).Check(token.on(bounded(t)), new(grpc_health_v1.HealthCheckRequest)))(t)
		deaf.Store(true)
		for range 5 {
			go call(token.on(t.Context()), conn)
			time.Sleep(200 * time.Millisecond)
		}
	}
	time.Sleep(2 * time.Second) // The guard looks four times a second.
	now, _ := localcluster.Memory([]int{n1.PID()})
	t.Logf("n1 has %d MiB resident now", now>>20)
	requireAppend(t, log, "after", 1)
	require.True(t, n1.Running())
	requireBoundedMemory(t, n1)
}
