package node

import (
	"net"

	"github.com/switchyard-log/switchyard/internal/monitor"
	"github.com/switchyard-log/switchyard/internal/server"
	"github.com/switchyard-log/switchyard/internal/web"
)

// serveHTTP opens the HTTP port, so that probes are answered while the node looks for its cluster.
func (n *Node) serveHTTP() error {
	listener, err := n.listen(httpPort)
	if err != nil {
		return err
	}
	advertised, _, _ := net.SplitHostPort(n.config.Advertise)
	n.site = web.New(web.Config{Hosts: append([]string{advertised}, n.config.HTTPHosts...), Logger: n.config.Logger})
	httpServer := n.site.Server()
	n.onClose(func() { httpServer.Close() })
	go func() { n.cancel(httpServer.Serve(listener)) }()
	return nil
}

// attachHTTP adds the API and the metrics.
func (n *Node) attachHTTP(s *server.Server) error {
	m, err := monitor.Start(n.ctx, s, n.kv.Requests)
	if err == nil {
		n.site.Attach(s, m)
	}
	return err
}
