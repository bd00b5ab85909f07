package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
	"github.com/switchyard-log/switchyard/loop"
)

// A restored disk may come after the logs have gone on without it, and must then have stopped when the
// others did: neither it nor they may have heard more of the other than that holds. If one side has,
// either the disk is an older copy or its cluster ran on after the others were copied, and it stays out.

var errNobodyAnswers = errors.New("no node of the cluster has answered")

// A lastTimes remembers when something last happened to each of some nodes. It is safe for concurrent use.
type lastTimes struct {
	mu sync.Mutex
	at map[string]time.Time
}

// maxLastTimes bounds the names in a [lastTimes]. One that is forgotten only has to ask again.
const maxLastTimes = 1024

func (l *lastTimes) note(name string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.at == nil || len(l.at) == maxLastTimes {
		l.at = map[string]time.Time{}
	}
	l.at[name] = time.Now()
}

func (l *lastTimes) ages() map[string]time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	ages := map[string]time.Duration{}
	for name, at := range l.at {
		ages[name] = time.Since(at)
	}
	return ages
}

// hasGoneOn reports whether a log has resumed in this node's cluster. The manifest learns of that a moment after the metadata store.
func (r *incarnation) hasGoneOn(ctx context.Context) bool {
	if wentOn := r.dataDir.wentOn(); wentOn || !r.isReady() {
		return wentOn
	}
	resumed, err := loop.Run(ctx, r.loop, func(*loop.Task) (bool, error) {
		return slices.ContainsFunc(r.engine.Store.Chains(), func(c *chain.Chain) bool { return c.Recovery == nil }), nil
	})
	return resumed || err != nil
}

// lateProblems names the nodes whose restored directories lack this restore's ID.
func (r *incarnation) lateProblems() []finding.Finding {
	return r.keptOut(&r.uninvited, func(name string) finding.Finding { return finding.NodeLate.With(name, r.dataDir.get().restoreID()) })
}

// keptOut has a finding for each node that has just been turned away, and is not retired.
func (r *incarnation) keptOut(turnedAway *lastTimes, about func(name string) finding.Finding) (found []finding.Finding) {
	asked := turnedAway.ages()
	for _, name := range slices.Sorted(maps.Keys(asked)) {
		if n, _ := r.engine.Store.Node(name); n.State != metastore.Retired && asked[name] < complainEvery && r.engine.Peers.Get(name).Down {
			found = append(found, about(name))
		}
	}
	return found
}

// checkLateArrival compares a restored directory's counts with those of each node in whose cluster a log has gone on. Before that,
// the witnesses and the rebuild deal with older copies. It returns errNobodyAnswers if it could compare nothing.
func (r *incarnation) checkLateArrival(cluster string, addresses []string) error {
	self := r.dataDir.get()
	if self.Cluster != "" || self.Left.ID == "" {
		return nil
	}
	own := r.dataDir.recorded()
	var (
		asking   errgroup.Group
		answered atomic.Bool
	)
	for _, address := range addresses {
		asking.Go(func() error {
			other, err := r.fetchNodeInfo(r.ctx, address)
			if err != nil || other.Cluster != cluster {
				return nil
			}
			if answered.Store(true); len(other.Own) == 0 {
				return nil
			}
			var why string
			switch {
			case own.LacksWork(self.Disk, other.Heard[self.Node]):
				why = other.Node + " has heard from another copy of it"
			case vouch.Record{Own: other.Own}.LacksWork(other.Own[0].Disk, own.Counters()[other.Node]):
				why = "it has heard from another copy of the disk of " + other.Node
			default:
				return nil
			}
			return fmt.Errorf("history %s has gone on without the data directory %s, and %s. If you want that history, move this directory away "+
				"and start on an empty one. If it is a rehearsal, stop every node, move the rehearsal's directories away, and restore again", cluster, r.config.Dir, why)
		})
	}
	if err := asking.Wait(); err != nil || answered.Load() {
		return err
	}
	return errNobodyAnswers
}

// awaitFirstComers is [incarnation.checkLateArrival] for a store that is an operator's own. If any node
// has joined the restore there, this node waits until one answers.
func (r *incarnation) awaitFirstComers(cluster string) error {
	for complained := time.Now(); ; {
		joined, err := loop.Run(r.ctx, r.loop, r.readFirstComers)
		if err != nil || len(joined) == 0 {
			return err
		}
		switch err := r.checkLateArrival(cluster, joined); {
		case !errors.Is(err, errNobodyAnswers):
			return err
		case time.Since(complained) > complainEvery:
			complained = time.Now()
			r.config.Logger.Warn(fmt.Sprintf("etcd holds history %s, which began without this data directory, and none of its nodes answers. "+
				"Start one of them. If they are gone, stop every node, delete etcd's keys under %s, and restore again", cluster, storePrefix))
		}
		if !sleep.For(r.ctx, 10*meetPause) {
			return context.Cause(r.ctx)
		}
	}
}

// readFirstComers returns the addresses of the nodes that have joined the restore in the store.
// With TLS those answer only a node that has been admitted, so this node also admits itself.
func (r *incarnation) readFirstComers(t *loop.Task) (addresses []string, _ error) {
	nodes, err := metastore.ReadNodes(t, r.kv.KV)
	for _, n := range nodes {
		if n.Swept != 0 && n.State != metastore.Retired {
			addresses = append(addresses, n.Address)
		}
	}
	if len(addresses) == 0 || r.identity == nil {
		return addresses, err
	}
	return addresses, metastore.Admit(t, r.kv.KV, []string{r.config.Name})
}
