// Package grpcapi is the gRPC face of a node: it checks requests, bounds how many
// are in hand, and carries them to the engine's loop and back.
package grpcapi

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/control/controller"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/serve/admission"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
	"github.com/switchyard-log/switchyard/internal/serve/overload"
	"github.com/switchyard-log/switchyard/internal/transport/direct"
	"github.com/switchyard-log/switchyard/internal/transport/uncompressed"
	"github.com/switchyard-log/switchyard/loop"
)

// Config is what a server is made from.
type Config struct {
	Loop   *loop.Live
	Engine *engine.Engine
	// MetadataLeader names the node that leads the metadata store, if one does.
	MetadataLeader func(context.Context) string
	// Keyring, if there is access control, is kept filled with the tokens of the cluster that has this identity.
	Keyring *auth.Keyring
	Cluster string
	// Ancestors are as in a [metastore.Backup].
	Ancestors func() []string
	// AdmitsByName reports whether the cluster was restored, and so takes only the nodes that have been admitted.
	AdmitsByName func() bool
	// Connections are the clients'.
	Connections *overload.Connections
	// HandshakeBacklog, if set, returns how long the clients' TLS handshakes that are waiting will take.
	HandshakeBacklog func() time.Duration
	// Gate is the one that calls have passed.
	Gate *admission.Gate
	// Ready, if set, reports whether the node lets calls in yet.
	Ready func() bool
}

// A Server implements the API's services.
type Server struct {
	api.UnimplementedLogServer
	api.UnimplementedAdminServer
	api.UnimplementedAccessServer
	Config

	startingReads, startingFollowers *budget
	writers                          writerPool
	routing                          atomic.Pointer[routing]
	statusRounds                     statusRounds
	// misses paces the lookups of logs that this node has not heard of.
	misses   *rate.Limiter
	watchers watchers

	// readAhead is the cost of the streams' requests that have been read and not let in, and refusals counts the appends that got no credit.
	readAhead atomic.Int64
	refusals  atomic.Uint64
	// These belong to the loop. A response is encoded in place, and then waits for the next flush.
	keepalives keepalives
	easing     easing
	response   []byte
	unflushed  direct.Output
	nextFlush  loop.Alarm
	flush      func()
}

// New returns a server for an engine.
func New(config Config) *Server {
	s := &Server{
		Config:            config,
		startingReads:     newBudget("reads", maxStarting, maxWaitingReads, maxReadWait),
		startingFollowers: newBudget("new followers", maxStarting, maxWaitingReads, maxReadWait),
	}
	limit := admission.Limits[admission.Metadata]
	s.misses = rate.NewLimiter(rate.Limit(limit.PerSecond), limit.Burst)
	s.watchers.byNode = map[string]map[*watcher]struct{}{}
	if s.Engine != nil { // Without one, a server can only list its methods.
		s.keepalives.loop, s.flush = s.Loop.Loop, s.unflushed.Flush
		s.Loop.Post(func() { s.Loop.Go(s.publishRoutes) })
	}
	if s.Keyring != nil {
		s.fillKeyring()
	}
	return s
}

// GRPC returns a gRPC server with the API, health and reflection on it.
func (s *Server) GRPC(options ...grpc.ServerOption) *grpc.Server {
	g := grpc.NewServer(append([]grpc.ServerOption{
		grpc.ForceServerCodecV2(codec{}),
		// Fixed windows spare every request the ping with which gRPC would size them.
		grpc.StaticStreamWindowSize(4 << 20),
		grpc.StaticConnWindowSize(16 << 20),
		// A connection borrows these only while it reads or writes, but after a pause
		// thousands do so at once.
		grpc.ReadBufferSize(64 << 10),
		grpc.WriteBufferSize(32 << 10),
		grpc.MaxRecvMsgSize(api.MaxMessageBytes),
		grpc.ChainStreamInterceptor(checkStream),
		// Every compressed request is refused as it is read. But gRPC knows only gzip, and would end this call first, with no Error.
		uncompressed.Refuse("deflate"),
		grpc.MaxConcurrentStreams(4096),
		grpc.MaxHeaderListSize(16 << 10),
		grpc.ConnectionTimeout(10 * time.Second),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.WaitForHandlers(true),
	}, options...)...)
	api.RegisterLogServer(checkedUnary{g}, s)
	api.RegisterAdminServer(checkedUnary{g}, s)
	api.RegisterAccessServer(checkedUnary{g}, s)
	grpc_health_v1.RegisterHealthServer(checkedUnary{g}, s.healthServer())
	reflection.Register(g)
	return g
}

// DirectServer returns a server for the calls that the Go client sends by the direct transport.
func (s *Server) DirectServer(guards direct.Guards) *direct.Server {
	l := direct.NewServer(codec{}, guards)
	l.NewRound = func() direct.Round { return &pollersRounds{s.Loop, newRound()} }
	api.RegisterLogServer(l, s)
	grpc_health_v1.RegisterHealthServer(l, s.healthServer())
	return l
}

// call runs f on the loop, and gives any error the API's form.
func call[T any](ctx context.Context, s *Server, f func(*loop.Task) (T, error)) (T, error) {
	value, err := loop.Run(ctx, s.Loop, f)
	return value, public(err)
}

func public(err error) error {
	if err == nil {
		return nil
	}
	return api.AsError(err)
}

// find returns a log, which may be looked into only on the loop.
func (s *Server) find(t *loop.Task, name string) (engine.Log, error) {
	if log, known := s.Engine.Log(name); known {
		return log, nil
	}
	if err := controller.CheckName("log", name); err != nil {
		return engine.Log{}, err
	}
	return s.lookUpMiss(t, name)
}

// lookUpMiss asks the store for a log that the mirror lacks. An append or a read passes the gate
// at a rate that the store could not bear, so those that would reach it have a limit of their own.
func (s *Server) lookUpMiss(t *loop.Task, name string) (engine.Log, error) {
	if !s.misses.Allow() {
		return engine.Log{}, api.Errorf(api.Error_REFUSED, "too many calls name logs that this node has not heard of; try again")
	}
	return s.Engine.LatestLog(t, name)
}

// findPinned is find for a request that may say which log of the name it means.
func (s *Server) findPinned(t *loop.Task, ref engine.Ref) (engine.Log, error) {
	log, err := s.find(t, ref.Name)
	if err == nil && log.Is(ref) != nil {
		log, err = s.lookUpMiss(t, ref.Name) // It may be this node that is behind.
	}
	if err == nil {
		err = log.Is(ref)
	}
	if err != nil {
		return engine.Log{}, err
	}
	return log, nil
}

// A pinned request may say which log of a name it means.
type pinned interface {
	GetLog() string
	GetLogId() uint64
}

func ref(req pinned) engine.Ref { return engine.Ref{Name: req.GetLog(), ID: req.GetLogId()} }
