package etcdcluster

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// minIdle is the least time for which a cluster stays after its last segment has gone.
// It is far longer than a new one takes to start and to get its first.
const minIdle = 10 * time.Second

// keptTokens bounds [metastore.EtcdCluster.Ended].
const keptTokens = 16

// Generation returns the generation on which new segments are placed. If there is
// none it has one founded, and fails meanwhile with an error that is worth a retry.
func (p *Part) Generation() (uint64, error) {
	if p.store != nil {
		if record := p.store.EtcdCluster(); record.Exists() && record.State == metastore.Serving && !record.Recalled {
			return record.Generation, nil
		}
	}
	p.wanted = true
	p.changed.Broadcast()
	return 0, cmp.Or(p.obstacle, errors.New("the etcd protocol's members are being started"))
}

// govern takes the record through its life: serving, retiring, retired, and serving
// again as the next generation. Every node does so, and any may finish what another began.
//
// Retirement is also the way out for a cluster that has lost its majority for good: once its
// segments have been moved or given up, it goes, and the next use of the protocol founds another.
func (p *Part) govern(t *loop.Task) {
	p.store.AwaitLoaded(t)
	for {
		var err error
		switch record := p.store.EtcdCluster(); {
		case p.knowsBetter(record):
			t.Sleep(retryEvery) // follow is putting the record back.
		case record.State == metastore.Retiring:
			err = p.finishRetirement(t, record)
		case record.Exists() && record.Recalled && p.wanted:
			p.wanted = false
			p.obstacle = p.confirm(t, record)
			err = p.obstacle
		case record.Exists():
			p.wanted, p.obstacle = false, nil
			err = p.retireIfIdle(t, record)
		case len(p.memberNodes()) > 0:
			err = p.clearMemberFlag(t, p.memberNodes()[0].Name)
		case p.wanted:
			p.wanted = false
			p.obstacle = p.found(t, record)
			err = p.obstacle
		default:
			p.changed.Wait(t)
		}
		if err != nil {
			p.config.Members.Logger.Debug("cannot found or retire the etcd protocol's cluster yet", "error", err)
			t.Sleep(retryEvery)
		}
	}
}

// confirm tries to make a recalled record the store's own.
func (p *Part) confirm(t *loop.Task, record metastore.EtcdCluster) error {
	if err := cmp.Or(p.store.Sync(t), p.store.Inventoried()); err != nil {
		return err
	}
	if log := p.userFrom(t, record.Generation+1); log != "" {
		return errInUse(log)
	}
	next := record
	next.Recalled = false
	return p.store.ReplaceEtcdCluster(t, record, next)
}

// errInUse follows a restore, since nothing else forgets a cluster that is in use. Its members would be of no use beside a new one.
func errInUse(log string) error {
	return fmt.Errorf("log %q has segments on an earlier cluster of the etcd protocol: start that cluster's members, "+
		"or see 'switchyard log accept-loss'", log)
}

// found tries to record a new generation.
func (p *Part) found(t *loop.Task, last metastore.EtcdCluster) error {
	if log := p.user(t); log != "" {
		return errInUse(log)
	}
	if err := p.store.Inventoried(); err != nil {
		return err
	}
	chosen := p.chooseInitialMembers()
	if eligible := len(slices.DeleteFunc(slices.Clone(chosen), p.ineligible)); len(chosen) < initialMembers || eligible <= initialMembers/2 {
		return fmt.Errorf("the etcd protocol needs %d nodes for its members, a majority of them fit, and has %d, of which %d are", initialMembers, len(chosen), eligible)
	}
	next := metastore.EtcdCluster{Generation: last.Generation + 1, Token: fmt.Sprintf("%016x", t.NewID())}
	if p.store.Restoration().ID != 0 {
		next.Generation = max(next.Generation, uint64(max(0, t.Now().Unix())))
	}
	if last.Token != "" && !last.Recalled {
		next.Ended = slices.Concat(last.Ended[max(0, len(last.Ended)+1-keptTokens):], []string{last.Token})
	}
	for _, n := range chosen {
		next.InitialMembers = append(next.InitialMembers, metastore.InitialMember{Name: n.Name, Address: n.Address, Disk: n.Disk})
	}
	err := p.store.ReplaceEtcdCluster(t, last, next, chosen...)
	if p.store.EtcdCluster().Token == next.Token {
		p.config.Members.Logger.Info("founded the etcd protocol's cluster", "generation", next.Generation, "initial-members", next.InitialMembers)
	}
	return err
}

