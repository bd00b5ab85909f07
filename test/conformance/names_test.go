package conformance

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// tapGreetings puts a proxy before the nodes, which lets a function see and change the first request of each append stream.
func (s *session) tapGreetings(see func(*api.AppendStreamRequest)) {
	s.behindGRPC(func(string) int64 { return -1 }, grpc.StreamInterceptor(func(server any, in grpc.ServerStream, call *grpc.StreamServerInfo, pass grpc.StreamHandler) error {
		if call.FullMethod != api.Log_AppendStream_FullMethodName {
			return pass(server, in)
		}
		return pass(server, tapped{in, func(request *api.AppendStreamRequest) {
			if request.Writer != nil {
				see(request)
			}
		}})
	}))
}

// Each pause makes the writer renew its epoch. The table has room, so the log forgets nobody. At the
// end the proxy changes the name, as if a restore had taken the log back to before the writer began.
func aWriterThatPausesKeepsItsName(s *session) {
	const window = time.Second
	require.NoError(s.t, s.log.SetPolicy(s.ctx, &api.Policy{DedupWindow: durationpb.New(window)}))
	s.awaitCluster("every node has heard of the window", func() bool {
		return s.everyNode(func(b *api.TailResponse) bool { return b.DedupWindowMs == uint64(window.Milliseconds()) })
	})
	var names sync.Map
	var setBack atomic.Bool
	s.tapGreetings(func(greeting *api.AppendStreamRequest) {
		if names.Store(greeting.Writer.Name, true); setBack.Load() {
			greeting.Writer.Name += "-unknown"
		}
	})
	s.do("append entries=a", "ok 0")
	time.Sleep(window)
	s.do("append entries=b", "ok 1")
	time.Sleep(window)
	var taken []any
	for name := range names.Range {
		taken = append(taken, name)
	}
	if len(taken) != 1 {
		s.fail(false, "the client should hold one place in the log's table, and has taken the names %q", taken)
	}
	setBack.Store(true)
	s.do("append entries=c", "ok 2")
	s.holds("a", "b", "c")
}

// The writer began before the upgrade was confirmed, and has no other reason to check the tail: its batch is unresolved.
func aWriterBindsItsStreamsOnceTheNodesCan(s *session) {
	var bound atomic.Bool
	s.tapGreetings(func(greeting *api.AppendStreamRequest) { bound.Store(greeting.Bind) })
	s.loseAnswer(s.landed(0), func() { s.begin("append entries=a") })
	s.awaitCluster("the upgrade is confirmed", func() bool { _, err := s.admin.ConfirmUpgrade(s.ctx, client.Confirmed); return err == nil })
	s.awaitCluster("every node can bind a stream", func() bool { return s.everyNode((*api.TailResponse).GetBindsStreams) })
	s.proxy.up()
	s.expect("ok 0")
	if !bound.Load() {
		s.fail(false, "the client should bind the streams that it opens after the upgrade")
	}
	s.holds("a")
}
