package main

import (
	"iter"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/bench"
)

type benchmark struct {
	name, about string
	run         func(*rig) error
	needs       need
}

// A need is what a case's cluster must have beyond five nodes on loopback.
type need int

const (
	nothing need = iota
	cuttableLinks
	slowableDisks
	outsideStore
	accessControl
)

var cases = []benchmark{
	{"calm", "peak for five minutes, with trimming, rolls and 12 readers", calm, nothing},
	{"light", "1,000 appends a second, and then none", light, nothing},
	{"cost", "peak without readers", cost, nothing},
	{"flat-out", "as fast as it goes", func(r *rig) error { return flatOut(r, false) }, nothing},
	{"one-down", "as fast as it goes, with one machine down", func(r *rig) error { return flatOut(r, true) }, nothing},
	{"tails", "100,000 tail checks a second beside peak", tails, nothing},
	{"mixed", "peak in mixed sizes, from 32 uneven writers", mixed, nothing},
	{"bursts", "peak in a burst every 100 ms", bursts, nothing},
	{"swaps", "100 planned swaps at peak with 12 readers, each to another sequencer", swaps, nothing},
	{"rolls", "that load for three minutes: what its rolls cost, and false failovers", rolls, nothing},
	{"unsettled-swaps", "100 swaps after 128 writers have each left 4,096 answers unsettled", unsettledSwaps, nothing},
	{"etcd", "what the etcd loglet holds, and then etcd-swaps", etcd, nothing},
	{"etcd-swaps", "20 swaps to the etcd loglet and back, at a tenth of peak", etcdSwaps, nothing},
	{"follower-killed", "a follower killed at peak, 20 times", failure(follower, killed), nothing},
	{"follower-frozen", "a follower frozen at peak, 20 times", failure(follower, frozen), nothing},
	{"leading-follower-killed", "a follower killed while it leads the metadata store", failure(leadingFollower, killed), nothing},
	{"leading-follower-frozen", "the same frozen", failure(leadingFollower, frozen), nothing},
	{"sequencer-killed", "the sequencer's node killed at peak, 20 times", failure(sequencer, killed), nothing},
	{"sequencer-frozen", "the sequencer's node frozen at peak, 20 times", failure(sequencer, frozen), nothing},
	{"sequencer-cut-off", "the sequencer's node silently cut off from everything, 20 times", failure(sequencer, cutFrom(nodeNetworks, clientNetwork)), cuttableLinks},
	{"leader-killed", "the sequencer's node killed while it leads the metadata store", failure(leader, killed), nothing},
	{"leader-frozen", "the same frozen", failure(leader, frozen), nothing},
	{"store-down", "the sequencer's node killed while the whole metadata store is down, 10 times", withStoreDown, outsideStore},
	{"slow-swaps", "swaps, with 10 ms added to every fsync", slowly(swaps), slowableDisks},
	{"slow-killed", "sequencer-killed, likewise", slowly(failure(sequencer, killed)), slowableDisks},
	{"slow-frozen", "sequencer-frozen, likewise", slowly(failure(sequencer, frozen)), slowableDisks},
	{"readers-killed", "each node but the sequencer's killed in turn, under readers and tail checks", gatewayFailure(killed), nothing},
	{"readers-frozen", "the same frozen", gatewayFailure(frozen), nothing},
	{"readers-unreachable", "the same cut off from the clients only", gatewayFailure(cutFrom(clientNetwork)), cuttableLinks},
	{"isolated", "the same cut off from the other nodes only, under 200 light writers", isolated, cuttableLinks},
	{"quiet-clients", "a node that has a fifth of 60,000 quiet clients is frozen", quietClients, nothing},
	{"crowd", "peak from 60,000 connections, each its own writer", crowdCalm, nothing},
	{"crowd-swaps", "20 swaps and a gateway's loss under that crowd", func(r *rig) error { return crowdSwaps(r, *crowdSize) }, nothing},
	{"connections", "that peak in mixed sizes, with readers; with -secure, an access token for each connection", manyConnections(), nothing},
	{"connections-named", "the same from named writers", manyConnections("--named"), nothing},
	{"connections-cut", "all those connections are cut at once, 4 times", reconnects, nothing},
	{"connections-surge", "twice what those connections can be served, for a minute", surge, nothing},
	{"small-calls", "3,000 small appends and 2,000 tail checks a second, from 2,000 connections", smallCalls, nothing},
	{"few-swaps", "the same with 10 clients, to compare metadata requests", func(r *rig) error { return crowdSwaps(r, 10) }, nothing},
	{"overload", "three million a second offered, beside a modest writer and a stalled reader", overload, nothing},
	{"logs", "1,000 logs: idle, and then losing a node", manyLogs, nothing},
	{"catch-up", "a reader replays 8 GB, and a dead node is repaired, beside peak", catchUp, nothing},
	{"replays", "twelve readers replay another log at once, beside peak", replays, nothing},
	{"lookups", "10,000 reads a second of single old entries, and then far too many, beside peak and 12 readers", lookups, nothing},
	{"metadata-load", "p99 and failovers at peak, beside 60,000 access tokens, 12 database replicas and 10,000 moving cursors", metadataLoad, accessControl},
	{"holdings", "memory and restart as the logs grow to 17 GB", holdings, nothing},
	{"segments", "swaps, idle CPU, memory and restart with a chain of 10,000 segments", manySegments, nothing},
}

func peak() bench.Config { return bench.Config{Rate: *rate, Warmup: *warmup, Retain: retain} }

func calm(r *rig) error {
	config, needless := peak(), map[uint64]bool{}
	config.Readers = *readers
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
	_, err := r.steady(bench.Config{Clients: 4, Warmup: *warmup / 2, Retain: retain / 2}, time.Minute)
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
	_, err := r.load(bench.Config{Rate: 20 * *rate, Clients: 4, Warmup: *warmup / 2, Retain: retain / 2}, func(load *bench.Load) error {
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
