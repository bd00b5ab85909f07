package raftloglet_test

import (
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/raftloglet"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loglet/loglettest"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

// A group is three Raft servers inside the test.
type group struct {
	t         *testing.T
	dir       string
	addresses []string
	servers   []*raftloglet.Server
}

func startGroup(t *testing.T) *group {
	g, port := &group{t: t, dir: t.TempDir(), servers: make([]*raftloglet.Server, 3)}, switchyardtest.Ports(t)
	for i := range g.servers {
		g.addresses = append(g.addresses, fmt.Sprint("127.0.0.1:", port+2*i))
	}
	for i := range g.servers {
		require.NoError(t, raftloglet.Bootstrap(filepath.Join(g.dir, fmt.Sprint(i)), g.addresses[i], g.addresses))
		g.start(i)
	}
	g.leader()
	return g
}

func (g *group) start(i int) {
	server, err := raftloglet.StartServer(filepath.Join(g.dir, fmt.Sprint(i)), g.addresses[i], g.addresses, io.Discard)
	require.NoError(g.t, err)
	g.servers[i] = server
	g.t.Cleanup(func() { server.Close() })
}

func (g *group) leader() (i int) {
	require.Eventually(g.t, func() bool {
		i = slices.IndexFunc(g.servers, (*raftloglet.Server).Leads)
		return i >= 0 && !slices.ContainsFunc(g.servers, func(s *raftloglet.Server) bool { return !s.Joined() })
	}, time.Minute, 10*time.Millisecond)
	return i
}

func (g *group) stop(servers ...int) (restart func()) {
	for _, i := range servers {
		require.NoError(g.t, g.servers[i].Close())
	}
	return func() {
		for _, i := range servers {
			g.start(i)
		}
		g.leader()
	}
}

func TestConformance(t *testing.T) {
	t.Parallel()
	g := startGroup(t)
	var stopped atomic.Int32 // The two followers take turns.
	harness := loglettest.Harness{
		Faults: []loglettest.Fault{
			{Name: "leader", Inject: func(loglet.Placement) func() { return g.stop(g.leader()) }},
			{Name: "follower", Inject: func(loglet.Placement) func() { return g.stop((g.leader() + 1 + int(stopped.Add(1))%2) % 3) }},
		},
		Outages: []loglettest.Fault{{Name: "all", Inject: func(loglet.Placement) func() { return g.stop(0, 1, 2) }}},
	}
	for range 2 {
		live := loop.Start()
		defer live.Stop()
		harness.Nodes = append(harness.Nodes, loglettest.Node{Loop: live, Store: raftloglet.New(live.Loop, g.addresses)})
	}
	loglettest.TestLoglet(t, harness)
}
