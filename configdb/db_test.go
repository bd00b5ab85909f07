package configdb_test

import (
	"context"
	"crypto/rand"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

// testTimeout only keeps a failed test from hanging.
const testTimeout = time.Minute

func testContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func dial(t *testing.T, endpoints []string) *client.Client {
	c, err := client.Dial(endpoints)
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

// newLog makes a log of the test's own on a cluster.
func newLog(t *testing.T, c *client.Client) *client.Log {
	name := "db-" + strings.ToLower(rand.Text())
	require.NoError(t, c.CreateLog(testContext(t), name, nil))
	return c.Log(name)
}

func startCluster(t *testing.T) *client.Client { return switchyardtest.Start(t).Client() }

// serve starts a replica in this process, and returns its address.
func serve(t *testing.T, log *client.Log, config configdb.Config) string {
	_, address := serveDB(t, log, config)
	return address
}

func serveDB(t *testing.T, log *client.Log, config configdb.Config) (*configdb.DB, string) {
	config.Replica.Log, config.Replica.Logger = log, slog.New(slog.NewTextHandler(t.Output(), nil))
	db, err := configdb.Start(testContext(t), config)
	require.NoError(t, err)
	listener := bubbletest.Listen(t)
	server := db.NewServer()
	go server.Serve(listener)
	t.Cleanup(func() {
		server.Stop()
		require.Empty(t, db.Status().Diverged)
		db.Close()
	})
	return db, listener.Addr().String()
}

// anywhere lets gRPC reach the replicas of a simulated test, as well as those on sockets.
var anywhere = grpc.WithContextDialer(bubbletest.Dial)

func connect(t *testing.T, endpoints ...string) *clientv3.Client {
	c, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop(), MaxCallSendMsgSize: 4 << 20, DialOptions: []grpc.DialOption{anywhere}})
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

// must returns the result of a call that has to succeed.
func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		require.NoError(t, err)
		return value
	}
}
