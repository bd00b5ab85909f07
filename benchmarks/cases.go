package main

import (
	"fmt"
	"iter"
	"slices"
	"syscall"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/bench"
	"github.com/switchyard-log/switchyard/internal/local"
)

type benchmark struct {
	name, about string
	run         func(*rig) error
}

var cases = []benchmark{
	{"calm", "peak for five minutes, with trimming, rolls and 12 readers", calm},
	{"light", "1,000 appends a second, and then none", light},
	{"cost", "peak without readers", cost},
	{"flat-out", "as fast as it goes", func(r *rig) error { return flatOut(r, false) }},
	{"one-down", "as fast as it goes, with one machine down", func(r *rig) error { return flatOut(r, true) }},
	{"tails", "100,000 tail checks a second beside peak", tails},
	{"mixed", "peak in mixed sizes, from 32 uneven writers", mixed},
	{"bursts", "peak in a burst every 100 ms", bursts},
	{"swaps", "100 planned swaps at peak, each to other machines", swaps},
	{"etcd", "what the etcd loglet holds, and swaps from and to it", etcd},
	{"follower-killed", "a follower killed at peak, 20 times", failure(follower, syscall.SIGKILL)},
	{"follower-frozen", "a follower frozen at peak, 20 times", failure(follower, syscall.SIGSTOP)},
	{"leading-follower-killed", "a follower killed while it leads the metadata store", failure(leadingFollower, syscall.SIGKILL)},
	{"leading-follower-frozen", "the same frozen", failure(leadingFollower, syscall.SIGSTOP)},
	{"sequencer-killed", "the sequencer's node killed at peak, 20 times", failure(sequencer, syscall.SIGKILL)},
	{"sequencer-frozen", "the sequencer's node frozen at peak, 20 times", failure(sequencer, syscall.SIGSTOP)},
	{"leader-killed", "the same killed while it leads the metadata store", failure(leader, syscall.SIGKILL)},
	{"leader-frozen", "the same frozen while it leads the metadata store", failure(leader, syscall.SIGSTOP)},
	{"crowd", "peak from 60,000 connections, each its own writer", crowdCalm},
	{"crowd-swaps", "20 swaps and a gateway's loss under that crowd", func(r *rig) error { return crowdSwaps(r, *crowdSize) }},
	{"few-swaps", "the same with 10 clients, to compare metadata requests", func(r *rig) error { return crowdSwaps(r, 10) }},
	{"overload", "three million a second offered, beside a modest writer and a stalled reader", overload},
	{"logs", "1,000 logs: idle, and then losing a node", manyLogs},
	{"catch-up", "a reader replays 8 GB, and a dead node is repaired, beside peak", catchUp},
	{"replays", "twelve readers replay another log at once, beside peak", replays},
	{"lookups", "10,000 reads a second of single old entries, and then far too many, beside peak and 12 readers", lookups},
	{"holdings", "memory and restart as the logs grow to 17 GB", holdings},
	{"segments", "swaps, idle CPU, memory and restart with a chain of 10,000 segments", manySegments},
}

func peak() bench.Config { return bench.Config{Rate: *rate, Warmup: warmup, Retain: retain} }

func calm(r *rig) error {
	config, needless := peak(), map[uint64]bool{}
	config.Readers = 12
	_, err := r.load(config, func(*bench.Load) error {
		for end := time.Now().Add(scaled(5 * time.Minute)); time.Now().Before(end); r.sleep(2 * time.Second) {
			chain, err := r.log.Chain(r.ctx)
			if err != nil {
				return err
			}
			for _, s := range chain.Segments {
				if s.Number > 0 && s.Reason != "the segment was full" {
					needless[s.Number] = true
				}
			}
		}
		return nil
	})
	r.add("needless_handovers", float64(len(needless)))
	return err
}

func light(r *rig) error {
	_, err := r.steady(bench.Config{Rate: 1000, Warmup: 2 * time.Second}, 30*time.Second)
	r.add("idle_percent", r.idlePercent(3*time.Second, 10*time.Second))
	return err
}

// cost reads back only afterwards, so nothing is trimmed and it must be short.
func cost(r *rig) error {
	_, err := r.steady(bench.Config{Rate: *rate, Warmup: 2 * time.Second}, 20*time.Second)
	return err
}

func flatOut(r *rig, oneDown bool) error {
	if oneDown {
		r.cluster.Node("n5").Kill()
	}
	_, err := r.steady(bench.Config{Clients: 4, Warmup: warmup / 2, Retain: retain / 2}, time.Minute)
	return err
}

func tails(r *rig) error {
	config := peak()
	config.TailRate = 100_000
	result, err := r.steady(config, 30*time.Second)
	if result != nil {
		r.add("tail_rate", float64(int(result.TailChecksPerSecond)))
		r.addQuantiles("tail", result.TailWait)
	}
	return err
}

func mixed(r *rig) error {
	config := peak()
	config.Mixed, config.Clients, config.Skew, config.Readers = true, 32, 1, 1
	_, err := r.steady(config, time.Minute)
	return err
}

func bursts(r *rig) error {
	config := peak()
	config.Burst, config.Clients = 100*time.Millisecond, 4
	_, err := r.steady(config, 30*time.Second)
	return err
}

