//go:build !race

package e2e

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// The other members must depose a leader whose disk is very slow, although their own reads of that cluster wait for it.
func TestLogsOnEtcdServeWhileTheDiskOfItsLeaderLimps(t *testing.T) {
	const delay, turns = 800 * time.Millisecond, 10
	c := start(t, localcluster.Config{Binary: localtest.PlainBinary(t), Nodes: 3, DiskRig: localtest.DiskRig(t), NodeArgs: []string{"--repair-after", "1h"}})
	var logs []*client.Log
	for i, name := range []string{"a", "b", "c"} {
		c.createLog(t, name, &api.Layout{Protocol: "etcd"}, "first")
		logs = append(logs, dial(t, startingAt(c.Endpoints(), i)).Log(name))
	}
	leads := func(p *localcluster.Process) bool {
		conn := must(grpc.NewClient(port(p, 6), grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
		defer conn.Close()
		status, err := pb.NewMaintenanceClient(conn).Status(bounded(t), &pb.StatusRequest{})
		return err == nil && status.Leader == status.Header.MemberId
	}

	for range turns {
		c.awaitAllHealthy(t)
		var at int
		await(t, "the etcd protocol has a leader", func() bool { at = slices.IndexFunc(c.Nodes(), leads); return at >= 0 })
		leader := c.Nodes()[at]
		require.NoError(t, leader.Disk.Slow(delay))

		var (
			writers sync.WaitGroup
			longest = make([]time.Duration, len(logs))
		)
		writing, stop := context.WithCancel(t.Context())
		for i, log := range logs {
			writers.Go(func() {
				for sleep.For(writing, 10*time.Millisecond) {
					began := time.Now()
					_, err := log.Append(bounded(t), []byte("entry"))
					assert.NoError(t, err)
					longest[i] = max(longest[i], time.Since(began))
				}
			})
		}
		others := slices.Delete(c.Nodes(), at, at+1)
		deposed := assert.Eventually(t, func() bool { return slices.ContainsFunc(others, leads) }, testTimeout, 100*time.Millisecond)
		stop()
		writers.Wait()
		require.NoError(t, leader.Disk.Heal())
		t.Logf("with the disk of %s slow, the longest append took %v", leader.Name, slices.Max(longest).Round(time.Millisecond))
		require.True(t, deposed, "%s has kept the lead", leader.Name)
		require.Less(t, slices.Max(longest), maxOutage, "the longest append, with the disk of %s slow", leader.Name)
	}
}
