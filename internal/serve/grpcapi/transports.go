package grpcapi

import (
	"cmp"
	"context"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
	"github.com/switchyard-log/switchyard/internal/transport/direct"
)

// A blockingStream is an append stream over gRPC. One goroutine receives, and another is started whenever there is something to send.
type blockingStream struct {
	appendStream
	stream  api.Log_AppendStreamServer
	stop    context.CancelCauseFunc
	senders sync.WaitGroup
}

func (s *Server) serveBlocking(stream api.Log_AppendStreamServer, req *appendRequest) error {
	ctx, stop := context.WithCancelCause(stream.Context())
	defer stop(nil)
	b := &blockingStream{stream: stream, stop: stop}
	b.init(s, b)
	go func() { // Only the handler's return frees a goroutine that waits for gRPC.
		var err error
		for err == nil {
			if err = b.receive(ctx, req); err == nil {
				req = new(appendRequest)
				err = stream.RecvMsg(req)
			}
		}
		b.update(func() { b.closing = err })
	}()
	<-ctx.Done()
	b.end()
	b.senders.Wait()
	return b.status(stream.Context(), context.Cause(ctx))
}

func (b *blockingStream) Wake() { b.senders.Go(b.send) }

// send returns when there is nothing to send, or has ended the stream.
func (b *blockingStream) send() {
	for {
		response, end := b.take()
		if response != nil {
			end = cmp.Or(b.stream.Send(response), end)
		}
		if end != nil {
			b.stop(end)
		}
		if response == nil || end != nil {
			return
		}
	}
}

// A polledStream is an append stream on a polled connection. It has a goroutine only while a request waits to be let in.
//
// The call's interceptors have returned by then, so the stream itself heeds the lapse of its caller's token.
type polledStream struct {
	appendStream
	caller       *auth.Caller
	stopWatching func() bool // for the lapse
	// refusing is set once a request has failed. It belongs to whoever lets requests in.
	refusing bool
	turn     *turn // of the request that is being read, likewise
}

func (s *Server) servePolled(call context.Context, polled *direct.PolledConn, first *appendRequest) {
	p := &polledStream{caller: auth.From(call)}
	p.init(s, polled)
	p.sending = true // Nothing may wake the connection before it has its session.
	p.stopWatching = p.caller.OnLapse(func() {
		p.update(func() { p.failure = cmp.Or(p.failure, context.Canceled) })
		polled.HangUpSoon()
	})
	polled.Serve(call, p, p.await(first))
	polled.Wake()
}

// Expect implements [direct.Session].
func (p *polledStream) Expect(size int) (wait func(context.Context)) {
	if p.refusing || size <= max(api.SmallRequestBytes, p.quantum) || !p.budget.hasQueue(p.logKey) {
		return nil
	}
	return func(ctx context.Context) {
		p.mu.Lock()
		p.receiving = true
		p.pace(false)
		p.mu.Unlock()
		defer p.setReceiving(nil)
		var err error
		if p.turn, err = p.budget.awaitTurn(ctx, p.logKey, size); err != nil {
			p.ReceiveEnd(err)
		}
	}
}

// Receive implements [direct.Session].
func (p *polledStream) Receive(message []byte) (work func(), wait func(context.Context)) {
	turn := p.turn // If it is not used, it expires.
	p.turn = nil
	if p.refusing || p.hasEnded() {
		return nil, nil
	}
	req := new(appendRequest)
	if err := req.decode(message); err != nil {
		p.ReceiveEnd(api.Errorf(api.Error_INVALID, "the message is malformed: %v", err))
	} else if err := p.caller.Require(auth.Known, ""); err != nil {
		p.ReceiveEnd(err)
	} else if work = p.trySubmit(req, turn); work == nil {
		if turn != nil {
			req.waited = turn.waited
		}
		wait = p.await(req)
	}
	return work, wait
}

func (p *polledStream) hasEnded() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.ended
}

func (p *polledStream) await(req *appendRequest) func(context.Context) {
	return func(ctx context.Context) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if err := p.receive(p.caller.Bind(ctx), req); err != nil {
			p.ReceiveEnd(err)
		}
	}
}

// ReceiveEnd implements [direct.Session].
func (p *polledStream) ReceiveEnd(why error) {
	p.refusing = true
	p.update(func() { p.closing = cmp.Or(p.closing, why) })
}

// Next implements [direct.Session].
func (p *polledStream) Next(buffer []byte) (message []byte, end func(context.Context) error) {
	response, why := p.take() // It gives the same reason again after the last response.
	if response != nil {
		message, err := proto.MarshalOptions{}.MarshalAppend(buffer, response)
		if err == nil {
			return message, nil
		}
		why = err
	}
	if why == nil {
		return nil, nil
	}
	p.end()
	return nil, func(ctx context.Context) error {
		ctx = p.caller.Bind(ctx)
		return auth.Explain(ctx, p.status(ctx, why))
	}
}

// Closed implements [direct.Session].
func (p *polledStream) Closed() {
	p.end()
	p.stopWatching()
}
