package etcd

import (
	"context"
	"fmt"
	"math"
	"net"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/switchyard-log/switchyard/internal/transport/dial"
	"github.com/switchyard-log/switchyard/internal/transport/summed"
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
	member Local
	conn   *grpc.ClientConn

	// dial makes the connections of conn, with TLS if secure is set.
	dial   Dialer
	secure bool
}

// A Local is a member inside this process, which a client asks without a connection. Two are equal if their member is the same.
type Local interface {
	// ID is that of the member's membership.
	ID() uint64
	// Endpoint is the address at which other processes ask the member.
	Endpoint() string
	// Leader names the member that this one takes for the leader, or is empty.
	Leader() string
	// Services returns the member's API. Each call to it must be made within Use.
	Services() (pb.KVClient, pb.WatchClient, pb.ClusterClient)
	// Use runs f unless the member is closing, and keeps the member's files open meanwhile.
	Use(ctx context.Context, f func(context.Context) error) error
	// Promising reports whether the member is free of any fault that shows without asking.
	Promising() bool
	// NoteDamage says that a read has met damage in the member, which then scrubs its database.
	NoteDamage()
	// Condemn has the member's next scrub report some damage, and begin soon.
	Condemn(damage error)
}

func localRoute(m Local) *route {
	kv, watch, cluster := m.Services()
	return &route{endpoint: m.Endpoint(), kv: kv, watch: watch, cluster: cluster, member: m}
}

// A Dialer makes a connection that TLS protects. Nil means one in the clear.
type Dialer func(ctx context.Context, address string) (net.Conn, error)

// SchemeOf is the scheme of the members' URLs, with or without TLS.
func SchemeOf(secure bool) string {
	if secure {
		return "https"
	}
	return "http"
}

func hostOf(url string) string {
	return strings.TrimPrefix(strings.TrimPrefix(url, "http://"), "https://")
}

// remoteRoute connects at once and stays connected, so that a failover finds the way open.
// An embedded member is offered checksums if there is no TLS.
func remoteRoute(endpoint string, secure Dialer, embedded bool) (*route, error) {
	if secure == nil && strings.HasPrefix(endpoint, "https://") {
		return nil, fmt.Errorf("etcd endpoint %q needs a certificate, and none was given", endpoint)
	}
	connect := secure
	if connect == nil && embedded {
		connect = func(ctx context.Context, address string) (net.Conn, error) {
			return summed.Dial(ctx, func(ctx context.Context) (net.Conn, error) { return dial.TCP(ctx, address) })
		}
	} else if connect == nil {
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
		return r.member.Promising()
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
		err = r.member.Use(ctx, call)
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
