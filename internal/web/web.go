// Package web is the HTTP face of a node: probes, metrics, profiles, the
// dashboard, and the API as JSON.
//
// The API's handlers only translate. They call the same [server.Server] as gRPC
// does, so its checks and its budget hold for both.
package web

import (
	"context"
	"embed"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/switchyard-log/switchyard/internal/monitor"
	"github.com/switchyard-log/switchyard/internal/server"
)

const (
	// A client has this long to send its request, and then to take each part of the answer.
	readPatience  = 10 * time.Second
	writePatience = time.Minute
	// callPatience is how long a call waits through handovers before it fails as unknown.
	callPatience = 30 * time.Second
)

// CardPath is where a node says which cluster it belongs to.
const CardPath = "/cluster"

//go:embed dashboard
var dashboard embed.FS

// Config is what a site is made from.
type Config struct {
	// Hosts are the names by which the node may be asked, besides localhost and any IP address.
	Hosts []string
	// Authorize, if set, decides each request that needs more than [Public]. The
	// log concerned, if any, is r.PathValue("log"). The context that it returns
	// is the one that the server is called with.
	Authorize func(r *http.Request, need Access) (context.Context, error)
	// Card, if set, answers the nodes that are looking for the cluster, at [CardPath].
	Card   http.HandlerFunc
	Logger *slog.Logger
}

// A Site serves one node's HTTP port, from before the node has found its cluster.
type Site struct {
	config   Config
	registry *prometheus.Registry
	node     atomic.Pointer[node]
	draining atomic.Bool
	// bodyBytes is the size of the request bodies in hand.
	bodyBytes atomic.Int64
}

// A node is what a site has once its node serves.
type node struct {
	*server.Server
	monitor *monitor.Monitor
}

// New returns the site of a node that is starting.
func New(config Config) *Site {
	s := &Site{config: config, registry: prometheus.NewRegistry()}
	s.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	s.registry.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "switchyard_serving", Help: "0 while the node is starting or stopping."},
		func() float64 {
			if s.serving() != nil {
				return 0
			}
			return 1
		}))
	return s
}

// Attach says that the node now serves.
func (s *Site) Attach(server *server.Server, monitor *monitor.Monitor) {
	s.registry.MustRegister(monitor)
	s.node.Store(&node{server, monitor})
}

// Drain says that the node has been told to stop.
func (s *Site) Drain() { s.draining.Store(true) }

// Server returns an HTTP server for the site.
func (s *Site) Server() *http.Server {
	return &http.Server{
		Handler:     s.routes(),
		ReadTimeout: readPatience, WriteTimeout: writePatience, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10,
		ErrorLog: slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelWarn),
	}
}

// routes lists every door, and what it takes to pass.
func (s *Site) routes() http.Handler {
	mux := http.NewServeMux()
	route := func(pattern string, need Access, h http.HandlerFunc) { mux.Handle(pattern, s.guard(need, h)) }

	route("GET /livez", Public, probe(s.live))
	route("GET /readyz", Public, probe(s.ready))
	route("GET /healthz", Public, probe(s.healthy))
	if s.config.Card != nil {
		route("GET "+CardPath, Public, s.config.Card)
	}
	route("GET /metrics", Metrics, promhttp.HandlerFor(s.registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8}).ServeHTTP)

	route("GET /debug/pprof/", Admin, pprof.Index)
	route("GET /debug/pprof/profile", Admin, pprof.Profile)
	route("GET /debug/pprof/trace", Admin, pprof.Trace)

	files, _ := fs.Sub(dashboard, "dashboard")
	route("GET /{$}", Public, http.FileServerFS(files).ServeHTTP)
	route("GET /dashboard/{file}", Public, http.FileServerFS(dashboard).ServeHTTP)

	route("GET /v1/status", Read, s.call(status))
	route("GET /v1/activity", Read, s.call(activity))
	route("GET /v1/logs", Read, s.call(listLogs))
	route("PUT /v1/logs/{log}", Admin, s.call(createLog))
	route("DELETE /v1/logs/{log}", Admin, s.call(deleteLog))
	route("GET /v1/logs/{log}/activity", Read, s.call(activity))
	route("GET /v1/logs/{log}/chain", Read, s.call(chain))
	route("POST /v1/logs/{log}/swap", Admin, s.call(swap))
	route("POST /v1/logs/{log}/entries", Append, s.call(appendEntries))
	route("GET /v1/logs/{log}/entries", Read, s.readEntries)
	route("GET /v1/logs/{log}/tail", Read, s.call(tail))
	route("POST /v1/logs/{log}/trim", Admin, s.call(trim))
	route("PUT /v1/logs/{log}/cursors/{cursor}", Append, s.call(setCursor))
	route("DELETE /v1/logs/{log}/cursors/{cursor}", Append, s.call(deleteCursor))
	route("/v1/", Public, noSuchCall)
	return mux
}
