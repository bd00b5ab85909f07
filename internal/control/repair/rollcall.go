package repair

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// That this node does not hear another is no proof that its copies are lost: the cut may be on this side. So no loss is
// accepted while a node that this one does not hear answers through the metadata store, which every loss must reach anyway.
// A node that reaches neither cannot be told from a dead one. If it returns, it sets aside what was given up: see givenup.go and rescue.go.

const (
	// rollCallLasts is how long the nodes have to answer. It allows for one that must first turn to another member of the store.
	rollCallLasts = 3 * time.Second
	rollCallPoll  = 100 * time.Millisecond
)

// A rollCall is the last that this node has made. It serves all later losses, until a node that has answered it goes missing.
type rollCall struct {
	revision metastore.Revision
	made     time.Time
}

// CallRoll waits for the answers that a loss would need. It is for before the chain is read, which could be out of date by then.
func (k *Repairer) CallRoll(t *loop.Task) {
	_ = k.unheardAreGone(t) // That matters only if something is lost.
}

// accountedFor fails unless each node that may have a copy of a segment has been up since the reads began, or does not run.
func (k *Repairer) accountedFor(t *loop.Task, s *chain.Segment, began time.Time) error {
	if err := k.unheardAreGone(t); err != nil {
		return err
	}
	for _, name := range mayHold(s) {
		node, known := k.logs.Store.Node(name)
		if known && node.State != metastore.Retired && k.peers.Get(name).Since.After(began) {
			return api.Errorf(api.Error_REFUSED, "%s may be restarting, and may have the only copy of some entries: ask again", name)
		}
	}
	return nil
}

// mayHold names the nodes that may have a copy of what a segment's loss gives up.
func mayHold(s *chain.Segment) []string {
	nodes := slices.Concat(s.Remains().Placement.Nodes(), s.Remains().Placement.HolderNodes())
	for _, u := range s.Unproven {
		nodes = slices.Concat(nodes, u.Placement.Nodes(), u.Placement.HolderNodes())
	}
	return nodes
}

// StillAbsent returns a check that fails once a node that may have a segment, and is not up now, has come back.
// A loss may wait long for the store, or for a copy with fillers, and its proof must hold until then.
func (k *Repairer) StillAbsent(c *chain.Chain, s *chain.Segment) func() error {
	up := func(name string) bool { return k.peers.Get(name).Up }
	nodes := mayHold(s)
	if c.Seeks(s) && !c.Recovering() { // Any late node may have it.
		for _, n := range k.logs.Store.Nodes() {
			nodes = append(nodes, n.Name)
		}
	}
	absent := slices.DeleteFunc(nodes, up)
	return func() error {
		if i := slices.IndexFunc(absent, up); i >= 0 {
			return api.Errorf(api.Error_UNKNOWN, "%s has come back meanwhile, and may have a copy of segment %d: ask again", absent[i], s.Number)
		}
		return nil
	}
}

// unheardAreGone fails if a node that this one does not hear answers a roll call.
func (k *Repairer) unheardAreGone(t *loop.Task) error {
	store := k.logs.Store
	unheard := func(name string) bool {
		node, known := store.Node(name)
		return known && node.State != metastore.Retired && name != k.Name && !k.peers.Get(name).Up
	}
	if store.ClusterVersion() < version.V5 || !slices.ContainsFunc(store.Nodes(), func(n metastore.Node) bool { return unheard(n.Name) }) {
		return nil
	}
	for call, fresh := k.rollCall, false; ; {
		if call.revision != 0 {
			over := t.Since(call.made) >= rollCallLasts
			answered, err := store.Answered(t, call.revision)
			switch i := slices.IndexFunc(answered, unheard); {
			case err != nil:
				return err
			case i < 0 && over:
				return nil
			case i < 0:
				t.Sleep(rollCallPoll)
				continue
			case fresh:
				return api.Errorf(api.Error_REFUSED, "%s may be cut off, so ask another node: %s is running, since it answers through the metadata store (mend the network, or stop it)", k.Name, answered[i])
			}
		}
		revision, err := store.CallRoll(t)
		if err != nil {
			return err
		}
		call, fresh = rollCall{revision, t.Now()}, true
		k.rollCall = call
	}
}
