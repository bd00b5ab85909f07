package main

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/bench"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// These cases measure what clients feel of handovers and lost nodes. See [trial] for the figures.

const (
	restBeforeSwap  = 500 * time.Millisecond
	restBeforeFault = time.Second
	slowFsync       = 10 * time.Millisecond
)

func swaps(r *rig) error {
	return r.try(peakWithReaders(), func(t *trial) error { return t.rotate(100, restBeforeSwap, 5) })
}

// rotate swaps n times, each to another sequencer among the first few nodes.
func (t *trial) rotate(n int, rest time.Duration, nodes int) error {
	return t.repeat("swap", n, rest, func(i int) (disturbance, error) {
		return disturbance{do: t.swap(&api.Layout{Nodes: rotation(i, nodes)})}, nil
	})
}

// rotation is the ith choice of three among the first n nodes. Each has another sequencer than the last.
func rotation(i, n int) (nodes []string) {
	for j := range 3 {
		nodes = append(nodes, fmt.Sprint("n", (3*i+j)%n+1))
	}
	return nodes
}

func (r *rig) swap(layout *api.Layout) func() error {
	return func() error { _, err := r.log.Swap(r.ctx, layout, client.Confirmed); return err }
}

func rolls(r *rig) error {
	return r.try(peakWithReaders(), func(*trial) error { r.sleep(scaled(3 * time.Minute)); return nil })
}

