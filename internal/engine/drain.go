package engine

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/flow/background"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// A drain is a record in the metadata store. While it lasts, every node treats the drained one as if it were about to stop: its
// clients, sequencers and open copies leave. The repairers do not make its sealed copies again, however long it is down.

// maxDrain bounds the time for which a slip of the operator's can leave segments a copy short.
const maxDrain = 7 * 24 * time.Hour

// leadsMethod asks whether a node leads any embedded etcd cluster.
var leadsMethod = rpc.Method[rpc.Nothing, bool]{Name: "engine.leads"}

// AddLead adds a check of whether this node leads something other than a log.
func (e *Engine) AddLead(leads func() bool) { e.leads = append(e.leads, leads) }

// serveDrains takes up a drain of this node at once, and ends any node's when its time is up.
func (e *Engine) serveDrains() {
	leadsMethod.Handle(e.Endpoint, func(_ string, _ *rpc.Nothing, reply func(*bool, error)) {
		reply(new(slices.ContainsFunc(e.leads, func(leads func() bool) bool { return leads() })), nil)
	})
	over := func(_ string, d metastore.Drain) bool { return d.Until.Before(e.Peers.Reached()) }
	var expiry *background.Job
	expiry = background.NewJob(e.Loop, e.config.Logger, "ending drains", e.Peers.InTurn, func(t *loop.Task) error {
		left := maps.Clone(e.Store.Drains())
		if maps.DeleteFunc(left, over); len(left) > 0 {
			expiry.TriggerIn(time.Second)
		}
		if len(left) == len(e.Store.Drains()) {
			return nil
		}
		return e.Store.UpdateDrains(t, func(drains metastore.Drains) error { maps.DeleteFunc(drains, over); return nil })
	})
	drained := false
	e.Store.OnNodes(func() {
		if len(e.Store.Drains()) > 0 {
			expiry.Trigger()
		}
		if drained != e.Store.Drained(e.Name) {
			drained = !drained
			e.Peers.Refresh()
		}
	})
}

// DrainNode begins a node's maintenance, or sets its time anew. It refuses if the node's stop would cost a majority.
func (e *Engine) DrainNode(t *loop.Task, name string, d time.Duration, request uint64) error {
	if d < time.Second || d > maxDrain {
		return api.Errorf(api.Error_INVALID, "a drain lasts from a second to 7 days, not %v", d)
	}
	return e.Store.UpdateDrains(t, func(drains metastore.Drains) error {
		switch n, known := e.Store.Node(name); {
		case !known:
			return repair.NoSuchNode(name)
		case drains[name].Request == request:
			return nil
		case n.State != metastore.Serving:
			return api.Errorf(api.Error_INVALID, "%s is %s, and so cannot be drained", name, n.State)
		}
		if why := e.costOfStopping(t, name, drains); why != "" {
			return api.Errorf(api.Error_INVALID, "%s is not drained, because %s", name, why)
		}
		now, agreed := e.Peers.Agreed()
		if !agreed {
			return api.Errorf(api.Error_REFUSED, "%s is not drained, because no majority of the nodes' clocks agrees on when that would end: set them", name)
		}
		drains[name] = metastore.Drain{Until: now.Add(d).UTC(), Request: request}
		return nil
	})
}

// UndrainNode ends a node's maintenance, if it is in any.
func (e *Engine) UndrainNode(t *loop.Task, name string) error {
	return e.Store.UpdateDrains(t, func(drains metastore.Drains) error {
		if _, known := e.Store.Node(name); !known {
			return repair.NoSuchNode(name)
		}
		delete(drains, name)
		return nil
	})
}

// costOfStopping names a majority that would be lost if a node stopped, and every drained node too, or is empty.
func (e *Engine) costOfStopping(t *loop.Task, name string, drains metastore.Drains) string {
	stays := func(node string) bool {
		_, drained := drains[node]
		p := e.Peers.Get(node)
		return node != name && !drained && p.Up && !p.Draining
	}
	var all, voters, etcdVoters, absent []string
	for _, n := range e.Store.Nodes() {
		all = append(all, n.Name)
		if n.Metadata {
			voters = append(voters, n.Name)
		}
		if n.EtcdMember {
			etcdVoters = append(etcdVoters, n.Name)
		}
		if n.Name != name && !stays(n.Name) {
			absent = append(absent, n.Name)
		}
	}
	outvoted := func(group []string) bool {
		return slices.Contains(group, name) && 2*len(slices.DeleteFunc(slices.Clone(group), stays)) >= len(group)
	}
	var what string
	switch {
	case outvoted(all):
		what = "the cluster's nodes"
	case outvoted(voters):
		what = "the metadata store's members"
	case outvoted(etcdVoters):
		what = "the etcd protocol's members"
	default:
		log := e.Repairer.LogThatNeeds(t, name, stays)
		if log == "" {
			return ""
		}
		what = fmt.Sprintf("the copies of a segment of log %q", log)
	}
	remedy := "see 'switchyard status'"
	if len(absent) > 0 {
		remedy = "first bring back or undrain " + strings.Join(absent, " and ")
	}
	return fmt.Sprintf("its stop would leave no majority of %s: %s", what, remedy)
}

// Drainage is done when a drained node leads nothing, and may be stopped.
func (e *Engine) Drainage(t *loop.Task, name string) (p repair.Progress, _ error) {
	if err := e.Store.Sync(t); err != nil {
		return p, err
	}
	n, known := e.Store.Node(name)
	if !known {
		return p, repair.NoSuchNode(name)
	} else if !e.Store.Drained(name) {
		return p, api.Errorf(api.Error_INVALID, "%s is not drained; its time may be up", name)
	}
	// A node may have died since the drain was granted, or have placed a segment before it heard of it.
	if why := e.costOfStopping(t, name, e.Store.Drains()); why != "" {
		p.Stuck = append(p.Stuck, name+" must keep running, because "+why)
	}
	if log := e.Repairer.LogWithHoles(t, name); log != "" {
		p.Stuck = append(p.Stuck, fmt.Sprintf("a segment of log %q has yet to be repaired, and %s may have its only intact copy", log, name))
	}
	if e.needed(t, name) || e.leadsLog(t, name) {
		p.Stuck = append(p.Stuck, "logs are still leaving "+name)
	}
	if !e.Peers.Get(name).Down {
		if leads, err := leadsMethod.Call(t, e.Endpoint, name, &rpc.Nothing{}, stuckAfter); err != nil || *leads {
			p.Stuck = append(p.Stuck, name+" has yet to give up the lead of an embedded etcd")
		}
		if n.Metadata || n.EtcdMember { // A member may be out of order though its node is up.
			p.Stuck = append(p.Stuck, e.checkMargins(t)...)
		}
	}
	p.Done = len(p.Stuck) == 0
	return p, nil
}

func (e *Engine) leadsLog(t *loop.Task, name string) bool {
	for log := range e.Logs.All(t) {
		if log.Chain.Open().Sequencer == name && !log.Chain.Recovering() {
			return true
		}
	}
	return false
}

// describeDrains warns of each, since a drain that is forgotten keeps a machine out of use.
func (e *Engine) describeDrains(s *ClusterStatus) {
	drains := e.Store.Drains()
	for _, n := range e.Store.Nodes() {
		if d, drained := drains[n.Name]; drained {
			s.add(finding.NodeDrained.With(n.Name, d.Until.Format(time.RFC3339)))
		}
	}
}
