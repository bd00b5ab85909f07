package repair

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// NoSuchNode is the error for a node that the cluster has never had.
func NoSuchNode(name string) error {
	return api.Errorf(api.Error_NO_SUCH_NODE, "there is no node %.200q", name)
}

// Retire has everything moved off a node, live or dead. The mark in the store is
// all that it takes: every repairer acts on it, and any of them finishes.
func (k *Repairer) Retire(t *loop.Task, name string) error {
	return k.logs.Store.UpdateNode(t, name, func(n *metastore.Node) error {
		if n.Name == "" {
			return NoSuchNode(name)
		}
		if n.State == metastore.Serving {
			n.State = metastore.Retiring
		}
		return nil
	})
}

// CancelRetirement puts a node back into service. What has moved stays where it is.
func (k *Repairer) CancelRetirement(t *loop.Task, name string) error {
	return k.logs.Store.UpdateNode(t, name, func(n *metastore.Node) error {
		switch {
		case n.Name == "":
			return NoSuchNode(name)
		case n.State == metastore.Retired:
			return api.Errorf(api.Error_INVALID, "%s has retired already; add the machine again under a new name", name)
		}
		n.State = metastore.Serving
		return nil
	})
}

var errNeeded = errors.New("the node is still needed")

func (k *Repairer) finishRetirements(t *loop.Task) error {
	for _, n := range k.logs.Store.Nodes() {
		if !k.mayRetire(t, n.Name) {
			continue
		}
		if waits, err := k.awaitsRescue(t, n.Name); err != nil {
			return err
		} else if waits {
			k.retirement.TriggerIn(binPoll)
			continue
		}
		if n.Name == k.Name && k.logs.Store.Restoration().ID != 0 && !k.view.nodes[k.Name].failed { // The sweep waits for every old node.
			if _, err := k.setAsideKept(t, k.disk.Copies()); err != nil {
				return err
			}
		}
		if unchecked, err := k.uncheckedCopies(t, n.Name); err != nil {
			return err
		} else if len(unchecked) > 0 && !k.spareWithout(t, n.Name, unchecked) {
			k.retirement.TriggerIn(binPoll)
			continue
		}
		err := k.logs.Store.UpdateNode(t, n.Name, func(n *metastore.Node) error {
			if n.State == metastore.Retired {
				return nil
			}
			if !k.mayRetire(t, n.Name) {
				return errNeeded
			}
			n.State = metastore.Retired
			return nil
		})
		if err != nil {
			return err
		}
		k.logger.Info("a node has retired", "name", n.Name)
		// Its dead copies go with it. Should this fail, only their records are left.
		garbage, _ := k.logs.Store.Garbage(t, metastore.NodeBin(n.Name))
		_ = k.logs.Store.Collected(t, garbage)
	}
	return nil
}

// binPoll is how often the others look into the bin of a node that has nothing else left. Only that node hears of changes to it.
const binPoll = 500 * time.Millisecond

func (k *Repairer) unheard(name string) bool {
	return k.peers.Get(name).Down && len(k.peers.HeardBy(name)) == 0
}

// spareWithout reports whether a node is down, and its unchecked copies are not needed. That takes reads, so only one node finds out.
func (k *Repairer) spareWithout(t *loop.Task, name string, unchecked []metastore.Garbage) bool {
	return k.unheard(name) && len(k.view.up) > 0 && slices.Min(k.view.up) == k.Name && k.checkForAbsent(t, unchecked) == nil
}

// uncheckedCopies lists the garbage that a node has yet to check and delete. A copy that was replaced while the node was away may be
// the only one that is intact (see earlier.go), so the machine is not yet safe to remove. A disk that has failed has none to offer.
func (k *Repairer) uncheckedCopies(t *loop.Task, name string) ([]metastore.Garbage, error) {
	if k.view.nodes[name].failed {
		return nil, nil
	}
	unsorted, err := k.logs.Store.Garbage(t, metastore.Unsorted) // Garbage passes through the bins in this order.
	if err != nil {
		return nil, err
	}
	own, err := k.logs.Store.Garbage(t, metastore.NodeBin(name))
	return append(own, slices.DeleteFunc(unsorted, func(g metastore.Garbage) bool { return !slices.Contains(g.Placement.Nodes(), name) })...), err
}

