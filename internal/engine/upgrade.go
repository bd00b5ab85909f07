package engine

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// The cluster version rises in two steps. First every node shuts out older builds, on its disk and as peers.
// Only then does the metadata store record the new version. A check alone would not do, since a node could
// be started with the older build between the check and the write. See journal/cluster-version.md.

// requireMethod asks a node to shut out every build that does not support a version. It answers once that is on its disk.
var requireMethod = rpc.Method[version.Version, rpc.Nothing]{Name: "engine.requireVersion"}

const requireTimeout = 5 * time.Second

func (e *Engine) serveRequire(t *loop.Task, _ string, v *version.Version) (*rpc.Nothing, error) {
	if *v > version.Newest {
		return nil, fmt.Errorf("its build supports only cluster version %d", version.Newest)
	}
	return &rpc.Nothing{}, e.guard.RequireVersion(t, *v)
}

// CheckUpgrade fails unless every node is up and supports the newest cluster version. It goes by what the nodes
// report, and not by their records: an older build leaves its record as it is if it has the same name for itself.
func (e *Engine) CheckUpgrade() error {
	if obstacles := e.upgradeObstacles(); obstacles != "" {
		return api.Errorf(api.Error_INVALID, "the cluster version cannot rise to %d yet: %s%s", version.Newest, obstacles, e.cutShort())
	}
	return nil
}

// cutShort ends a message about a version that has not risen, which an operator would otherwise take to mean that nodes can go back.
func (e *Engine) cutShort() string {
	if e.guard.RequiredVersion() <= e.Store.ClusterVersion() {
		return ""
	}
	return "; a confirmation was cut short, so some nodes refuse older builds already: run the new build on every node"
}

func (e *Engine) upgradeObstacles() string {
	var older, down, obstacles []string
	for _, n := range e.Store.Nodes() {
		if p := e.Peers.Get(n.Name); !p.Up {
			down = append(down, n.Name)
		} else if p.Supports < version.Newest {
			older = append(older, n.Name)
		}
	}
	if len(older) > 0 {
		obstacles = append(obstacles, "upgrade the nodes that run an older build ("+strings.Join(older, ", ")+")")
	}
	if len(down) > 0 {
		obstacles = append(obstacles, "start or retire the nodes that are down ("+strings.Join(down, ", ")+")")
	}
	return strings.Join(obstacles, ", and ")
}

// ConfirmUpgrade raises the cluster version to the newest. If it fails part of the way, some nodes may already
// refuse older builds while the version has not risen. It can then be repeated.
func (e *Engine) ConfirmUpgrade(t *loop.Task) error {
	var prepared []string
	for { // A further round is for the nodes that have joined meanwhile.
		if err := e.Store.Sync(t); err != nil || e.Store.ClusterVersion() >= version.Newest {
			return err
		}
		var names []string
		for _, n := range e.Store.Nodes() {
			if !slices.Contains(prepared, n.Name) {
				names = append(names, n.Name)
			}
		}
		if len(names) == 0 {
			return e.Store.RaiseClusterVersion(t, version.Newest)
		}
		if err := e.CheckUpgrade(); err != nil {
			return err
		}
		// Requiring the present version changes nothing. It finds a node that has stopped or gone back since its last report,
		// while the others still can.
		for _, v := range []version.Version{e.Store.ClusterVersion(), version.Newest} {
			if err := e.requireAt(t, names, v); err != nil {
				return err
			}
		}
		prepared = append(prepared, names...)
	}
}

func (e *Engine) requireAt(t *loop.Task, names []string, v version.Version) error {
	return loop.Each(t, names, func(t *loop.Task, _ int, name string) error {
		if _, err := requireMethod.Call(t, e.Endpoint, name, &v, requireTimeout); err != nil {
			return api.Errorf(api.Error_REFUSED, "the cluster version has not risen, because node %s could not be prepared (%v): "+
				"run the new build on every node, since some may refuse the older one already, and repeat the command", name, err)
		}
		return nil
	})
}

// describeUpgrade gives only a warning for an unfinished upgrade, since each step of one waits for a healthy cluster.
func (e *Engine) describeUpgrade(s *ClusterStatus) {
	current := e.Store.ClusterVersion()
	if !e.Store.Loaded() || current >= version.Newest {
		return
	}
	if e.cutShort() != "" {
		s.add(finding.UpgradeCutShort.With(current))
	} else if obstacles := e.upgradeObstacles(); obstacles != "" {
		s.add(finding.UpgradeBlocked.With(current, version.Newest, obstacles))
	} else {
		s.add(finding.UpgradeUnconfirmed.With(current, version.Newest))
	}
}
