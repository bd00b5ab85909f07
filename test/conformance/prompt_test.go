package conformance

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// This file tests what only makes the project's own clients quicker, and so is not required of others.

// runByGRPC runs a case with each client's gRPC transport, which a proxy can look into.
func runByGRPC(t *testing.T, run func(*session)) {
	t.Parallel()
	cluster := startCluster(t, 3, false)
	for name, driver := range map[string]driver{"go": goDriver(client.WithDialOptions()), "python": python("asyncio --only-grpc"), "rust": rust(), "java": java()} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if v := newSession(t, cluster, driver).judge(testCase{run: run}); v != nil {
				t.Fatal(v.text)
			}
		})
	}
}

// tapAppends shows each request of an append stream to a function, which may break the stream in place of passing it on.
func (s *session) tapAppends(passes func(*api.AppendStreamRequest) bool) {
	s.behindGRPC(func(string) int64 { return -1 }, grpc.StreamInterceptor(func(server any, in grpc.ServerStream, call *grpc.StreamServerInfo, pass grpc.StreamHandler) error {
		if call.FullMethod != api.Log_AppendStream_FullMethodName {
			return pass(server, in)
		}
		ended := make(chan error, 2)
		go func() {
			ended <- pass(server, tapped{in, func(request *api.AppendStreamRequest) {
				if !passes(request) {
					request.Batches = nil
					ended <- status.Error(codes.Unavailable, "the stream is broken")
				}
			}})
		}()
		return <-ended
	}))
}

func TestOnlyABatchThatIsSentAgainGoesWithTheGreeting(t *testing.T) {
	runByGRPC(t, func(s *session) {
		attempts := make(chan bool, 8)
		var broken atomic.Bool
		s.tapAppends(func(request *api.AppendStreamRequest) bool {
			if len(request.Batches) == 0 || request.OnlyAsks {
				return true
			}
			attempts <- request.Bind
			return broken.Swap(true)
		})
		s.do("append entries=a", "ok 0")
		if first, second := <-attempts, <-attempts; first || !second {
			s.fail(false, "the first attempt went with the greeting: %v; the second did: %v", first, second)
		}
		s.do("append entries=b", "ok 1")
		s.holds("a", "b")
	})
}

func TestAnIdleWriterSaysThatItOnlyAsks(t *testing.T) {
	runByGRPC(t, func(s *session) {
		var asked atomic.Bool
		s.tapAppends(func(request *api.AppendStreamRequest) bool {
			asked.CompareAndSwap(false, request.OnlyAsks)
			return true
		})
		s.do("append entries=a", "ok 0")
		time.Sleep(2*time.Second + 100*time.Millisecond) // A loss takes an outage of 2 s.
		if s.do("append entries=b", "ok 1"); !asked.Load() {
			s.fail(false, "the writer has not asked, or not in that way")
		}
	})
}

// A crowdedNode stands for one of a cluster with so many clients that their spares are made over seconds. A real
// node would need 30,000 watchers for that. It answers each append with its own number.
type crowdedNode struct {
	api.UnimplementedLogServer
	number uint64
	frozen *atomic.Bool // whether the first node that the client has used is frozen, and lost
	first  *atomic.Uint64
}

const crowdedSpread = 8 * time.Second

func (n crowdedNode) isLost(number uint64) bool { return n.frozen.Load() && number == n.first.Load() }

func (crowdedNode) Tail(context.Context, *api.TailRequest) (*api.TailResponse, error) {
	return new(api.TailResponse), nil
}

func (n crowdedNode) WatchNode(stream api.Log_WatchNodeServer) error {
	n.first.CompareAndSwap(0, n.number)
	for request, err := stream.Recv(); err == nil; request, err = stream.Recv() {
		watched, _ := strconv.ParseUint(request.Node, 10, 64) // The first connection watches none.
		response := &api.WatchNodeResponse{Node: fmt.Sprint(n.number), Serving: true, Leave: n.isLost(watched), SpreadMs: uint32(crowdedSpread.Milliseconds())}
		for _ = stream.Send(response); watched != 0 && !response.Leave && stream.Context().Err() == nil; time.Sleep(time.Millisecond) {
			if response.Leave = n.isLost(watched); response.Leave {
				_ = stream.Send(response)
			}
		}
	}
	return nil
}

func (n crowdedNode) AppendStream(stream api.Log_AppendStreamServer) error {
	for request, err := stream.Recv(); err == nil; request, err = stream.Recv() {
		if !n.isLost(n.number) {
			_ = stream.Send(&api.AppendStreamResponse{Outcomes: slices.Repeat([]*api.Outcome{{Position: n.number}}, len(request.Batches))})
		}
	}
	return nil
}

// A client that waited for its turn would leave only after 1.5 s of silence, five times in six. So several are tried.
func TestAClientThatHasNoSpareYetLeavesALostNodeBeforeItFindsThatSilent(t *testing.T) {
	t.Parallel()
	const silence = api.Keepalive * 3 / 2
	for name, start := range map[string]driver{"go": goDriver(client.WithDialOptions()), "python": python("asyncio --only-grpc"), "rust": rust(), "java": java()} {
		for i := range 3 {
			t.Run(fmt.Sprint(name, "/", i), func(t *testing.T) {
				t.Parallel()
				var endpoints []string
				frozen, first := new(atomic.Bool), new(atomic.Uint64)
				for number := range uint64(2) {
					server, listener := grpc.NewServer(), must(net.Listen("tcp", "127.0.0.1:0"))(t)
					api.RegisterLogServer(server, crowdedNode{number: number + 1, frozen: frozen, first: first})
					go server.Serve(listener)
					t.Cleanup(server.Stop)
					endpoints = append(endpoints, listener.Addr().String())
				}
				commands, output := start(t)
				answers := bufio.NewScanner(output)
				do := func(command string) string {
					must(fmt.Fprintln(commands, command))(t)
					require.True(t, answers.Scan())
					return answers.Text()
				}
				do("connect log=log endpoints=" + strings.Join(endpoints, ","))
				do("append entries=a")
				time.Sleep(crowdedSpread/8 + 100*time.Millisecond) // The turn is then open.
				frozen.Store(true)
				began := time.Now()
				answer := do("append entries=b")
				require.Equal(t, fmt.Sprint("ok ", 3-first.Load()), answer)
				t.Log("it left in", time.Since(began))
				require.Less(t, time.Since(began), silence)
			})
		}
	}
}
