package verify

import (
	"context"
	"debug/buildinfo"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// maxResident is the most memory that a node may ever have had.
const maxResident = 1 << 30

// singleReads reads single entries from anywhere in the busiest log, through every node. The history has them all.
func (n *nemesis) singleReads(rng *rand.Rand) (string, func()) {
	const readers = 32
	w, t := n.workload, n.workload.orders
	return fmt.Sprint(readers, " at a time"), repeat(rng, readers, func(ctx context.Context, rng *rand.Rand) {
		trimmed := t.trimmed.Load()
		from := trimmed + rng.Uint64N(max(t.tail.Load(), trimmed)-trimmed+1)
		call, cancel := w.briefly(rng)
		defer cancel()
		_ = w.read(call, t, oneOf(rng, w.gateways).readHere, &api.ReadRequest{From: &from, To: new(from + 1)}, new(atomic.Uint64))
		sleep.For(ctx, 5*time.Millisecond)
	})
}

// stalledReads begins reads of the busiest log at one node, and takes nothing from them.
func (n *nemesis) stalledReads(rng *rand.Rand) (string, func()) {
	p, role := n.victim(rng)
	ctx, stop := context.WithCancel(context.Background())
	stalling := n.stall(ctx, p, &api.ReadRequest{Log: n.workload.orders.name, Follow: oneIn(rng, 2)})
	return p.Name + role, func() {
		stop()
		<-stalling
		n.checkMemory()
	}
}

// stall makes a request 2,000 times in the background, and leaves the reads open until ctx ends. It closes the
// channel once each has begun or failed. Their connection is their own, since the node may close it.
func (n *nemesis) stall(ctx context.Context, p *localcluster.Process, request *api.ReadRequest) <-chan struct{} {
	done := make(chan struct{})
	options, err := n.cluster.DialOptions()
	conn, dialErr := grpc.NewClient(p.Endpoint, append(options, grpc.WithStaticStreamWindowSize(64<<10))...)
	if err := errors.Join(err, dialErr); err != nil {
		n.sayf("  cannot stall reads: %v", err)
		close(done)
		return done
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	go func() {
		defer close(done)
		// Each beginning waits for a tail check. One at a time, they would take minutes on a busy
		// machine, and the node would have evicted the first few dozen before it saw the next.
		var beginning errgroup.Group
		beginning.SetLimit(100)
		for range 2000 {
			beginning.Go(func() error {
				if stream, err := api.NewLogClient(conn).Read(ctx, request); err == nil {
					_, _ = stream.Recv() // The first response has no entries.
				}
				return nil
			})
		}
		_ = beginning.Wait()
	}()
	return done
}

// checkMemory looks at the most that each running node has had.
func (r *run) checkMemory() {
	if info, err := buildinfo.ReadFile(r.Binary); err == nil && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return // The race detector multiplies it.
	}
	for _, p := range r.cluster.Nodes() {
		if _, ever := localcluster.Memory(localcluster.PIDs([]*localcluster.Process{p})); ever >= maxResident {
			r.violate(checker.NoneStopsAnother, "%s has had %d MiB of memory", p.Name, ever>>20)
		}
	}
}

// A neighbourhood is two logs that exist for one fault. The greedy one has its only copy on one
// node. The modest one is on the others, and nothing that is done to the greedy one may stop it.
type neighbourhood struct {
	*nemesis
	holder, endpoint *localcluster.Process
	gateway          *gateway // at endpoint
}

const greedyLog, modestLog = "greedy", "modest"

var megabyte = &api.Batch{Entries: [][]byte{make([]byte, api.MaxBatchBytes)}}

// greedyNeighbour has the clients of one log stall thousands of reads at a node, and then flood
// that node while their log is stuck. It needs a healthy cluster, so it is over when it returns.
func (n *nemesis) greedyNeighbour(rng *rand.Rand) (string, func()) {
	w := n.workload
	if n.inForce > 0 || n.diskLost || n.guest != nil || len(w.gateways) < 4 || !w.settle(fork(rng)) {
		return "", nil
	}
	gateways := shuffled(rng, w.gateways)
	h := neighbourhood{n, n.cluster.Node(gateways[0].name), n.cluster.Node(gateways[1].name), gateways[1]}
	c := h.gateway.client
	_ = w.mustFinish(checker.ServiceResumes, "two new logs could not be made and filled", func(ctx context.Context) error {
		err := errors.Join(
			c.CreateLog(ctx, greedyLog, &api.Layout{Protocol: "quorum", Replicas: 1, Nodes: []string{h.holder.Name}}, client.Confirmed),
			c.CreateLog(ctx, modestLog, &api.Layout{Protocol: "quorum", Nodes: []string{gateways[1].name, gateways[2].name, gateways[3].name}}))
		for i := 0; i < 32 && err == nil; i++ {
			_, err = c.Log(greedyLog).Append(ctx, megabyte.Entries...)
		}
		return err
	}) &&
		w.mustFinish(checker.NoneStopsAnother, "stalled reads stopped another reader", h.readBesideStalledReads) &&
		w.mustFinish(checker.NoneStopsAnother, "a stuck log stopped another", h.appendBesideAStuckLog)
	n.checkMemory()
	w.mustFinish(checker.ServiceResumes, "two logs could not be deleted", func(ctx context.Context) error {
		for _, name := range []string{greedyLog, modestLog} {
			if err := c.DeleteLog(ctx, name); err != nil && !errors.Is(err, client.ErrNoSuchLog) {
				return err
			}
		}
		return nil
	})
	return fmt.Sprintf("a log on %s, through %s", h.holder.Name, h.endpoint.Name), nil
}

func (h neighbourhood) readBesideStalledReads(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	stalling := h.stall(ctx, h.endpoint, &api.ReadRequest{Log: greedyLog})
	readAll := func() error {
		var next uint64
		return retry(ctx, func() error {
			return h.gateway.readHere(ctx, &api.ReadRequest{Log: greedyLog, From: new(next)}, func(d delivery) { next = d.next })
		})
	}
	if err := readAll(); err != nil {
		return fmt.Errorf("while they were beginning: %w", err)
	}
	<-stalling
	return readAll()
}

func (h neighbourhood) appendBesideAStuckLog(ctx context.Context) error {
	options, err := h.cluster.DialOptions()
	if err != nil {
		return err
	}
	conn, err := grpc.NewClient(h.endpoint.Endpoint, options...)
	if err != nil {
		return err
	}
	defer conn.Close()
	// The log may have left a node that was merely slow, so it is put back.
	if _, err := h.gateway.client.Log(greedyLog).Swap(ctx, &api.Layout{Nodes: []string{h.holder.Name}}); err != nil {
		return err
	}
	defer freeze(h.holder)()

	var (
		writers sync.WaitGroup
		refused atomic.Int64
	)
	flooding, stop := context.WithCancel(ctx)
	defer writers.Wait()
	defer stop()
	for range 128 {
		writers.Go(func() {
			for ok := true; ok; ok = sleep.For(flooding, 500*time.Millisecond) {
				_, err := api.NewLogClient(conn).Append(flooding, &api.AppendRequest{Log: greedyLog, Batch: megabyte})
				if api.AsError(err).GetCode() == api.Error_REFUSED {
					refused.Add(1)
				}
			}
		})
	}
	for refused.Load() < 32 {
		if !sleep.For(ctx, 10*time.Millisecond) {
			return errors.New("the stuck log's appends were never refused")
		}
	}
	// The loss of a node may cost the modest log an unknown outcome, but nothing may cost it a refusal.
	for landed, last := 0, h.now(); landed < 8; {
		switch _, err := h.gateway.Append(ctx, &api.AppendRequest{Log: modestLog, Batch: megabyte}); {
		case h.now()-last > h.MaxOutage:
			return fmt.Errorf("an append waited for %v", h.now()-last)
		case err == nil:
			landed, last = landed+1, h.now()
		case api.AsError(err).GetCode() != api.Error_UNKNOWN || !sleep.For(ctx, 10*time.Millisecond):
			return err
		}
	}
	return nil
}
