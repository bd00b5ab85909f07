//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// A scenario is a load, and a script of faults. The seed decides the script's choices and the swaps, but not the instant at which each lands.
type scenario struct {
	name, about string
	script      func(*rig)

	heavy       int64 // entries of 1 KiB a second
	light       int   // clients with one call at a time
	crowd       int   // clients that together offer crowdOffers entries of crowdSize bytes a second
	crowdOffers int64
	crowdSize   uint32
	impatient   bool
	slowness    int // how many times slower than usual the other clients are
	fewReaders  bool
	ranged      int // readers of short ranges
	lateRetries bool

	protocols  []string
	replicas   uint32
	swapEvery  time.Duration // for each log
	window     time.Duration // of the log "brief"
	auditAfter time.Duration // how long an entry is kept before it is read for the last time, and trimmed
	untrimmed  bool
	coda       time.Duration // how long the load goes on after the faults

	secure     bool // with TLS and access tokens
	outdated   Set  // the nodes that run the last release
	slowDisks  bool
	smallDisks bool
	cores      int // for all the nodes together, if they may not use every one
	linkMbit   int // what each node can send
}

const second = time.Second

var withoutEtcd = []string{"quorum", "striped"}

var scenarios = []scenario{
	{name: "calm", about: "no faults: four swaps a second for each log, and bursts", heavy: 6000, light: 2000, swapEvery: second / 4, script: calm},
	{name: "mixed", about: "short faults of every kind, alone and in pairs", heavy: 5000, light: 2000, script: mixed},
	{name: "lasting", about: "faults of one node, or of the metadata store, that last for longer than a client may wait", heavy: 4000, light: 2000, script: lasting},
	{name: "limping", about: "one node loses some of its packets, or keeps stopping and starting", heavy: 3000, light: 1500, swapEvery: 5 * second, script: limping},
	{name: "attrition", about: "nodes are lost one by one, the last three restart, and the others return with the disks that they had or none", heavy: 3000, light: 1500, script: attrition},
	{name: "pairs", about: "lasting faults of two nodes, on logs with five replicas", heavy: 3000, light: 1500, replicas: 5, script: pairs},
	{name: "disks", about: "nodes return with empty and older disks, also while those that know better are away", heavy: 3000, light: 1000, script: disks},
	{name: "stale-disks", about: "a node returns with a disk from when two others were down, and those that know better start late", heavy: 2000, light: 1000, script: staleDisks},
	{name: "shutdown", about: "the nodes are shut down in turn, and one of them does not return", heavy: 2000, light: 1000, script: shutdown},
	{name: "late-changes", about: "a frozen node wakes with changes that were retried elsewhere, and then undone", heavy: 2000, light: 1000, script: lateChanges},
	{name: "restores", about: "the metadata is restored, with a backup or none, and a machine that was left out comes back", heavy: 1500, light: 1000, window: 2 * time.Minute, script: restores},
	{name: "slow-disks", about: "one disk is slow or hung, and then all are slow", heavy: 2000, light: 1000, slowDisks: true, swapEvery: 4 * second, script: slowDisks},
	{name: "strangers", about: "TLS, with thousands of strangers at every port while nodes fail", heavy: 2000, light: 1000, secure: true, script: strangers},
	{name: "rings", about: "rings and partial cuts, with clients of several logs", heavy: 3000, light: 2000, ranged: 24, swapEvery: 4 * second, script: rings},
	{name: "pending-swap", about: "a swap that stays pending, while sequencers are lost", heavy: 10000, light: 1500, protocols: withoutEtcd, auditAfter: 5 * second, script: pendingSwap},
	{
		name: "blackout", about: "all nodes are frozen, killed and separated, under thousands of impatient clients", crowd: 4000, crowdOffers: 24000, crowdSize: 1024, impatient: true,
		fewReaders: true, protocols: withoutEtcd, swapEvery: 5 * second, auditAfter: second, coda: 20 * second, script: blackout,
	},
	{
		name: "busy-blackout", about: "blackout, on nodes that have little processor time to spare", crowd: 4000, crowdOffers: 10000, crowdSize: 1024, impatient: true, cores: 2,
		fewReaders: true, slowness: 4, protocols: withoutEtcd, swapEvery: 10 * second, auditAfter: second, coda: 20 * second, script: blackout,
	},
	{
		name: "overload", about: "thousands of streams offer more than the nodes' links carry, for a while", crowd: 3000, crowdOffers: 150, crowdSize: 8 << 10, linkMbit: 100,
		fewReaders: true, slowness: 4, protocols: withoutEtcd, swapEvery: 10 * second, auditAfter: second, coda: second, script: overload,
	},
	{
		name: "catch-up", about: "readers start 200 MiB behind, on busy nodes of which one is dead and is retired", heavy: 8000, light: 2000, cores: 2, untrimmed: true,
		fewReaders: true, protocols: withoutEtcd, swapEvery: 3 * second, auditAfter: second, coda: second, script: catchUp,
	},
	{name: "expiry", about: "writers are cut off, and tokens are sent again, for longer than the log remembers", heavy: 1000, light: 1000, window: 4 * second, lateRetries: true, script: expiry},
	{
		name: "full-disks", about: "a node dies, and the others have room for appends but not for its copies", heavy: 16000, slowness: 10, fewReaders: true, untrimmed: true,
		protocols: withoutEtcd, swapEvery: 2 * second, auditAfter: second, smallDisks: true, script: fullDisks,
	},
	{
		name: "no-space", about: "another program takes the disks' last space, and a sequencer is lost", heavy: 200, light: 200, fewReaders: true,
		protocols: withoutEtcd, swapEvery: 2 * second, auditAfter: 5 * second, smallDisks: true, script: noSpace,
	},
	{
		name: "full-etcd", about: "logs on the etcd protocol fill the disks, and a sequencer is lost", heavy: 3000, light: 200, fewReaders: true, untrimmed: true,
		protocols: []string{"etcd"}, swapEvery: 4 * second, auditAfter: second, smallDisks: true, script: fullEtcd,
	},
	{name: "quotas", about: "three logs are held to quotas of rate and of size while nodes fail, and a fourth has none", heavy: 1500, light: 600, swapEvery: second / 2, window: 8 * second, auditAfter: 2 * second, script: quotas},
	{name: "tenants", about: "hundreds of logs sleep, wake and are replaced while nodes fail", heavy: 1000, light: 300, script: tenants},
	{name: "copies", about: "standbys follow three logs while nodes and copiers fail, and are promoted", heavy: 1000, light: 500, untrimmed: true, script: copies},
	{name: "drains", about: "nodes are drained and taken down, and others fail before they are undrained", heavy: 2000, light: 1000, script: drains},
	{name: "upgrade", about: "the last release is upgraded a node at a time, and nodes fail before and after that is confirmed", heavy: 1500, light: 600, outdated: allNodes, script: upgrade},
}