func (k *Repairer) mayRetire(t *loop.Task, name string) bool {
	if n, _ := k.logs.Store.Node(name); n.State != metastore.Retiring || n.Metadata || n.EtcdMember || k.logs.Store.Holding() {
		return false
	}
	about, last := topic{Node: name}, k.obstacles[name]
	needs := func(c *chain.Chain, s *chain.Segment) bool { return about.covers(c, s) || isLastResort(name, c, s) }
	if c := k.logs.Store.Chain(last.Log); c != nil && c.Segment(last.Segment) != nil && needs(c, c.Segment(last.Segment)) {
		return false
	}
	for _, c := range k.logs.Store.Chains() {
		if c.Open().Placement.HeldBy(name) || c.Successor != nil && slices.Contains(c.Successor.Nodes(), name) {
			return false
		}
	}
	// Newer segments move first, so the oldest spares the most looks at the rest.
	for c, s := range k.segments(t, needs) {
		k.obstacles[name] = address{c.Name, s.Number}
		return false
	}
	// Even a node that is down may have what a log lacks, and could not bring that back once retired.
	return k.logs.Store.Seeking(t) == ""
}

// Retirement says how far a node's retirement has got.
func (k *Repairer) Retirement(t *loop.Task, name string) (Progress, error) {
	if err := k.logs.Store.Sync(t); err != nil {
		return Progress{}, err
	}
	n, ok := k.logs.Store.Node(name)
	if !ok {
		return Progress{}, NoSuchNode(name)
	}
	if n.State == metastore.Serving {
		return Progress{}, api.Errorf(api.Error_INVALID, "%s is not retiring; its retirement may have been cancelled", name)
	}
	var (
		p     Progress
		short int
	)
	about, outOfReach := topic{Node: name}, false
	stranded := func(group []loglet.Member) bool {
		return slices.ContainsFunc(group, func(m loglet.Member) bool { return m.Node == name }) && !k.improvable(group)
	}
	for c, cohort := range k.Cohorts(t) {
		if s := cohort.Sample; about.covers(c, s) || k.heldBy(name)(c, s) {
			p.Segments, p.Bytes, outOfReach = p.Segments+cohort.Count, p.Bytes+cohort.Bytes, outOfReach || k.outOfReach(s.Placement)
			if anyGroup(s.Placement, stranded) {
				short += cohort.Count
			}
		} else if n.State == metastore.Retiring && s.End != nil && isLastResort(name, c, s) {
			p.Segments, p.Bytes = p.Segments+cohort.Count, p.Bytes+cohort.Bytes
			if k.unheard(name) && len(p.Stuck) < maxProblems {
				p.Stuck = append(p.Stuck, fmt.Sprintf("%s is down, and may have the only copy of some entries in segment %d of log %q: if that lasts, start it, or accept the loss", name, s.Number, c.Name))
			}
		}
	}
	if outOfReach { // Only the chain itself says which positions are.
		for c, s := range k.segments(t, about.covers) {
			if !anyGroup(s.Placement, stranded) && k.outOfReach(s.Placement) && len(p.Stuck) < maxProblems {
				p.Stuck = append(p.Stuck, k.describeMissing(c, s, s).String())
			}
		}
	}
	if short > 0 {
		p.Stuck = append(p.Stuck, fmt.Sprintf("too few nodes: %d segments have nowhere to go, as only %d nodes take copies; add a node", short, len(k.view.targets)))
	}
	if p.Segments == 0 && n.State == metastore.Retiring {
		unchecked, _ := k.uncheckedCopies(t, name) // The line only explains a wait.
		if slices.ContainsFunc(unchecked, func(g metastore.Garbage) bool { return t.Since(g.Condemned()).Abs() > staleAfter }) && !k.anyReadsBack(t) {
			p.Stuck = append(p.Stuck, name+" keeps an earlier copy until that segment has been read elsewhere, in case its own is the only one intact: "+
				"wait for that, or mend what 'switchyard status' names, or accept its loss")
		}
		// The reads for unchecked copies may take hours, and are no reason to call a retirement stuck.
		if waits, _ := k.awaitsRescue(t, name); waits && len(unchecked) == 0 {
			p.Stuck = append(p.Stuck, name+" first sets aside any fourth copies that it has of entries that were given up: if that lasts, make room on its disk, or stop it")
		}
	}
	if n.Metadata && p.Segments == 0 {
		p.Stuck = append(p.Stuck, name+" is still a member of the metadata store, until another node has taken its place")
	}
	if n.EtcdMember {
		p.Stuck = append(p.Stuck, name+" is still a member of the etcd protocol, until another node has taken its place and its entries")
	}
	if k.logs.Store.Holding() {
		p.Stuck = append(p.Stuck, "no node retires while a restored log is recovering, since the node may have copies that the log needs: see 'switchyard status'")
	} else if log := k.logs.Store.Seeking(t); log != "" && n.State == metastore.Retiring {
		p.Stuck = append(p.Stuck, fmt.Sprintf("%s may have entries that log %q has lacked since its restore: bring those back or accept their loss, as 'switchyard status' says", name, log))
	}
	p.Stuck = append(p.Stuck, k.gather(t, topic{Node: name})...)
	p.Done = n.State == metastore.Retired && p.Segments == 0
	return p, nil
}
