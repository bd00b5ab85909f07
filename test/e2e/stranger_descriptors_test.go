//go:build !race

package e2e

// A stranger's silent connections, at any port, must leave a node the descriptors for its disk and its peers.
// Without them no segment can be opened, and the metadata store stops.

import (
	"context"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// strangerFileLimit stands for the 262,144 of the systemd unit, so that one process can play the stranger.
const strangerFileLimit = 1024

func startWithFewFiles(t *testing.T) *secureCluster {
	return startSecure(t, localcluster.Config{Binary: localtest.PlainBinary(t), Nodes: 3, Machine: func(string) (string, []string) {
		return "127.0.0.1", []string{"sh", "-c", `ulimit -n 1024 && exec "$@"`, "sh"}
	}})
}

// keepSilentConnections keeps so many connections open that send nothing, and makes each again when it is closed.
func keepSilentConnections(ctx context.Context, wait *sync.WaitGroup, address string, n int) {
	for range n {
		wait.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				if conn, err := new(net.Dialer).DialContext(ctx, "tcp", address); err == nil {
					stop := context.AfterFunc(ctx, func() { conn.Close() })
					_, _ = io.Copy(io.Discard, conn)
					stop()
					conn.Close()
				}
			}
		})
	}
}

func TestSilentStrangersAtThePeersPortLeaveANodeItsOwnDescriptors(t *testing.T) {
	// The first is the control: the same connections at a port that counts them.
	t.Run("at the gRPC port", func(t *testing.T) { silentStrangersAt(t, 0) })
	t.Run("at the port between nodes", func(t *testing.T) { silentStrangersAt(t, 2) })
}

func silentStrangersAt(t *testing.T, distance int) {
	c := startWithFewFiles(t)
	c.createLog(t, "orders", nil, "before")
	// The operator is connected before the strangers come.
	admin, token := api.NewAdminClient(dialTLS(t, c.Node("n1").Endpoint, c.trust)), c.issue(t, "operator", "cluster")
	ask := func() error {
		ctx, cancel := context.WithTimeout(token.on(t.Context()), maxOutage)
		defer cancel()
		_, err := admin.Swap(ctx, &api.SwapRequest{Log: "orders"})
		return err
	}
	require.NoError(t, ask())

	flood, stop := context.WithCancel(t.Context())
	var strangers sync.WaitGroup
	defer strangers.Wait()
	defer stop()
	for _, node := range c.Nodes() {
		keepSilentConnections(flood, &strangers, port(node, distance), strangerFileLimit+200)
	}
	time.Sleep(35 * time.Second) // Each member of the metadata store looks into its directory every 30 s.

	assert.NoError(t, ask(), "a swap, which is also what a failover needs")
	for _, node := range c.Nodes() {
		for line := range strings.Lines(string(must(os.ReadFile(node.Log))(t))) {
			if strings.Contains(line, "metadata member has stopped") {
				t.Errorf("%s", line)
				break
			}
		}
	}
}
