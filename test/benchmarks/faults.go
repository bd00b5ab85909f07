package main

import (
	"errors"
	"slices"
	"syscall"
	"time"
)

// A fault is what harms a node, for how long, and what heals it.
type fault struct {
	do, undo func(*rig, *node) error
	hold     time.Duration
}

var (
	killed = fault{send(syscall.SIGKILL), func(r *rig, n *node) error { return r.restart(n) }, 2 * time.Second}
	frozen = fault{send(syscall.SIGSTOP), send(syscall.SIGCONT), 2 * time.Second}

	cutOff      = cutFrom(2*time.Second, nodeNetworks, clientNetwork)
	unreachable = cutFrom(2*time.Second, clientNetwork)
	isolated    = cutFrom(5*time.Second, nodeNetworks)

	// killedWithStore kills a node just after the whole metadata store has gone.
	killedWithStore = fault{
		func(r *rig, n *node) error { r.store.stop(); return killed.do(r, n) },
		func(r *rig, n *node) error { return errors.Join(r.store.start(), killed.undo(r, n)) },
		2 * time.Second,
	}
)

func send(s syscall.Signal) func(*rig, *node) error {
	return func(_ *rig, n *node) error { return n.signal(s) }
}

// cutFrom drops every packet between a node and some networks.
func cutFrom(hold time.Duration, networks ...string) fault {
	rules := func(verb string) func(*rig, *node) error {
		return func(r *rig, n *node) error { return r.links.rules(verb, n.Name, networks) }
	}
	return fault{rules("add"), rules("del"), hold}
}

// down kills a node for good.
func down(name string) phase {
	return phase{"", func(r *rig) error {
		defer r.node(name).awaitExit()
		return killed.do(r, r.node(name))
	}}
}

// A role names the node of the ith fault, after moving the log if no node has that role.
type role func(r *rig, i int) (string, error)

var (
	sequencer       = placed(true, leading(false))
	leader          = placed(true, leading(true))
	follower        = placed(false, leading(false))
	leadingFollower = placed(false, leading(true))
	// Clients take some time to go back to a node, so one that has never failed is sure to have its share of them.
	freshSequencer = placed(true, fresh)
	freshFollower  = placed(false, fresh)
	// This one takes the nodes in turn, so that the victim always has clients.
	restedSequencer = placed(true, rested)
)

// placed is the role of the sequencer, or of a follower, that is one of some candidates.
func placed(sequences bool, candidates func(*rig) ([]string, error)) role {
	return func(r *rig, _ int) (string, error) {
		names, err := candidates(r)
		open, err2 := r.openSegment()
		if err := errors.Join(err, err2); err != nil {
			return "", err
		}
		if len(names) == 0 {
			return "", errors.New("no node can have that role")
		}
		for _, name := range names {
			if slices.Contains(open.Nodes, name) && (name == open.Sequencer) == sequences {
				return name, nil
			}
		}
		other := r.names(func(n *node) bool { return n.Name != names[0] })[0]
		if sequences {
			return names[0], r.swap(names[0], other)
		}
		return names[0], r.swap(other, names[0])
	}
}

// leading gives the metadata store's leader, or all the other nodes.
func leading(leads bool) func(*rig) ([]string, error) {
	return func(r *rig) ([]string, error) {
		leader, err := r.metadataLeader(r.ctx)
		return r.names(func(n *node) bool { return (n.Name == leader) == leads }), err
	}
}

func fresh(r *rig) ([]string, error) {
	return r.names(func(n *node) bool { return n.failed.IsZero() }), nil
}

// rested gives the node that has gone longest without a fault.
func rested(r *rig) ([]string, error) {
	return []string{slices.MinFunc(r.nodes, func(a, b *node) int { return a.failed.Compare(b.failed) }).Name}, nil
}

// gateway takes the nodes in turn, but for the sequencer's.
func gateway(r *rig, i int) (string, error) {
	open, err := r.openSegment()
	others := r.names(func(n *node) bool { return n.Name != open.Sequencer })
	return others[i%len(others)], err
}

func named(name string) role { return func(*rig, int) (string, error) { return name, nil } }

func (c *cluster) names(keep func(*node) bool) (names []string) {
	for _, n := range c.nodes {
		if keep(n) {
			names = append(names, n.Name)
		}
	}
	return names
}
