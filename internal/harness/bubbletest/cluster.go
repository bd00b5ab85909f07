package bubbletest

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/cluster/vouch/vouchtest"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/loglets/quorum"
	"github.com/switchyard-log/switchyard/internal/loglets/striped"
	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/meta/metastore/metastoretest"
	"github.com/switchyard-log/switchyard/internal/serve/grpcapi"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
	"github.com/switchyard-log/switchyard/internal/transport/direct"
	"github.com/switchyard-log/switchyard/internal/transport/rpc/rpctest"
	"github.com/switchyard-log/switchyard/loop"
)

// nodes are as many as a log has replicas by default.
const nodes = 3

// A Cluster is the shipped engine and API, with its disks, network and metadata store in memory.
// Its nodes share one loop and never fail, so they have no witnesses.
type Cluster struct {
	t         *testing.T
	id        string
	loop      *loop.Live
	network   *rpctest.Network
	store     metastoretest.Store
	endpoints []string
}

// Start returns a cluster that is ready, and stops it when the test ends. It must be called inside [Run].
func Start(t *testing.T) *Cluster {
	t.Helper()
	require.Same(t, simulated.Load(), t, "bubbletest.Start must be called inside bubbletest.Run")
	c := &Cluster{t: t, id: lineage.ID(rand.Uint64() | 1), loop: loop.Start()}
	c.network = rpctest.New(c.loop.Loop)
	t.Cleanup(c.loop.Stop)

	var engines []*engine.Engine
	for i := range nodes {
		listener := Listen(t)
		self := metastore.Node{Name: fmt.Sprint("n", i+1), Address: listener.Addr().String(), Disk: uint64(i + 1)}
		e, err := loop.Run(t.Context(), c.loop, func(*loop.Task) (*engine.Engine, error) { return c.startEngine(self) })
		require.NoError(t, err)
		c.serve(e, listener)
		engines, c.endpoints = append(engines, e), append(c.endpoints, self.Address)
	}
	require.NoError(t, c.loop.Do(t.Context(), func(task *loop.Task) error {
		return loop.Each(task, engines, func(task *loop.Task, _ int, e *engine.Engine) error { return e.Join(task) })
	}))
	return c
}

func (c *Cluster) startEngine(self metastore.Node) (*engine.Engine, error) {
	store, err := disk.Open(c.loop.Loop, memfs.New(), disk.Options{ZeroAhead: 64 << 10})
	if err != nil {
		return nil, err
	}
	return engine.New(vouchtest.Trusting{}, engine.Config{
		Self: self, Endpoint: c.network.Join(self.Name), KV: &metastoretest.Client{Store: &c.store},
		Disk: store, Limits: dedup.DefaultLimits, Logger: slog.New(slog.NewTextHandler(c.t.Output(), nil)),
		Protocols: func(e *engine.Engine) virtuallog.Protocols {
			replica := &quorum.Replica{Incarnation: e.Incarnation, Disk: self.Disk, Store: store, Headroom: e.Headroom}
			replica.Serve(e.Endpoint, vouchtest.Trusting{})
			fast := quorum.New(e.Endpoint, e.Peers)
			return virtuallog.Protocols{"quorum": fast, "striped": striped.New(c.loop.Loop, "quorum", fast)}
		},
	}), nil
}

// serve offers both of a node's transports on one port.
func (c *Cluster) serve(e *engine.Engine, listener net.Listener) {
	api := grpcapi.New(grpcapi.Config{
		Loop: c.loop, Engine: e, Cluster: c.id,
		MetadataLeader: func(context.Context) string { return "n1" },
		Ancestors:      func() []string { return nil },
	})
	lines := api.DirectServer(direct.Guards{})
	server := api.GRPC(grpc.Creds(lines.Beside(insecure.NewCredentials())))
	go server.Serve(listener)
	c.t.Cleanup(lines.Stop)
	c.t.Cleanup(server.Stop)
}

// Endpoints lists where [Dial] reaches the nodes.
func (c *Cluster) Endpoints() []string { return c.endpoints }

// Client returns a new client, which is closed when the test ends.
func (c *Cluster) Client(options ...client.Option) *client.Client {
	c.t.Helper()
	cl, err := client.Dial(c.endpoints, append([]client.Option{client.WithDialer(Dial)}, options...)...)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { cl.Close() })
	return cl
}
