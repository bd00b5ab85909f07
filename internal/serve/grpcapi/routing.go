package grpcapi

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// reviewRoutesEvery applies while some node is down, when a log's routes can change though no node does.
const reviewRoutesEvery = 100 * time.Millisecond

// A routing is the gateway's routes as clients are told them. It is never modified, so
// keepalives and health checks use it without waiting for the loop.
type routing struct {
	stay *api.Routing
	// leave has nil for a log that is served here, and otherwise applies to the logs that it lacks.
	leave     map[string]*api.Routing
	otherwise *api.Routing
	// faster has the logs whose clients should leave even though they get answers.
	faster  map[string]*api.Routing
	serving bool // whether there is no log that clients should leave for
	// lost names the nodes whose clients should leave them, and sameZone has the endpoints in this node's zone.
	lost, sameZone []string
	// endpoint is this node's own.
	endpoint string
}

// publishRoutes keeps the routing up to date.
func (s *Server) publishRoutes(t *loop.Task) {
	var changed loop.Signal
	s.Engine.Peers.OnChange(changed.Broadcast)
	s.Engine.Store.OnNodes(changed.Broadcast)
	for {
		routes := s.Engine.Gateway.Routes(t)
		r := &routing{stay: &api.Routing{Endpoints: s.endpoints(routes.Up)}, leave: map[string]*api.Routing{}, otherwise: s.leaveFor(routes.Otherwise)}
		r.serving, r.faster = r.otherwise == nil && len(routes.Faster) == 0, map[string]*api.Routing{}
		for log, nodes := range routes.Faster {
			r.faster[log] = s.leaveFor(nodes)
		}
		for log, nodes := range routes.Elsewhere {
			r.leave[log] = s.leaveFor(nodes)
			r.serving = r.serving && len(nodes) == 0
		}
		r.lost, r.sameZone = routes.Lost, s.endpoints(slices.DeleteFunc(routes.Up, s.inAnotherZone))
		own, _ := s.Engine.Store.Node(s.Engine.Name)
		r.endpoint = own.Address
		s.publish(r)
		s.easing.review(t.Now(), s.Engine.Name, s.Engine.Peers.All(), int(s.watchers.count.Load()), s.spreadEach())
		if routes.Settled && s.easing.since.IsZero() {
			changed.WaitFor(t, t.UntilBeat(api.Keepalive))
		} else {
			changed.WaitFor(t, reviewRoutesEvery)
		}
	}
}

// publish replaces the routing, and tells the clients of each node that is newly lost.
func (s *Server) publish(r *routing) {
	old := s.routing.Load()
	if old != nil && sameRouting(old.stay, r.stay) {
		r.stay = old.stay // Streams then need only compare pointers.
	}
	s.routing.Store(r)
	for _, node := range r.lost {
		if old == nil || !slices.Contains(old.lost, node) || r.serving && !old.serving {
			go s.tell(node)
		}
	}
}

func (s *Server) inAnotherZone(name string) bool {
	own, _ := s.Engine.Store.Node(s.Engine.Name)
	other, _ := s.Engine.Store.Node(name)
	return own.Zone == "" || own.Zone != other.Zone
}

// serving reports whether this node is worth moving to.
func (s *Server) serving() bool {
	return s.inTouch() && s.routing.Load().serving
}

// inTouch reports whether this node can serve the logs whose sequencers it reaches.
func (s *Server) inTouch() bool {
	r := s.routing.Load()
	return r != nil && r.otherwise == nil && !slices.Contains(r.lost, s.Engine.Name) && (s.Ready == nil || s.Ready())
}

func (s *Server) leaveFor(nodes []string) *api.Routing {
	if len(nodes) == 0 {
		return nil
	}
	return &api.Routing{Endpoints: s.endpoints(nodes), Leave: true}
}

func (s *Server) endpoints(nodes []string) (endpoints []string) {
	for _, name := range nodes {
		if node, ok := s.Engine.Store.Node(name); ok && node.State == metastore.Serving {
			endpoints = append(endpoints, node.Address)
		}
	}
	return endpoints
}

func sameRouting(a, b *api.Routing) bool {
	return a == b || a != nil && b != nil && a.Leave == b.Leave && slices.Equal(a.Endpoints, b.Endpoints)
}

// route returns the routing for a stream's next response, or nil if it is what the stream was last told.
// Only a keepalive says to leave: a stream that gets answers is being served, whatever this node thinks.
// Every keepalive says it again, since the client may have found no other node the first time.
// A node that knows itself to be too slow says so in any response, once for each review.
func (s *Server) route(log string, keepalive bool, told **api.Routing) *api.Routing {
	r := s.routing.Load()
	if r == nil {
		return nil
	}
	if leave := r.faster[log]; leave != nil && *told == leave && !keepalive {
		return nil
	} else if leave != nil {
		*told = leave
		return leave
	}
	now := r.stay
	if keepalive {
		leave, known := r.leave[log]
		if !known {
			leave = r.otherwise
		}
		if leave != nil {
			now = leave
		}
	}
	if !now.Leave && sameRouting(*told, now) {
		return nil
	}
	*told = now
	return now
}

// cutFrom fails if this node has lost only a log's sequencer, and knows of others that hear it.
func (s *Server) cutFrom(log string) error {
	if r := s.routing.Load(); r != nil && r.otherwise == nil && r.leave[log] != nil {
		return api.Errorf(api.Error_UNKNOWN, "this node cannot reach the sequencer of log %q, and another can", log)
	}
	return nil
}

// tailUnlessCutFrom makes a tail check. A single call has no keepalive that could say to leave, so it fails when one
// would. A writer's first append waits for such a call.
func (s *Server) tailUnlessCutFrom(t *loop.Task, log engine.Log) (*sequencer.Tail, error) {
	stop := func() {}
	defer func() { stop() }()
	return loop.Await(t, func(done func(*sequencer.Tail, error)) {
		var review func()
		review = func() {
			if err := s.cutFrom(log.Name()); err != nil {
				done(nil, err)
				return
			}
			stop = t.After(api.Keepalive, review)
		}
		stop = t.After(api.Keepalive, review)
		log.CheckTail(done)
	})
}

// A healthServer says of the Log service whether this node is worth moving to, and of the node as a whole that it is alive.
type healthServer struct {
	*health.Server
	node *Server
}

func (s *Server) healthServer() healthServer { return healthServer{health.NewServer(), s} }

// Check implements [grpc_health_v1.HealthServer].
func (h healthServer) Check(ctx context.Context, req *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	if req.Service != api.Log_ServiceDesc.ServiceName {
		return h.Server.Check(ctx, req)
	}
	status := grpc_health_v1.HealthCheckResponse_NOT_SERVING
	if h.node.serving() {
		status = grpc_health_v1.HealthCheckResponse_SERVING
	}
	return &grpc_health_v1.HealthCheckResponse{Status: status}, nil
}
