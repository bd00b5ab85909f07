package etcd

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/soheilhy/cmux"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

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
	go func() { m.fail(m.peers.Serve(m.config.Identity.ForNodes(peers))) }()

	clients, err := tcp.Listen(m.config.ListenClient)
	if err == nil {
		m.users.Go(func() { m.serveClients(m.config.Identity.ForNodes(clients)) })
	}
	return err
}

// serveClients serves etcd's gRPC API, /health and /metrics until the member closes.
func (m *Member) serveClients(listener net.Listener) {
	attend := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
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