// chooseInitialMembers spreads them over the zones. Where it has a choice it keeps them off
// the metadata store's disks, whose fsyncs every failover waits for. It takes an ineligible node
// only for want of another, so that a cluster of three with one node down can still swap.
// That is no worse than an initial member which fails just after it was chosen.
func (p *Part) chooseInitialMembers() (chosen []metastore.Node) {
	serving := slices.DeleteFunc(p.store.StorageNodes(), func(n metastore.Node) bool { return n.State != metastore.Serving })
	cost := func(n metastore.Node) (cost int) {
		if p.ineligible(n) {
			return math.MaxInt
		}
		for _, other := range chosen {
			if n.Zone != "" && other.Zone == n.Zone {
				cost += 2
			}
		}
		if n.Metadata {
			cost++
		}
		return cost
	}
	for len(serving) > 0 && len(chosen) < initialMembers {
		slices.SortStableFunc(serving, func(a, b metastore.Node) int { return cmp.Compare(cost(a), cost(b)) })
		chosen, serving = append(chosen, serving[0]), serving[1:]
	}
	return chosen
}

func (p *Part) ineligible(n metastore.Node) bool {
	peer := p.config.Members.Peers.Get(n.Name)
	return !peer.Up || peer.Disk != n.Disk || peer.Draining || peer.Degraded != ""
}

// retireIfIdle begins the retirement of a cluster that has no user now, nor after a
// wait. It returns early if the record changes.
func (p *Part) retireIfIdle(t *loop.Task, record metastore.EtcdCluster) error {
	idle := p.user(t) == "" && !p.store.Holding() && p.store.Seeking(t) == "" // A restore's chains may still lack segments.
	for end := t.Now().Add(max(minIdle, p.config.Members.ReplaceAfter)); t.Now().Before(end); {
		if now := p.store.EtcdCluster(); now.Token != record.Token || now.State != record.State || now.Recalled != record.Recalled || now.Recalled && p.wanted {
			return nil
		}
		p.changed.WaitFor(t, end.Sub(t.Now()))
	}
	if !idle || p.user(t) != "" {
		return nil
	}
	next := record
	next.State = metastore.Retiring
	return p.store.ReplaceEtcdCluster(t, record, next)
}

// finishRetirement looks for users once more. A swap may have placed a segment just before
// the record said retiring, but none can since, so what a linearizable read shows now is final.
func (p *Part) finishRetirement(t *loop.Task, record metastore.EtcdCluster) error {
	if err := p.store.Sync(t); err != nil {
		return err
	}
	next := record
	if p.user(t) != "" || p.store.Holding() {
		next.State = metastore.Serving
	} else {
		next.State, next.Recalled = metastore.Retired, false
	}
	return p.store.ReplaceEtcdCluster(t, record, next)
}

// user names a log that has entries on the protocol, or is about to, if there is one.
func (p *Part) user(t *loop.Task) string { return p.userFrom(t, 0) }

// userFrom is [Part.user] for the generations from one on.
func (p *Part) userFrom(t *loop.Task, generation uint64) string {
	seen := 0
	on := func(p loglet.Placement) bool {
		return p.Protocol == metastore.EtcdProtocol && metastore.EtcdGeneration(p) >= generation
	}
	for _, c := range p.store.Chains() {
		for s := range c.All() {
			seen++
			t.Breathe(seen)
			if on(s.Placement) && !s.Empty() || s.Moving != nil && on(*s.Moving) {
				return c.Name
			}
		}
	}
	return ""
}

// clearMemberFlag clears the mark of a member of a cluster that no longer exists, so that the node can retire.
func (p *Part) clearMemberFlag(t *loop.Task, name string) error {
	return p.store.UpdateNode(t, name, func(n *metastore.Node) error {
		n.EtcdMember = n.EtcdMember && p.store.EtcdCluster().Exists()
		return nil
	})
}
