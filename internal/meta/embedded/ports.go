package embedded

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/soheilhy/cmux"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/transport/summed"
	"github.com/switchyard-log/switchyard/internal/transport/tcp"
)

// handshakeTimeout bounds how long a silent connection can delay Close.
const handshakeTimeout = time.Second

// listen opens the member's two ports, once its server has started.
//
// Package embed could, but it lets any client's connection hold up a shutdown.
// It also listens before it serves, and in between asks each peer whether the
// cluster exists, so that initial members who start together wait for one another.
func (m *Member) listen() error {
	peers, err := tcp.Listen(m.config.ListenPeer)
	if err != nil {
		return err
	}
	m.peers = &http.Server{
		Handler:           etcdhttp.NewPeerHandler(m.server.Logger(), m.server),
		ReadHeaderTimeout: time.Minute,
		ErrorLog:          slog.NewLogLogger(m.config.Logger.Handler(), slog.LevelDebug),
	}
	go func() { m.fail(m.peers.Serve(m.protect(peerListener{peers}))) }()

	clients, err := tcp.Listen(m.config.ListenClient)
	if err == nil {
		m.users.Go(func() { m.serveClients(m.protect(clients)) })
	}
	return err
}

// protect gives a port TLS, or at least checksums.
func (m *Member) protect(l net.Listener) net.Listener {
	if m.config.Identity == nil {
		return summed.Listener(l)
	}
	return m.config.Identity.ForNodes(l)
}

// A peerListener gives up on a member that has stopped reading, as package embed's does.
//
// A member is frozen or cut off under load, and the leader's stream to it fills. The member is then removed. The leader
// waits for that stream's writer while it applies the removal, and until then it sends nothing to the others either.
type peerListener struct{ net.Listener }

func (l peerListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return peerConn{conn}, nil
}

type peerConn struct{ net.Conn }

func (c peerConn) Write(p []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(rafthttp.ConnWriteTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

// serveClients serves etcd's gRPC API, /health and /metrics until the member closes.
func (m *Member) serveClients(listener net.Listener) {
	attend := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		if err := cmp.Or(etcd.CheckAddressee(ctx, uint64(m.server.Cluster().ID()), m.config.AdvertiseClient), m.admit(request)); err != nil {
			return nil, err
		}
		defer m.attend()()
		return handle(ctx, request)
	}
	rpc := v3rpc.Server(m.server, nil, attend,
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: embed.DefaultGRPCKeepAliveMinTime}),
		grpc.WaitForHandlers(true),
	)
	handlers := http.NewServeMux()
	etcdhttp.HandleHealth(m.server.Logger(), handlers, m.server)
	etcdhttp.HandleMetrics(handlers)
	web := &http.Server{Handler: handlers, ReadHeaderTimeout: handshakeTimeout, IdleTimeout: time.Minute}

	port := cmux.New(listener)
	port.SetReadTimeout(handshakeTimeout)
	rpcListener, webListener := port.Match(cmux.HTTP2()), port.Match(cmux.HTTP1Fast())
	m.users.Go(func() { m.fail(rpc.Serve(rpcListener)) })
	m.users.Go(func() { m.fail(web.Serve(webListener)) })
	m.users.Go(func() { m.fail(port.Serve()) })

	<-m.stopping.Done()
	port.Close()
	listener.Close()
	web.Close()
	rpc.Stop()
}
