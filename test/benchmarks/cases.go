package main

import "time"

// A benchmark is one case: a cluster, a load on it, and what happens meanwhile.
type benchmark struct {
	name, about string
	needs       need
	// cores, if set, is how many the nodes are confined to, all together. The load has the others.
	cores int
	// nodes, if set, is how many it has unless -nodes says otherwise.
	nodes int
	load  load
	// These run before the load starts, under it, and after it has been checked.
	before, phases, after []phase
}

// A need is what a case's cluster must have beyond nodes on loopback.
type need int

const (
	nothing need = iota
	cuttableLinks
	slowableDisks
	outsideStore
)

// A load is what the `switchyard bench` processes do, all together.
type load struct {
	// rate is appends a second at first. Zero is as fast as they are answered.
	rate    float64
	clients int
	readers bool
	// untrimmed has the log read back only afterwards, so the load must be short.
	untrimmed bool
	flags     string
}

// Kestrel's peak, and the number of its clients.
const (
	peak = 150_000
	many = 60_000
)

// uneven gives the busiest of 6,000 clients 440 times the traffic of the quietest.
const uneven = "--skew 0.7"

var (
	atPeak      = load{rate: peak}
	withReaders = load{rate: peak, readers: true}
	withTails   = load{rate: peak, readers: true, flags: "--tail-rate 1200"}
	manyAtPeak  = load{rate: peak, clients: many, readers: true, flags: uneven}
)

const second = time.Second

