package conformance

import (
	"context"
	"io"
	"net"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// A proxy that speaks gRPC may end a stream with the status OK. This one does so before the first
// response of a read, then before the first entry, and then before the second response that has entries.
func aCleanEndIsNotTheEndOfARead(s *session) {
	s.others("a")
	s.swap(&api.Layout{Protocol: "quorum"}) // No response has entries of two segments.
	s.others("b")
	var reads atomic.Int64
	s.behindGRPC(func(method string) (responses int64) {
		if method == api.Log_Read_FullMethodName {
			if n := reads.Add(1); n <= 3 {
				return n - 1
			}
		}
		return -1
	})
	s.do("read", "ok")
	s.reads(0, "a", "b")
	s.do("next", "end")
}

// The log is made again between the client's first tail check, which gives it the fence, and its next.
func aCandidateKeepsToItsLog(s *session) {
	must(s.log.NewWriter().Append(s.ctx, client.Batch{Fence: 100}))(s.t)
	var checks atomic.Int64
	remade := make(chan struct{})
	s.behindGRPC(func(method string) int64 {
		if method == api.Log_Tail_FullMethodName && checks.Add(1) > 1 {
			select {
			case <-remade:
			case <-s.ctx.Done():
			}
		}
		return -1
	})
	s.begin("lead entries=a")
	s.awaitClient(patience, "check the tail again", func() bool { return checks.Load() > 1 })
	s.remake()
	id := must(s.log.Bounds(s.ctx))(s.t).LogId
	s.awaitCluster("every node has heard of the new log", func() bool { return s.everyNode(func(b *api.TailResponse) bool { return b.LogId == id }) })
	close(remade)
	s.expect("error NO_SUCH_LOG")
	s.holds()
}

// behindGRPC sends the client's connections through a gRPC proxy, which ends each
// call cleanly after as many responses as passes says, unless that is negative. The call waits until passes returns.
func (s *session) behindGRPC(passes func(method string) (responses int64), options ...grpc.ServerOption) {
	node := must(grpc.NewClient(s.cluster.Endpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials())))(s.t)
	s.t.Cleanup(func() { node.Close() })
	server := grpc.NewServer(append(options, grpc.UnknownServiceHandler(func(_ any, in grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(in)
		left := passes(method)
		ctx, cancel := context.WithCancel(in.Context())
		defer cancel()
		out, err := node.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
		if err != nil {
			return err
		}
		message := new(emptypb.Empty) // It keeps the fields that it does not know.
		go func(request *emptypb.Empty) {
			for in.RecvMsg(request) == nil && out.SendMsg(request) == nil {
			}
			_ = out.CloseSend()
		}(new(emptypb.Empty))
		for ; left != 0 && err == nil; left-- {
			if err = out.RecvMsg(message); err == nil {
				err = in.SendMsg(message)
			}
		}
		if err == io.EOF {
			return nil
		}
		return err
	}))...)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))(s.t)
	s.t.Cleanup(server.Stop)
	go server.Serve(listener)
	s.proxy.down()
	s.proxy.via.Store(new(listener.Addr().String()))
	s.proxy.up()
}
