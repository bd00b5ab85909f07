package etcd

import (
	"context"
	"fmt"
	"math"
	"net"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/proxy/grpcproxy/adapter"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/switchyard-log/switchyard/internal/transport/dial"
)

// A route is one way into the cluster: the local member, or a connection to another.
type route struct {
	endpoint string
	kv       pb.KVClient
	watch    pb.WatchClient
	cluster  pb.ClusterClient
	// only, unless it is nil, is the only cluster that is asked.
	only *Identity

	// One of these is set.
	member *Member
	conn   *grpc.ClientConn

	// dial makes the connections of conn, with TLS if secure is set.
	dial   Dialer
	secure bool
}

func localRoute(m *Member) *route {
	return &route{
		endpoint: m.config.AdvertiseClient,
		kv:       adapter.KvServerToKvClient(admitting{v3rpc.NewQuotaKVServer(m.server), m}),
		watch:    adapter.WatchServerToWatchClient(v3rpc.NewWatchServer(m.server)),
		cluster:  adapter.ClusterServerToClusterClient(v3rpc.NewClusterServer(m.server)),
		member:   m,
	}
}

// A Dialer makes a connection that TLS protects. Nil means one in the clear.
type Dialer func(ctx context.Context, address string) (net.Conn, error)

func hostOf(url string) string {
	return strings.TrimPrefix(strings.TrimPrefix(url, "http://"), "https://")
}

// remoteRoute connects at once and stays connected, so that a failover finds the way open.
func remoteRoute(endpoint string, secure Dialer) (*route, error) {
	if secure == nil && strings.HasPrefix(endpoint, "https://") {
		return nil, fmt.Errorf("etcd endpoint %q needs a certificate, and none was given", endpoint)
	}
	connect := secure
	if connect == nil {
		connect = dial.TCP
	}
	conn, err := grpc.NewClient("passthrough:///"+hostOf(endpoint),
		grpc.WithContextDialer(connect),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithNoProxy(),
		grpc.WithIdleTimeout(0),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 5 * time.Second}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 250 * time.Millisecond},
			MinConnectTimeout: 2 * time.Second,
		}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
	)
	if err != nil {
		return nil, fmt.Errorf("etcd endpoint %q: %w", endpoint, err)
	}
	conn.Connect()
	return &route{
		endpoint: endpoint, kv: pb.NewKVClient(conn), watch: pb.NewWatchClient(conn), cluster: pb.NewClusterClient(conn), conn: conn,
		dial: connect, secure: secure != nil,
	}, nil
}

// promising reports whether the route is free of any fault that shows without asking.
func (r *route) promising() bool {
	if r.member != nil {
		return r.member.stopping.Err() == nil && r.member.server.Lead() != 0 && !r.member.withheld.Load()
	}
	state := r.conn.GetState()
	if state == connectivity.Idle {
		r.conn.Connect()
	}
	return state == connectivity.Ready
}

// A request asks one member something.
type request[T any] func(context.Context, *route) (T, error)

func (ask request[T]) on(ctx context.Context, r *route) (answer T, err error) {
	call := func(ctx context.Context) (err error) {
		if ctx, err = r.only.address(ctx, r); err == nil {
			answer, err = ask(ctx, r)
		}
		return err
	}
	if r.member == nil {
		err = call(ctx)
	} else {
		err = r.member.use(ctx, call)
	}
	if a, ok := any(answer).(interface{ GetHeader() *pb.ResponseHeader }); ok && err == nil {
		if err := r.only.check(r, a.GetHeader()); err != nil {
			return *new(T), err
		}
	}
	return answer, err
}

// leader names the cluster's leader as the member behind r knows it.
func (r *route) leader(ctx context.Context) (string, error) {
	if r.member != nil {
		return r.member.Leader(), nil
	}
	status, err := pb.NewMaintenanceClient(r.conn).Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return "", err
	}
	list, err := r.cluster.MemberList(ctx, &pb.MemberListRequest{})
	for _, member := range list.GetMembers() {
		if member.ID == status.Leader {
			return member.Name, nil
		}
	}
	return "", err
}