var cases = []benchmark{
	{
		name: "headline", about: "Kestrel's scenario: 60,000 clients and 12 readers, from etcd to quorum, up to peak, and through swaps and faults",
		load:   load{rate: peak / 10, clients: many, readers: true, flags: uneven},
		before: []phase{startOn("etcd", "etcd")},
		phases: []phase{
			calm("etcd", 5*second), swapsTo("etcd-to-quorum", 1, "quorum"),
			riseTo(peak),
			calm("calm", 20*second),
			swaps("swap", 6),
			faults("kill-sequencer", 1, freshSequencer, killed), faults("kill-other", 1, freshFollower, killed),
			faults("freeze-sequencer", 1, freshSequencer, frozen), faults("freeze-other", 1, freshFollower, frozen),
			blackout("blackout", 5*second),
			calm("readers-catch-up", 10*second),
			findBest("best"),
		},
	},
	{
		name: "kills", about: "under 60,000 clients at peak, each node in turn becomes the sequencer and is killed, ten times in all", load: manyAtPeak,
		phases: []phase{settle(), calm("calm", 10*second), faultsApart("kill", 10, restedSequencer, killed)},
	},
	{
		name: "overload", about: "60,000 clients offer twice what nodes on six cores can serve, for a minute",
		cores: 6, load: load{rate: peak / 5, clients: many, readers: true, flags: uneven + " --buffer 64MiB"},
		phases: []phase{calm("calm", 5*second), findBest("overload-best"), surge("overload", time.Minute)},
	},
	{name: "blackout", about: "under 60,000 clients at peak, every node is frozen for 5 s", load: manyAtPeak, phases: []phase{blackout("blackout", 5*second)}},
	{name: "power-cut", about: "the same with every node killed, and started a second later", load: manyAtPeak, phases: []phase{powerCut("power-cut", second)}},
	{
		name: "herd", about: "60,000 impatient clients all append in the same instant of each second, through swaps and a death",
		load:   load{rate: peak / 10, clients: many, readers: true},
		phases: []phase{herd(), calm("calm", 8*second), swapsInHerd("swap", 4), faults("kill-sequencer", 1, freshSequencer, inHerd(killed))},
	},
	{
		name: "more-clients", about: "130,000 clients at peak on 19 nodes, through swaps, a kill and a freeze",
		load: load{rate: peak, clients: 130_000, readers: true, flags: uneven},
		phases: []phase{
			calm("calm", 10*second), swaps("swap", 3),
			faults("kill-sequencer", 1, freshSequencer, killed), faults("freeze-sequencer", 1, freshSequencer, frozen),
		},
	},
	{name: "cut", about: "all 60,000 connections are cut at once, 4 times", load: manyAtPeak, phases: []phase{cuts("cut", 4)}},

	{name: "calm", about: "peak for five minutes, with trimming, rolls and 12 readers", load: withReaders, phases: steady(5 * time.Minute)},
	{name: "light", about: "1,000 appends a second, and then none", load: load{rate: 1000}, phases: steady(30 * second), after: []phase{idle("idle", 3*second)}},
	{name: "quiet", about: "10 appends a second", load: load{rate: 10}, phases: steady(30 * second)},
	{name: "cost", about: "peak without readers", load: load{rate: peak, untrimmed: true}, phases: steady(10 * second)},
	{name: "max-throughput", about: "maximum throughput", load: load{clients: 4}, phases: steady(time.Minute)},
	{name: "one-down", about: "the same with one machine down", load: load{clients: 4}, before: []phase{down("n5")}, phases: steady(time.Minute)},
	{name: "etcd", about: "the same on the etcd loglet", before: []phase{startOn("", "etcd")}, phases: steady(15 * second)},
	{name: "tails", about: "100,000 tail checks a second beside peak", load: load{rate: peak, flags: "--tail-rate 100000"}, phases: steady(30 * second)},
	{name: "mixed", about: "peak in mixed sizes, from 32 uneven writers", load: load{rate: peak, clients: 32, flags: "--mixed --skew 1"}, phases: steady(time.Minute)},
	{name: "bursts", about: "peak in a burst every 100 ms", load: load{rate: peak, clients: 4, flags: "--burst 100ms"}, phases: steady(30 * second)},
	{
		name: "greedy", about: "another log's modest writer, beside three million appends a second offered",
		load: load{rate: 20 * peak, clients: 4}, phases: []phase{beside("modest", 30*second, "--log modest --rate 1000")},
	},
	{
		name: "logs", about: "1,000 logs: lightly used, losing a node, and idle", load: load{rate: 5000, clients: 1000, untrimmed: true, flags: "--logs 1000"},
		phases: []phase{calm("calm", 5*second), faults("kill", 1, named("n5"), killed)}, after: []phase{idle("idle", 40*second)},
	},

	{
		name: "handovers", about: "the README's plot: swaps at peak with 12 readers, and the sequencer's node killed and frozen", load: withReaders,
		phases: []phase{calm("calm", 5*second), swaps("swap", 3), faults("sequencer-killed", 1, sequencer, killed), faults("sequencer-frozen", 1, sequencer, frozen)},
	},
	{
		name: "twelve", about: "twelve writers and twelve readers at peak, through swaps and a killed and a frozen sequencer", load: load{rate: peak, clients: 12, readers: true},
		phases: []phase{calm("calm", 5*second), swaps("swap", 3), faults("kill", 1, sequencer, killed), faults("freeze", 1, sequencer, frozen)},
	},
	{name: "swaps", about: "100 swaps at peak with 12 readers, each to another sequencer", load: withReaders, phases: []phase{swaps("swap", 100)}},
	{
		name: "etcd-swaps", about: "20 swaps to the etcd loglet and back, at a tenth of peak", load: load{rate: peak / 10, readers: true},
		before: []phase{startOn("", "etcd")}, phases: []phase{swapsTo("swap", 40, "quorum", "etcd")},
	},
	{name: "follower-killed", about: "a follower killed at peak, 20 times", load: withReaders, phases: twenty(follower, killed)},
	{name: "follower-frozen", about: "the same frozen", load: withReaders, phases: twenty(follower, frozen)},
	{name: "leading-follower-killed", about: "a follower killed while it leads the metadata store", load: withReaders, phases: twenty(leadingFollower, killed)},
	{name: "leading-follower-frozen", about: "the same frozen", load: withReaders, phases: twenty(leadingFollower, frozen)},
	{name: "sequencer-killed", about: "the sequencer's node killed at peak, 20 times", load: withReaders, phases: twenty(sequencer, killed)},
	{name: "sequencer-frozen", about: "the same frozen", load: withReaders, phases: twenty(sequencer, frozen)},
	{name: "sequencer-cut-off", about: "the same silently cut off", needs: cuttableLinks, load: withReaders, phases: twenty(sequencer, cutOff)},
	{name: "failovers", about: "the sequencer's node killed, frozen and cut off at peak, 21 times in all", needs: cuttableLinks, load: withReaders, phases: eachWay(false)},
	{name: "quiet-failovers", about: "the same at 500 appends a second", needs: cuttableLinks, load: load{rate: 500, readers: true}, phases: eachWay(false)},
	{name: "moved-failovers", about: "the same at peak, a quarter of a second after it moved", needs: cuttableLinks, load: withReaders, phases: eachWay(true)},
	{name: "leader-killed", about: "the sequencer's node killed while it leads the metadata store", load: withReaders, phases: twenty(leader, killed)},
	{name: "leader-frozen", about: "the same frozen", load: withReaders, phases: twenty(leader, frozen)},
	{name: "store-down", about: "the sequencer's node killed while the metadata store is down", needs: outsideStore, load: withReaders, phases: twenty(sequencer, killedWithStore)},
	{name: "slow-swaps", about: "swaps, with 10 ms added to every fsync", needs: slowableDisks, load: withReaders, phases: []phase{swaps("swap", 100)}},
	{name: "slow-killed", about: "sequencer-killed, likewise", needs: slowableDisks, load: withReaders, phases: twenty(sequencer, killed)},
	{name: "slow-frozen", about: "sequencer-frozen, likewise", needs: slowableDisks, load: withReaders, phases: twenty(sequencer, frozen)},
	{name: "readers-killed", about: "each node but the sequencer's killed in turn, under readers and tail checks", load: withTails, phases: twenty(gateway, killed)},
	{name: "readers-frozen", about: "the same frozen", load: withTails, phases: twenty(gateway, frozen)},
	{name: "readers-unreachable", about: "the same cut off from the clients only", needs: cuttableLinks, load: withTails, phases: twenty(gateway, unreachable)},
	{
		name: "isolated", about: "the same cut off from the other nodes only, under 200 light writers", needs: cuttableLinks,
		load: load{rate: 2000, clients: 200, readers: true, flags: withTails.flags}, phases: twenty(gateway, isolated),
	},

	{
		name: "catch-up", about: "8 GB are replayed by one reader and by twelve, and a dead node is repaired, beside peak",
		before: []phase{fill("old", 8), replay("alone", 1)}, load: atPeak,
		phases: []phase{calm("calm", 8*second), replay("one", 1), replay("twelve", 12), repair("repair")},
	},
	{
		name: "lookups", about: "10,000 reads a second of single old entries, and then far too many, beside peak and 12 readers",
		before: []phase{fill("old", 8)}, load: withReaders,
		phases: []phase{
			calm("calm", 20*second), beside("lookups", 20*second, "--log old --rate 1 --lookup-rate 10000"),
			beside("flood", 20*second, "--log old --rate 1 --lookup-rate 100000"), calm("after", 20*second),
		},
	},
	{
		name: "holdings", about: "memory and restart as the logs grow to 17 GB", load: load{rate: 1000},
		phases: []phase{fill("a", 1), restart("1GB"), fill("b", 4), restart("5GB"), fill("c", 12), restart("17GB")},
	},
	{
		name: "segments", about: "swaps, idle CPU, memory and restart with a chain of 10,000 segments",
		before: []phase{lengthenChain("build", 10_000)}, load: load{rate: 1000, untrimmed: true},
		phases: []phase{swaps("swap", 30)}, after: []phase{idle("idle", 70*second), restart("restart")},
	},
}

func steady(d time.Duration) []phase { return []phase{calm("calm", d)} }

func twenty(pick role, harm fault) []phase { return []phase{faults("fault", 20, pick, harm)} }

func eachWay(justMoved bool) []phase { return []phase{failovers("fault", 21, justMoved)} }
