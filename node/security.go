package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/tap"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/serve/admission"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
	"github.com/switchyard-log/switchyard/internal/serve/grpcapi"
	"github.com/switchyard-log/switchyard/internal/serve/overload"
	"github.com/switchyard-log/switchyard/internal/transport/certs"
	"github.com/switchyard-log/switchyard/internal/transport/direct"
	"github.com/switchyard-log/switchyard/loop"
)

// security is how a node guards its ports and calls others. In the clear, all of it is nil.
type security struct {
	identity *certs.Identity
	keyring  *auth.Keyring
	// metadataIdentity is that of [Config.MetadataCerts].
	metadataIdentity *certs.Identity

	metadata, etcdProtocol etcd.Dialer
}

func loadSecurity(c *Config, dataDir *dataDir) (s security, err error) {
	if c.Certs == "" && dataDir.get().Secure {
		return s, fmt.Errorf("the data directory %s belongs to a secure cluster: give --certs", c.Dir)
	}
	if c.Certs == "" && !c.Insecure {
		if err := certs.RequireLoopback(c.Listen); err != nil {
			return s, err
		}
	}
	if c.MetadataCerts != "" && len(c.InitialMembers) > 0 {
		return s, errors.New("--metadata-certs is for an etcd of your own, and initial members embed theirs")
	}
	if s.identity, err = certs.LoadNode(c.Certs, c.Name, c.Advertise, c.Logger); err != nil {
		return s, err
	}
	if s.identity != nil {
		s.identity.SetRetired(dataDir.get().Retired)
		s.keyring, s.metadata, s.etcdProtocol = new(auth.Keyring), s.identity.DialNode, s.identity.DialNode
		if len(c.Metadata) > 0 || len(dataDir.get().Metadata) > 0 {
			s.metadata = s.identity.DialOwnEtcd
		}
	}
	if identity, err := certs.Load(c.MetadataCerts, c.Logger); err != nil {
		return s, err
	} else if identity != nil {
		s.metadata, s.metadataIdentity = identity.Dial, identity
	}
	return s, nil
}

// rememberSecurity keeps a lost flag from ever opening a cluster's data to all.
func (r *incarnation) rememberSecurity() error {
	return r.dataDir.update(func(m *memory) { m.Secure = r.identity != nil })
}

// retirementGrace lets a node that still runs hear that it has retired, and tell whoever asked for that through it.
const retirementGrace = 5 * time.Second

// withRetired joins two lists of retired nodes, without this one.
func (r *incarnation) withRetired(some, more []string) []string {
	return slices.DeleteFunc(union(some, more), func(name string) bool { return name == r.config.Name })
}

// refuseRetired withdraws the certificates of the other nodes that retire.
func (r *incarnation) refuseRetired(t *loop.Task) {
	var changed loop.Signal
	store := r.engine.Store
	store.OnNodes(changed.Broadcast)
	store.AwaitLoaded(t)
	for first := true; ; first = false {
		// After a restore, the store may not know of a retirement. Only an operator undoes one, by making the node an initial member.
		self := r.dataDir.get()
		refused := self.Retired
		retired := slices.DeleteFunc(r.withRetired(refused, store.Retired()), func(name string) bool {
			n, _ := store.Node(name)
			return n.Swept != 0 && n.State != metastore.Retired && self.Tickets[name] != 0
		})
		if !first && slices.Equal(retired, refused) {
			changed.Wait(t)
			continue
		}
		mayBeListening := func(name string) bool {
			n, _ := store.Node(name)
			return n.Swept != 0 && !slices.Contains(refused, name)
		}
		if !first && slices.ContainsFunc(retired, mayBeListening) {
			t.Sleep(retirementGrace)
		}
		r.identity.SetRetired(retired)
		r.remember(t, func(m *memory) { m.Retired = retired })
	}
}

// rejoinedProblems names the retired nodes that have joined a restored cluster, through initial members that knew nothing of that.
func (r *incarnation) rejoinedProblems() (problems []finding.Finding) {
	for _, name := range r.dataDir.get().Retired {
		if n, _ := r.engine.Store.Node(name); n.Swept != 0 && n.State == metastore.Serving {
			problems = append(problems, finding.NodeRejoined.With(name, r.config.Name))
		}
	}
	return problems
}

// guardClients returns what guards the clients' port: the handshake, and the options for each transport.
func (s security) guardClients(connections *overload.Connections, gate *admission.Gate, explain func(error) error) (credentials.TransportCredentials, []grpc.ServerOption, direct.Guards) {
	var (
		handshake = insecure.NewCredentials()
		options   = []grpc.ServerOption{experimental.BufferPool(connections.Buffers())}
		identify  = connections.Admit
		guards    direct.Guards
	)
	if s.identity != nil {
		authorizer := &auth.Authorizer{Identity: s.identity, Keyring: s.keyring, Rules: grpcapi.Rules, Unverified: api.Admin_Status_FullMethodName, Recognized: overload.Recognize}
		handshake, guards.Unary, guards.Stream = s.identity.ForGRPC(), authorizer.Unary, authorizer.Stream
		identify = func(ctx context.Context, call *tap.Info) (context.Context, error) {
			ctx, err := authorizer.Authenticate(ctx, call)
			if err != nil {
				return nil, explain(err)
			}
			return connections.Admit(ctx, call)
		}
		// Through TLS gRPC keeps a read buffer for each connection for life, and TLS has one of its own.
		options = append(options, grpc.ReadBufferSize(1<<10))
	}
	guards.Admit = connections.Tap(gate.Tap(grpcapi.ClassOf, identify))
	guards.Unary, guards.Stream, guards.Reserve = overload.Unary(guards.Unary), overload.Stream(guards.Stream), overload.Reserve
	guards.Poll = func(ctx context.Context, inCall bool, hangUp func()) (direct.Meter, bool) {
		return connections.Poll(ctx, inCall, hangUp)
	}
	return handshake, append(options, grpc.InTapHandle(guards.Admit)), guards
}

type connKey struct{}

func withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

// nodesOnly guards a handler of a server whose ConnContext is withConn.
func nodesOnly(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if certs.Confirm(r.Context().Value(connKey{}).(net.Conn), "") != nil {
			http.Error(w, "this is for nodes only", http.StatusForbidden)
			return
		}
		next(w, r)
	}
}