func (s scenario) withDefaults() scenario {
	s.slowness, s.replicas = cmp.Or(s.slowness, 1), cmp.Or(s.replicas, 3)
	s.ranged = cmp.Or(s.ranged, 6)
	s.swapEvery, s.window = cmp.Or(s.swapEvery, 3*second/2), cmp.Or(s.window, 45*second)
	s.auditAfter, s.coda = cmp.Or(s.auditAfter, 15*second), cmp.Or(s.coda, 11*second)
	if s.protocols == nil {
		s.protocols = []string{"etcd", "quorum", "striped", "quorum", "striped"}
	}
	return s
}

// fault makes a fault, holds it, and heals the cluster.
func (r *rig) fault(what string, hold time.Duration, make func(), also ...string) {
	f := Fault{Start: r.now(), What: what, Also: also}
	r.say("%s", what)
	make()
	time.Sleep(hold)
	r.heal()
	f.End = r.now()
	keep(r, &r.rec.Faults, f)
}

func (r *rig) between(least, most time.Duration) time.Duration {
	return least + time.Duration(r.random.Int64N(int64(most-least)+1))
}

// open returns a log's open segment, as it was a moment ago.
func (r *rig) open(log uint8) *api.Segment {
	chain, err := briefly(r.log(r.admin, log).Chain)
	if err != nil {
		chain = r.logs[log].chain.Load()
	}
	return chain.Segments[len(chain.Segments)-1]
}

// known is open without a call, for when the cluster may not be answering.
func (r *rig) known(log uint8) *api.Segment {
	chain := r.logs[log].chain.Load()
	return chain.Segments[len(chain.Segments)-1]
}

