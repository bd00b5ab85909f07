package e2e

import (
	"context"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

const (
	// testTimeout bounds every wait. It tells stuck from slow, and is no claim of speed.
	testTimeout = time.Minute
	// maxOutage is how long the sixth promise lets a fault stop a log.
	maxOutage = 10 * time.Second
	poll      = 10 * time.Millisecond
)

// small is the least cluster that works.
var small = localcluster.Config{Nodes: 3}

// A cluster is running processes and a client of them.
type cluster struct {
	*localcluster.Cluster
	client *client.Client
	// restoreID is that of the latest restore which a helper has prepared.
	restoreID string
}

func start(t *testing.T, config localcluster.Config) *cluster {
	t.Helper()
	c := localtest.Start(t, config)
	return &cluster{Cluster: c, client: dial(t, c.Endpoints())}
}

// bounded returns a context for one step of a test.
func bounded(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

// dial returns a client that starts at the first of the endpoints.
func dial(t *testing.T, endpoints []string) *client.Client {
	t.Helper()
	c, err := client.Dial(endpoints, client.InOrder())
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func startingAt(endpoints []string, i int) []string {
	i %= len(endpoints)
	return slices.Concat(endpoints[i:], endpoints[:i])
}

// dialBare returns a connection with none of the client's checks and retries.
func dialBare(t *testing.T, node *localcluster.Process) *grpc.ClientConn {
	t.Helper()
	conn, err := grpc.NewClient(node.Endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

// createLog creates a log with the given entries.
func (c *cluster) createLog(t *testing.T, name string, layout *api.Layout, entries ...string) *client.Log {
	t.Helper()
	require.NoError(t, c.client.CreateLog(bounded(t), name, layout, client.Confirmed))
	log := c.client.Log(name)
	for i, entry := range entries {
		requireAppend(t, log, entry, i)
	}
	return log
}

// restart starts processes that have ended, and waits until the cluster is ready.
func (c *cluster) restart(t *testing.T, processes ...*localcluster.Process) {
	t.Helper()
	for _, p := range processes {
		require.NoError(t, p.Start())
	}
	require.NoError(t, c.WaitReady(bounded(t)))
}

// requireAgreement checks that each running node, asked alone, has just these entries.
func (c *cluster) requireAgreement(t *testing.T, log string, want []string) {
	t.Helper()
	for _, node := range c.Nodes() {
		if node.Running() {
			requireEntries(t, want, readAll(t, dial(t, []string{node.Endpoint}).Log(log)), "a reader at "+node.Name)
		}
	}
}

func requireAppend(t *testing.T, log *client.Log, entry string, want int) {
	t.Helper()
	position, err := log.Append(bounded(t), []byte(entry))
	require.NoError(t, err)
	require.EqualValues(t, want, position)
}

func swap(t *testing.T, log *client.Log, protocol string) {
	t.Helper()
	segment, err := log.Swap(bounded(t), &api.Layout{Protocol: protocol})
	require.NoError(t, err)
	require.Equal(t, protocol, segment.Protocol)
}

// chain returns a log's segments, once it has checked that they fit end to end.
func chain(t *testing.T, log *client.Log) []*api.Segment {
	t.Helper()
	chain, err := log.Chain(bounded(t))
	require.NoError(t, err)
	segments := chain.Segments
	require.NotEmpty(t, segments)
	for i, next := range segments[1:] {
		require.Equal(t, &next.Start, segments[i].End)
		require.LessOrEqual(t, segments[i].Start, next.Start)
		require.Less(t, segments[i].Number, next.Number)
	}
	require.Nil(t, segments[len(segments)-1].End)
	return segments
}

func openSegment(t *testing.T, log *client.Log) *api.Segment {
	t.Helper()
	segments := chain(t, log)
	return segments[len(segments)-1]
}

// readAll reads a log that has not been trimmed.
func readAll(t *testing.T, log *client.Log) []string {
	t.Helper()
	var entries []string
	for entry, err := range log.Read(bounded(t)) {
		require.NoError(t, err)
		require.EqualValues(t, len(entries), entry.Position)
		entries = append(entries, string(entry.Data))
	}
	return entries
}

// follow returns a function that waits for a follower's next entry. The follower
// is connected once that has returned for the first time.
func follow(t *testing.T, log *client.Log) func() string {
	ctx, cancel := context.WithCancel(t.Context())
	next, stop := iter.Pull2(log.Read(ctx, client.Follow()))
	t.Cleanup(stop)
	return func() string {
		t.Helper()
		defer time.AfterFunc(testTimeout, cancel).Stop()
		entry, err, _ := next()
		require.NoError(t, err)
		return string(entry.Data)
	}
}

// requireEntries is require.Equal, but shows only the first difference.
func requireEntries(t *testing.T, want, got []string, who string) {
	t.Helper()
	for position := range min(len(want), len(got)) {
		require.Equal(t, want[position], got[position], "%s, at position %d", who, position)
	}
	require.Equal(t, len(want), len(got), "%s: the number of entries", who)
}

// requireError checks an error's code, and returns the number that comes with it.
func requireError(t *testing.T, code api.Error_Code, err error) uint64 {
	t.Helper()
	require.Error(t, err)
	require.Equal(t, code.String(), api.AsError(err).Code.String(), err.Error())
	return api.AsError(err).Value
}

// await waits for a condition. Unlike require.Eventually it stays on the test's
// goroutine, so the condition may fail the test.
func await(t *testing.T, what string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(poll) {
		require.True(t, time.Now().Before(deadline), "gave up waiting until %s", what)
	}
}
