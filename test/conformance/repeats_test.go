package conformance

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// copyFirstAppends puts a proxy before the nodes. When the client first sends a batch, the proxy gives take a function
// that delivers a copy of that stream so far to another node, and waits for the answer. Then it passes the request on.
func (s *session) copyFirstAppends(take func(deliver func())) {
	node := must(grpc.NewClient(s.cluster.Endpoints()[1], grpc.WithTransportCredentials(insecure.NewCredentials())))(s.t)
	s.t.Cleanup(func() { node.Close() })
	deliver := func(requests []*api.AppendStreamRequest) {
		stream, err := api.NewLogClient(node).AppendStream(s.ctx)
		for _, request := range requests {
			if err == nil {
				err = stream.Send(request)
			}
		}
		for response := new(api.AppendStreamResponse); err == nil && len(response.Outcomes) == 0; {
			response, err = stream.Recv()
		}
	}
	var first sync.Once
	s.behindGRPC(func(string) int64 { return -1 }, grpc.StreamInterceptor(func(server any, in grpc.ServerStream, call *grpc.StreamServerInfo, pass grpc.StreamHandler) error {
		if call.FullMethod != api.Log_AppendStream_FullMethodName {
			return pass(server, in)
		}
		var seen []*api.AppendStreamRequest
		return pass(server, tapped{in, func(request *api.AppendStreamRequest) {
			if seen = append(seen, request); len(request.Batches) > 0 && request.Batches[0].Sequence != math.MaxUint64 {
				copied := seen
				first.Do(func() { take(func() { deliver(copied) }) })
			}
		}})
	}))
}

// A tapped stream shows each request to a function before its handler gets that.
type tapped struct {
	grpc.ServerStream
	see func(*api.AppendStreamRequest)
}

func (t tapped) RecvMsg(message any) error {
	request := new(api.AppendStreamRequest)
	if err := t.ServerStream.RecvMsg(request); err != nil {
		return err
	}
	t.see(request)
	encoded, err := proto.Marshal(request)
	return cmp.Or(err, proto.Unmarshal(encoded, message.(proto.Message)))
}

// A joined batch is refused at a quota, and its sends land under a new name. The proxy's other copy arrives once there is room.
func aLateCopyOfADividedBatchDoesNotLand(s *session) {
	must(s.admin.SetQuota(s.ctx, s.log.Name(), client.StoredBytes(64<<10)))(s.t)
	var late atomic.Pointer[func()]
	s.copyFirstAppends(func(deliver func()) { late.Store(&deliver) })
	s.do("writer", "ok")
	s.proxy.down()
	var entries []string
	for i := range 6 {
		entries = append(entries, strings.Repeat(string(rune('a'+i)), 20_000))
		s.send("entries=" + entries[i])
	}
	s.proxy.up()
	s.answered("ok 0")
	must(s.admin.SetQuota(s.ctx, s.log.Name(), client.StoredBytes(1<<20)))(s.t)
	for i := 1; i < len(entries); i++ {
		s.answered(fmt.Sprint("ok ", i))
	}
	(*late.Load())()
	if tail := must(s.log.Tail(s.ctx))(s.t); tail != uint64(len(entries)) {
		s.fail(false, "%d entries were sent, and the log has %d", len(entries), tail)
	}
}

// The proxy's copy arrives first, and the log has forgotten the writer by the time of the request itself.
func aCopyThatIsExpiredIsNotSentAsNew(s *session) {
	var delivered atomic.Bool
	forgotten := make(chan struct{})
	s.copyFirstAppends(func(deliver func()) {
		deliver()
		delivered.Store(true)
		select {
		case <-forgotten:
		case <-s.ctx.Done():
		}
	})
	s.begin("append entries=a")
	s.awaitClient(patience, "send the batch", delivered.Load)
	s.replaceByCopy()
	close(forgotten)
	s.expect("ok", "error EXPIRED 0", "error UNKNOWN")
	if entries := s.entries(); len(entries) > 1 {
		s.fail(false, "one entry was sent, and the log holds %q", entries)
	}
}
