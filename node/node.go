// Package node wires one Switchyard node together: its folder, its sockets, its
// member of the metadata store, and the loglets. Use it to embed a node in
// another program, or to run one with a loglet of your own.
package node

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/internal/disk"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/etcd"
	"github.com/switchyard-log/switchyard/internal/mesh"
	"github.com/switchyard-log/switchyard/internal/metastore"
	"github.com/switchyard-log/switchyard/internal/rpc"
	"github.com/switchyard-log/switchyard/internal/server"
	"github.com/switchyard-log/switchyard/internal/virtuallog"
	"github.com/switchyard-log/switchyard/internal/web"
	"github.com/switchyard-log/switchyard/internal/writers"
	etcdloglet "github.com/switchyard-log/switchyard/loglet/etcd"
	"github.com/switchyard-log/switchyard/loglet/quorum"
	"github.com/switchyard-log/switchyard/loglet/striped"
	"github.com/switchyard-log/switchyard/loop"
)

// drainPatience bounds how long a node that is told to stop waits for its logs to move.
const drainPatience = 5 * time.Second

// A Node is a running member of a cluster.
type Node struct {
	config Config
	folder *folder
	loop   *loop.Live
	member *etcd.Member // nil unless it embeds the metadata store
	kv     *etcd.KV
	engine *engine.Engine
	site   *web.Site

	ctx      context.Context // ends with the reason why the node stopped
	cancel   context.CancelCauseFunc
	starting sync.WaitGroup
	ready    chan struct{}
	closing  sync.Once
	closers  []func() // run last to first
}

// Start starts a node. It returns before the node has found its cluster, since
// that may need other nodes that are yet to be started: see [Node.Ready].
func Start(config Config) (*Node, error) {
	if err := config.settle(); err != nil {
		return nil, err
	}
	n := &Node{config: config, ready: make(chan struct{})}
	n.ctx, n.cancel = context.WithCancelCause(context.Background())
	if err := n.open(); err != nil {
		n.Close()
		return nil, err
	}
	n.starting.Go(func() {
		if err := n.join(); err != nil {
			n.cancel(err)
		}
	})
	return n, nil
}

// Ready is closed once the node serves clients.
func (n *Node) Ready() <-chan struct{} { return n.ready }

// Done is closed once the node has failed or been closed, and Err says why.
func (n *Node) Done() <-chan struct{} { return n.ctx.Done() }

// Err is nil until Done is closed.
func (n *Node) Err() error { return context.Cause(n.ctx) }

// Endpoint is where clients reach the node.
func (n *Node) Endpoint() string { return n.config.Advertise }

// Shutdown hands the node's logs to others, and then closes it.
func (n *Node) Shutdown(ctx context.Context) {
	n.site.Drain()
	select {
	case <-n.ready:
		_ = n.loop.Do(ctx, func(t *loop.Task) error { // If ctx cuts it short, the others take over anyway.
			n.engine.Drain(t, drainPatience)
			return nil
		})
	default:
	}
	n.Close()
}

// Close stops the node at once. To the others it looks like a crash.
func (n *Node) Close() {
	n.closing.Do(func() {
		n.cancel(loop.ErrStopped)
		n.starting.Wait()
		for _, release := range slices.Backward(n.closers) {
			release()
		}
	})
}

func (n *Node) onClose(release func()) { n.closers = append(n.closers, release) }

func (n *Node) listen(distance int) (net.Listener, error) {
	listener, err := net.Listen("tcp", shift(n.config.Listen, distance))
	if err == nil {
		n.onClose(func() { listener.Close() })
	}
	return listener, err
}

// open does all that needs no other node.
func (n *Node) open() (err error) {
	var founding []string
	for _, name := range slices.Sorted(maps.Keys(n.config.Founders)) {
		founding = append(founding, name+"="+n.config.Founders[name])
	}
	if n.folder, err = openFolder(n.config.Dir, n.config.Name, strings.Join(founding, ",")); err != nil {
		return err
	}
	n.onClose(n.folder.close)
	if err := n.serveHTTP(); err != nil {
		return err
	}
	return n.openMetadata()
}