// aim chooses a node, most often one that leads.
func (r *rig) aim() int {
	switch n := r.random.IntN(nodes); r.random.IntN(6) {
	case 0:
		return n
	case 1:
		return int(r.metaLeader.Load())
	case 2:
		return numberOf(r.known(uint8(1 + n%3)).Sequencer)
	}
	return numberOf(r.known(mainLog).Sequencer)
}

func (r *rig) other(than Set) int {
	rest := (allNodes &^ than).members()
	return rest[r.random.IntN(len(rest))]
}

// steadily keeps the logs from swapping during f.
func (r *rig) steadily(f func()) {
	r.swapping.Lock()
	defer r.swapping.Unlock()
	f()
}

// A harm is a fault of some nodes.
type harm struct {
	name string
	do   func(r *rig, s Set)
}

var (
	kill    = harm{"kill", (*rig).kill}
	freeze  = harm{"freeze", (*rig).freeze}
	isolate = harm{"cut off from the other nodes", func(r *rig, s Set) { r.worsen(func(t *State) { t.separate(s, allNodes) }) }}
	unplug  = harm{"cut off from nodes and clients", func(r *rig, s Set) {
		r.worsen(func(t *State) { t.separate(s, allNodes); t.Unreached |= s; t.Unheard |= s })
	}}
	mute      = harm{"drop what is sent by", func(r *rig, s Set) { r.worsen(func(t *State) { t.cut(s, allNodes) }) }}
	deafen    = harm{"drop what is sent to", func(r *rig, s Set) { r.worsen(func(t *State) { t.cut(allNodes, s) }) }}
	unreach   = harm{"cut off from clients", func(r *rig, s Set) { r.worsen(func(t *State) { t.Unreached |= s; t.Unheard |= s }) }}
	unhear    = harm{"drop the answers to clients of", func(r *rig, s Set) { r.worsen(func(t *State) { t.Unheard |= s }) }}
	partially = harm{"cut some links of", func(r *rig, s Set) {
		a := setOf(r.other(s))
		some := a | setOf(r.other(s))
		r.say("  to %v", some)
		r.worsen(func(t *State) { t.separate(s, some) })
	}}
	terminate = harm{"terminate", func(r *rig, s Set) {
		for _, n := range s.members() {
			r.terminate(n)
		}
	}}
	harms = []harm{kill, freeze, isolate, unplug, mute, deafen, unreach, unhear, partially, terminate}
)

func (r *rig) harm(h harm, s Set, hold time.Duration, also ...string) {
	r.fault(fmt.Sprintf("%s %v for %.1f s", h.name, s, hold.Seconds()), hold, func() { h.do(r, s) }, also...)
}

func (r *rig) burst() {
	r.say("a burst")
	r.heavyRate.Store(5 * r.heavy)
	time.AfterFunc(3*second, func() { r.heavyRate.Store(r.heavy) })
}

func calm(r *rig) {
	for range 3 {
		time.Sleep(10 * second)
		r.burst()
		time.Sleep(5 * second)
	}
}

func mixed(r *rig) { r.mix(110 * second) }

func (r *rig) mix(length time.Duration) {
	for end := r.now() + length; r.now() < end; time.Sleep(r.between(second/5, 2*second)) {
		a, hold := setOf(r.aim()), r.between(second/20, second<<r.random.IntN(3))
		first, then := harms[r.random.IntN(len(harms))], harms[r.random.IntN(len(harms)-1)]
		switch r.random.IntN(12) {
		case 0:
			r.harm(harms[r.random.IntN(3)], allNodes, hold)
		case 1:
			r.fault(fmt.Sprintf("cut the links of %v for moments", a), 0, func() {
				for range 20 {
					isolate.do(r, a)
					time.Sleep(r.between(0, second/20))
					r.heal()
					time.Sleep(r.between(0, second/10))
				}
			})
		case 2:
			b := a | setOf(r.other(a))
			r.fault(fmt.Sprintf("separate %v from the rest for %.1f s", b, hold.Seconds()), hold, func() { r.worsen(func(s *State) { s.separate(b, allNodes&^b) }) })
		case 3, 4, 5, 6:
			b := setOf(r.other(a))
			r.fault(fmt.Sprintf("%s %v, and %s %v for %.1f s", first.name, a, then.name, b, hold.Seconds()), hold, func() {
				first.do(r, a)
				time.Sleep(r.between(0, second/4>>r.random.IntN(5)))
				then.do(r, b)
			})
		case 7:
			r.burst()
			fallthrough
		default:
			r.harm(first, a, hold)
		}
	}
}