func overload(r *rig) error {
	_, err := r.load(bench.Config{Rate: 20 * *rate, Clients: 4, Warmup: warmup / 2, Retain: retain / 2}, func(load *bench.Load) error {
		open, err := r.openSegment()
		if err != nil {
			return err
		}
		next, stop := iter.Pull2(r.log.ReadChunks(r.ctx, client.Follow()))
		defer stop()
		next() // and never again
		from := time.Now()
		modest, err := bench.Run(r.ctx, bench.Config{
			Endpoints: r.cluster.Endpoints(), Options: r.clientOptions(), Log: "modest", Rate: 1000, Duration: scaled(30 * time.Second),
			Layout: &api.Layout{Nodes: open.Nodes},
		})
		if modest != nil {
			r.add("refused_a_second", float64(int(float64(load.Window(from, time.Now()).Refused)/time.Since(from).Seconds())))
			r.add("modest_rate", float64(int(modest.AppendsPerSecond)))
			r.add("modest_p99", modest.Wait.P99)
		}
		return err
	})
	return err
}

func manyLogs(r *rig) error {
	const logs = 1000
	_, err := r.load(bench.Config{Rate: 5 * logs, Logs: logs, Clients: logs, Warmup: 3 * time.Second}, func(load *bench.Load) error {
		from := time.Now()
		r.sleep(5 * time.Second)
		r.add("calm_p99", load.Window(from, time.Now()).Wait.P99)
		from = time.Now()
		r.mark("failure")
		r.cluster.Node("n5").Kill()
		r.add("node_lost", load.Window(from, from.Add(5*time.Second)).Wait.Max)
		return nil
	})
	r.add("idle_percent", r.idlePercent(40*time.Second, 10*time.Second))
	return err
}

// idlePercent is the busiest node's share of a core over a window, once it has had time to settle.
func (r *rig) idlePercent(settle, window time.Duration) float64 {
	r.sleep(settle)
	cost := r.meter()
	r.sleep(window)
	_, busiest := cost()
	return 100 * busiest
}

func swaps(r *rig) error {
	_, err := r.load(peak(), func(load *bench.Load) error {
		return r.repeat(load, 100, 400*time.Millisecond, "swap", func(i int) (do, undo func() error, err error) {
			return r.swap(&api.Layout{Nodes: rotation(i, 5)}), nil, nil
		})
	})
	return err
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

func etcd(r *rig) error {
	most, err := bench.Run(r.ctx, bench.Config{
		Endpoints: r.cluster.Endpoints(), Options: r.clientOptions(), Log: "most", Layout: &api.Layout{Protocol: "etcd"},
		Warmup: 2 * time.Second, Duration: scaled(15 * time.Second),
	})
	if err != nil {
		return err
	}
	r.add("etcd_most", float64(int(most.AppendsPerSecond)))
	_, err = r.load(bench.Config{Rate: *rate / 10, Warmup: 5 * time.Second}, func(load *bench.Load) error {
		for _, swap := range [][2]string{{"quorum", "etcd"}, {"etcd", "quorum"}} {
			err := r.repeat(load, 10, 200*time.Millisecond, "to_"+swap[1], func(int) (do, undo func() error, err error) {
				err = r.swap(&api.Layout{Protocol: swap[0]})()
				r.sleep(500 * time.Millisecond)
				return r.swap(&api.Layout{Protocol: swap[1]}), nil, err
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
	return err
}

// A role picks the node to fail, after putting the sequencer where the case needs it.
type role func(r *rig, metadataLeader string) (string, error)

func follower(r *rig, metadataLeader string) (string, error) {
	open, err := r.openSegment()
	if err != nil {
		return "", err
	}
	return open.Nodes[slices.IndexFunc(open.Nodes, func(n string) bool { return n != open.Sequencer && n != metadataLeader })], nil
}

func leadingFollower(r *rig, metadataLeader string) (string, error) {
	return metadataLeader, r.sequenceOn("n4", metadataLeader)
}

func sequencer(r *rig, metadataLeader string) (string, error) {
	open, err := r.openSegment()
	if err != nil || open.Sequencer != metadataLeader {
		return open.GetSequencer(), err
	}
	return "n4", r.sequenceOn("n4")
}

// leader tries until the lead has stayed put while the sequencer moved to it.
func leader(r *rig, name string) (string, error) {
	if err := r.sequenceOn(name); err != nil {
		return "", err
	}
	status, err := r.client.Status(r.ctx)
	if err != nil || status.MetadataLeader == name {
		return name, err
	}
	return leader(r, status.MetadataLeader)
}

func (r *rig) sequenceOn(nodes ...string) error {
	defer r.sleep(time.Second) // for the writer to follow
	return r.swap(&api.Layout{Nodes: nodes})()
}

func failure(pick role, signal syscall.Signal) func(*rig) error {
	return func(r *rig) error {
		_, err := r.load(peak(), func(load *bench.Load) error {
			return r.repeat(load, 20, time.Second, "failure", func(int) (do, undo func() error, err error) {
				status, err := r.client.Status(r.ctx)
				if err != nil {
					return nil, nil, err
				}
				name, err := pick(r, status.MetadataLeader)
				victim := r.cluster.Node(name)
				return func() error { return victim.Signal(signal) }, func() error { return r.revive(victim, signal) }, err
			})
		})
		return err
	}
}

func (r *rig) revive(p *local.Process, signal syscall.Signal) (err error) {
	if signal == syscall.SIGSTOP {
		err = p.Signal(syscall.SIGCONT)
	} else {
		p.Kill()
		err = p.Start()
	}
	if err == nil {
		err = r.cluster.WaitReady(r.ctx)
	}
	r.sleep(2500 * time.Millisecond) // until the others trust it again
	return err
}
