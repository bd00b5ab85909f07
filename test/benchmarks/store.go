package main

import (
	"net/url"

	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
)

// A store is an etcd in this process. It stands for an operator's own metadata
// store, which unlike the embedded one can be down while every node is up.
type store struct {
	dir, address string
	server       *embed.Etcd
}

// start listens on any free port the first time, and on the same one after that.
func (s *store) start() (err error) {
	config := embed.NewConfig()
	config.Dir, config.EnableGRPCGateway = s.dir, false
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	config.ListenClientUrls = []url.URL{{Scheme: "http", Host: s.address}}
	config.ListenPeerUrls = []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	if s.server, err = embed.StartEtcd(config); err != nil {
		return err
	}
	<-s.server.Server.ReadyNotify()
	s.address = s.server.Clients[0].Addr().String()
	return nil
}

func (s *store) stop() {
	if s.server != nil {
		s.server.Server.HardStop() // Close alone would wait for the nodes' watches to end.
		s.server.Close()
		s.server = nil
	}
}
