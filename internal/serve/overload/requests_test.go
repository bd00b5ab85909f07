package overload

import (
	"io"
	"log/slog"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
)

func listen(t *testing.T, all *Connections) net.Listener {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux says what a socket has carried")
	}
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { plain.Close() })
	return all.Listen(plain, true)
}

func connect(t *testing.T, l net.Listener) (client, server net.Conn) {
	client, err := net.Dial("tcp", l.Addr().String())
	require.NoError(t, err)
	server, err = l.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { client.Close(); server.Close() })
	return client, server
}

func requireOrdinary(t *testing.T, all *Connections) {
	conn := all.list()[0]
	assert.LessOrEqual(t, conn.heldByCalls(), int64(openCallBytes), "on a replica")
	assert.Less(t, conn.hoard(), int64(ordinaryBytes), "on a node")
}

// gRPC's client sends a window update and a ping for each response that comes by itself.
func TestAWatcherThatReadsItsResponsesHoldsNothing(t *testing.T) {
	all, source := New(), health.NewServer()
	l := listen(t, all)
	server := grpc.NewServer(grpc.InTapHandle(all.Admit), grpc.StreamInterceptor(Stream(nil)))
	healthpb.RegisterHealthServer(server, source)
	go func() { _ = server.Serve(l) }()
	defer server.Stop()
	client, err := grpc.NewClient(l.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer client.Close()
	watch, err := healthpb.NewHealthClient(client).Watch(t.Context(), new(healthpb.HealthCheckRequest))
	require.NoError(t, err)
	for i := range 8000 {
		_, err := watch.Recv()
		require.NoError(t, err)
		source.SetServingStatus("", healthpb.HealthCheckResponse_ServingStatus(2+i%2))
	}
	requireOrdinary(t, all)
}

func TestPingsThatHaveBeenAnsweredHoldNothing(t *testing.T) {
	all := New()
	client, server := connect(t, listen(t, all))
	pings := make([]byte, mib)
	go func() { _, _ = client.Write(pings) }()
	go func() { _, _ = io.Copy(io.Discard, client) }()
	_, err := io.CopyN(server, server, mib)
	require.NoError(t, err)
	requireOrdinary(t, all)
}

func TestConnectionsWithFewCallsOrNoneCountTowardsTheLimit(t *testing.T) {
	for calls, fit := range map[int64]int{0: 16, 1: 16, 4: 4} {
		all := New()
		l := listen(t, all)
		for range 40 {
			_, server := connect(t, l)
			all.between(server.LocalAddr(), server.RemoteAddr()).calls.Store(calls)
		}
		go all.LimitCalls(t.Context(), 16*openCallBytes, slog.New(slog.DiscardHandler))
		require.Eventually(t, func() bool { return all.Count() == fit }, 20*time.Second, 10*time.Millisecond, "%d calls each", calls)
		for _, conn := range all.list() {
			require.LessOrEqual(t, conn.number, uint64(fit), "the oldest are kept")
		}
	}
}