// longer is how long a fault lasts if it is to show whether clients are served meanwhile.
const longer = 12 * second

func lasting(r *rig) {
	steps := []func(){
		func() { r.harm(kill, setOf(r.aim()), 20*second, "M4") },
		func() {
			r.fault("cut the metadata store's ports", longer, func() { r.worsen(func(s *State) { s.MetaCut = true }) }, "M9")
		},
		func() {
			a := setOf(r.aim())
			b := setOf(r.other(a))
			r.whole()
			r.fault(fmt.Sprintf("kill %v while %v restarts", a, b), longer, func() { r.kill(a | b); r.revive(b) }, "G15")
		},
		func() {
			r.fault("restart each node in turn, by SIGTERM", 0, func() {
				for n := range nodes {
					r.terminate(n)
					r.heal()
					time.Sleep(second)
					r.whole()
				}
			}, "M6")
		},
	}
	for _, i := range r.random.Perm(len(harms) - 2)[:5] {
		steps = append(steps, func() { r.harm(harms[1+i], setOf(r.aim()), longer, "A11") })
	}
	for _, i := range r.random.Perm(len(steps)) {
		steps[i]()
		time.Sleep(2 * second)
	}
}

// limping has faults of one node that are only partial, or that come and go.
func limping(r *rig) {
	const length = 16 * second
	drop := func(clients bool, match string) func(int) {
		return func(n int) {
			r.dropSome(n, clients, match)
			time.Sleep(length)
			r.dropSome(n, clients, "")
		}
	}
	repeat := func(stop, start func(n int), stopped, started time.Duration) func(int) {
		return func(n int) {
			for end := r.now() + length; r.now() < end; time.Sleep(r.between(started/2, started)) {
				stop(n)
				time.Sleep(r.between(stopped/2, stopped))
				start(n)
			}
		}
	}
	signal := func(s syscall.Signal) func(int) { return func(n int) { _ = r.procs[n].cmd.Process.Signal(s) } }
	crash := func(n int) {
		r.procs[n].expected.Store(true)
		signal(syscall.SIGKILL)(n)
		<-r.procs[n].exited
	}
	steps := []struct {
		what string
		do   func(n int)
	}{
		{"drop a fifth of the packets between %s and the other nodes", drop(false, "numgen random mod 5 == 0")},
		{"drop a third of the packets between %s and the clients", drop(true, "numgen random mod 3 == 0")},
		{"drop the large packets between %s and the other nodes", drop(false, "meta length > 1000")},
		{"drop the large packets between %s and the clients", drop(true, "meta length > 1000")},
		{"cut %s from the other nodes, but for the etcd ports", drop(false, "tcp dport 7402")},
		{"freeze and thaw %s over and over", repeat(signal(syscall.SIGSTOP), signal(syscall.SIGCONT), second/2, second/20)},
		{"kill and start %s over and over", repeat(crash, r.launch, second/10, second)},
		{"cut and mend the links of %s over and over", repeat(func(n int) { r.dropSome(n, false, "meta l4proto tcp") }, func(n int) { r.dropSome(n, false, "") }, second, second/4)},
	}
	for _, i := range r.random.Perm(len(steps)) {
		n := r.aim()
		r.fault(fmt.Sprintf(steps[i].what, name(n)), 0, func() {
			r.worsen(func(s *State) { s.Limping = setOf(n) })
			steps[i].do(n)
		})
		time.Sleep(2 * second)
	}
}

