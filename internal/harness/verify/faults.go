package verify

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/partition"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// A faultKind is one way to hurt a cluster. To add one, list it in faultKinds.
type faultKind struct {
	name string
	// weight is how often it is drawn, against the others.
	weight int
	// survivable is set if a healthy cluster must go on working while it lasts.
	survivable bool
	// inject does the harm and says what it did. It may find other faults in force.
	// It says nothing if it had nothing to hit, and has no undo if it is over at once.
	inject func(n *nemesis, rng *rand.Rand) (what string, undo func())
}

var killAll = faultKind{name: "kill-all", weight: 1, inject: func(n *nemesis, _ *rand.Rand) (string, func()) {
	return "everything", n.kill(n.cluster.Processes())
}}

var faultKinds = []faultKind{
	{name: "kill", weight: 4, survivable: true, inject: func(n *nemesis, rng *rand.Rand) (string, func()) {
		p, role := n.victim(rng)
		return p.Name + role, n.kill([]*localcluster.Process{p})
	}},
	{name: "kill-several", weight: 2, inject: func(n *nemesis, rng *rand.Rand) (string, func()) {
		victims, _ := n.split(rng, 2+rng.IntN(2))
		return names(victims), n.kill(victims)
	}},
	killAll,
	{name: "restart", weight: 2, survivable: true, inject: func(n *nemesis, rng *rand.Rand) (string, func()) {
		p, role := n.victim(rng)
		n.kill([]*localcluster.Process{p})()
		return p.Name + role, nil
	}},
	{name: "terminate", weight: 1, survivable: true, inject: func(n *nemesis, rng *rand.Rand) (string, func()) {
		p, role := n.victim(rng)
		return p.Name + role, n.end([]*localcluster.Process{p}, (*localcluster.Process).Stop)
	}},
	{name: "freeze", weight: 4, survivable: true, inject: func(n *nemesis, rng *rand.Rand) (string, func()) {
		p, role := n.victim(rng)
		return p.Name + role, freeze(p)
	}},
	{name: "isolate", weight: 4, survivable: true, inject: func(n *nemesis, rng *rand.Rand) (string, func()) {
		one, rest := n.split(rng, 1)
		return n.cut(rng, one, rest, true)
	}},
	{name: "partition", weight: 2, inject: func(n *nemesis, rng *rand.Rand) (string, func()) {
		some, rest := n.split(rng, 2)
		return n.cut(rng, some, rest, true)
	}},
	{name: "one-way", weight: 3, survivable: true, inject: func(n *nemesis, rng *rand.Rand) (string, func()) {
		from, to := n.split(rng, 1)
		if oneIn(rng, 2) {
			from, to = to, from
		}
		return n.cut(rng, from, to, false)
	}},
	{name: "cut-some", weight: 2, inject: func(n *nemesis, rng *rand.Rand) (string, func()) {
		one, rest := n.split(rng, 1)
		return n.cut(rng, one, rest[:1+rng.IntN(len(rest)-1)], oneIn(rng, 2))
	}},
	{name: "held-cuts", weight: 3, inject: (*nemesis).holdCuts},
	{name: "cut-metadata", weight: 3, inject: func(n *nemesis, rng *rand.Rand) (string, func()) {
		// Nodes go on with a stale chain, and their changes to it win unheard.
		from, to := n.split(rng, 1)
		if oneIn(rng, 3) {
			from, to = n.cluster.Nodes(), n.cluster.Nodes()
		} else if !oneIn(rng, 3) {
			from, to = to, from
		}
		heal := n.network.Cut(slices.DeleteFunc(partition.Links(from, to), func(l partition.Link) bool { return !l.Metadata }))
		return names(from) + " to " + names(to), func() { heal(oneIn(rng, 3)) }
	}},
	{name: "cut-clients", weight: 2, inject: (*nemesis).cutClients},
	{name: "strand", weight: 2, inject: (*nemesis).strand},
	{name: "flicker", weight: 2, inject: func(n *nemesis, rng *rand.Rand) (string, func()) {
		// Loopback is too quick for most races. This delays, reorders and loses messages.
		return "random links, for milliseconds each", repeat(rng, 3, func(ctx context.Context, rng *rand.Rand) {
			nodes := shuffled(rng, n.cluster.Nodes())
			heal := n.network.Cut(partition.Links(nodes[:1], nodes[1:2+rng.IntN(len(nodes)-1)]))
			sleep.For(ctx, between(rng, time.Millisecond, 100*time.Millisecond))
			heal(oneIn(rng, 8))
		})
	}},
	{name: "etcd-member", weight: 1, survivable: true, inject: func(n *nemesis, rng *rand.Rand) (string, func()) {
		members := n.etcdMembers()
		if len(members) == 0 {
			return "", nil
		}
		p := oneOf(rng, members)
		if oneIn(rng, 2) {
			return p.Name + " frozen", freeze(p)
		}
		return p.Name + " killed", n.kill([]*localcluster.Process{p})
	}},
	{name: "etcd-wipe", weight: 1, inject: (*nemesis).wipeEtcdMember},
	{name: "etcd-roll-back", weight: 1, inject: (*nemesis).rollBackEtcdMember},
	{name: "wrong-clock", weight: 2, survivable: true, inject: (*nemesis).wrongClock},
	{name: "single-reads", weight: 2, inject: (*nemesis).singleReads},
	{name: "stalled-reads", weight: 2, inject: (*nemesis).stalledReads},
	{name: "greedy-neighbour", weight: 1, inject: (*nemesis).greedyNeighbour},
	{name: "migrate", weight: 2, inject: (*nemesis).migrate},
	{name: "archive", weight: 2, inject: (*nemesis).archive},
	{name: "damage-archive", weight: 1, inject: (*nemesis).damageArchive},
	{name: "retire", weight: 2, inject: (*nemesis).retire},
	{name: "wipe", weight: 2, survivable: true, inject: (*nemesis).wipe},
	{name: "roll-back", weight: 2, survivable: true, inject: (*nemesis).rollBack},
	{name: "roll-back-unheard", weight: 2, inject: (*nemesis).rollBackUnheard},
	{name: "zone-loss", weight: 3, survivable: true, inject: (*nemesis).loseZone},
	{name: "disk-hang", weight: 2, survivable: true, inject: onDisk((*localcluster.Disk).Hang)},
	{name: "disk-dead", weight: 2, survivable: true, inject: (*nemesis).killDisk},
	{name: "disk-slow", weight: 2, survivable: true, inject: onDisk(limp)},
	{name: "cursor-storm", weight: 3, survivable: true, inject: (*nemesis).cursorStorm},
	{name: "combination", weight: 3, inject: (*nemesis).combine},
	{name: "lose-metadata", weight: 2, inject: (*nemesis).loseMetadata},
	{name: "accept-loss", weight: 2, inject: (*nemesis).acceptLoss},
	{name: "swap-volumes", weight: 1, inject: (*nemesis).swapVolumes},
	{name: "copy-member", weight: 1, inject: (*nemesis).copyMember},
	{name: "rehearsal", weight: 1, inject: (*nemesis).rehearse},
	{name: "swap-storm", weight: 12, inject: func(n *nemesis, rng *rand.Rand) (string, func()) {
		swappers := 1 + rng.IntN(3)
		return fmt.Sprint(swappers, " at a time"), repeat(rng, swappers, func(ctx context.Context, rng *rand.Rand) {
			n.workload.swapAtRandom(ctx, rng)
			sleep.For(ctx, between(rng, time.Millisecond, 50*time.Millisecond))
		})
	}},
}

