package verify

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// The promises allow for the loss of one disk at a time. So these faults only ever
// open a round, on a cluster that is whole, and the round ends once it is whole again.

// rollBackBy is well over the last moments of a disk, whose loss no witness may notice.
const rollBackBy = 1500 * time.Millisecond

func (n *nemesis) wipe(rng *rand.Rand) (string, func()) {
	return n.corrupt(rng, func(p *localcluster.Process) (func() error, error) { return p.Wipe, nil })
}

func (n *nemesis) rollBack(rng *rand.Rand) (string, func()) {
	return n.corrupt(rng, func(p *localcluster.Process) (func() error, error) {
		defer time.Sleep(between(rng, rollBackBy, 2*rollBackBy))
		parts := oneOf(rng, [][]string{nil, nil, nil, {"segments"}, {"metadata"}, {"counter.0", "counter.1"}})
		if _, err := os.Stat(filepath.Join(p.Dir, "metadata")); err != nil && slices.Contains(parts, "metadata") {
			parts = nil // It has no member.
		}
		return p.Snapshot(parts...)
	})
}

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
func (w *workload) awaitWhole() bool {
	return w.mustFinish(checker.ServiceResumes, "the healed cluster did not become whole", func(ctx context.Context) error {
		if err := w.cluster.WaitReady(ctx); err != nil {
			return err
		}
		return retry(ctx, func() error {
			all := w.status(statusTime)
			for _, g := range w.gateways {
				if status := all[g.name]; !status.GetHealthy() || status.UnderReplicatedSegments > 0 {
					return fmt.Errorf("%s reports %q", g.name, status.GetProblems())
				}
			}
			return nil
		})
	})
}