// attrition waits after each loss until the cluster has made up for the node as far as it can, so that the next leaves it its majorities.
func attrition(r *rig) {
	r.whole()
	var lost Set
	lose := func(n int) {
		h := harms[r.random.IntN(4)]
		r.say("  %s %s", h.name, name(n))
		h.do(r, setOf(n))
		lost |= setOf(n)
		time.Sleep(15 * second)
		r.await("M4", name(n)+" has been replaced", patience, func() string {
			var conns bare
			defer conns.close()
			status, err := briefly(func(ctx context.Context) (*api.StatusResponse, error) {
				return api.NewAdminClient(conns.to((allNodes &^ lost).members()[0])).Status(ctx, &api.StatusRequest{})
			})
			if err != nil || status.UnderReplicatedSegments > 0 || status.MetadataLeader == "" {
				return fmt.Sprint(status.GetProblems(), status.GetConsequences(), err)
			}
			var store, protocol Set
			for _, s := range status.Nodes {
				if s.MetadataMember {
					store |= setOf(numberOf(s.Name))
				}
				if s.EtcdMember {
					protocol |= setOf(numberOf(s.Name))
				}
			}
			// Five voters shrink to four and no further. So every node that is left votes, and a lost one only to make up four.
			for _, members := range []Set{store, protocol} {
				if members|lost != allNodes || len(members.members()) != 4 || status.Healthy {
					return fmt.Sprintf("the store has %v, the etcd protocol has %v, and status says %v %v", store, protocol, status.Problems, status.Consequences)
				}
			}
			return ""
		})
		time.Sleep(2 * second)
	}
	r.fault("lose two nodes in turn, and restart the others", 0, func() {
		r.state.Spared = everyLog
		lose(r.aim())
		lose(r.other(lost))
		for _, some := range []Set{setOf(r.other(lost)), allNodes &^ lost} {
			r.say("  restart %v", some)
			r.kill(some)
			r.revive(some)
			time.Sleep(longer + 2*second)
		}
		n := lost.members()[r.random.IntN(2)]
		r.say("  %v return, %s with an empty disk", lost, name(n))
		r.kill(setOf(n))
		r.wipe(n)
	}, "M4", "B17", "G12")
	time.Sleep(r.between(0, 2*second))
	r.harm(kill, allNodes, second)
}

func pairs(r *rig) {
	for range 7 {
		a := setOf(r.aim())
		b := setOf(r.other(a))
		first, then := harms[r.random.IntN(len(harms))], harms[r.random.IntN(len(harms)-1)]
		r.whole()
		time.Sleep(2 * second)
		r.fault(fmt.Sprintf("%s %v, and %s %v", first.name, a, then.name, b), longer, func() {
			r.state.Spared = everyLog
			first.do(r, a)
			time.Sleep(r.between(0, second>>r.random.IntN(6)))
			then.do(r, b)
		})
	}
}

// disks harms one disk at a time, of a cluster that is whole, so that a majority of each segment's disks survive.
func disks(r *rig) {
	for i, end := r.random.IntN(4), r.now()+110*second; r.now() < end && r.whole(); i++ {
		time.Sleep(2 * second)
		how, spoil, n := "an empty", r.wipe, r.aim()
		if i%2 == 1 {
			how, spoil = "an older", r.putBack
		}
		if i%4 < 2 {
			r.fault(fmt.Sprintf("%s returns with %s disk", name(n), how), 3*second, func() {
				if i%2 == 1 {
					r.snapshot(n)
					time.Sleep(r.between(2*second, 5*second))
				}
				r.kill(setOf(n))
				spoil(n)
				r.heal()
			}, "B17", "G12", "M4")
			continue
		}
		// Of a segment's three, one misses the last appends, one forgets them, and the only one that has them is away.
		r.steadily(func() {
			order := r.random.Perm(nodes)
			knows, forgets, misses := order[0], order[1], order[2]
			if i%2 == 1 {
				r.snapshot(forgets)
				time.Sleep(3 * second)
			}
			for log := range r.logs {
				r.swap(r.admin, uint8(log), &api.Layout{Protocol: []string{"quorum", "quorum", "etcd", "quorum"}[log], Nodes: []string{name(knows), name(forgets), name(misses)}}, 5*second)
			}
			time.Sleep(second)
			r.fault(fmt.Sprintf("%s misses appends, %s returns with %s disk, and %s is away", name(misses), name(forgets), how, name(knows)), 6*second, func() {
				isolate.do(r, setOf(misses))
				time.Sleep(r.between(second/10, second))
				r.state.Doubtful = true
				r.kill(setOf(knows, forgets))
				spoil(forgets)
				r.revive(setOf(forgets))
				r.mend(func(s *State) { s.Cut = [nodes]Set{} })
			}, "B17", "G12")
		})
	}
}

