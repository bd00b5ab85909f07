package main

import (
	"context"
	"flag"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// This stands in for separate machines, on which no process waits for another's cores. It can cut the headline's latencies
// by a quarter. It is off because the shares suit only the cases with 60,000 clients. See journal/own-cores.md.
var ownCores = flag.Bool("own-cores", false, "give each node its own share of the cores, and the load the rest")

// The nodes have this part of the cores, and the load processes share the rest. The sequencer's node has twice as many as another.
const nodesShare = 20.0 / 32

// To ask for the chain takes a round of the metadata store. At 50 times a second, that was a tenth of the work of its leader's node.
const askChainEvery = 500 * time.Millisecond

// A dealer keeps each process on its share of the cores. The sequencer's share follows the sequencer.
type dealer struct {
	chain atomic.Pointer[api.GetChainResponse]
	// harmed is the node that has been made to fail. If it is the sequencer, its standby gets its cores.
	harmed atomic.Pointer[node]
	// swapped has the chain read at once.
	swapped chan struct{}
}

// dealCores runs the rig's dealer until it is stopped.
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
	var dealing sync.WaitGroup
	dealing.Go(func() { r.dealer.readChain(ctx, c) })
	dealing.Go(func() { r.keepDealing(ctx, cores, loads) })
	return func() { cancel(); dealing.Wait(); c.Close() }, nil
}

func (d *dealer) readChain(ctx context.Context, c *client.Client) {
	for ctx.Err() == nil {
		if chain, err := c.Log(logName).Outline(ctx); err == nil {
			d.chain.Store(chain)
		}
		select {
		case <-d.swapped:
		case <-time.After(askChainEvery):
		case <-ctx.Done():
		}
	}
}

func (d *dealer) noteSwap() {
	select {
	case d.swapped <- struct{}{}:
	default:
	}
}

func (d *dealer) sequencer() string {
	chain := d.chain.Load()
	if chain == nil {
		return ""
	}
	open := chain.Segments[len(chain.Segments)-1]
	if harmed := d.harmed.Load(); harmed != nil && harmed.Name == open.Sequencer {
		return chain.Successor.GetSequencer()
	}
	return open.GetSequencer()
}

func (r *rig) keepDealing(ctx context.Context, cores []uint64, loads []int) {
	each := nodesShare * float64(len(cores)) / float64(len(r.nodes)+1)
	if each > 1 {
		each = math.Floor(each)
	}
	loadsFrom := each * float64(len(r.nodes)+1)
	for i := range loads { // With a share each, those that have two readers would be the first to run out.
		deal(loads[i:i+1], cores, loadsFrom, float64(len(cores)))
	}
	var dealt []int // the sequencer first
	for owners := slices.Clone(r.nodes); sleep.For(ctx, pollEvery); {
		// It trades places with the last sequencer, so that the other nodes keep their cores.
		name := r.dealer.sequencer()
		if i := slices.IndexFunc(owners, func(n *node) bool { return n.Name == name }); i > 0 {
			owners[0], owners[i] = owners[i], owners[0]
		}
		var pids []int
		for _, n := range owners {
			pids = append(pids, n.PID)
		}
		if !slices.Equal(pids, dealt) {
			dealt = pids
			deal(pids[:1], cores, 0, 2*each)
			deal(pids[1:], cores, 2*each, loadsFrom)
		}
	}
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
