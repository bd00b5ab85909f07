package auth

import (
	"cmp"
	"context"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"

	"github.com/switchyard-log/switchyard/internal/transport/certs"
	"github.com/switchyard-log/switchyard/internal/transport/direct"
)

const maxHeaderBytes = 16 << 10

// A Gate guards every method of a gRPC server.
type Gate struct {
	Identity *certs.Identity
	Keyring  *Keyring
	// Rules gives what each method needs, by its full name. Any other needs [Cluster].
	Rules map[string]Need
	// Log is the log that every call is about. If it is empty, each request names its own.
	Log string
	// Admitted, if set, sees each call whose headers have passed. A server can have only one tap handle.
	Admitted tap.ServerInHandle
	// Certified gives the grants of callers who show a client certificate and no token, by its common name.
	Certified map[string]Grants

	behindGateway bool
}

// Options puts TLS and the gate on a server.
func (g *Gate) Options() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.Creds(g.Identity.ForGRPC()), grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.InTapHandle(g.admit), grpc.ChainUnaryInterceptor(g.unary), grpc.ChainStreamInterceptor(g.stream),
	}
}

// Guards puts the gate on lines, whose handshake is the gRPC server's.
func (g *Gate) Guards() direct.Guards {
	return direct.Guards{Admit: g.admit, Unary: g.unary, Stream: g.stream}
}

func (g *Gate) admit(ctx context.Context, call *tap.Info) (context.Context, error) {
	ctx, err := g.authenticate(ctx, call)
	if err != nil || g.Admitted == nil {
		return ctx, err
	}
	return g.Admitted(ctx, call)
}

// authenticate sees only a call's headers, so a stranger's messages are never held in
// memory. The context that it returns is the one that gRPC's own reads and writes
// heed, so a lapse frees even a handler that is stuck on a caller who does not read.
func (g *Gate) authenticate(ctx context.Context, call *tap.Info) (context.Context, error) {
	// etcd's clients use the second.
	text := cmp.Or(strings.Join(call.Header["authorization"], ","), strings.Join(call.Header["token"], ","))
	if node := nodeOf(ctx); node != "" && text == "" {
		// A node can write to the metadata store, so this gives it nothing new. It is how the first token is made.
		return context.WithValue(ctx, callerKey{}, &Caller{"node:" + node, Grants{"cluster"}, context.Background()}), nil
	}
	caller, err := g.identify(text, g.certificateOf(ctx, call))
	if err != nil {
		return nil, err
	}
	if need := g.Rules[call.FullMethodName]; need < Look || g.Log != "" {
		if err := caller.Require(need, g.Log); err != nil {
			return nil, err
		}
	}
	return caller.Bind(ctx), nil
}

func nodeOf(ctx context.Context) (node string) {
	if p, ok := peer.FromContext(ctx); ok {
		if info, ok := p.AuthInfo.(credentials.TLSInfo); ok && len(info.State.VerifiedChains) > 0 {
			node, _ = certs.NodeOf(info.State)
		}
	}
	return node
}

func (g *Gate) check(ctx context.Context, method string, request any) error {
	caller, log := From(ctx), g.Log
	if named, ok := request.(interface{ GetLog() string }); ok {
		log = named.GetLog()
	}
	if caller == nil {
		return errMissing
	}
	return caller.Require(g.Rules[method], log)
}

func (g *Gate) unary(ctx context.Context, request any, call *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if err := g.check(ctx, call.FullMethod, request); err != nil {
		return nil, err
	}
	response, err := handle(ctx, request)
	return response, Explain(ctx, err)
}

func (g *Gate) stream(service any, stream grpc.ServerStream, call *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	return Explain(stream.Context(), handle(service, &guardedStream{ServerStream: stream, gate: g, method: call.FullMethod}))
}

// A guardedStream checks the first request, which is the one that names the log.
type guardedStream struct {
	grpc.ServerStream
	gate    *Gate
	method  string
	checked bool
}

func (s *guardedStream) RecvMsg(request any) error {
	if err := s.ServerStream.RecvMsg(request); err != nil {
		return err
	}
	if s.checked {
		return From(s.Context()).Require(Known, "") // gRPC hands out what it has buffered even after the context ends.
	}
	err := s.gate.check(s.Context(), s.method, request)
	s.checked = err == nil
	return err
}