// staleDisks puts back one disk, from a moment at which two nodes were down. Those two have heard nothing later, and start first, with it.
func staleDisks(r *rig) {
	for _, protocol := range []string{"quorum", "etcd", "quorum"} {
		if !r.whole() {
			return
		}
		r.steadily(func() {
			order := r.random.Perm(nodes)
			knows, forgets, down := order[0], order[1], setOf(order[2], order[3])
			for log := range r.logs {
				layout := &api.Layout{Protocol: "quorum", Nodes: []string{name(knows), name(forgets), name(order[2])}}
				if log == briefLog {
					layout.Protocol = protocol
				}
				r.swap(r.admin, uint8(log), layout, 5*second)
			}
			time.Sleep(3 * second)
			r.fault(fmt.Sprintf("%s returns with its disk from when %v were down, and the other two start late", name(forgets), down), 8*second, func() {
				r.kill(down)
				r.snapshot(forgets)
				time.Sleep(r.between(3*second, 5*second))
				r.state.Doubtful = true
				r.kill(allNodes &^ down)
				r.putBack(forgets)
				r.revive(down | setOf(forgets))
			}, "B17", "G12")
		})
		time.Sleep(longer)
	}
}

// shutdown leaves out the node that stopped last, which knows most, then the one before it, and then any.
func shutdown(r *rig) {
	for round := range 3 {
		if !r.whole() {
			return
		}
		time.Sleep(2 * second)
		order, gap := r.random.Perm(nodes), r.between(second, 3*second)
		away := order[[]int{nodes - 1, nodes - 2, r.random.IntN(nodes)}[round]]
		r.fault(fmt.Sprintf("stop each node in turn, %.1f s apart, and start all but %s", gap.Seconds(), name(away)), longer+4*second, func() {
			for _, n := range order {
				r.say("  stop %s", name(n))
				r.terminate(n)
				time.Sleep(gap)
			}
			r.revive(allNodes &^ setOf(away))
		}, "G22")
	}
}

func rings(r *rig) {
	for i := range 6 {
		p := r.random.Perm(nodes)
		if i%2 == 0 {
			r.fault(fmt.Sprintf("a ring of %s %s %s %s %s", name(p[0]), name(p[1]), name(p[2]), name(p[3]), name(p[4])), 24*second, func() {
				r.worsen(func(s *State) {
					for i := range p {
						s.separate(setOf(p[i]), setOf(p[(i+2)%nodes]))
					}
				})
			}, "A11")
		} else {
			// Three nodes stay in touch, and hold a majority of every log's open segment. Of the other links about half are cut.
			r.whole()
			r.steadily(func() {
				clique, spared := setOf(p[:3]...), Set(0)
				for log := range r.logs {
					q := r.random.Perm(3)
					chosen := []string{name(p[q[0]]), name(p[q[1]]), name(p[3+r.random.IntN(2)])}
					r.random.Shuffle(3, func(a, b int) { chosen[a], chosen[b] = chosen[b], chosen[a] })
					r.swap(r.admin, uint8(log), &api.Layout{Protocol: "quorum", Nodes: chosen}, 5*second)
				}
				var links []string
				var cut State
				for _, a := range p[3:] {
					for b := range nodes {
						if a != b && !cut.Cut[a].has(b) && r.random.IntN(2) == 0 {
							cut.separate(setOf(a), setOf(b))
							links = append(links, name(a)+"-"+name(b))
						}
					}
				}
				time.Sleep(second / 2)
				for log := range r.logs {
					open := r.open(uint8(log))
					inside := slices.DeleteFunc(slices.Clone(open.Nodes), func(node string) bool { return !clique.has(numberOf(node)) })
					if open.Protocol == "quorum" && len(inside) >= 2 {
						spared |= setOf(log)
					}
				}
				r.fault(fmt.Sprint("cut ", links), 14*second, func() { r.worsen(func(s *State) { s.Cut, s.Spared = cut.Cut, spared }) }, "A11")
			})
		}
		time.Sleep(3 * second)
	}
}