func (n *Node) openMetadata() (err error) {
	c := &n.config
	endpoints, peers := slices.Clone(c.Metadata), map[string]string{}
	for name, address := range c.Founders {
		peers[name] = shift(address, metadataPeerPort)
		if name != c.Name {
			endpoints = append(endpoints, shift(address, metadataClientPort))
		}
	}
	if _, founder := c.Founders[c.Name]; founder {
		n.member, err = etcd.StartMember(etcd.MemberConfig{
			Name: c.Name, Dir: n.folder.path("metadata"), Peers: peers, Profile: etcd.Metadata, Logger: c.Logger,
			ListenPeer: shift(c.Listen, metadataPeerPort), AdvertisePeer: shift(c.Advertise, metadataPeerPort),
			ListenClient: shift(c.Listen, metadataClientPort), AdvertiseClient: shift(c.Advertise, metadataClientPort),
		})
		if err != nil {
			return fmt.Errorf("starting the metadata store: %w", err)
		}
		n.onClose(n.member.Close)
		go func() {
			select {
			case err := <-n.member.Err():
				n.cancel(fmt.Errorf("this node's member of the metadata store failed: %w", err))
			case <-n.ctx.Done():
			}
		}()
	}
	if n.kv, err = etcd.NewKV(n.member, endpoints, "switchyard/"); err == nil {
		n.onClose(n.kv.Close)
	}
	return err
}

// join finds the cluster, starts the engine, and opens the door to clients.
func (n *Node) join() error {
	n.loop = loop.Start()
	n.onClose(n.loop.Stop)
	cluster, err := loop.Run(n.ctx, n.loop, func(t *loop.Task) (string, error) { return metastore.ClusterID(t, n.kv) })
	if err == nil {
		err = n.folder.claim(cluster)
	}
	if err == nil {
		err = n.startEngine()
	}
	if err == nil {
		err = n.loop.Do(n.ctx, n.engine.Join)
	}
	if err != nil {
		return err
	}

	listener, err := n.listen(clientPort)
	if err != nil {
		return err
	}
	leader := func(context.Context) string { return "" }
	if len(n.config.Metadata) == 0 {
		leader = n.kv.Leader
	}
	s := server.New(server.Config{Loop: n.loop, Engine: n.engine, MetadataLeader: leader})
	if err := n.attachHTTP(s); err != nil {
		return err
	}
	grpcServer := s.GRPC()
	n.onClose(grpcServer.Stop)
	go func() { n.cancel(grpcServer.Serve(s.Counted(listener))) }()
	close(n.ready)
	n.config.Logger.Info("ready", "endpoint", n.config.Advertise, "cluster", cluster)
	return nil
}

func (n *Node) startEngine() error {
	c := &n.config
	files, err := disk.OS(n.folder.path("segments"))
	if err != nil {
		return err
	}
	store, err := loop.Run(n.ctx, n.loop, func(t *loop.Task) (*disk.Store, error) { return disk.Open(t.Loop, files, disk.Options{}) })
	if err != nil {
		return err
	}
	n.onClose(func() {
		n.loop.Stop()
		store.Close()
	})
	etcdLoglet, err := etcdloglet.New(n.loop.Loop, c.EtcdLoglet)
	if err != nil {
		return err
	}
	n.onClose(etcdLoglet.Close)
	listener, err := n.listen(meshPort)
	if err != nil {
		return err
	}

	var dialer net.Dialer
	transport := mesh.New(mesh.Config{
		Cluster: n.folder.Cluster, Name: c.Name, Address: shift(c.Advertise, meshPort), Listener: listener, Logger: c.Logger,
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return dialer.DialContext(ctx, "tcp", address)
		},
		Receive: func(from string, f rpc.Frame) { n.loop.Post(func() { n.engine.Receive(from, f) }) },
		Broken:  func(node string) { n.loop.Post(func() { n.engine.Broken(node) }) },
	})
	n.onClose(transport.Close)
	defer transport.Serve()
	return n.loop.Do(context.Background(), func(t *loop.Task) error {
		n.engine = engine.New(engine.Config{
			Self:     metastore.Node{Name: c.Name, Address: c.Advertise, Zone: c.Zone, Disk: n.folder.Disk, Metadata: n.member != nil},
			Endpoint: rpc.NewEndpoint(t.Loop, c.Name, transport),
			KV:       n.kv, Disk: store, Limits: writers.DefaultLimits, Logger: c.Logger,
			Protocols: func(e *engine.Engine) virtuallog.Protocols {
				replica := &quorum.Replica{Run: e.Run, Disk: n.folder.Disk, Store: store, Standing: func() quorum.Standing { return quorum.Unsure }}
				replica.Serve(e.Endpoint)
				fast := quorum.New(e.Endpoint, e.Peers)
				protocols := virtuallog.Protocols{"quorum": fast, "striped": striped.New(t.Loop, "quorum", fast), "etcd": etcdLoglet}
				for name, build := range c.Loglets {
					protocols[name] = build(t.Loop)
				}
				return protocols
			},
		})
		n.engine.Store.OnNodes(func() {
			for _, node := range n.engine.Store.Nodes() {
				transport.SetAddress(node.Name, shift(node.Address, meshPort))
			}
		})
		return nil
	})
}
