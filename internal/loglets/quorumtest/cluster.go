// Package quorumtest runs replicas of the quorum loglet on real sockets and
// files, and breaks them, for the conformance suite.
package quorumtest

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/cluster/vouch/vouchtest"
	"github.com/switchyard-log/switchyard/internal/loglets/quorum"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
	"github.com/switchyard-log/switchyard/internal/storage/ring"
	"github.com/switchyard-log/switchyard/internal/transport/mesh"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loglet/loglettest"
	"github.com/switchyard-log/switchyard/loop"
)

// A Cluster is some nodes that store, and three that call them, of which one is also their holder.
type Cluster struct {
	t                 *testing.T
	replicas, callers []*node

	mu        sync.Mutex
	addresses map[string]string // by name; a restart changes the port
	cut       map[string]bool
}

// A node outlives its incarnations.
type node struct {
	name string
	disk uint64
	fs   *stallingFS
	ring *memfs.FS

	incarnation uint64
	loop        *loop.Live
	peers       *health.Table
	loglet      *quorum.Loglet
	frozen      sync.RWMutex
	kill        func()
}

// Start returns a cluster that ends with the test.
func Start(t *testing.T, replicas int) *Cluster {
	c := &Cluster{t: t, addresses: map[string]string{}, cut: map[string]bool{}}
	var all []*node
	for i := range replicas + 3 {
		files, err := disk.OS(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, &node{name: fmt.Sprint("n", i+1), disk: uint64(i + 1), fs: &stallingFS{FS: files}, ring: memfs.New()})
	}
	c.replicas, c.callers = all[:replicas], all[replicas:]
	for _, n := range all {
		c.start(n)
		t.Cleanup(func() { n.kill() })
	}
	c.awaitUp()
	return c
}

// Harness returns the cluster as the suite wants it, with every replica a
// candidate for request. Each caller's loglet is made by compose.
func (c *Cluster) Harness(request loglet.Request, compose func(*loop.Loop, *quorum.Loglet) loglet.Loglet) loglettest.Harness {
	h := loglettest.Harness{Request: func() loglet.Request {
		request.Candidates = nil
		for _, n := range c.replicas {
			request.Candidates = append(request.Candidates, loglet.Member{Node: n.name, Disk: n.disk, Incarnation: n.incarnation})
		}
		holder := c.callers[len(c.callers)-1]
		request.Holders = []loglet.Member{{Node: holder.name, Disk: holder.disk, Incarnation: holder.incarnation}}
		return request
	}}
	for _, n := range c.callers {
		h.Nodes = append(h.Nodes, loglettest.Node{Loop: n.loop, Store: compose(n.loop.Loop, n.loglet)})
	}
	return h
}

// RelayAlways has the replicas relay every batch to each other, however light the load.
func (c *Cluster) RelayAlways() {
	for _, n := range c.callers {
		_ = n.loop.Do(context.Background(), func(*loop.Task) error {
			n.loglet.RelayAbove = 0
			return nil
		})
	}
}

func (c *Cluster) start(n *node) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		c.t.Fatal(err)
	}
	c.mu.Lock()
	c.addresses[n.name] = listener.Addr().String()
	c.mu.Unlock()

	var (
		live     = loop.Start()
		endpoint *rpc.Endpoint
		table    *health.Table
		store    *disk.Store
		names    []string
	)
	transport := mesh.New(mesh.Config{
		Preconnect: true,
		Name:       n.name, Address: n.name, Listener: listener, Dial: c.dial, Logger: slog.New(slog.DiscardHandler),
		Receive: func(from string, f rpc.Frame) {
			n.frozen.RLock()
			defer n.frozen.RUnlock()
			if c.connected(from, n.name) {
				live.Post(func() { endpoint.Receive(from, f) })
			}
		},
		Broken: func(name string) {
			live.Post(func() {
				table.Broken(name)
				endpoint.Broken(name)
			})
		},
	})
	for _, other := range slices.Concat(c.replicas, c.callers) {
		transport.SetAddress(other.name, other.name)
		names = append(names, other.name)
	}
	err = live.Do(context.Background(), func(t *loop.Task) (err error) {
		if store, err = disk.Open(t.Loop, n.fs, disk.Options{Opaque: true}); err != nil {
			return err
		}
		replica := &quorum.Replica{Incarnation: t.NewID(), Disk: n.disk, Store: store}
		endpoint = rpc.NewEndpoint(t.Loop, n.name, transport)
		table = health.New(endpoint, func() health.Report { return health.Report{Incarnation: replica.Incarnation, Disk: replica.Disk} })
		replica.Peers, replica.Ring = table, ring.Open(t.Loop, n.ring, replica.Incarnation, ring.Options{BlockBytes: 2 << 20, Blocks: 4})
		replica.Serve(endpoint, promptWitnesses{})
		table.SetNodes(names)
		n.incarnation, n.loop, n.peers, n.loglet = replica.Incarnation, live, table, quorum.New(endpoint, table)
		return nil
	})
	if err != nil {
		c.t.Fatal(err)
	}
	transport.Serve()
	n.kill = func() {
		live.Stop()
		transport.Close()
		store.Close()
	}
}

func (c *Cluster) dial(ctx context.Context, name string) (net.Conn, error) {
	c.mu.Lock()
	address := c.addresses[name]
	c.mu.Unlock()
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

func (c *Cluster) connected(a, b string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.cut[a] && !c.cut[b]
}

// awaitUp returns once every replica has answered every caller anew.
func (c *Cluster) awaitUp() {
	began := time.Now()
	for _, caller := range c.callers {
		for _, n := range c.replicas {
			_ = caller.loop.Do(context.Background(), func(t *loop.Task) error {
				for p := caller.peers.Get(n.name); !p.Up || p.Asked.Before(began); {
					t.Sleep(5 * time.Millisecond)
				}
				return nil
			})
		}
	}
}

// promptWitnesses answer at once, but a fast placement has to ask them.
type promptWitnesses struct{ vouchtest.Trusting }

func (promptWitnesses) HasWitnesses() bool { return true }