func pendingSwap(r *rig) {
	r.steadily(func() {
		for _, h := range []harm{kill, freeze, unplug, terminate, isolate} {
			r.worsen(func(s *State) { s.EtcdCut = true })
			sequencer := numberOf(r.open(mainLog).Sequencer)
			target := r.other(setOf(sequencer))
			r.say("swap main to etcd at %s, which cannot be done", name(target))
			r.swap(r.admin, mainLog, &api.Layout{Protocol: "etcd", Nodes: []string{name(target)}}, 3*second)
			if r.pendingSwaps() == "" {
				void("the swap did not stay pending")
			}
			// Either the sequencer is lost, or it and then the node that the swap names.
			r.fault(fmt.Sprintf("%s %s, while a swap is pending", h.name, name(sequencer)), 0, func() {
				h.do(r, setOf(sequencer))
				time.Sleep(longer)
				r.revive(allNodes)
				r.mend(func(s *State) { *s = State{EtcdCut: true} })
				time.Sleep(second)
				if r.random.IntN(2) == 0 {
					h.do(r, setOf(target))
					time.Sleep(3 * second)
					r.revive(allNodes)
					r.mend(func(s *State) { *s = State{EtcdCut: true} })
				}
				if h.name != isolate.name { // The last is left for the cluster to finish.
					r.await("A9", "a later swap takes the place of the pending one", 15*second, func() string {
						r.swap(r.admin, mainLog, &api.Layout{Protocol: "quorum"}, 10*second)
						return r.pendingSwaps()
					})
				}
			}, "A9")
		}
		r.await("A9", "the pending swap is finished once it can be", patience, r.pendingSwaps)
	})
}

// watchCrowd says how the crowd fares for some time, and returns its backlog.
func (r *rig) watchCrowd(length time.Duration) int64 {
	const every = 5 * second
	for range length / every {
		tail, dialed := r.logs[mainLog].tail.Load(), dials.Load()
		time.Sleep(every)
		r.say("  %d entries a second; %d appends wait; %d new connections", (r.logs[mainLog].tail.Load()-tail)/uint64(every/second), r.backlog.Load(), dials.Load()-dialed)
	}
	return r.backlog.Load()
}

func blackout(r *rig) {
	r.watchCrowd(5 * second)
	all := []harm{freeze, kill, isolate}
	for _, i := range r.random.Perm(len(all)) {
		r.harm(all[i], allNodes, 5*second, "B14")
		r.watchCrowd(20 * second)
	}
}

// overload first shows a rate that the log carries. The backlog then drains in time if the log carries about half of that.
func overload(r *rig) {
	r.crowdRate.Store(550)
	r.watchCrowd(10 * second)
	r.fault("offer 1,500 entries a second for 15 s and then 150, until the backlog has drained", 0, func() {
		r.worsen(func(s *State) { s.Overload = true })
		r.crowdRate.Store(1500)
		r.watchCrowd(15 * second)
		r.crowdRate.Store(r.crowdOffers)
		r.await("B14", "the backlog has drained", 80*second, func() string {
			if backlog := r.watchCrowd(5 * second); backlog > 2*r.crowdOffers {
				return fmt.Sprintf("%d appends still wait", backlog)
			}
			return ""
		})
	}, "G20")
}

func catchUp(r *rig) {
	awake := make(chan struct{})
	for _, grpc := range []bool{false, true} {
		r.follow(Call{Log: mainLog, Kind: Laggard, Node: anyNode, GRPC: grpc}, func(ctx context.Context) { <-awake })
	}
	r.keepAll.Store(false)
	time.Sleep(26 * second)
	n := r.aim()
	r.whole()
	r.fault(fmt.Sprintf("kill %s for good and retire it, while two readers catch up", name(n)), 0, func() {
		defer r.compete(2)()
		end := r.now() + 45*second
		r.gone = setOf(n)
		r.kill(r.gone)
		close(awake)
		time.Sleep(5 * second)
		r.retired[n].Store(true)
		r.mend(func(s *State) { s.Retired = r.gone })
		asked := false
		r.await("B13", name(n)+" is retired", patience, func() string {
			progress, err := briefly(func(ctx context.Context) (*api.Progress, error) {
				if !asked {
					if err := r.admin.RetireNode(ctx, name(n)); err != nil {
						return nil, err
					}
					asked = true
				}
				return r.admin.Retirement(ctx, name(n))
			})
			if !progress.GetDone() {
				return fmt.Sprint(progress, err)
			}
			return ""
		})
		time.Sleep(end - r.now())
	}, "B13")
}

