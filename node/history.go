package node

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/internal/control/controller"
	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/recovery"
	"github.com/switchyard-log/switchyard/loop"
)

// A restored directory joins the others only if its history fits theirs: see package lineage. That is checked before the node speaks to
// any other. A rehearsal's machine has heard counts that the live disks lack, and as a witness it would make those pass for older copies.
//
// A directory that does not fit stays as it is. It tells the others of its history, so that they wait for the operator too.

const (
	// historyHeader is how a restored node that is looking for its cluster says so. It has the node's name, its origin and its history.
	historyHeader = "Switchyard-History"
	// ticketHeader comes with it, and has the directory's ticket.
	ticketHeader = "Switchyard-Ticket"
	// maxOutsiders bounds the histories that a node keeps until the metadata store can record them.
	maxOutsiders = 16
)

// wentOnIn lists the restored histories in which the directory's logs have gone on.
func (f *dataDir) wentOnIn() []string {
	file, _ := f.manifest()
	manifest, _ := recovery.ReadManifest(file.Found) // If it is damaged, the rebuild still finds them in the segments.
	return manifest.Written()
}

// history returns the last one that the directory has joined, even if its restore got no further.
func (f *dataDir) history() lineage.Input {
	self := f.get()
	own := lineage.Disk(self.Node, self.Cluster, self.Descent, f.wentOnIn())
	switch n := len(self.Served); {
	case self.Cluster == "" && self.Descent != nil:
		return self.Left
	case self.Cluster == "" && n > 0: // An earlier version has restored it.
		own.ID, own.Ancestors = self.Served[n-1], self.Served[:n-1]
	case own.ID != "" && len(own.Ancestors) == 0:
		own.Ancestors = self.ancestry()
	}
	return own
}

// descend gives a restored cluster its descent.
func (c *charter) descend(d lineage.Descent) { c.Descent, c.Ancestors = &d, d.Ancestors() }

// enter returns the charter that this node has once it has joined a cluster. It fails if the node has been restored, and does not belong there.
func (r *incarnation) enter(c nodeInfo) (charter, error) {
	self := r.dataDir.get()
	switch {
	case self.Descent == nil:
	case slices.Contains(self.Ancestors, c.Cluster) || slices.Contains(self.Descent.Ignored(), c.Cluster):
		return charter{}, fmt.Errorf("%s is still of the cluster that this node has left: stop every node, and restore them all", c.Node)
	case c.Backup != "" && !r.dataDir.mayJoin(c.charter):
		return charter{}, c.errOtherRestore(self.Backup)
	case self.Backup.in(c.Cluster) != c.Backup:
		return charter{}, errNotAlike(c.Node)
	case c.Descent != nil:
		descent, err := c.Descent.WithLate(*self.Descent)
		if err == nil && c.Starting && c.Tickets[self.Node] != self.Ticket {
			// Until its store is up, that node cannot say whether a log has gone on.
			err = fmt.Errorf("%s is of history %s, which began without this data directory and has no metadata store so far: "+
				"if %[1]s is left over from an earlier attempt, stop every node and restore them all", c.Node, c.Cluster)
		}
		c.descend(descent)
		return c.charter, err
	case self.Left.ID != "" && !slices.Contains(c.Ancestors, self.Left.ID): // An earlier version has restored the others.
		return charter{}, fmt.Errorf("this data directory is of history %s, which the cluster of %s was not restored from: move it away", self.Left.ID, c.Node)
	}
	return c.charter, nil
}

func errNotAlike(node string) error {
	return fmt.Errorf("%s and this node were not restored alike: give both the same --id, the same backup or none, and the same flags", node)
}

// announceHistory adds the header to a request, if this node has a history and is looking for its restore.
func (r *incarnation) announceHistory(request *http.Request) {
	if self := r.dataDir.get(); self.Cluster == "" && self.Left.ID != "" {
		request.Header.Set(historyHeader, strings.Join([]string{self.Node, string(self.Backup), self.Left.ID}, " "))
		request.Header.Set(ticketHeader, lineage.ID(self.Ticket))
	}
}

