package node

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/serve/admission"
	"github.com/switchyard-log/switchyard/internal/serve/grpcapi"
)

// statusTimeout is how long a status waits for the node to be ready, before it says why it is not.
const statusTimeout = 500 * time.Millisecond

// serveGRPC opens the port before the node is ready, since that is when an operator needs it most.
func (r *incarnation) serveGRPC() error {
	listener, err := r.listen(clientPort)
	if err != nil {
		return err
	}
	leader := func(context.Context) string { return "" }
	if r.members != nil {
		leader = r.kv.Leader
	}
	r.loop.Post(func() { r.engine.Gateway.LogSlowAppends(r.config.Logger) })
	r.server = grpcapi.New(grpcapi.Config{
		Loop: r.loop, Engine: r.engine, MetadataLeader: leader, Keyring: r.keyring, Cluster: r.dataDir.get().Cluster,
		Ancestors:   func() []string { return r.dataDir.get().ancestry() },
		Connections: r.connections, AdmitsByName: func() bool { return len(r.admittedWith(r.engine.Store.Admitted())) > 0 },
		Gate: &r.gate, Ready: r.isReady, HandshakeBacklog: r.identity.HandshakeBacklog,
	})
	handshake, options, guards := r.guardClients(r.connections, &r.gate, r.withRemedy)
	guards.Ready = r.admit
	lines := r.server.DirectServer(guards)
	r.onClose(lines.Stop)
	r.grpc = r.server.GRPC(append(options, grpc.Creds(r.connections.Screen(lines.Beside(handshake))),
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, call *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			if err := r.admit(ctx, call.FullMethod); err != nil {
				return nil, err
			}
			response, err := guards.Unary(ctx, request, call, handle)
			return response, r.withRemedy(err)
		}),
		grpc.ChainStreamInterceptor(func(service any, stream grpc.ServerStream, call *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			if err := r.admit(stream.Context(), call.FullMethod); err != nil {
				return err
			}
			if class := grpcapi.ClassOf(call.FullMethod); call.IsClientStream && class != admission.Data {
				stream = r.gate.EachMessage(stream, class)
			}
			return guards.Stream(service, stream, call, handle)
		}),
	)...)
	r.onClose(r.grpc.Stop)
	r.serving.Go(func() {
		if err := r.grpc.Serve(r.connections.Listen(listener, true)); err != nil {
			r.cancel(err)
		}
	})
	return nil
}

// admit has a call wait for its turn at the gate. Until the node is ready, it keeps out all calls but those that help to make it so.
// A witness always does.
func (r *incarnation) admit(ctx context.Context, method string) error {
	if err := admission.Await(ctx); err != nil || r.isReady() && !r.config.Witness {
		return err
	}
	switch method {
	case api.Admin_VouchNode_FullMethodName, api.Admin_BackupMetadata_FullMethodName:
	case api.Log_WatchNode_FullMethodName, grpc_health_v1.Health_Check_FullMethodName: // Clients make sure that a node is alive before they send those.
	case api.Admin_Status_FullMethodName:
		select {
		case <-r.ready:
		case <-ctx.Done():
		case <-time.After(statusTimeout):
		}
	default:
		if r.config.Witness {
			return r.withRemedy(r.errWitness())
		}
		return r.withRemedy(status.Errorf(codes.Unavailable, "node %s has not reached the metadata store yet%s; see 'switchyard status'", r.config.Name, r.whyNotReady()))
	}
	return nil
}

// errWitness is UNKNOWN, since that makes a client try another node.
func (r *incarnation) errWitness() error {
	return api.Errorf(api.Error_UNKNOWN, "node %s is a witness, and takes no clients: use the other nodes' endpoints", r.config.Name)
}
