package e2e

import (
	"context"
	"flag"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

var stormCursors = flag.Int("storm-cursors", 936, "how many cursors TestACursorStormHoldsUpNoHandover moves each second; with 64 greedy ones they are all that a principal may have")

// Readers with no more than read access move their cursors: many once a second, and some with the longest names
// as fast as they can. Cursors were once in the key that a handover must write, and a swap then never happened.
//
// It is not parallel, since nodes with the race detector need several cores to move so many cursors.
func TestACursorStormHoldsUpNoHandover(t *testing.T) {
	c := startSecure(t, localcluster.Config{Nodes: 5})
	log := c.createLog(t, "orders", &api.Layout{Nodes: []string{"n4", "n5", "n1"}}, "first")
	token := c.issue(t, "reader", "read:orders")
	var clients []*client.Log
	for i := range c.Endpoints() {
		clients = append(clients, c.as(t, token.option(), startingAt(c.Endpoints(), i)...).Log("orders"))
	}

	const greedy = 64
	var (
		readers   sync.WaitGroup
		moves     atomic.Int64
		positions = make([]atomic.Uint64, *stormCursors+greedy)
	)
	nameOf := func(i int) string {
		if i < greedy {
			return fmt.Sprintf("reader.%04d%s", i, strings.Repeat("x", 116))
		}
		return fmt.Sprint("reader.", i)
	}
	storm, calm := context.WithCancel(t.Context())
	defer readers.Wait()
	defer calm()
	for i := range positions {
		readers.Go(func() {
			time.Sleep(time.Second * time.Duration(i) / time.Duration(len(positions)))
			for p := uint64(1); storm.Err() == nil; p++ {
				began := time.Now()
				if clients[i%len(clients)].SetCursor(storm, nameOf(i), p) == nil {
					positions[i].Store(p)
					moves.Add(1)
				}
				if i >= greedy {
					time.Sleep(time.Second - time.Since(began))
				}
			}
		})
	}
	awaitEveryMove := func() {
		was := make([]uint64, len(positions))
		for i := range positions {
			was[i] = positions[i].Load()
		}
		for i := range positions {
			await(t, nameOf(i)+" moves", func() bool { return positions[i].Load() > was[i] })
		}
	}
	version := func() uint64 { return must(log.Chain(bounded(t)))(t).Version }
	segments := func() int { return len(chain(t, log)) }

	// A starved machine may cause a handover, which changes the chain by itself.
	await(t, "thousands of moves have left the chain as it was", func() bool {
		before, target := version(), moves.Load()+2000
		await(t, "the cursors move", func() bool { return moves.Load() > target })
		return version() == before
	})
	began, before, opened := time.Now(), moves.Load(), segments()
	for i := range 8 {
		asked := time.Now()
		must(log.Swap(bounded(t), &api.Layout{}))(t)
		requireAppend(t, log, "after a swap", 1+i)
		require.Less(t, time.Since(asked), maxOutage, "a swap and an append")
	}
	require.GreaterOrEqual(t, segments(), opened+8)
	c.Node(openSegment(t, log).Sequencer).Kill()
	requireAppend(t, log, "after a failover", 9)
	awaitEveryMove()
	t.Logf("%.0f moves a second", float64(moves.Load()-before)/time.Since(began).Seconds())

	calm()
	readers.Wait()
	stored := must(log.Cursors(bounded(t), "reader."))(t)
	for i := range positions {
		require.GreaterOrEqual(t, stored[nameOf(i)], positions[i].Load(), "an acknowledged move of %s was lost", nameOf(i))
	}
}