// FaultKinds returns the name of every kind of fault.
func FaultKinds() []string {
	var all []string
	for _, kind := range faultKinds {
		all = append(all, kind.name)
	}
	return all
}

// freeze ignores errors, which mean that another fault has killed the process.
func freeze(p *localcluster.Process) (wake func()) {
	_ = p.Signal(syscall.SIGSTOP)
	return func() { _ = p.Signal(syscall.SIGCONT) }
}

func (n *nemesis) cut(rng *rand.Rand, from, to []*localcluster.Process, bothWays bool) (string, func()) {
	cut, arrow := partition.Links(from, to), " to "
	if bothWays {
		cut, arrow = slices.Concat(cut, partition.Links(to, from)), " to and from "
	}
	heal, reset := n.network.Cut(cut), oneIn(rng, 3)
	return names(from) + arrow + names(to), func() { heal(reset) }
}

// repeat runs step over and over in some goroutines, until it is stopped.
func repeat(rng *rand.Rand, goroutines int, step func(context.Context, *rand.Rand)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	for range goroutines {
		rng := fork(rng)
		group.Go(func() {
			for ctx.Err() == nil {
				step(ctx, rng)
			}
		})
	}
	return func() {
		cancel()
		group.Wait()
	}
}

func names(processes []*localcluster.Process) string {
	var all []string
	for _, p := range processes {
		all = append(all, p.Name)
	}
	slices.Sort(all)
	return strings.Join(all, ",")
}
