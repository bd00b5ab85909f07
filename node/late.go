package node

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
	"github.com/switchyard-log/switchyard/loop"
)

// A rehearsal's machines that start as they are look like a restore for which a live disk is late, since both have the same parent.
// If that disk joined, it would delete what the rehearsal has trimmed, and would be of the rehearsal's history from then on.
//
// A disk that was only away stopped when the others did, so neither it nor they have heard more of the other than that holds.
// If one side has, then either it is an older copy or the parent kept running, and only the operator knows which.

var errNobodyAnswers = errors.New("no node of the cluster has answered")

// checkLateArrival keeps a restored directory out of a cluster whose logs have gone on, unless their counts agree.
// Before any log has gone on, the witnesses and the rebuild deal with older copies. It returns errNobodyAnswers if it could compare nothing.
func (r *incarnation) checkLateArrival(cluster string, addresses []string) error {
	self := r.dataDir.get()
	own, err := vouch.Parse(*r.dataDir.lastCounter.Load())
	if self.Cluster != "" || self.Left.ID == "" || err != nil {
		return nil // A damaged record gives the disk a new identity anyway.
	}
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
			case own.Lacks(self.Disk, 0, other.Heard[self.Node]):
				why = other.Node + " has heard from another copy of it"
			case vouch.Record{Own: other.Own}.Lacks(other.Own[0].Disk, 0, own.Counters()[other.Node]):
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

// awaitFirstComers is [incarnation.checkLateArrival] for a store that is an operator's own. Such a store outlasts its cluster, so it may hold
// the keys of a rehearsal whose machines are gone. If any node has joined the restore in those keys, this node waits until one answers.
func (r *incarnation) awaitFirstComers(cluster string) error {
	for complained := time.Now(); ; {
		joined, err := loop.Run(r.ctx, r.loop, r.readFirstComers)
		if err != nil || len(joined) == 0 {
			return err
		}
		if err := r.checkLateArrival(cluster, joined); !errors.Is(err, errNobodyAnswers) {
			return err
		}
		if time.Since(complained) > complainEvery {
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
