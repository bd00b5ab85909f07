package node

import (
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
)

// A rehearsal's machines that start as they are look like a restore for which a live disk is late, since both have the same parent.
// If that disk joined, it would delete what the rehearsal has trimmed, and would be of the rehearsal's history from then on.
//
// A disk that was only away stopped when the others did, so neither it nor they have heard more of the other than that holds.
// If one side has, then either it is an older copy or the parent kept running, and only the operator knows which.

// checkLateArrival keeps a restored directory out of a cluster whose logs have gone on, unless their counts agree.
// Before any log has gone on, the witnesses and the rebuild deal with older copies.
func (r *incarnation) checkLateArrival(cluster string, nodes map[string]string) error {
	self := r.dataDir.get()
	own, err := vouch.Parse(*r.dataDir.lastCounter.Load())
	if self.Cluster != "" || self.Left.ID == "" || err != nil {
		return nil // A damaged record gives the disk a new identity anyway.
	}
	var asking errgroup.Group
	for name, address := range nodes {
		asking.Go(func() error {
			other, err := r.fetchNodeInfo(r.ctx, address)
			if err != nil || other.Cluster != cluster || len(other.Own) == 0 {
				return nil
			}
			var why string
			switch {
			case own.Lacks(self.Disk, 0, other.Heard[self.Node]):
				why = name + " has heard from another copy of it"
			case vouch.Record{Own: other.Own}.Lacks(other.Own[0].Disk, 0, own.Counters()[other.Node]):
				why = "it has heard from another copy of the disk of " + name
			default:
				return nil
			}
			return fmt.Errorf("history %s has gone on without the data directory %s, and %s. If you want that history, move this directory away "+
				"and start on an empty one. If it is a rehearsal, stop every node, move the rehearsal's directories away, and restore again", cluster, r.config.Dir, why)
		})
	}
	return asking.Wait()
}
