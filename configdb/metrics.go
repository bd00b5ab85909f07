package configdb

import (
	"context"
	"slices"
	"sync"

	grpcmetrics "github.com/grpc-ecosystem/go-grpc-middleware/providers/prometheus"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// newMetrics uses etcd's names where they mean the same, so that its alerts carry over.
func (db *DB) newMetrics() *prometheus.Registry {
	db.requests.init()
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), db.requests.grpc, db.requests.byVersion)
	gauge := func(name, help string, value func() int64) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) }))
	}
	flag := func(name, help string, set func() bool) {
		gauge(name, help, func() int64 { return map[bool]int64{true: 1}[set()] })
	}
	flag("etcd_server_has_leader", "Whether the replica reaches the log.", func() bool { return db.contact.Load().inTouch })
	gauge("etcd_server_quota_backend_bytes", "The quota on live data.", func() int64 { return db.config.QuotaBytes })
	gauge("etcd_mvcc_db_total_size_in_bytes", "The memory of live data and history.", func() int64 { return db.liveBytes() + db.store.Stats().HistoryBytes })
	gauge("etcd_mvcc_db_total_size_in_use_in_bytes", "The memory of live data, which the quota limits.", db.liveBytes)
	gauge("etcd_debugging_mvcc_keys_total", "The live keys.", func() int64 { return db.store.Stats().Keys })
	gauge("etcd_debugging_mvcc_current_revision", "The store's revision.", func() int64 { return db.store.Stats().Revision })
	gauge("etcd_debugging_mvcc_compact_revision", "The revision of the last compaction.", func() int64 { return max(0, db.store.Stats().Compacted) })
	gauge("etcd_debugging_mvcc_watcher_total", "The watches.", db.store.Watches)
	gauge("switchyard_db_position", "The first position of the log that the replica has not applied.", func() int64 { return int64(db.Status().Position) })
	gauge("switchyard_db_version", "The database's version, which 'switchyard db upgrade' raises.", db.store.Version)
	flag("switchyard_db_serving", "Whether the replica passes its health check.", func() bool { return db.unhealthy() == "" })
	flag("switchyard_db_disputed", "Whether the replica is tied or outvoted.", func() bool { return db.Status().Disputed })
	return registry
}

// requestMetrics count the calls of all the replica's servers.
type requestMetrics struct {
	once      sync.Once
	grpc      *grpcmetrics.ServerMetrics
	byVersion *prometheus.CounterVec
}

func (m *requestMetrics) init() {
	m.once.Do(func() {
		m.grpc = grpcmetrics.NewServerMetrics(grpcmetrics.WithServerHandlingTimeHistogram())
		m.byVersion = prometheus.NewCounterVec(
			prometheus.CounterOpts{Name: "etcd_server_client_requests_total", Help: "The calls, by the version of their client."},
			[]string{"type", "client_api_version"},
		)
	})
}

// clientVersions are those that get a series, so that no caller can make any number of them.
var clientVersions = []string{"3.4", "3.5", "3.6", "3.7", "3.8"}

func (m *requestMetrics) count(ctx context.Context, kind string) {
	version := "unknown"
	if given := metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataClientAPIVersionKey); len(given) > 0 && slices.Contains(clientVersions, given[0]) {
		version = given[0]
	}
	m.byVersion.WithLabelValues(kind, version).Inc()
}

func (m *requestMetrics) unary(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	m.count(ctx, "unary")
	return handle(ctx, req)
}

func (m *requestMetrics) stream(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	m.count(stream.Context(), "stream")
	return handle(service, stream)
}
