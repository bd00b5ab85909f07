package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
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

// A rehearsal's machines that start as they are look like a restore for which a live disk is late, since both have the same parent.
// If that disk joined, it would delete what the rehearsal has trimmed, and would be of the rehearsal's history from then on.
//
// A disk that was only away stopped when the others did, so neither it nor they have heard more of the other than that holds.
// If one side has, then either it is an older copy or the parent kept running, and it stays out.
//
// If neither has, no byte anywhere tells a rehearsal from the real restore. So the disk waits until the operator of that cluster admits it.
// An admission from before its start does not count: a rehearsal that follows the runbook admits every name.
//
// Only the disks with which the operator has begun a restore need no admission: those that were restored before its founding, and started with its founders.

// startedTogether is how long after the founding a node may start, and still count as started with the founders.
const startedTogether = 5 * time.Second

// admissionSlack is how long before a node's start an admission still counts, since a script's next command may overtake that start.
const admissionSlack = 2 * time.Second

// waitingHeader is in the requests of a node that lacks nothing but its admission.
const waitingHeader = "Switchyard-Awaits-Admission"

var (
	errNobodyAnswers = errors.New("no node of the cluster has answered")
	errNotAdmitted   = errors.New("the cluster has begun, and has not admitted this node since it started")
)

// A lateness is an incarnation's part in late arrivals, its own or others'.
type lateness struct {
	began, askedForAdmission time.Time
	awaitsAdmission          atomic.Bool
	// lateAskers have told this node that they wait to be admitted, and admissions are the 'node admit' commands that it has served.
	lateAskers, admissions lastTimes
}

// A lastTimes remembers when something last happened to each of some nodes. It is safe for concurrent use.
type lastTimes struct {
	mu sync.Mutex
	at map[string]time.Time
}

// maxLastTimes bounds the names in a [lastTimes]. One that is forgotten only has to ask, or be admitted, again.
const maxLastTimes = 1024

func (l *lastTimes) note(names ...string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, name := range names {
		if l.at == nil || len(l.at) == maxLastTimes {
			l.at = map[string]time.Time{}
		}
		l.at[name] = time.Now()
	}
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

// lateProblems names the nodes whose restored directories are waiting to be admitted.
func (r *incarnation) lateProblems() []finding.Finding {
	return r.keptOut(&r.lateAskers, func(name string) finding.Finding { return finding.NodeLate.With(name) })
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

func (r *incarnation) askForAdmission(cluster string, resumed bool) {
	if time.Since(r.askedForAdmission) < complainEvery {
		return
	}
	r.askedForAdmission = time.Now()
	r.awaitsAdmission.Store(true)
	done := "begun"
	if resumed {
		done = "resumed its logs"
	}
	r.config.Logger.Warn(fmt.Sprintf("history %s has %s without this node. If that is your restore, run 'switchyard node admit %s' there now. "+
		"If it is a rehearsal, stop every node, move the rehearsal's directories away, and restore again", cluster, done, r.config.Name))
}

// beganWith reports whether this directory was restored before another node joined its cluster, and this node was started by then or just after.
func (r *incarnation) beganWith(other nodeInfo) bool {
	staged, err := os.Stat(r.dataDir.path(backupFile))
	restoredBefore := err == nil && other.Joined < time.Since(staged.ModTime())
	ownStore := len(r.config.Metadata) > 0 // There the first node waits for no other, so a script may restore the next a moment later.
	return (restoredBefore || ownStore) && other.Joined > 0 && other.Joined < time.Since(r.began)+startedTogether
}

// checkLateArrival keeps a restored directory out of a cluster that has begun without it, until it has been admitted. If a log has gone on,
// their counts must agree too. Before that, the witnesses and the rebuild deal with older copies. It returns errNobodyAnswers if it could compare nothing.
func (r *incarnation) checkLateArrival(cluster string, addresses []string) error {
	self := r.dataDir.get()
	if self.Cluster != "" || self.Left.ID == "" {
		return nil
	}
	own := r.dataDir.recorded()
	var (
		asking                                      errgroup.Group
		answered, late, together, resumed, admitted atomic.Bool
	)
	for _, address := range addresses {
		asking.Go(func() error {
			other, err := r.fetchNodeInfo(r.ctx, address)
			if err != nil || other.Cluster != cluster {
				return nil
			}
			age, named := other.Admissions[self.Node]
			if founder := other.Tickets[self.Node] == self.Ticket; founder || named && age < time.Since(r.began)+admissionSlack {
				admitted.Store(true)
			}
			if !r.beganWith(other) {
				late.Store(true)
			} else if other.Tickets[other.Node] == other.Ticket { // A founder's word outweighs a node that has restarted.
				together.Store(true)
			}
			if answered.Store(true); len(other.Own) == 0 {
				return nil
			}
			resumed.Store(true)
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
	switch err := asking.Wait(); {
	case err != nil:
		return err
	case !answered.Load():
		return errNobodyAnswers
	case (late.Load() && !together.Load() || resumed.Load()) && !admitted.Load():
		r.askForAdmission(cluster, resumed.Load())
		return errNotAdmitted
	}
	return nil
}

// awaitFirstComers is [incarnation.checkLateArrival] for a store that is an operator's own. Such a store outlasts its cluster, so it may hold
// the keys of a rehearsal whose machines are gone. If any node has joined the restore in those keys, this node waits until one answers.
func (r *incarnation) awaitFirstComers(cluster string) error {
	for complained := time.Now(); ; {
		joined, err := loop.Run(r.ctx, r.loop, r.readFirstComers)
		if err != nil || len(joined) == 0 {
			return err
		}
		switch err := r.checkLateArrival(cluster, joined); {
		case errors.Is(err, errNotAdmitted):
		case !errors.Is(err, errNobodyAnswers):
			return err
		case time.Since(complained) > complainEvery:
			complained = time.Now()
			r.config.Logger.Warn(fmt.Sprintf("etcd holds history %s, which began without this data directory, and none of its nodes answers. "+
				"If that is your restore, start one of them. If it is a rehearsal, or they are gone, stop every node, delete etcd's keys under %s, and restore again", cluster, storePrefix))
		}
		if !sleep.For(r.ctx, 10*meetPause) {
			return context.Cause(r.ctx)
		}
	}
}

// readFirstComers returns the addresses of the nodes that have joined a restore of this directory's backup.
// With TLS those answer only a node that has been admitted, so this node also admits itself.
func (r *incarnation) readFirstComers(t *loop.Task) (addresses []string, _ error) {
	backup, _, err := metastore.ReadOrigin(t, r.kv.KV)
	if err != nil || backup != r.dataDir.get().Backup { // [incarnation.fillStore] refuses a store that is in any other use.
		return nil, err
	}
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
