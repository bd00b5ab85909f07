package auth

import (
	"cmp"
	"context"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/transport/certs"
)

// An Authorizer guards every method of a gRPC server.
type Authorizer struct {
	Identity *certs.Identity
	Keyring  *Keyring
	// Rules gives what each method needs, by its full name. Any other needs [Cluster].
	Rules map[string]Need
	// Log is the log that every call is about. If it is empty, each request names its own.
	Log string
	// Unverified, if set, is a method that is let through while the keyring is empty, with a caller who has no name and no grants.
	Unverified string
	// Certified gives the grants of callers who show a client certificate and no token, by its common name.
	Certified map[string]Grants
	// Recognized, if set, is told of each call or request that shows a valid credential, whatever that grants.
	Recognized func(ctx context.Context, principal string)

	behindGateway bool
}

func (a *Authorizer) recognize(ctx context.Context, principal string) {
	if a.Recognized != nil {
		a.Recognized(ctx, principal)
	}
}

// Authenticate is the tap handle. It sees only a call's headers, so a stranger's messages are never held in
// memory. The context that it returns is the one that gRPC's own reads and writes
// heed, so a lapse frees even a handler that is stuck on a caller who does not read.
func (a *Authorizer) Authenticate(ctx context.Context, call *tap.Info) (context.Context, error) {
	// etcd's clients use the second.
	text := cmp.Or(strings.Join(call.Header["authorization"], ","), strings.Join(call.Header["token"], ","))
	if node := nodeOf(ctx); node != "" && text == "" && a.Log == "" { // Only a node knows which have retired.
		standing, err := a.Identity.Standing(node)
		if err != nil {
			return nil, api.Errorf(api.Error_UNAUTHENTICATED, "%v", err)
		}
		a.recognize(ctx, "node:"+node)
		// A node can write to the metadata store, so this gives it nothing new. It is how the first token is made.
		return (&Caller{"node:" + node, Grants{"cluster"}, standing}).Bind(ctx), nil
	}
	caller, err := a.identify(text, a.certificateOf(ctx, call))
	if err == nil {
		a.recognize(ctx, caller.Principal())
	} else if err == error(errBehind) && call.FullMethodName == a.Unverified && a.Keyring.Cluster() == "" {
		caller, err = &Caller{valid: context.Background()}, nil
	}
	if err != nil {
		return nil, err
	}
	if need := a.Rules[call.FullMethodName]; need < Look || a.Log != "" {
		if err := caller.Require(need, a.Log); err != nil {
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

func (a *Authorizer) check(ctx context.Context, method string, request any) error {
	caller, log := From(ctx), a.Log
	if named, ok := request.(interface{ GetLog() string }); ok {
		log = named.GetLog()
	}
	if caller == nil {
		return errMissing
	}
	return caller.Require(a.Rules[method], log)
}

// Unary checks the grants of a call that has been authenticated.
func (a *Authorizer) Unary(ctx context.Context, request any, call *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if err := a.check(ctx, call.FullMethod, request); err != nil {
		return nil, err
	}
	response, err := handle(ctx, request)
	return response, Explain(ctx, err)
}

// Stream is [Authorizer.Unary] for streams.
func (a *Authorizer) Stream(service any, stream grpc.ServerStream, call *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	return Explain(stream.Context(), handle(service, &guardedStream{ServerStream: stream, authorizer: a, method: call.FullMethod}))
}

// A guardedStream checks the first request, which is the one that names the log.
type guardedStream struct {
	grpc.ServerStream
	authorizer *Authorizer
	method     string
	checked    bool
}

func (s *guardedStream) RecvMsg(request any) error {
	if err := s.ServerStream.RecvMsg(request); err != nil {
		return err
	}
	if s.checked {
		return From(s.Context()).Require(Known, "") // gRPC hands out what it has buffered even after the context ends.
	}
	err := s.authorizer.check(s.Context(), s.method, request)
	s.checked = err == nil
	return err
}
