package overload

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/experimental"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
)

// serveAndDial returns a connection to a server, and a context whose deadline is far off.
func serveAndDial(t *testing.T, options ...grpc.ServerOption) (*grpc.ClientConn, context.Context) {
	server, l := grpc.NewServer(options...), listen(t, New())
	go func() { _ = server.Serve(l) }()
	t.Cleanup(server.Stop)
	client, err := grpc.NewClient(l.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	t.Cleanup(cancel)
	return client, ctx
}

// A watchedPool reports each large buffer, without keeping it.
type watchedPool struct {
	mem.NopBufferPool
	made chan weak.Pointer[byte]
}

func (p watchedPool) Get(length int) *[]byte {
	b := p.NopBufferPool.Get(length)
	if length > 4<<10 {
		p.made <- weak.Make(&(*b)[0])
	}
	return b
}

// keptTimers has all of gRPC's. It stands for the runtime, which keeps stopped ones only by chance.
var keptTimers sync.Map

func init() {
	afterFunc := grpcAfterFunc
	grpcAfterFunc = func(d time.Duration, f func()) stopper {
		timer := afterFunc(d, f)
		keptTimers.Store(timer, d)
		return timer
	}
}

func TestACallThatHasEndedKeepsNothingThatItHadReceived(t *testing.T) {
	keptTimers.Clear()
	pool := watchedPool{made: make(chan weak.Pointer[byte], 16)}
	client, ctx := serveAndDial(t, experimental.BufferPool(pool), grpc.UnknownServiceHandler(func(_ any, call grpc.ServerStream) error {
		<-call.Context().Done()
		return nil
	}))
	open := func(ctx context.Context) grpc.ClientStream {
		call, err := client.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, "/any/Call")
		require.NoError(t, err)
		return call
	}
	brief, end := context.WithCancel(ctx)
	require.NoError(t, open(brief).SendMsg(&healthpb.HealthCheckRequest{Service: string(make([]byte, 8<<10))}))
	unread := <-pool.made
	var longest time.Duration
	keptTimers.Range(func(_, d any) bool { longest = max(longest, d.(time.Duration)); return true })
	require.Greater(t, longest, time.Minute, "gRPC times its calls in some other way")
	require.NoError(t, open(ctx).SendMsg(new(healthpb.HealthCheckRequest))) // A connection keeps its last frame.
	end()
	require.Eventually(t, func() bool { runtime.GC(); return unread.Value() == nil }, 30*time.Second, 10*time.Millisecond)
}

func TestACallThatIsRefusedEndsAtOnce(t *testing.T) {
	refused := make(chan context.Context, 1)
	client, ctx := serveAndDial(t, grpc.InTapHandle(func(ctx context.Context, _ *tap.Info) (context.Context, error) {
		refused <- ctx
		return nil, status.Error(codes.PermissionDenied, "refused")
	}))
	_, err := healthpb.NewHealthClient(client).Check(ctx, new(healthpb.HealthCheckRequest))
	require.Equal(t, codes.PermissionDenied, status.Code(err))
	call := <-refused
	require.Eventually(t, func() bool { return call.Err() != nil }, 30*time.Second, 10*time.Millisecond)
}
