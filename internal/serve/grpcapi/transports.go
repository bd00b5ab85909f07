package grpcapi

import (
	"context"
	"errors"
	"io"
	"sync"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/process/prefetch"
	"github.com/switchyard-log/switchyard/internal/process/stamps"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
	"github.com/switchyard-log/switchyard/internal/transport/direct"
	"github.com/switchyard-log/switchyard/loop"
)

// AppendStream implements [api.LogServer].
func (s *Server) AppendStream(stream api.Log_AppendStreamServer) error {
	first := newAppendRequest()
	if err := stream.RecvMsg(first); errors.Is(err, io.EOF) {
		return nil
	} else if err != nil {
		return public(err)
	}
	if conn := direct.Poll(stream.Context()); conn != nil {
		s.servePolled(stream.Context(), conn, first)
		return nil
	}
	return s.serveBlocking(stream, first)
}

// post gives the loop a round of one request, after which the stream is paused.
func (a *appendStream) post(req *appendRequest) {
	r := newRound()
	req.pauses = true
	r.add(a, req)
	r.post(a.Loop)
}

// A polledStream is an append stream on a polled connection.
//
// The call's interceptors have returned by then, so the stream itself heeds the lapse of its caller's token.
type polledStream struct {
	appendStream
	conn         *direct.PolledConn
	stopWatching func() bool // for the lapse
	// valid is the caller's. Each request looks only at this, since the caller and its grants would be three more misses of the cache.
	valid context.Context
	// finished is set once the last request has been read. It belongs to the poller.
	finished bool
}

func (s *Server) servePolled(call context.Context, conn *direct.PolledConn, first *appendRequest) {
	p := &polledStream{conn: conn, valid: auth.From(call).Validity(), finished: first.last != nil}
	p.Server, p.carrier, p.caller, p.logName = s, p, auth.From(call), first.Log
	p.carrierSpan = prefetch.Of(conn).First()
	served := make(chan struct{})
	p.stopWatching = p.caller.OnLapse(func() {
		<-served
		p.abort()
		conn.HangUpSoon()
	})
	conn.Serve(p)
	close(served)
	p.post(first)
}

func (a *appendStream) abort() { a.Loop.Post(func() { a.end(context.Canceled) }) }

// A pollersRounds is the [direct.Round] of one poller.
type pollersRounds struct {
	loop    *loop.Live
	current *round
}

// End implements [direct.Round].
func (p *pollersRounds) End() {
	if r := p.current; len(r.requests) > 0 {
		p.current = newRound()
		r.post(p.loop)
	}
}

func (p *polledStream) take(req *appendRequest) (readOn bool) {
	p.finished = req.last != nil
	return p.conn.Round().(*pollersRounds).current.add(&p.appendStream, req)
}

// AppendFootprint implements [direct.Footprinter].
func (p *polledStream) AppendFootprint(spans []prefetch.Span) []prefetch.Span {
	return prefetch.Path(spans, p, "valid")
}

// Expect implements [direct.Session].
func (p *polledStream) Expect(size int) (readOn bool) {
	if p.finished || size <= api.SmallRequestBytes || !p.behind() {
		return true
	}
	req := newAppendRequest()
	req.unread, req.size = true, size
	return p.take(req)
}

// Receive implements [direct.Session].
func (p *polledStream) Receive(message []byte) (readOn bool) {
	if p.finished {
		return true
	}
	stamps.In(stamps.Received, message)
	req := newAppendRequest()
	err := req.decode(p.conn.Keep(message))
	if err != nil {
		err = api.Errorf(api.Error_INVALID, "the message is malformed: %v", err)
	} else if p.valid.Err() != nil {
		err = context.Cause(p.valid)
	}
	if err != nil {
		req.free()
		req = lastRequest(err)
	}
	return p.take(req)
}

// ReceiveEnd implements [direct.Session].
func (p *polledStream) ReceiveEnd(why error) {
	if !p.finished {
		p.take(lastRequest(why))
	}
}

// Closed implements [direct.Session].
func (p *polledStream) Closed() {
	p.stopWatching()
	p.abort()
}

func (p *polledStream) send(response []byte, _ bool) { p.output().Send(p.conn, response) }

func (p *polledStream) resume() { p.output().Resume(p.conn) }

func (p *polledStream) end(status error) {
	p.output().End(p.conn, p.caller.Explain(status))
}

// output gathers what the loop has for the pollers, which get it once whatever else is due has had its turn.
func (s *Server) output() *direct.Output {
	s.nextFlush.Set(s.Loop.Loop, 0, s.flush)
	return &s.unflushed
}

// A blockingStream is an append stream over gRPC. One goroutine receives, and the call's handler sends.
type blockingStream struct {
	appendStream
	resumed, woken chan struct{}

	mu sync.Mutex
	// unsent are the responses that the handler has yet to take, and joinable is set if the last is plain.
	unsent   [][]byte
	joinable bool
	over     bool
	status   error
	// sending is held while gRPC takes responses, so that a caller which does not read its answers is not read either.
	sending sync.Mutex
}

func (s *Server) serveBlocking(stream api.Log_AppendStreamServer, first *appendRequest) error {
	ctx := stream.Context()
	b := &blockingStream{resumed: make(chan struct{}, 1), woken: make(chan struct{}, 1)}
	b.Server, b.carrier, b.caller, b.logName = s, b, auth.From(ctx), first.Log
	defer b.abort()
	go b.receive(stream, first) // Only the handler's return frees a goroutine that waits for gRPC.
	for {
		select {
		case <-b.woken:
		case <-ctx.Done():
			return public(context.Cause(ctx))
		}
		if over, status := b.sendUnsent(stream); over {
			return status
		}
	}
}

func (b *blockingStream) receive(stream api.Log_AppendStreamServer, req *appendRequest) {
	for {
		last := req.last != nil
		if b.post(req); last {
			return
		}
		select {
		case <-b.resumed:
		case <-stream.Context().Done():
			return
		}
		b.sending.Lock()
		req = newAppendRequest()
		b.sending.Unlock()
		if err := stream.RecvMsg(req); err != nil {
			req.free()
			req = lastRequest(err)
		}
	}
}

func (b *blockingStream) sendUnsent(stream api.Log_AppendStreamServer) (over bool, status error) {
	b.mu.Lock()
	unsent, over, status := b.unsent, b.over, b.status
	b.unsent, b.joinable = nil, false
	b.mu.Unlock()
	b.sending.Lock()
	defer b.sending.Unlock()
	for _, response := range unsent {
		if err := stream.SendMsg(encodedResponse(response)); err != nil {
			return true, public(err)
		}
	}
	return over, status
}

func (b *blockingStream) send(response []byte, plain bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !plain || !b.joinable {
		b.unsent = append(b.unsent, nil)
	}
	last := &b.unsent[len(b.unsent)-1]
	*last, b.joinable = append(*last, response...), plain
	nudge(b.woken)
}

func (b *blockingStream) resume() { nudge(b.resumed) }

func (b *blockingStream) end(status error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.over, b.status = true, status
	nudge(b.woken)
}

func nudge(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
