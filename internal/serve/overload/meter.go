package overload

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/proto"
)

// These are more than a call's headers and a message's framing usually take.
const (
	headerBytes  = 1 << 10
	framingBytes = 64
)

const hpackTableBytes = 4 << 10

// Admit counts a call against its connection until it ends. It is a tap handle, since an
// interceptor does not see a unary call whose request is still arriving.
func (c *Connections) Admit(ctx context.Context, _ *tap.Info) (context.Context, error) {
	ctx = c.attachPeer(ctx)
	if conn := From(ctx); conn != nil {
		c.allocations.take(callBytes)
		conn.calls.Add(1)
		conn.note(headerBytes, 0)
		context.AfterFunc(ctx, func() { conn.calls.Add(-1) })
	}
	return ctx, nil
}

func (c *Connections) attachPeer(call context.Context) context.Context {
	if p, ok := peer.FromContext(call); ok && From(call) == nil {
		return c.Attach(call, p.LocalAddr, p.Addr)
	}
	return call
}

// Unary meters the messages of the calls that [Connections.Admit] has seen, around another interceptor if there is one.
func Unary(inner grpc.UnaryServerInterceptor) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, call *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (response any, err error) {
		received := framed(request)
		if inner == nil {
			response, err = handle(ctx, request)
		} else {
			response, err = inner(ctx, request, call, handle)
		}
		From(ctx).note(received, size(response)+errorSize(err))
		return response, err
	}
}

// Stream is [Unary] for streams.
func Stream(inner grpc.StreamServerInterceptor) grpc.StreamServerInterceptor {
	return func(service any, stream grpc.ServerStream, call *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
		metered := &meteredStream{ServerStream: stream, conn: From(stream.Context())}
		defer metered.consume()
		var err error
		if inner == nil {
			err = handle(service, metered)
		} else {
			err = inner(service, metered, call, handle)
		}
		metered.conn.note(0, errorSize(err))
		return err
	}
}

// A meteredStream takes a message to be consumed once its handler asks for the next, or returns.
type meteredStream struct {
	grpc.ServerStream
	conn *Conn
	last atomic.Int64 // A goroutine of the handler's may still receive after the handler has returned.
}

func (s *meteredStream) consume() { s.conn.note(int(s.last.Swap(0)), 0) }

func (s *meteredStream) RecvMsg(message any) error {
	s.consume()
	err := s.ServerStream.RecvMsg(message)
	if err == nil {
		s.last.Store(int64(framed(message)))
	}
	return err
}

func (s *meteredStream) SendMsg(message any) error {
	s.conn.note(0, size(message))
	return s.ServerStream.SendMsg(message)
}

func size(message any) int {
	switch m := message.(type) {
	case interface{ EncodedSize() int }:
		return m.EncodedSize()
	case proto.Message:
		return proto.Size(m)
	}
	return 0
}

// errorSize errs low, as the counts must: an error is held like a response until its caller reads it.
func errorSize(err error) int {
	if err == nil {
		return 0
	}
	// HPACK sends a short one that it has sent before as a byte or two, and a long one in 5 bits a byte at best.
	if n := len(err.Error()); n > hpackTableBytes {
		return n / 2
	}
	return 0
}

func framed(message any) int {
	n := size(message)
	return n + n/64 + framingBytes
}
