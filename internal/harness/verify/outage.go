package verify

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/memo"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

const (
	// manyNodes is the size from which a machine may die during another's restart.
	manyNodes = 5
	// segmentsMoveAfter is well over the time after which an open segment does without a dead replica.
	segmentsMoveAfter = 4 * time.Second
)

// combine checks the sixth promise. A whole cluster loses a machine, which stays away, while one or two
// others crash or are deployed to. Every majority is then intact, so the logs must serve. It draws none
// of the cases that docs/guarantees.md leaves to an operator: on four nodes the restarts wait until
// the machine has been removed, and so does the loss of a second on five. That also waits for a third
// voter, since the members that restarted may have been removed meanwhile, and two voters need both.
// Three nodes remove none. There the processes keep their memos, or else reboot and get the vouch that status asks for.
func (n *nemesis) combine(rng *rand.Rand) (string, func()) {
	if n.inForce > 0 || n.guest != nil || !n.workload.settle(fork(rng)) || !n.workload.awaitRedundancy() {
		return "", nil
	}
	chosen, others := n.split(rng, 1)
	replicas := n.workload.anyTarget(rng).open.Load().GetNodes()
	slices.SortStableFunc(others, func(a, b *localcluster.Process) int { // The replicas matter most.
		return slices.Index(replicas, b.Name) - slices.Index(replicas, a.Name)
	})
	chosen = shuffled(rng, append(chosen, others[:1+rng.IntN(2)]...))
	lost, restarting, few := chosen[0], chosen[1:], len(others)+1 < manyNodes

	noSpare := len(others) == 2
	reboots := noSpare && (oneIn(rng, 2) || os.Getenv("SWITCHYARD_RUN_DIR") == memo.NoRunDir)

	var undos, starts []func()
	undo := func() {
		for _, undo := range slices.Concat(starts, undos) {
			undo()
		}
	}
	what := fmt.Sprintf("%s lost, and %s restarted", lost.Name, names(restarting))
	if !few {
		chosen = shuffled(rng, chosen)
	}
	for _, p := range chosen {
		switch {
		case p == lost:
			if undos = append(undos, n.lose(rng, p)); few && !noSpare && !n.awaitRemoval(p) {
				return what, undo
			}
		case oneIn(rng, 2):
			starts = append(starts, n.end([]*localcluster.Process{p}, (*localcluster.Process).Stop))
		default:
			starts = append(starts, n.kill([]*localcluster.Process{p}))
		}
		time.Sleep(oneOf(rng, []time.Duration{0, 0, between(rng, time.Millisecond, 2*time.Second)}))
	}
	if noSpare {
		for _, p := range restarting {
			p.KeepsMemo = !reboots
		}
	}
	for _, start := range starts {
		start()
	}
	if reboots {
		what += " after a reboot"
		if !n.awaitVouch(restarting) {
			return what, undo
		}
	}
	if !n.workload.requireService("with "+what) || few || oneIn(rng, 2) || !n.awaitRemoval(lost) || !n.awaitThirdVoter() {
		return what, undo
	}
	second := oneOf(rng, slices.DeleteFunc(n.cluster.Nodes(), func(p *localcluster.Process) bool { return p == lost }))
	undos, what = append(undos, n.lose(rng, second)), what+", and then "+second.Name+" lost"
	n.workload.requireService("with " + what)
	return what, undo
}

// awaitVouch plays the operator until each of some nodes that have rebooted has had the word, or is
// ready without. The sixth promise holds from then on, so what follows a vouch counts as outage.
func (n *nemesis) awaitVouch(rebooted []*localcluster.Process) bool {
	waiting := slices.Clone(rebooted)
	return n.workload.mustFinish(checker.ServiceResumes, "no status asked for the vouch that a node needs", func(ctx context.Context) error {
		for len(waiting) > 0 && ctx.Err() == nil {
			vouched := n.vouchAsTold(ctx, "")
			waiting = slices.DeleteFunc(waiting, func(p *localcluster.Process) bool {
				moment, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
				defer cancel()
				return slices.Contains(vouched, p.Name) || p.WaitReady(moment) == nil
			})
		}
		return ctx.Err()
	})
}

func (n *nemesis) lose(rng *rand.Rand, p *localcluster.Process) (undo func()) {
	switch rng.IntN(3) {
	case 0:
		return freeze(p)
	case 1:
		rest := slices.DeleteFunc(n.cluster.Nodes(), func(other *localcluster.Process) bool { return other == p })
		_, heal := n.cut(rng, []*localcluster.Process{p}, rest, true)
		return heal
	}
	return n.kill([]*localcluster.Process{p})
}

// requireService needs the open segments, and then a swap of each log, and so the metadata store.
func (w *workload) requireService(when string) bool {
	return w.probe(checker.NoOutage, when) && w.mustFinish(checker.NoOutage, "no swap "+when, func(ctx context.Context) error {
		for _, t := range w.targets() {
			if _, err := w.gateways[0].client.Log(t.name).Swap(ctx, nil); err != nil {
				return fmt.Errorf("swapping %s: %w", t.name, err)
			}
		}
		return nil
	})
}

// awaitRemoval waits until, by the word of every other node, a machine has no membership.
func (n *nemesis) awaitRemoval(lost *localcluster.Process) bool {
	defer time.Sleep(segmentsMoveAfter)
	return n.workload.mustFinish(checker.NoOutage, "the cluster did not do without "+lost.Name, func(ctx context.Context) error {
		return retry(ctx, func() error {
			all := n.workload.status(5 * time.Second)
			for _, p := range n.cluster.Nodes() {
				isMember := func(node *api.NodeStatus) bool {
					return node.Name == lost.Name && (node.MetadataMember || node.EtcdMember)
				}
				if p != lost && (len(all[p.Name].GetNodes()) == 0 || slices.ContainsFunc(all[p.Name].GetNodes(), isMember)) {
					return fmt.Errorf("%s reports %q", p.Name, all[p.Name].GetProblems())
				}
			}
			return nil
		})
	})
}

// awaitThirdVoter waits until no member says that the metadata store or the etcd protocol has only two voters.
func (n *nemesis) awaitThirdVoter() bool {
	return n.workload.mustFinish(checker.NoOutage, "the restarted nodes did not vote again", func(ctx context.Context) error {
		return retry(ctx, func() error {
			for name, status := range n.workload.status(5 * time.Second) {
				for _, finding := range slices.Concat(status.GetProblems(), status.GetConsequences()) {
					if strings.Contains(finding, "members, 2 vote") {
						return fmt.Errorf("%s reports that %s", name, finding)
					}
				}
			}
			return nil
		})
	})
}

// awaitRedundancy is what `status --wait` waits for.
func (w *workload) awaitRedundancy() bool {
	return w.awaitWhole() && w.mustFinish(checker.ServiceResumes, "the healed cluster could not lose a machine", func(ctx context.Context) error {
		return retry(ctx, func() error {
			p, err := w.gateways[0].client.Redundancy(ctx)
			if err == nil && !p.Done {
				err = fmt.Errorf("%d segments are left, and %q", p.SegmentsLeft, p.Stuck)
			}
			return err
		})
	})
}
