package main

import (
	"context"
	"flag"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/procfs"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// This stands in for separate machines, on which no process waits for another's cores. It can cut the headline's latencies
// by a quarter. It is off because the shares suit only the cases with 60,000 clients. See journal/own-cores.md.
var ownCores = flag.Bool("own-cores", false, "give each node and each load process its own share of the cores")

// The nodes have this part of the cores, and the load processes divide the rest. The sequencer's node has twice as many as another.
const nodesShare = 20.0 / 32

// dealCores keeps each process on its share of the cores until it is stopped. The sequencer's share follows the sequencer.
func (r *rig) dealCores() (stop func(), _ error) {
	if !*ownCores {
		return func() {}, nil
	}
	cores, err := allowedCores()
	if err != nil {
		return nil, err
	}
	var options []client.Option
	if *secure {
		options = []client.Option{client.WithTLS(r.tls), client.WithAccessToken(r.token)}
	}
	c, err := client.Dial(r.manifest.Endpoints, options...)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(r.ctx)
	loads := r.fleet.pids()
	each := nodesShare * float64(len(cores)) / float64(len(r.nodes)+1)
	if each > 1 {
		each = math.Floor(each)
	}
	var dealing sync.WaitGroup
	dealing.Go(func() {
		defer c.Close()
		var dealt []int // the sequencer first
		for owners := slices.Clone(r.nodes); sleep.For(ctx, pollEvery); {
			if chain, err := c.Log(logName).Outline(ctx); err == nil {
				// It trades places with the last sequencer, so that the other nodes keep their cores.
				i := slices.Index(owners, r.node(chain.Segments[len(chain.Segments)-1].Sequencer))
				owners[0], owners[i] = owners[i], owners[0]
			}
			var pids []int
			for _, n := range owners {
				pids = append(pids, n.PID)
			}
			if !slices.Equal(pids, dealt) {
				dealt = pids
				deal(pids[:1], cores, 0, 2*each)
				deal(pids[1:], cores, 2*each, each*float64(len(pids)+1))
				deal(loads, cores, each*float64(len(pids)+1), float64(len(cores)))
			}
		}
	})
	return func() { cancel(); dealing.Wait() }, nil
}

// deal divides a range of the cores among processes. Neighbours share a core that the division cuts through.
func deal(pids []int, cores []uint64, from, to float64) {
	each := (to - from) / float64(len(pids))
	for i, pid := range pids {
		first := from + float64(i)*each
		threads, _ := procfs.AllThreads(pid) // A node that has been killed has none.
		for _, thread := range threads {
			confine(thread.PID, cores[int(first):min(int(math.Ceil(first+each)), len(cores))])
		}
	}
}
