package configdb

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"strconv"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	etcdgateway "go.etcd.io/etcd/api/v3/etcdserverpb/gw"
	"go.etcd.io/etcd/api/v3/version"
	electiongateway "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb/gw"
	lockgateway "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb/gw"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/encoding/protojson"
)

// NewHandler returns etcd's HTTP endpoints: /health, /readyz, /livez, /version,
// /metrics, and the JSON gateway under /v3/. The gateway calls a gRPC server in this
// process, which is made with opts and ends with the replica. It lets in whoever
// reaches it, unless interceptors in opts check the "authorization" that it passes on.
func (db *DB) NewHandler(opts ...grpc.ServerOption) (http.Handler, error) {
	gateway, err := db.newGateway(opts)
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.Handle("/v3/", http.MaxBytesHandler(gateway, 4*maxRequestBytes))
	mux.Handle("GET /metrics", promhttp.HandlerFor(db.newMetrics(), promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /version", func(w http.ResponseWriter, _ *http.Request) {
		writeJSON(w, http.StatusOK, version.Versions{Server: version.Version, Cluster: storageVersion, Storage: storageVersion})
	})
	mux.HandleFunc("GET /health", func(w http.ResponseWriter, _ *http.Request) {
		reason, code := db.unhealthy(), http.StatusOK
		if reason != "" {
			code = http.StatusServiceUnavailable
		}
		writeJSON(w, code, map[string]string{"health": strconv.FormatBool(reason == ""), "reason": reason})
	})
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if reason := db.unhealthy(); reason != "" {
			http.Error(w, reason, http.StatusServiceUnavailable)
		} else {
			fmt.Fprintln(w, "ok")
		}
	})
	mux.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	return mux, nil
}

func writeJSON(w http.ResponseWriter, code int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(body)
}

func (db *DB) newGateway(opts []grpc.ServerOption) (http.Handler, error) {
	listener := bufconn.Listen(256 << 10)
	conn, err := grpc.NewClient("passthrough:gateway",
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
	if err != nil {
		return nil, err
	}
	server := db.NewServer(append(opts, grpc.NumStreamWorkers(0))...)
	go server.Serve(listener)
	go func() {
		<-db.Done()
		conn.Close()
		server.Stop()
	}()
	gateway := runtime.NewServeMux(runtime.WithMarshalerOption(runtime.MIMEWildcard, &runtime.JSONPb{
		MarshalOptions: protojson.MarshalOptions{UseProtoNames: true}, UnmarshalOptions: protojson.UnmarshalOptions{DiscardUnknown: true},
	}))
	for _, register := range []func(context.Context, *runtime.ServeMux, *grpc.ClientConn) error{
		etcdgateway.RegisterKVHandler, etcdgateway.RegisterWatchHandler, etcdgateway.RegisterLeaseHandler, etcdgateway.RegisterClusterHandler,
		etcdgateway.RegisterMaintenanceHandler, lockgateway.RegisterLockHandler, electiongateway.RegisterElectionHandler,
	} {
		err = errors.Join(err, register(context.Background(), gateway, conn))
	}
	return gateway, err
}

// newMetrics uses etcd's names where they mean the same, so that its alerts carry over.
func (db *DB) newMetrics() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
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
	gauge("switchyard_db_position", "The first position of the log that the replica has not applied.", func() int64 { return int64(db.Status().Position) })
	flag("switchyard_db_serving", "Whether the replica passes its health check.", func() bool { return db.unhealthy() == "" })
	flag("switchyard_db_disputed", "Whether the replica is tied or outvoted.", func() bool { return db.Status().Disputed })
	return registry
}
