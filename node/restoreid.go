package node

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
)

// A restore's ID keeps a live disk out of a rehearsal. Both restores may have the same backup, parent,
// names and addresses, so nothing else tells them apart. A disk that joined the wrong one would
// delete what that has trimmed, and would be of its history from then on.
//
// A restored directory therefore joins only the restore whose ID it was given. The ID is a part of
// the cluster's origin, which the nodes compare before they found or join anything.
//
// A directory that was given no ID needs other proof. Either the cluster was founded with its ticket,
// which the restore has drawn afresh, or the directory is empty and has nothing to lose. A restore
// that began without an ID goes by its history's, so a disk can still be given that.

// NewRestoreID draws an ID for [RestoreOptions].
func NewRestoreID() string { return lineage.ID(newID()) }

// withID begins the advice for a restore that needs an ID.
const withID = "make one with 'switchyard metadata restore-id', and give it to 'switchyard metadata restore' with --id on every node"

var errOwnStoreNeedsID = errors.New("a restore into an etcd of your own needs an ID: " + withID)

// An origin is what a restored cluster began as: the digest of its backup, and then the restore's ID
// if it was given one. The metadata store and the releases that know no ID compare it as a whole.
type origin string

const originSeparator = "_"

func newOrigin(digest, id string) origin {
	return origin(strings.TrimSuffix(digest+originSeparator+id, originSeparator))
}

func (o origin) digest() string {
	digest, _, _ := strings.Cut(string(o), originSeparator)
	return digest
}

func (o origin) id() string {
	_, id, _ := strings.Cut(string(o), originSeparator)
	return id
}

// in returns the origin that a cluster must have for a directory with this one to join it.
func (o origin) in(cluster string) origin {
	if o.id() == cluster {
		return origin(o.digest())
	}
	return o
}

// restoreID is what a directory must be given to join a restored cluster.
func (c charter) restoreID() string { return cmp.Or(c.Backup.id(), c.Cluster) }

// invites reports whether a restored directory was given this cluster's ID, or has founded it.
func (c charter) invites(node string, given origin, ticket uint64) bool {
	if given.id() == "" {
		return c.Tickets[node] == ticket
	}
	return given.id() == c.restoreID()
}

// errOtherRestore says why a directory stays out of a cluster that does not invite it.
func (c charter) errOtherRestore(given origin) error {
	prepared := "was restored without --id"
	if given.id() != "" {
		prepared = "was prepared for restore " + given.id()
	}
	return fmt.Errorf("history %s began as restore %s, and this data directory %s. If that history is your restore, stop this node, "+
		"and repeat its 'switchyard metadata restore' with --id %[2]s. If it is a rehearsal or an earlier attempt, stop it, and restore again",
		c.Cluster, c.restoreID(), prepared)
}

// mayJoin reports whether this restored directory has the proof that it needs to join a restored cluster.
func (f *dataDir) mayJoin(c charter) bool {
	self := f.get()
	return c.invites(self.Node, self.Backup, self.Ticket) || self.Backup.id() == "" && c.Backup.id() == "" && f.isEmpty()
}

// checkRestoreID fails unless the ID tells a new restore from those that the directory and the backup have come through.
// It also refuses to go without one where the node would be turned away at its start. That is so for a node that
// was no initial member, since a restore keeps those members unless their majority is lost.
func (f *dataDir) checkRestoreID(o RestoreOptions, descent lineage.Descent) error {
	switch self, id := f.get(), o.ID; {
	case id == "" && len(self.Metadata) > 0:
		return errOwnStoreNeedsID
	case id == "" && len(self.Tickets) > 0 && self.Tickets[self.Node] == 0 && !o.StoreLost:
		return fmt.Errorf("%s is no initial member, so its restore needs an ID: %s", self.Node, withID)
	case id == "":
	case lineage.Number(id) == 0:
		return fmt.Errorf("%q is not the ID of a restore: %s", id, withID)
	case self.Cluster != "" && id == self.restoreID() || slices.Contains(descent.Ancestors(), id):
		return fmt.Errorf("the data directory %s or the backup has come through %s already, and each restore needs a new ID: %s", f.dir, id, withID)
	}
	return nil
}

// isEmpty reports whether the directory has been in no history, and holds nothing of any log.
func (f *dataDir) isEmpty() bool {
	files, err := os.ReadDir(f.path(segmentsDir))
	return err == nil && f.get().Left.ID == "" && !f.has(manifestFile) && !f.has(etcdDir) &&
		!slices.ContainsFunc(files, func(file os.DirEntry) bool { return disk.IsCopy(file.Name()) })
}
