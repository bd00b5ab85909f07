package conformance

import (
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/switchyard-log/switchyard/api"
)

// A relay gets one trim that the client has sent. It passes that on as often as it likes, and returns the answer that the client is to see.
type relay func(deliver func() (*api.TrimResponse, error)) (*api.TrimResponse, error)

// behindRepeater sends the client's connections through a proxy, and returns a function that gives the next trim to a relay.
func (s *session) behindRepeater() (next func(relay)) {
	node := must(grpc.NewClient(s.cluster.Endpoints()[1], grpc.WithTransportCredentials(insecure.NewCredentials())))(s.t)
	s.t.Cleanup(func() { node.Close() })
	var waiting atomic.Pointer[relay]
	s.behindGRPC(func(string) int64 { return -1 }, grpc.StreamInterceptor(func(server any, in grpc.ServerStream, call *grpc.StreamServerInfo, pass grpc.StreamHandler) error {
		if call.FullMethod != api.Log_Trim_FullMethodName || waiting.Load() == nil {
			return pass(server, in)
		}
		request := new(api.TrimRequest)
		if err := in.RecvMsg(request); err != nil {
			return err
		}
		response, err := (*waiting.Swap(nil))(func() (*api.TrimResponse, error) { return api.NewLogClient(node).Trim(s.ctx, request) })
		if err != nil {
			return err
		}
		return in.SendMsg(response)
	}))
	return func(r relay) { waiting.Store(&r) }
}

// A cursor holds every trim back, so that another caller can cancel it. The client sees one request and one answer each time.
func aTrimThatAProxyRepeatsIsMadeOnce(s *session) {
	s.others("a", "b", "c")
	must(0, s.log.SetCursor(s.ctx, "reader", 0))(s.t)
	next := s.behindRepeater()
	cancel := func() { _, _ = s.log.CancelTrim(s.ctx) }
	pending := func(want uint64, story string) {
		if got := must(s.log.Chain(s.ctx))(s.t).PendingTrim; got != want {
			s.fail(false, "%s, so the pending trim should be %d, and is %d", story, want, got)
		}
	}

	next(func(deliver func() (*api.TrimResponse, error)) (*api.TrimResponse, error) {
		_, _ = deliver()
		cancel()
		return deliver()
	})
	s.do("trim before=2", "ok 0")
	pending(0, "the trim was made, cancelled and repeated by the proxy")

	var late func() (*api.TrimResponse, error)
	held := make(chan struct{})
	next(func(deliver func() (*api.TrimResponse, error)) (*api.TrimResponse, error) {
		late = deliver
		close(held)
		return deliver()
	})
	s.do("trim before=4", "error PAST_TAIL 3")
	s.others("d")
	<-held
	_, _ = late()
	pending(0, "the trim was refused before its copy arrived")

	next(func(deliver func() (*api.TrimResponse, error)) (*api.TrimResponse, error) {
		cancel()
		_, _ = deliver()
		return nil, api.Errorf(api.Error_UNKNOWN, "the answer was lost")
	})
	s.do("trim before=2", "ok 0")
	pending(2, "another caller came first, and an answer was lost")

	// A node that keeps no history of changes says no more than this, whoever has changed the log.
	next(func(deliver func() (*api.TrimResponse, error)) (*api.TrimResponse, error) {
		_, _ = deliver()
		cancel()
		return nil, api.Errorf(api.Error_STALE, "this has been changed since the request's revision")
	})
	s.do("trim before=3", "error UNKNOWN 0")
	pending(0, "the trim was made and cancelled, and nothing proved otherwise")
}
