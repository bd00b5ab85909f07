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
	"github.com/prometheus/client_golang/prometheus/promhttp"
	etcdgateway "go.etcd.io/etcd/api/v3/etcdserverpb/gw"
	"go.etcd.io/etcd/api/v3/version"
	electiongateway "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb/gw"
	lockgateway "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb/gw"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/switchyard-log/switchyard/internal/transport/ping"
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
	mux.Handle("/v3/", http.MaxBytesHandler(db.boundHTTP(ping.Handler(gateway)), 4*int64(max(db.config.MaxRequestBytes, DefaultMaxRequestBytes))))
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

// HTTPListener is to [DB.NewHandler] what [Creds] is to the gRPC server. Its connections must speak
// only HTTP/1, with any TLS beneath it.
func HTTPListener(l net.Listener) net.Listener { return ping.Listen(l) }

func writeJSON(w http.ResponseWriter, code int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(body)
}

func (db *DB) newGateway(opts []grpc.ServerOption) (http.Handler, error) {
	listener := bufconn.Listen(256 << 10)
	conn, err := grpc.NewClient("passthrough:gateway",
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }),
		grpc.WithUnaryInterceptor(ping.Forward),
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
