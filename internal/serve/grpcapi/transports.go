package grpcapi

import (
	"bytes"
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
	"github.com/switchyard-log/switchyard/internal/transport/direct"
	"github.com/switchyard-log/switchyard/loop"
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
	conn         *direct.PolledConn
	caller       *auth.Caller
	stopWatching func() bool // for the lapse
	// ctx ends with the stream.
	ctx    context.Context
	cancel context.CancelFunc
	// refusing is set once a request has failed. It belongs to whoever lets requests in.
	refusing atomic.Bool
	turn     *turn // of the request that is being read, likewise
}

// A round is what a poller has received since it last posted to the loop.
type round struct {
	loop *loop.Live
	work []func()
	// waits may begin only once the work is posted, or a stream's request could overtake those before it.
	waits []func()
}

// End implements [direct.Round].
func (r *round) End() {
	if work := r.work; len(work) > 0 {
		r.loop.Post(func() {
			for _, f := range work {
				f()
			}
		})
	}
	for _, wait := range r.waits {
		go wait()
	}
	r.work, r.waits = nil, nil
}

func (s *Server) servePolled(call context.Context, conn *direct.PolledConn, first *appendRequest) {
	p := &polledStream{conn: conn, caller: auth.From(call)}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.init(s, p)
	p.stopWatching = p.caller.OnLapse(func() {
		p.update(func() { p.failure = cmp.Or(p.failure, context.Canceled) })
		conn.HangUpSoon()
	})
	conn.Serve(p)
	go p.await(first)
}

// Expect implements [direct.Session].
func (p *polledStream) Expect(size int) bool {
	if p.refusing.Load() || size <= max(api.SmallRequestBytes, p.quantum) || !p.budget.hasQueue(p.logKey) {
		return true
	}
	r := p.conn.Round().(*round)
	r.waits = append(r.waits, func() {
		defer p.conn.Resume()
		p.mu.Lock()
		p.receiving = true
		p.pace(false)
		p.mu.Unlock()
		defer p.setReceiving(nil)
		var err error
		if p.turn, err = p.budget.awaitTurn(p.ctx, p.logKey, size); err != nil {
			p.ReceiveEnd(err)
		}
	})
	return false
}

// Receive implements [direct.Session].
func (p *polledStream) Receive(message []byte) bool {
	turn := p.turn // If it is not used, it expires.
	p.turn = nil
	if p.refusing.Load() || p.hasEnded() {
		return true
	}
	req, r := new(appendRequest), p.conn.Round().(*round)
	if err := req.decode(bytes.Clone(message)); err != nil {
		p.ReceiveEnd(api.Errorf(api.Error_INVALID, "the message is malformed: %v", err))
	} else if err := p.caller.Require(auth.Known, ""); err != nil {
		p.ReceiveEnd(err)
	} else if work := p.trySubmit(req, turn); work != nil {
		r.work = append(r.work, work)
	} else {
		if turn != nil {
			req.waited = turn.waited
		}
		r.waits = append(r.waits, func() { p.await(req) })
		return false
	}
	return true
}

func (p *polledStream) hasEnded() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.ended
}

func (p *polledStream) await(req *appendRequest) {
	defer p.conn.Resume()
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	if err := p.receive(p.caller.Bind(ctx), req); err != nil {
		p.ReceiveEnd(err)
	}
}

// ReceiveEnd implements [direct.Session].
func (p *polledStream) ReceiveEnd(why error) {
	p.refusing.Store(true)
	p.update(func() { p.closing = cmp.Or(p.closing, why) })
}

func (p *polledStream) Wake() { go p.send() }

// send returns when there is nothing to send, or has ended the stream.
func (p *polledStream) send() {
	for {
		response, why := p.take()
		if response != nil {
			message, err := proto.Marshal(response)
			if why = cmp.Or(err, why); err == nil {
				p.conn.Send(message)
			}
		}
		if why != nil {
			p.end()
			defer p.cancel()
			ctx := p.caller.Bind(p.ctx)
			p.conn.End(auth.Explain(ctx, p.status(ctx, why)))
			return
		}
		if response == nil {
			return
		}
	}
}

// Closed implements [direct.Session].
func (p *polledStream) Closed() {
	p.end()
	p.cancel()
	p.stopWatching()
}
