package verify

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// These faults leave every majority intact, so the logs must serve while they last, and `status` must own up to them.

// zones are dealt to the nodes in turn.
var zones = []string{"a", "b", "c"}

// loseZone kills or cuts off all of one zone. It only ever opens a round, on a cluster that has said that it is whole.
func (n *nemesis) loseZone(rng *rand.Rand) (string, func()) {
	if n.inForce > 0 || !n.workload.awaitWhole() {
		return "", nil
	}
	victim, _ := n.victim(rng)
	var zone, rest []*localcluster.Process
	for _, p := range n.cluster.Nodes() {
		if p.Zone == victim.Zone {
			zone = append(zone, p)
		} else {
			rest = append(rest, p)
		}
	}
	if oneIn(rng, 2) {
		return n.cut(rng, zone, rest, true)
	}
	return names(zone) + " killed", n.kill(zone)
}

// onDisk returns a fault of the disk of one node that is serving. It needs the disk rig.
func onDisk(harm func(*localcluster.Disk) error) func(*nemesis, *rand.Rand) (string, func()) {
	return func(n *nemesis, rng *rand.Rand) (string, func()) {
		p, role := n.victim(rng)
		ctx, cancel := context.WithTimeout(context.Background(), n.patience())
		defer cancel()
		if p.Disk == nil || n.killed[p] || p.WaitReady(ctx) != nil {
			return "", nil
		}
		// A command that seems to have failed may have taken effect, so it is undone all the same.
		if err := harm(p.Disk); err != nil {
			n.violate(checker.ServiceResumes, "the disk rig of %s has failed: %v", p.Name, err)
		}
		n.badDisk = p
		return p.Name + role, func() {
			n.badDisk = nil
			_ = p.Disk.Heal() // If the rig has ended, the node's own complaints show that.
		}
	}
}

func (n *nemesis) killDisk(rng *rand.Rand) (string, func()) {
	what, heal := onDisk((*localcluster.Disk).Die)(n, rng)
	if heal == nil {
		return "", nil
	}
	p := n.badDisk
	n.diskDied[p] = true
	return what, func() {
		// A process takes a while to die, and the next round must not begin without it.
		heal()
		ctx, cancel := context.WithTimeout(context.Background(), atOnce)
		defer cancel()
		if _ = p.WaitReady(ctx); !n.killed[p] && n.stoppedForItsDisk(p) {
			n.start(p)
		}
	}
}

// stoppedForItsDisk reports whether a node has ended in the one way that the guarantees allow:
// deliberately, for a read that its disk failed, in a run during which that disk was dead.
func (n *nemesis) stoppedForItsDisk(p *localcluster.Process) bool {
	if !n.diskDied[p] || p.Running() || p.Wait().ExitCode() != embedded.ExitDiskFault {
		return false
	}
	n.sayf("  %s stopped for its dead disk", p.Name)
	return true
}

// limp is far beyond what a busy machine's real disk takes.
func limp(d *localcluster.Disk) error { return d.Slow(800 * time.Millisecond) }

// awaitConfession requires each node to stop saying that the cluster is healthy, while a fault lasts.
// A dead node whose work has all moved to others is only a warning, and that will do.
func (w *workload) awaitConfession(fault string) bool {
	return w.mustFinish(checker.TrueStatus, "status stayed healthy during "+fault, func(ctx context.Context) error {
		return retry(ctx, func() error {
			all := w.status(statusTime)
			for name, status := range all {
				if !w.healthyButForChurn(status) {
					continue
				}
				if err := w.checkWarning(ctx, name, status); err != nil {
					return fmt.Errorf("%s says so: %w", name, err)
				}
			}
			if len(all) == 0 {
				return errors.New("no node answers")
			}
			return nil
		})
	})
}

// checkWarning requires a node's status to warn of a node that is down, and the chains to show that nothing depends on that one.
func (w *workload) checkWarning(ctx context.Context, from string, status *api.StatusResponse) error {
	i := slices.IndexFunc(status.Nodes, func(n *api.NodeStatus) bool {
		return slices.ContainsFunc(status.Warnings, func(line string) bool { return strings.HasPrefix(line, "node "+n.Name+" has been down") })
	})
	if i < 0 {
		return errors.New("it warns of no node")
	}
	down := status.Nodes[i]
	if down.MetadataMember || down.EtcdMember {
		return fmt.Errorf("%s is down, and still a member", down.Name)
	}
	asked := w.gateways[slices.IndexFunc(w.gateways, func(g *gateway) bool { return g.name == from })]
	for _, t := range w.targets() {
		chain, err := asked.GetChain(ctx, &api.GetChainRequest{Log: t.name})
		if err != nil {
			return err
		}
		for _, s := range chain.Segments {
			if slices.Contains(s.Nodes, down.Name) && (s.End == nil || s.Bytes > 0) {
				return fmt.Errorf("%s is down, and segment %d of %s depends on it", down.Name, s.Number, t.name)
			}
		}
	}
	return nil
}

// statusTime is how long a status may take while some nodes do not answer.
const statusTime = 3 * time.Second

// challenge is run beside a probe, until that has been served. If the probe waits through two
// rounds of statuses and a pause between them, those must not all be healthy.
func (w *workload) challenge(waiting context.Context, when string) {
	for healthy := 0; sleep.For(waiting, statusTime); {
		all := w.status(statusTime)
		if healthy++; len(all) == 0 {
			healthy = 0
		}
		for _, status := range all {
			if !w.healthyButForChurn(status) {
				healthy = 0
			}
		}
		if healthy == 2 && waiting.Err() == nil {
			w.violate(checker.TrueStatus, "status is healthy, but a probe gets no service %s", when)
			return
		}
	}
}

// awaitRelief requires a node with a bad disk to lose its logs, and its copies and its metadata membership where there is a node to spare.
func (w *workload) awaitRelief(bad string) bool {
	return w.mustFinish(checker.NoOutage, "the bad disk of "+bad+" was not relieved", func(ctx context.Context) error {
		asked := w.gateways[slices.IndexFunc(w.gateways, func(g *gateway) bool { return g.name != bad })]
		return retry(ctx, func() error {
			status, err := asked.Status(ctx, &api.StatusRequest{})
			if err != nil {
				return err
			}
			if w.Nodes > 3 && slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool { return n.Name == bad && n.MetadataMember }) {
				return errors.New("it is still a member of the metadata store")
			}
			for _, t := range w.targets() {
				chain, err := asked.GetChain(ctx, &api.GetChainRequest{Log: t.name})
				if err != nil {
					return err
				}
				for _, s := range chain.Segments {
					holds := s.Protocol == "quorum" && len(s.Nodes) < w.Nodes && slices.Contains(s.Nodes, bad) && (s.End == nil || s.Bytes > 0)
					if holds || s.End == nil && s.Sequencer == bad {
						return fmt.Errorf("segment %d of %s still depends on it", s.Number, t.name)
					}
				}
			}
			return nil
		})
	})
}
