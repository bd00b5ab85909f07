//go:build !race

package e2e

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/partition"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// The leader can send 2 Mbit/s, and must send a load of 2.4 to each of four members. Its heartbeats are hardly late.
func TestALogOnEtcdLeavesARaftLeaderWhoseUplinkIsSlow(t *testing.T) {
	const slowFor, entryBytes, entryEvery = 3 * maxOutage / 2, 30_000, 100 * time.Millisecond
	c := startCuttable(t, 5, "--repair-after", "1h")
	log := c.createLog(t, "orders", onEtcd, "first")
	c.command(t).ok("status", "--wait")
	leader := c.etcdLeader(t)
	uplink := slices.DeleteFunc(partition.Links([]*localcluster.Process{leader}, c.Nodes()), func(l partition.Link) bool { return !l.Etcd })
	for i := 0; openSegment(t, log).Sequencer == leader.Name; i++ { // That has a remedy of its own.
		log = c.createLog(t, fmt.Sprint("orders", i), onEtcd, "first")
	}
	lift := c.network.Narrow(uplink, 250_000)

	var (
		mu      sync.Mutex
		longest time.Duration
		appends sync.WaitGroup
	)
	writing, stop := context.WithTimeout(t.Context(), slowFor)
	defer stop()
	for sleep.For(writing, entryEvery) {
		appends.Go(func() {
			began := time.Now()
			_, err := log.Append(bounded(t), make([]byte, entryBytes))
			assert.NoError(t, err)
			mu.Lock()
			defer mu.Unlock()
			longest = max(longest, time.Since(began))
		})
	}
	lift()
	appends.Wait()
	t.Logf("with the uplink of %s slow, the longest append took %v, and %s now leads", leader.Name, longest.Round(time.Millisecond), c.etcdLeader(t).Name)
	require.Less(t, longest, maxOutage)
}

// An entry takes the leader 1.4 s to send, which is about as long as a loglet may stall, and longer than a leader waits before it resigns.
func TestALogOnEtcdTakesLargeEntriesThoughEveryLinkIsSlow(t *testing.T) {
	if knownbug.Sometimes(t, "slow-links-stall-log", "an append over slow links") {
		return
	}
	c := startCuttable(t, 5, "--repair-after", "1h")
	log := c.createLog(t, "orders", onEtcd, "first")
	c.command(t).ok("status", "--wait")
	for _, p := range c.Nodes() {
		defer c.network.Narrow(partition.Links([]*localcluster.Process{p}, c.Nodes()), 2_500_000)()
	}
	for began := time.Now(); time.Since(began) < 2*maxOutage; {
		ctx, cancel := context.WithTimeout(t.Context(), maxOutage)
		_, err := log.Append(ctx, make([]byte, 900_000))
		cancel()
		require.NoError(t, err, "an append over slow links")
	}
}

// The log must leave its sequencer and the protocol its leader, one after the other.
func TestALogOnEtcdLeavesBothASequencerAndARaftLeaderWhoseUplinksAreSlow(t *testing.T) {
	if knownbug.Sometimes(t, "slow-links-stall-log", "an append over slow links") {
		return
	}
	c := startCuttable(t, 5, "--repair-after", "1h")
	log := c.createLog(t, "orders", onEtcd, "first")
	c.command(t).ok("status", "--wait")
	leader := c.etcdLeader(t)
	for i := 0; openSegment(t, log).Sequencer == leader.Name; i++ {
		log = c.createLog(t, fmt.Sprint("orders", i), onEtcd, "first")
	}
	for _, p := range []*localcluster.Process{leader, c.Node(openSegment(t, log).Sequencer)} {
		defer c.network.Narrow(partition.Links([]*localcluster.Process{p}, c.Nodes()), 125_000)()
	}
	var appends sync.WaitGroup
	defer appends.Wait()
	for began := time.Now(); time.Since(began) < maxOutage; time.Sleep(100 * time.Millisecond) {
		appends.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), maxOutage)
			defer cancel()
			if _, err := log.Append(ctx, make([]byte, 30_000)); !t.Failed() {
				assert.NoError(t, err, "an append over slow links")
			}
		})
	}
}
