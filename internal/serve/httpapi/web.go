// Package httpapi is the HTTP face of a node: probes, metrics, profiles, the
// dashboard, and the API as JSON.
//
// The API's handlers only translate. They call the same [server.Server] as gRPC
// does, so its checks and its budget hold for both.
package httpapi

import (
	"cmp"
	"embed"
	"io/fs"
	"log/slog"
	"math"
	"net/http"
	"net/http/pprof"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"github.com/switchyard-log/switchyard/internal/serve/admission"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
	"github.com/switchyard-log/switchyard/internal/serve/grpcapi"
	"github.com/switchyard-log/switchyard/internal/serve/metrics"
	"github.com/switchyard-log/switchyard/internal/transport/certs"
)

const (
	// A client has this long to send its request, and then to take each part of the answer.
	readTimeout  = 10 * time.Second
	writeTimeout = time.Minute
	// callTimeout is how long a call waits through handovers before it fails as unknown.
	callTimeout = 30 * time.Second
)

// NodeInfoPath is where a node says which cluster it belongs to.
const NodeInfoPath = "/cluster"

//go:embed dashboard
var dashboard embed.FS

// Config is what a site is made from.
type Config struct {
	// Hosts are the names by which the node may be asked, besides localhost, any IP address and those in its certificate.
	Hosts []string
	// Identity and Keyring are set if the node has TLS and access control.
	Identity *certs.Identity
	Keyring  *auth.Keyring
	// Gate is passed by every request.
	Gate *admission.Gate
	// NodeInfo, if set, answers the nodes that are looking for the cluster, at [NodeInfoPath]. It guards itself.
	NodeInfo http.HandlerFunc
	// WhyNotReady, if set, gives the end of the error that says that the node is starting.
	WhyNotReady func() string
	// NoClients, if set, is the answer to every request that is not for a report or a probe.
	NoClients error
	Logger    *slog.Logger
}

// A Site serves one node's HTTP port, from before the node has found its cluster.
type Site struct {
	config   Config
	registry *prometheus.Registry
	node     atomic.Pointer[node]
	draining atomic.Bool
	bodies   bodies
}

// A node is what a site has once its node serves.
type node struct {
	*grpcapi.Server
	monitor *metrics.Monitor
}

// New returns the site of a node that is starting.
func New(config Config) *Site {
	s := &Site{config: config, registry: prometheus.NewRegistry()}
	s.bodies.byPrincipal.Size = maxBodyBytes
	s.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	s.registry.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "switchyard_serving", Help: "0 while the node is starting or stopping."},
		func() float64 {
			if s.serving() != nil {
				return 0
			}
			return 1
		}))
	s.registry.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "switchyard_certificate_expiry_timestamp_seconds", Help: "When the node's certificate expires, if it has one."},
		func() float64 {
			if config.Identity == nil {
				return math.Inf(1)
			}
			return float64(config.Identity.Expires().Unix())
		}))
	return s
}

// Attach says that the node now serves.
func (s *Site) Attach(server *grpcapi.Server, monitor *metrics.Monitor) {
	s.node.Store(&node{server, monitor})
}

// gather returns the process's metrics, and the node's once that serves. Their names differ, so they need no merging.
func (s *Site) gather() ([]*dto.MetricFamily, error) {
	families, err := prometheus.Gatherers{s.registry, prometheus.GathererFunc(gatherEtcd)}.Gather()
	if n := s.node.Load(); n != nil && err == nil {
		var more []*dto.MetricFamily
		more, err = n.monitor.Gather()
		families = append(families, more...)
	}
	slices.SortFunc(families, func(a, b *dto.MetricFamily) int { return cmp.Compare(a.GetName(), b.GetName()) })
	return families, err
}

// Drain says that the node has been told to stop.
func (s *Site) Drain() { s.draining.Store(true) }

// Server returns an HTTP server for the site.
func (s *Site) Server() *http.Server {
	mux, classes := http.NewServeMux(), map[string]admission.Class{}
	for _, r := range s.routes() {
		if s.config.NoClients != nil && r.class != admission.Local && (r.class != admission.Report || !strings.HasPrefix(r.pattern, "GET ")) {
			r.handle = func(w http.ResponseWriter, _ *http.Request) { fail(w, s.config.NoClients) }
		}
		mux.Handle(r.pattern, s.guard(r.need, r.handle))
		classes[r.pattern] = r.class
	}
	return &http.Server{
		Handler:     s.admit(mux, classes),
		ReadTimeout: readTimeout, WriteTimeout: writeTimeout, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10,
		ErrorLog: slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelWarn),
	}
}

