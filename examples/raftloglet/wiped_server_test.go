package raftloglet_test

// A Raft server that returns with an empty disk must not vote. With a server that has missed the latest
// entries it would elect a leader that lacks them.

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/raftloglet"
	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/node"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

func TestAServerWithAnEmptyDiskCostsNoAcknowledgedAppend(t *testing.T) {
	tail, position, refusal := returnWithout(t, false)
	require.Greater(t, tail, position, "the tail, against the position of an acknowledged append")
	require.ErrorIs(t, refusal, raftloglet.ErrNoState)
}

func TestAServerWithAnOlderDiskCostsNoAcknowledgedAppend(t *testing.T) {
	tail, position, _ := returnWithout(t, true)
	require.Greater(t, tail, position, "the tail, against the position of an acknowledged append")
}

// returnWithout has a server return without an acknowledged append: with an empty disk, or with an older copy of it.
func returnWithout(t *testing.T, olderCopy bool) (tail, position uint64, refusal error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	g := startGroup(t)
	cluster := switchyardtest.Start(t, switchyardtest.Configure(func(config *node.Config) {
		config.Loglets = map[string]func(*loop.Loop) loglet.Loglet{"raft": func(l *loop.Loop) loglet.Loglet { return raftloglet.New(l, g.addresses) }}
	}))
	c := cluster.Client()
	require.NoError(t, c.CreateLog(ctx, "orders", &api.Layout{Protocol: "raft"}))
	log := c.Log("orders")
	_, err := log.Append(ctx, []byte("first"))
	require.NoError(t, err)

	away := g.leader()
	behind, wiped := (away+1)%3, (away+2)%3
	dir, older := filepath.Join(g.dir, fmt.Sprint(wiped)), t.TempDir()
	if olderCopy {
		restart := g.stop(wiped)
		require.NoError(t, os.CopyFS(older, os.DirFS(dir)))
		restart()
	}
	g.stop(behind)
	position, err = log.Append(ctx, []byte("acknowledged"))
	require.NoError(t, err)

	// Two of the three disks survive throughout.
	cluster.Kill(cluster.Names()...)
	g.stop(away, wiped)
	require.NoError(t, os.RemoveAll(dir))
	require.NoError(t, os.CopyFS(dir, os.DirFS(older)))
	server, refusal := raftloglet.StartServer(dir, g.addresses[wiped], g.addresses, io.Discard)
	if refusal == nil {
		g.servers[wiped] = server
		defer server.Close()
	}
	g.start(behind)
	time.Sleep(5 * time.Second)
	g.start(away)
	if refusal != nil { // The others would wait for it.
		g.servers[behind].Vouch()
		g.servers[away].Vouch()
	}
	g.leader()
	cluster.Restart(cluster.Names()...)

	tail, err = log.Tail(ctx)
	require.NoError(t, err)
	return tail, position, refusal
}