// hearOfHistory queues the history in a request for [incarnation.recordOutsiders]. The sender keeps asking, so one that finds no room comes again.
// It returns the sender's name, if that has this cluster's origin.
func (r *incarnation) hearOfHistory(request *http.Request) (sender string) {
	self, fields := r.dataDir.get(), strings.Fields(request.Header.Get(historyHeader))
	if len(fields) != 3 || controller.CheckName("node", fields[0]) != nil || lineage.Number(fields[2]) == 0 || self.Backup == "" {
		return ""
	}
	given := origin(fields[1])
	if ticket := lineage.Number(request.Header.Get(ticketHeader)); ticket != 0 && self.Cluster != "" && !self.invites(fields[0], given, ticket) {
		r.uninvited.note(fields[0])
	}
	if given.in(self.Cluster) != self.Backup.in(self.Cluster) {
		return ""
	}
	if self.Descent != nil && fields[2] != self.Descent.Parent() {
		select {
		case r.outsiders <- lineage.Disk(fields[0], fields[2], nil, nil):
		default:
		}
	}
	return fields[0]
}

// recordOutsiders tells the restore of the histories that this node has heard of.
func (r *incarnation) recordOutsiders(seen ...lineage.Input) error {
	for range len(r.outsiders) {
		seen = append(seen, <-r.outsiders)
	}
	if len(seen) == 0 {
		return nil
	}
	return r.loop.Do(r.ctx, func(t *loop.Task) error { return metastore.NoteHistories(t, r.kv.KV, seen...) })
}

// joinOwnStore is the check for a store that is an operator's own, where the nodes do not meet before they join.
func (r *incarnation) joinOwnStore(cluster string) error {
	self := r.dataDir.get()
	if self.Cluster != "" || self.Backup == "" {
		return nil
	}
	stored, err := loop.Run(r.ctx, r.loop, func(t *loop.Task) (origin, error) {
		backup, _, err := metastore.ReadOrigin(t, r.kv.KV)
		return origin(backup), err
	})
	// [incarnation.fillStore] refuses a store of any other origin, also if another node has begun to fill it since.
	switch held := (charter{Cluster: cluster, Backup: stored}); {
	case err != nil:
	case stored == "":
		if self.Backup.id() == "" && !r.dataDir.isEmpty() {
			err = errOwnStoreNeedsID
		}
	case !r.dataDir.mayJoin(held):
		err = fmt.Errorf("%w (before a new restore, delete etcd's keys under %s)", held.errOtherRestore(self.Backup), storePrefix)
	case stored == self.Backup.in(cluster):
		err = r.awaitFirstComers(cluster)
	}
	if err != nil {
		return err
	}
	err = r.fillStore(cluster)
	if !errors.Is(err, metastore.ErrLeftOut) {
		return err
	}
	if self.Left.ID != "" {
		err = errors.Join(err, r.recordOutsiders(self.Left))
	}
	return fmt.Errorf("%w (before a new restore, delete etcd's keys under %s)", err, storePrefix)
}

// followDescent keeps the directory's descent as the store has it, since a later input may name more ancestors. With an
// operator's own store, this is also how a new disk learns that its cluster was restored.
func (r *incarnation) followDescent() error {
	r.serving.Go(func() {
		for {
			select {
			case seen := <-r.outsiders:
				_ = r.recordOutsiders(seen) // That node asks again.
			case <-r.ctx.Done():
				return
			}
		}
	})
	return r.loop.Do(r.ctx, func(t *loop.Task) error {
		if self := r.dataDir.get(); len(self.Metadata) > 0 && self.Backup == "" {
			backup, ancestors, err := metastore.ReadOrigin(t, r.kv.KV)
			if err != nil {
				return err
			}
			r.remember(t, func(m *memory) { m.Backup, m.Ancestors = origin(backup), ancestors })
		}
		var changed loop.Signal
		stale := true
		r.engine.Store.OnRestoration(func() { stale = true; changed.Broadcast() })
		r.loop.Go(func(t *loop.Task) {
			for {
				for !stale {
					changed.Wait(t)
				}
				descent := r.engine.Store.Restoration().Descent
				if stale = false; descent.Parent() != "" {
					r.remember(t, func(m *memory) { m.descend(descent) })
				}
			}
		})
		return nil
	})
}
