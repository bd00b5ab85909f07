package client

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	health "google.golang.org/grpc/health/grpc_health_v1"
)

type slowHealth struct {
	health.UnimplementedHealthServer
	checks atomic.Int64
}

func (h *slowHealth) Check(context.Context, *health.HealthCheckRequest) (*health.HealthCheckResponse, error) {
	h.checks.Add(1)
	time.Sleep(20 * time.Millisecond)
	return new(health.HealthCheckResponse), nil
}

func TestConcurrentChangesShareTheirProbes(t *testing.T) {
	const calls = 1000
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	server, node := grpc.NewServer(), new(slowHealth)
	health.RegisterHealthServer(server, node)
	go server.Serve(listener)
	defer server.Stop()
	c, err := Dial([]string{listener.Addr().String()}, WithDialOptions())
	must(t, err)
	defer c.Close()

	var callers sync.WaitGroup
	for range calls {
		callers.Go(func() {
			if err := c.Do(bounded(t), func(context.Context, grpc.ClientConnInterface) error { return nil }); err != nil {
				t.Error(err)
			}
		})
	}
	callers.Wait()
	if checks := node.checks.Load(); checks > calls/2 {
		t.Errorf("%d calls made %d checks", calls, checks)
	}
}