// Routes returns the pattern and the class of every route.
func Routes() map[string]admission.Class {
	classes := map[string]admission.Class{}
	for _, r := range New(Config{NodeInfo: http.NotFound}).routes() {
		classes[r.pattern] = r.class
	}
	return classes
}

// routes lists every endpoint, and what it takes to pass.
func (s *Site) routes() []route {
	files, _ := fs.Sub(dashboard, "dashboard")
	routes := []route{
		{"GET /livez", public, admission.Local, s.probe(s.live)},
		{"GET /readyz", public, admission.Local, s.probe(s.ready)},
		{"GET /healthz", public, admission.Local, s.probe(s.healthy)},
		{"GET /metrics", auth.Metrics, admission.Report, promhttp.HandlerFor(prometheus.GathererFunc(s.gather), promhttp.HandlerOpts{MaxRequestsInFlight: 8}).ServeHTTP},

		{"GET /debug/pprof/", auth.Cluster, admission.Report, pprof.Index},
		{"GET /debug/pprof/profile", auth.Cluster, admission.Report, pprof.Profile},
		{"GET /debug/pprof/trace", auth.Cluster, admission.Report, pprof.Trace},

		{"GET /{$}", public, admission.Local, http.FileServerFS(files).ServeHTTP},
		{"GET /dashboard/{file}", public, admission.Local, http.FileServerFS(dashboard).ServeHTTP},

		{"GET /v1/openapi.json", public, admission.Local, serveOpenAPI},
		{"GET /v1/status", auth.Known, admission.Report, s.call(status)},
		{"GET /v1/logs", auth.Known, admission.Report, s.call(listLogs)},
		{"GET /v1/revision", auth.Known, admission.Metadata, s.call(revision)},
		{"PUT /v1/logs/{log}", auth.Admin, admission.Metadata, s.call(createLog)},
		{"DELETE /v1/logs/{log}", auth.Admin, admission.Metadata, s.call(deleteLog)},
		{"GET /v1/logs/{log}/activity", auth.Read, admission.Report, s.call(activity)},
		{"GET /v1/logs/{log}/chain", auth.Read, admission.Report, s.call(chain)},
		{"POST /v1/logs/{log}/swap", auth.Admin, admission.Report, s.call(swap)},
		{"POST /v1/logs/{log}/entries", auth.Append, admission.Data, s.ifRoom(s.call(appendEntries))},
		{"GET /v1/logs/{log}/entries", auth.Read, admission.Data, s.readEntries},
		{"GET /v1/logs/{log}/tail", auth.Look, admission.Data, s.call(tail)},
		{"POST /v1/logs/{log}/reset-fence", auth.Admin, admission.Metadata, s.call(resetFence)},
		{"POST /v1/logs/{log}/trim", auth.Admin, admission.Metadata, s.call(trim)},
		{"PUT /v1/logs/{log}/cursors/{cursor}", auth.Read, admission.Metadata, s.call(setCursor)},
		{"DELETE /v1/logs/{log}/cursors/{cursor}", auth.Read, admission.Metadata, s.call(deleteCursor)},
		{"GET /v1/quotas", auth.Known, admission.Report, s.call(listQuotas)},
		{"PUT /v1/quotas/{logs}", auth.Cluster, admission.Report, s.call(setQuota)},
		{"DELETE /v1/quotas/{logs}", auth.Cluster, admission.Report, s.call(deleteQuota)},
		{"POST /v1/nodes/{node}/retire", auth.Cluster, admission.Report, s.call(retire)},
		{"DELETE /v1/nodes/{node}/retire", auth.Cluster, admission.Report, s.call(retire)},
		{"GET /v1/nodes/{node}/retire", auth.Cluster, admission.Report, s.call(retirement)},
		{"/v1/", public, admission.Local, noSuchCall},
	}
	if s.config.NodeInfo != nil {
		routes = append(routes, route{"GET " + NodeInfoPath, public, admission.Local, s.config.NodeInfo})
	}
	return routes
}
