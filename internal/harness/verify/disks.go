package verify

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// The promises allow for the loss of one disk at a time. So these faults only ever
// open a round, on a cluster that is whole, and the round ends once it is whole again.

// rollBackBy draws how far a disk goes back. Half of the time that is so little that the others may have heard no later count from it.
func rollBackBy(rng *rand.Rand) time.Duration {
	return between(rng, time.Millisecond, oneOf(rng, []time.Duration{250 * time.Millisecond, 3 * time.Second}))
}

func (n *nemesis) wipe(rng *rand.Rand) (string, func()) {
	return n.corrupt(rng, n.prepareWipe)
}

func (n *nemesis) prepareWipe(p *localcluster.Process) (change func() error, _ error) {
	n.wiped = true
	return p.Wipe, nil
}

func (n *nemesis) rollBack(rng *rand.Rand) (string, func()) {
	return n.corrupt(rng, func(p *localcluster.Process) (func() error, error) {
		parts := oneOf(rng, [][]string{nil, nil, nil, {"segments"}, {"metadata"}, {"counter.0", "counter.1"}, {"segments", "counter.0", "counter.1"}})
		defer time.Sleep(rollBackBy(rng))
		if _, err := os.Stat(filepath.Join(p.Dir, "metadata")); err != nil && slices.Contains(parts, "metadata") {
			parts = nil // It has no member.
		}
		n.copiesDamaged = slices.Equal(parts, []string{"segments"})
		return p.Snapshot(parts...)
	})
}

// rollBackUnheard copies a node's directory while the most that may be are down, and lets the rest go on. Then all are killed.
// The node returns on that copy with those that were down, and the only ones that know better come late.
//
// Three nodes would shrink to two voters meanwhile, and the loss of either one's disk then takes a restore.
func (n *nemesis) rollBackUnheard(rng *rand.Rand) (string, func()) {
	if n.inForce > 0 || n.guest != nil || len(n.cluster.Nodes()) <= initialMembers || !n.workload.awaitRedundancy() {
		return "", nil
	}
	chosen, rest := n.split(rng, 1)
	victim, away := chosen[0], min(len(rest)/2, manyNodes/2)
	down, late := rest[:away], rest[away:]

	startDown := n.kill(down)
	putBack, err := victim.Snapshot()
	if err != nil {
		n.sayf("cannot change the directory of %s: %v", victim.Name, err)
		return names(down) + " killed", startDown
	}
	time.Sleep(rollBackBy(rng))
	startVictim, startLate := n.kill(chosen), n.kill(late)
	if err := putBack(); err != nil {
		n.sayf("changed only part of the directory of %s: %v", victim.Name, err)
	}
	n.diskLost = true
	startVictim()
	startDown()
	time.Sleep(etcdStart)
	return fmt.Sprintf("%s, to when %s was down, with %s late", victim.Name, names(down), names(late)), startLate
}

// vouchAsTold does what an operator would who knows that every disk is intact: it gives their word for each node that a status names
// in a finding with some reason. The empty reason stands for any. It returns the nodes that got the word.
func (n *nemesis) vouchAsTold(ctx context.Context, reason string) (vouched []string) {
	named := map[string]bool{}
	for _, status := range n.workload.status(statusTime) {
		for _, finding := range slices.Concat(status.GetProblems(), status.GetConsequences()) {
			if !strings.Contains(finding, reason) {
				continue
			}
			for _, advice := range vouchAdvice.FindAllStringSubmatch(finding, -1) {
				named[advice[1]] = true
			}
		}
	}
	for name := range named {
		if n.workload.gateways[0].client.VouchNode(ctx, name) == nil {
			n.sayf("  vouched for %s, as the status advised", name)
			vouched = append(vouched, name)
		}
	}
	return vouched
}

func (n *nemesis) keepVouchingAsTold(rng *rand.Rand, reason string) (stop func()) {
	return repeat(rng, 1, func(ctx context.Context, _ *rand.Rand) {
		n.vouchAsTold(ctx, reason)
		sleep.For(ctx, time.Second)
	})
}

var vouchAdvice = regexp.MustCompile(`switchyard node vouch ([\w-]+)`)

// corrupt kills a node and changes its directory, in a way that is prepared while it runs.
func (n *nemesis) corrupt(rng *rand.Rand, prepare func(*localcluster.Process) (change func() error, err error)) (string, func()) {
	if n.inForce > 0 || !n.workload.awaitWhole() {
		return "", nil
	}
	p, role := n.victim(rng)
	change, err := prepare(p)
	if err != nil {
		n.sayf("cannot change the directory of %s: %v", p.Name, err)
		return "", nil
	}
	restart := n.kill([]*localcluster.Process{p})
	if err := change(); err != nil {
		n.sayf("changed only part of the directory of %s: %v", p.Name, err)
	}
	n.diskLost = true
	return p.Name + role, restart
}

// mend reports whether a healed cluster has made up for a lost disk, if it lost one.
func (n *nemesis) mend() bool {
	diskLost := n.diskLost
	n.diskLost = false
	return !diskLost || n.workload.awaitWhole()
}

// awaitWhole waits until every node finds every segment and the metadata store at full strength.
// The table of the log churn may be full only if it still takes new writers.
func (w *workload) awaitWhole() bool {
	churned := w.churned.Load()
	return w.mustFinish(checker.ServiceResumes, "the healed cluster did not become whole", func(ctx context.Context) error {
		if err := w.cluster.WaitReady(ctx); err != nil {
			return err
		}
		return retry(ctx, func() error {
			all := w.status(statusTime)
			for _, g := range w.gateways {
				status := all[g.name]
				if healthy := status.GetHealthy() || w.healthyButForChurn(status) && w.churned.Load() > churned; !healthy || status.UnderReplicatedSegments > 0 {
					return fmt.Errorf("%s reports %q", g.name, status.GetProblems())
				}
			}
			return nil
		})
	})
}
