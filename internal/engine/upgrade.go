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
	if e.config.RequireVersion == nil {
		return &rpc.Nothing{}, nil
	}
	return &rpc.Nothing{}, e.config.RequireVersion(t, *v)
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
	if e.config.Required == nil || e.config.Required() <= e.Store.ClusterVersion() {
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

// leaveVersion1 comes before an accepted loss. A build of version 1 deletes the copies that were given up, and as
// the next sequencer it lets a deposed leader in. Unlike a confirmation this cannot wait for the nodes that are down,
// since the loss is usually theirs. If one returns with such a build, it cannot load the metadata, and so keeps its copies.
func (e *Engine) leaveVersion1(t *loop.Task) error {
	if e.Store.ClusterVersion() >= version.V2 {
		return nil
	}
	var up, older []string
	for _, n := range e.Store.Nodes() {
		if p := e.Peers.Get(n.Name); p.Up && p.Supports < version.V2 {
			older = append(older, n.Name)
		} else if p.Up {
			up = append(up, n.Name)
		}
	}
	if len(older) > 0 {
		return api.Errorf(api.Error_INVALID, "nothing was given up, since an older build would delete copies that return, and could let a deposed leader in: "+
			"first upgrade %s, without waiting for a healthy cluster", strings.Join(older, ", "))
	}
	if err := e.requireAt(t, up, version.V2); err != nil {
		return err
	}
	return e.Store.RaiseClusterVersion(t, version.V2)
}

// CheckFenceReset fails at cluster version 1, whose digests have no generation. After a reset,
// a sequencer could take a raise of the fence for a retry from the last generation, and only acknowledge it.
func (e *Engine) CheckFenceReset(t *loop.Task) error {
	if e.Store.ClusterVersion() >= version.V2 {
		return nil
	} else if err := e.Store.Sync(t); err != nil || e.Store.ClusterVersion() >= version.V2 {
		return err
	}
	return api.Errorf(api.Error_INVALID, "a reset of the fence needs cluster version %d, or a later raise could pass for a retry: upgrade every node, and run 'switchyard upgrade confirm'", version.V2)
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
	for _, name := range e.unsupportedPeers() {
		s.add(finding.BuildTooOld.With(name))
	}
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

// unsupportedPeers names the nodes that run 0.1.0. That build says the same as 110b5a70 when it connects, so only its reports give it away.
func (e *Engine) unsupportedPeers() (names []string) {
	for _, p := range e.Peers.All() {
		if p.Up && p.Incarnation != 0 && !p.StrongDigests {
			names = append(names, p.Name)
		}
	}
	return names
}

// checkPeerBuilds keeps this build from joining a cluster in which 0.1.0 is still running.
func (e *Engine) checkPeerBuilds() error {
	if names := e.unsupportedPeers(); len(names) > 0 {
		return fmt.Errorf("this build cannot serve beside 0.1.0, which is running on %s: stop every node of 0.1.0 before you start any with this build",
			strings.Join(names, ", "))
	}
	return nil
}
