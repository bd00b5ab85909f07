package node

import (
	"context"
	"math"
	"net"

	"github.com/switchyard-log/switchyard/internal/serve/httpapi"
	"github.com/switchyard-log/switchyard/internal/serve/metrics"
	"github.com/switchyard-log/switchyard/internal/serve/overload"
)

// serveHTTP opens the HTTP port, so that probes are answered while the node looks for its cluster.
func (r *incarnation) serveHTTP() error {
	listener, err := r.listen(httpPort)
	if err != nil {
		return err
	}
	r.connections = overload.New()
	if r.identity != nil {
		r.connections.ExpectCredentials(math.MaxInt) // The memory guard bounds them.
	}
	advertised, _, _ := net.SplitHostPort(r.config.Advertise)
	var noClients error
	if r.config.Witness {
		noClients = r.errWitness()
	}
	r.site = httpapi.New(httpapi.Config{
		Hosts: append([]string{advertised}, r.config.HTTPHosts...), Logger: r.config.Logger,
		Identity: r.identity, Keyring: r.keyring, Gate: &r.gate, NodeInfo: nodesOnly(r.serveNodeInfo), WhyNotReady: r.whyNotReady,
		NoClients: noClients,
	})
	httpServer := r.site.Server()
	httpServer.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return withConn(r.connections.Attach(ctx, conn.LocalAddr(), conn.RemoteAddr()), conn)
	}
	r.onClose(func() { httpServer.Close() })
	r.serving.Go(func() { r.cancel(httpServer.Serve(r.identity.ForHTTP(r.connections.Listen(listener, false)))) })
	guarding, stop := context.WithCancel(r.ctx)
	r.onClose(stop)
	r.serving.Go(func() { r.connections.Guard(guarding, r.config.Logger) })
	r.serving.Go(func() { r.connections.KeepFiles(guarding, r.config.Logger) })
	return nil
}

// attachHTTP adds the API and the metrics.
func (r *incarnation) attachHTTP() error {
	m, err := metrics.Start(r.ctx, r.server, metrics.Metadata{Requests: r.kv.Requests, Usage: r.members.Usage})
	if err == nil {
		r.site.Attach(r.server, m)
	}
	return err
}
