package admission

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/switchyard-log/switchyard/internal/serve/auth"
)

type ticketKey struct{}

// Tap returns a tap handle that enters each call once identify has passed it. The handle runs in the
// goroutine that reads the connection, where other streams would wait too, so the call itself waits later, in [Await].
func (g *Gate) Tap(classOf func(method string) Class, identify tap.ServerInHandle) tap.ServerInHandle {
	return func(ctx context.Context, call *tap.Info) (context.Context, error) {
		ctx, err := identify(ctx, call)
		if err != nil {
			g.Refuse("")
			return nil, err
		}
		return g.enter(ctx, classOf(call.FullMethodName))
	}
}

func (g *Gate) enter(ctx context.Context, class Class) (context.Context, error) {
	principal := auth.From(ctx).Principal()
	ticket, err := g.Enter(principal, class, func() string {
		if p, ok := peer.FromContext(ctx); ok {
			return p.Addr.String()
		}
		return ""
	})
	if err != nil {
		g.Refuse(principal)
		return nil, err
	}
	if ticket != nil {
		ctx = context.WithValue(ctx, ticketKey{}, ticket)
	}
	return ctx, nil
}

// Await returns when it is the turn of a call that [Gate.Tap] has entered.
func Await(ctx context.Context) error {
	ticket, _ := ctx.Value(ticketKey{}).(Ticket)
	return ticket.Wait(ctx)
}

// Wait returns when the call may go on, or has ended.
func (t Ticket) Wait(ctx context.Context) error {
	if t == nil {
		return nil
	}
	select {
	case <-t:
		return nil
	case <-ctx.Done():
		return auth.Explain(ctx, status.FromContextError(ctx.Err()).Err())
	}
}

// EachMessage returns a stream on which every request counts as a call. It is
// for a stream that answers each request, and has no budget of its own.
func (g *Gate) EachMessage(stream grpc.ServerStream, class Class) grpc.ServerStream {
	return gatedStream{stream, g, class}
}

type gatedStream struct {
	grpc.ServerStream
	gate  *Gate
	class Class
}

func (s gatedStream) RecvMsg(request any) error {
	if err := s.ServerStream.RecvMsg(request); err != nil {
		return err
	}
	ctx, err := s.gate.enter(s.Context(), s.class)
	if err != nil {
		return err
	}
	return Await(ctx)
}