// unsettledSwaps swaps a log whose deduplication table holds half a million answers.
func unsettledSwaps(r *rig) error {
	if err := r.client.CreateLog(r.ctx, logName, nil); err != nil {
		return err
	}
	var writers errgroup.Group
	writers.SetLimit(8)
	for i := range 128 {
		writers.Go(func() error { return r.appendUnsettled(fmt.Sprint("unsettled-", i), api.MaxUnanswered) })
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	return swaps(r)
}

// appendUnsettled appends as a writer that never says that it has its answers.
func (r *rig) appendUnsettled(name string, appends int) error {
	options, err := r.cluster.DialOptions()
	if err != nil {
		return err
	}
	conn, err := grpc.NewClient(r.cluster.Endpoints()[0], options...)
	if err != nil {
		return err
	}
	defer conn.Close()
	stream, err := api.NewLogClient(conn).AppendStream(r.ctx)
	if err != nil {
		return err
	}
	request := &api.AppendStreamRequest{Log: logName, Writer: &api.Writer{Name: name}}
	for i := range appends {
		request.Batches = append(request.Batches, &api.Batch{Sequence: uint64(i), Entries: [][]byte{[]byte(name)}})
	}
	_ = stream.Send(request) // Recv says what went wrong.
	for appends > 0 {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		appends -= len(response.Outcomes)
	}
	return nil
}

// etcd swaps to that protocol and back. The calm before a swap from it is the protocol's own.
func etcd(r *rig) error {
	most, err := bench.Run(r.ctx, bench.Config{
		Endpoints: r.cluster.Endpoints(), Options: r.clientOptions(), Log: "most", Layout: &api.Layout{Protocol: "etcd"},
		Warmup: 2 * time.Second, Duration: scaled(15 * time.Second),
	})
	if err != nil {
		return err
	}
	r.add("etcd_most", float64(int(most.AppendsPerSecond)))
	return etcdSwaps(r)
}

func etcdSwaps(r *rig) error {
	return r.try(append(peakWithReaders(), "--rate", fmt.Sprint(*rate/10)), func(t *trial) error {
		// The first swap founds the protocol's cluster, and is not counted.
		err := errors.Join(r.swap(&api.Layout{Protocol: "etcd"})(), r.swap(&api.Layout{Protocol: "quorum"})())
		for i := 0; i < scaled(20) && err == nil; i++ {
			for _, to := range [][2]string{{"to_etcd", "etcd"}, {"from_etcd", "quorum"}} {
				err = errors.Join(err, t.cause(to[0], restBeforeFault, disturbance{do: r.swap(&api.Layout{Protocol: to[1]})}))
			}
		}
		return err
	})
}

// A role picks the node to fail, after putting the sequencer where the case needs it.
type role func(r *rig, i int, metadataLeader string) (string, error)

func follower(r *rig, _ int, metadataLeader string) (string, error) {
	open, err := r.openSegment()
	if err != nil {
		return "", err
	}
	return open.Nodes[slices.IndexFunc(open.Nodes, func(n string) bool { return n != open.Sequencer && n != metadataLeader })], nil
}

func leadingFollower(r *rig, _ int, metadataLeader string) (string, error) {
	return metadataLeader, r.sequenceOn(besides(metadataLeader), metadataLeader)
}

func sequencer(r *rig, _ int, metadataLeader string) (string, error) {
	open, err := r.openSegment()
	if err != nil || open.Sequencer != metadataLeader {
		return open.GetSequencer(), err
	}
	return besides(metadataLeader), r.sequenceOn(besides(metadataLeader))
}

// besides names a node other than the given one.
func besides(name string) string {
	if name == "n4" {
		return "n5"
	}
	return "n4"
}

// leader tries until the lead has stayed put while the sequencer moved to it.
func leader(r *rig, i int, name string) (string, error) {
	if err := r.sequenceOn(name); err != nil {
		return "", err
	}
	status, err := r.client.Status(r.ctx)
	if err != nil || status.MetadataLeader == name {
		return name, err
	}
	return leader(r, i, status.MetadataLeader)
}

// gateway takes the nodes in turn, but for the sequencer's, since clients that have left a node do not return.
func gateway(r *rig, i int, _ string) (string, error) {
	open, err := r.openSegment()
	others := slices.DeleteFunc(r.cluster.Nodes(), func(p *localcluster.Process) bool { return p.Name == open.GetSequencer() })
	return others[i%len(others)].Name, err
}

func (r *rig) sequenceOn(nodes ...string) error { return r.swap(&api.Layout{Nodes: nodes})() }

// A fault returns what harms a node, and what heals it.
type fault func(*rig, *localcluster.Process) (do, undo func() error)

func killed(_ *rig, p *localcluster.Process) (do, undo func() error) {
	return func() error { return p.Signal(syscall.SIGKILL) }, func() error { p.Kill(); return p.Start() }
}

func frozen(_ *rig, p *localcluster.Process) (do, undo func() error) {
	return func() error { return p.Signal(syscall.SIGSTOP) }, func() error { return p.Signal(syscall.SIGCONT) }
}

// cutFrom drops every packet between a node and some networks.
func cutFrom(networks ...string) fault {
	return func(r *rig, p *localcluster.Process) (do, undo func() error) {
		return func() error { return r.links.rules("add", p.Name, networks) }, func() error { return r.links.rules("del", p.Name, networks) }
	}
}

// fail makes the node in some role fail n times.
func (t *trial) fail(n int, pick role, harm fault, hold time.Duration) error {
	return t.repeat("failure", n, restBeforeFault, func(i int) (disturbance, error) {
		status, err := t.client.Status(t.ctx)
		if err != nil {
			return disturbance{}, err
		}
		name, err := pick(t.rig, i, status.MetadataLeader)
		if err != nil {
			return disturbance{}, err
		}
		open, err := t.openSegment()
		do, undo := harm(t.rig, t.cluster.Node(name))
		return disturbance{do: do, hold: hold, failsOver: name == open.GetSequencer(), undo: func() error {
			if err := undo(); err != nil {
				return err
			}
			defer t.sleep(1500 * time.Millisecond) // until the others trust the node again
			return t.cluster.WaitReady(t.ctx)
		}}, err
	})
}

func failure(pick role, harm fault) func(*rig) error {
	return func(r *rig) error {
		return r.try(peakWithReaders(), func(t *trial) error { return t.fail(20, pick, harm, time.Second) })
	}
}

// withStoreDown kills the sequencer a second after the whole metadata store has gone.
func withStoreDown(r *rig) error {
	return r.try(peakWithReaders(), func(t *trial) error {
		return t.fail(10, sequencer, func(r *rig, p *localcluster.Process) (do, undo func() error) {
			r.sleep(time.Second) // for the standby to record its successor
			r.store.stop()
			do, revive := killed(r, p)
			return do, func() error { return errors.Join(r.store.start(), revive()) }
		}, time.Second)
	})
}

// gatewayFailure fails nodes under readers and tail checks, and under writers that are too light to follow the sequencer.
func gatewayFailure(harm fault) func(*rig) error {
	return func(r *rig) error {
		return r.try(append(peakWithReaders(), "--tail-rate", "1200"), func(t *trial) error { return t.fail(12, gateway, harm, 2500*time.Millisecond) })
	}
}

// isolated cuts nodes off from their peers, under light writers that can still reach them.
func isolated(r *rig) error {
	return r.try(append(peakWithReaders(), "--tail-rate", "1200", "--clients", "200", "--rate", "2000"), func(t *trial) error {
		return t.fail(12, gateway, cutFrom(nodeNetworks), 5*time.Second)
	})
}

// slowly runs a case with every fsync made slower.
func slowly(run func(*rig) error) func(*rig) error {
	return func(r *rig) error {
		for _, p := range r.cluster.Nodes() {
			if err := p.Disk.Slow(slowFsync); err != nil {
				return err
			}
		}
		return run(r)
	}
}