func expiry(r *rig) {
	// A deploy breaks the connections of the clients that are away, so that they have to send again.
	away := func(what string, cut func(*State)) {
		r.fault(what+", and restart each node in turn", r.window, func() {
			r.worsen(cut)
			time.Sleep(r.window)
			for n := range nodes {
				r.terminate(n)
				r.revive(setOf(n))
				time.Sleep(second)
			}
		})
	}
	for _, i := range r.random.Perm(4) {
		time.Sleep(4 * second)
		switch i {
		case 0:
			away("cut some clients off", func(s *State) { s.FarCut = true })
		case 1:
			away("drop the answers to some clients", func(s *State) { s.FarDeaf = true })
		case 2:
			r.harm(harms[r.random.IntN(3)], allNodes, 2*r.window)
		case 3:
			r.mix(15 * second)
		}
	}
}

// reserve is what a node leaves free on its disk, in MiB.
const reserve = 256

func fullDisks(r *rig) {
	for deadline := r.now() + patience; r.logs[mainLog].tail.Load() < 450_000; time.Sleep(second / 20) {
		if r.now() > deadline {
			void("the log did not grow to 450 MB")
		}
	}
	r.heavyRate.Store(4)
	r.steadily(func() {
		time.Sleep(2 * second)
		free := r.frees()
		n := slices.Index(free, slices.Min(free))
		// 60 MiB each is about five minutes of the load that follows. The first squeeze makes the nodes give up their spare files.
		r.squeeze(reserve + 100)
		time.Sleep(3 * second)
		r.squeeze(reserve + 60)
		time.Sleep(3 * second)
		r.fault(fmt.Sprintf("kill %s, with %v MiB free", name(n), r.frees()), 0, func() {
			r.kill(setOf(n))
			for range 11 {
				time.Sleep(5 * second)
				r.say("  free MiB: %v; the tail of main: %d", r.frees(), r.logs[mainLog].tail.Load())
			}
			r.state.NoRoom = true
			r.note(false)
			r.keepAll.Store(false)
			r.revives("a trim")
			r.squeeze(none)
		}, "M5")
	})
}

func fullEtcd(r *rig) {
	time.Sleep(4 * second)
	r.fault("leave 200 MiB beyond the reserve, until the etcd protocol is full", 0, func() {
		r.worsen(func(s *State) { s.NoRoom = true })
		r.squeeze(reserve + 200)
		for before, deadline := uint64(0), r.now()+patience; r.logs[mainLog].tail.Load() > before; time.Sleep(3 * second) {
			if before = r.logs[mainLog].tail.Load(); r.now() > deadline {
				void("the log did not fill the disks, which have %v MiB free", r.frees())
			}
		}
		r.heavyRate.Store(4)
		r.say("  it is full, with %v MiB free", r.frees())
		time.Sleep(longer)
		n := numberOf(r.known(mainLog).Sequencer)
		r.say("  kill %s", name(n))
		r.kill(setOf(n))
		time.Sleep(longer)
		r.revive(allNodes)
		r.say("  trim, with %v MiB free", r.frees())
		r.keepAll.Store(false)
		r.revives("a trim")
		time.Sleep(5 * second) // What the writers have held meanwhile fills the disks again.
		r.revives("a trim of the backlog")
		r.mend(func(s *State) { s.NoRoom = false })
		time.Sleep(longer)
		r.squeeze(none)
	}, "M5")
}

func (r *rig) revives(what string) {
	r.await("M5", what+" revives the log", 20*second, func() string {
		before := r.logs[mainLog].tail.Load()
		if time.Sleep(second); r.logs[mainLog].tail.Load() == before {
			return fmt.Sprintf("it takes no appends, with %v MiB free", r.frees())
		}
		return ""
	})
}

func noSpace(r *rig) {
	for _, leave := range []int{200, 16, 0} {
		for _, lose := range []bool{false, true} {
			if !lose && leave == 0 {
				continue
			}
			time.Sleep(2 * second)
			r.whole()
			step := func(what string, then func()) {
				r.fault(fmt.Sprintf("leave %d MiB on every disk, %s", leave, what), 0, func() {
					r.worsen(func(s *State) { s.NoRoom = true })
					r.squeeze(leave)
					then()
					time.Sleep(longer)
					r.squeeze(none)
					r.mend(func(s *State) { s.NoRoom = false })
					r.revives("free space")
				}, "M5")
			}
			if !lose {
				step("while swaps are asked for", func() {})
				continue
			}
			r.steadily(func() {
				n := numberOf(r.open(mainLog).Sequencer)
				step("and then kill "+name(n), func() { time.Sleep(2 * second); r.kill(setOf(n)) })
			})
		}
	}
}
