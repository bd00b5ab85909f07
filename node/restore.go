package node

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/control/controller"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/internal/meta/members"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/recovery"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	backupFile = "restore.json.gz"
	// manifestFile is what the node remembers of the metadata store, for a restore. It outlives one.
	manifestFile = "manifest.json"
	// formerMetadataDir keeps the data of the member that a restore has set aside.
	formerMetadataDir = "metadata.before-restore"
)

// RestoreOptions say what a restore starts from. Every node must be given the same.
type RestoreOptions struct {
	// ID tells this restore from every other, such as a rehearsal, and comes from [NewRestoreID]. Without
	// one, a directory that holds data can only be an initial member of the embedded store.
	ID string
	// Backup is nil if there is none. The logs are rebuilt from their copies either way.
	Backup io.Reader
	// StoreLost gives the caller's word that the store has not had a majority since the backup found it without one.
	// The logs that worked then go on as they were. It is off because only the operator can know that. Nothing was measured. See
	// journal/restore.md.
	StoreLost bool
	// Archives are URLs at which to look for segments, besides those that the nodes remember.
	Archives []string
	// WithoutArchives are URLs of archives that are gone for good. The logs do not wait for them.
	WithoutArchives []string
	// From names the history to go on from, and then any of its ancestors that the restore cannot tell as such. Ignore names histories to
	// leave out. Both are needed only if the disks, the backup and the archives show more than one. See docs/restore.md.
	From, Ignore []string
}

// Restore takes the data directory of a stopped node, or a new one, out of its cluster. At its
// next start the node founds or joins another, which rebuilds the logs from the copies
// that its nodes have. Nodes that were not restored cannot speak to it.
func Restore(name, dir string, o RestoreOptions) (err error) {
	if err := controller.CheckName("node", name); err != nil {
		return err
	}
	backup := metastore.NoBackup()
	if o.Backup != nil {
		if backup, err = metastore.ReadBackup(o.Backup); err != nil {
			return err
		}
	}
	backup.Archives = slices.Compact(slices.Sorted(slices.Values(o.Archives)))
	backup.Without = slices.Compact(slices.Sorted(slices.Values(o.WithoutArchives)))
	for _, url := range slices.Concat(backup.Archives, backup.Without) {
		if err := blob.Check(url); err != nil {
			return err
		}
	}
	for _, url := range backup.Without {
		if slices.ContainsFunc(backup.Archives, func(other string) bool { return blob.Same(url, other) }) {
			return fmt.Errorf("%s is given both to --archive and to --without-archive", url)
		}
	}
	trusted := false
	for i := range backup.Logs {
		log := &backup.Logs[i]
		log.Last = log.Last && o.StoreLost
		trusted = trusted || log.Last
	}
	var staged bytes.Buffer
	if err := backup.Write(&staged); err != nil {
		return err
	}
	f, err := openDataDir(dir, name, "")
	if err != nil {
		return err
	}
	defer f.close()
	if f.waiting.Load() {
		return f.errNoVolume()
	}
	if f.foreignTo(backup) {
		return fmt.Errorf("the backup is of another cluster than the data directory %s, and has none of its logs: give this cluster's own backup, "+
			"or if it is the directory that is another cluster's, move it away", dir)
	}
	if trusted && f.servedBeyond(backup) {
		return fmt.Errorf("the data directory %s has served another cluster than the backup's, where its logs may have gone on: "+
			"take a new backup, or leave out --store-lost", dir)
	}
	manifest, blank := f.blankFor(backup)
	var left lineage.Input
	if !blank {
		left = f.history()
	}
	descent, err := lineage.Begin(o.From, o.Ignore, left, backup.History())
	if err != nil {
		return err
	}
	if err := f.checkRestoreID(o, descent); err != nil {
		return err
	}
	if blank {
		file, _ := f.manifest()
		if err := file.Save(manifest.Disclaimed()); err != nil {
			return err
		}
		if err := f.update(func(m *memory) { m.Served = nil }); err != nil {
			return err
		}
	} else if f.wentOn() {
		if err := f.update(func(m *memory) { m.Served = slices.Concat(m.ancestry(), []string{m.Cluster}) }); err != nil {
			return err
		}
	}
	if err := renameio.WriteFile(f.path(backupFile), staged.Bytes(), 0o600); err != nil {
		return err
	}
	if _, err := os.Stat(f.path(metadataDir)); err == nil {
		if err := errors.Join(os.RemoveAll(f.path(formerMetadataDir)), os.Rename(f.path(metadataDir), f.path(formerMetadataDir))); err != nil {
			return err
		}
	}
	if err := f.claimSegments(""); err != nil {
		return err
	}
	return f.update(func(m *memory) {
		m.require(version.Newest) // A restored cluster starts at that version.
		m.Ticket, m.Members, m.Marks = newID(), members.State{}, nil
		m.charter, m.Left = charter{Backup: newOrigin(backupID(backup), o.ID), Admitted: []string{name}}, left
		m.descend(descent)
	})
}

// wentOn reports whether the directory has served the cluster that it is in. It has not if the restore
// that made the cluster was cut short, or waited for an operator until it was stopped.
func (f *dataDir) wentOn() bool {
	self := f.get()
	return self.Cluster != "" && !f.has(backupFile) && (self.Descent == nil || slices.Contains(f.wentOnIn(), self.Cluster))
}

// blankFor reports whether the data directory has no log, and is of a cluster that may not be the one which is restored.
// Initial members that have all lost their disks found a new cluster as they start, in which they lack nothing. They must still count as lost.
func (f *dataDir) blankFor(b *metastore.Backup) (recovery.Manifest, bool) {
	served := f.served()
	file, _ := f.manifest()
	manifest, err := recovery.ReadManifest(file.Found)
	if err != nil || len(file.Found) == 0 || len(manifest.Logs) > 0 || len(served) == 0 {
		return manifest, false
	} else if len(served) > 1 { // It has been restored before.
		return manifest, f.unrelatedTo(b)
	} else if served[0] == b.Cluster || slices.Contains(b.Ancestors, served[0]) {
		return manifest, false
	} else if b.Cluster != "" {
		return manifest, true
	}
	files, err := os.ReadDir(f.path(segmentsDir))
	return manifest, err == nil && len(manifest.Deletions) == 0 && !slices.ContainsFunc(files, func(file fs.DirEntry) bool { return disk.IsCopy(file.Name()) })
}

// served lists the ancestors of the cluster that the data directory last served, and then that. A restore that has not ended does not count: it may have had the wrong backup.
func (f *dataDir) served() []string {
	self := f.get()
	if self.Cluster != "" && (self.Backup == "" || !f.has(backupFile)) {
		return slices.Concat(self.ancestry(), []string{self.Cluster})
	}
	return self.Served
}

// unrelatedTo reports whether the data directory and the backup are known to have no ancestor in common.
func (f *dataDir) unrelatedTo(b *metastore.Backup) bool {
	served, backedUp := f.served(), slices.Concat(b.Ancestors, []string{b.Cluster})
	return !slices.Contains(served, "") && !slices.Contains(backedUp, "") && len(served) > 0 && !lineage.Related(served, backedUp)
}

// isOf reports whether the data directory is of the backup's cluster, or of one that that was restored from.
func (f *dataDir) isOf(b *metastore.Backup) bool {
	return f.get().Cluster == b.Cluster || slices.Contains(b.Ancestors, f.get().Cluster)
}

// servedBeyond reports whether the data directory has served a cluster other than the backup's,
// as it has if that was restored before.
func (f *dataDir) servedBeyond(b *metastore.Backup) bool {
	self := f.get()
	if f.wentOn() {
		return self.Cluster != b.Cluster
	}
	return len(self.Served) > 0 && self.Served[len(self.Served)-1] != b.Cluster
}

// foreignTo reports whether the data directory and the backup are of unrelated clusters. A restore gives a cluster
// a new ID, and its earlier backups stay good. So the backup must be of no ancestor, and the two must have no log in common.
// One without logs tells nothing about a directory that 0.1.0 has restored, since that kept no ancestors.
func (f *dataDir) foreignTo(b *metastore.Backup) bool {
	file, _ := f.manifest()
	manifest, _ := recovery.ReadManifest(file.Found) // A directory that remembers nothing takes any backup.
	known := map[uint64]bool{}
	for _, log := range manifest.Logs {
		known[log.ID] = true
	}
	for _, deletion := range manifest.Deletions {
		known[deletion.Log] = true
	}
	self := f.get()
	return self.Cluster != b.Cluster && !slices.Contains(self.Ancestors, b.Cluster) && len(manifest.Logs) > 0 &&
		(len(b.Logs) > 0 || b.Cluster != "" && self.Backup == "" && !f.isOf(b) || f.unrelatedTo(b)) &&
		!slices.ContainsFunc(b.Logs, func(log metastore.BackedUpLog) bool { return known[log.Chain.ID] })
}

// backupID covers the operator's choice too, so that all nodes have to make the same.
func backupID(b *metastore.Backup) string {
	sum := sha256.New()
	fmt.Fprintln(sum, b.Taken.UTC(), b.Archives)
	for _, url := range b.Without {
		fmt.Fprintln(sum, "without", url)
	}
	for _, log := range b.Logs {
		fmt.Fprintln(sum, log.Chain.ID, log.Chain.Version, log.Last)
	}
	return fmt.Sprintf("%x", sum.Sum(nil)[:8])
}

// A gatedKV shows the engine nothing until the store is whole. Every use of a store begins with a range.
type gatedKV struct {
	*etcd.KV
	shut bool
}

func (g *gatedKV) Range(t *loop.Task, prefix string, since metastore.Revision) ([]metastore.Pair, metastore.Revision, error) {
	if g.shut {
		return nil, 0, errors.New("it is being restored")
	}
	return g.KV.Range(t, prefix, since)
}

// stagedBackup returns what [Restore] has left for the node's next start, or nil.
func (f *dataDir) stagedBackup() (*metastore.Backup, error) {
	staged, err := os.ReadFile(f.path(backupFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return metastore.ReadBackup(bytes.NewReader(staged))
}

// checkOldCluster keeps a restored node from starting while it can see the backup's cluster run, since
// both would take appends to the same logs, and clients could reach either.
func (r *incarnation) checkOldCluster() error {
	backup, err := r.dataDir.stagedBackup()
	if err != nil || backup == nil || backup.Cluster == "" || r.dataDir.get().Cluster != "" {
		return err
	}
	var asking errgroup.Group
	for _, n := range backup.Nodes {
		if n.State == metastore.Retired {
			continue
		}
		asking.Go(func() error {
			if c, err := r.fetchNodeInfo(r.ctx, n.Address); err != nil || c.Cluster != backup.Cluster {
				return nil
			}
			return fmt.Errorf("the backup's cluster is still running, at %s: stop every node of it first; if this is a rehearsal, "+
				"keep it on a network from which that cluster cannot be reached", n.Address)
		})
	}
	return asking.Wait()
}

// finishRestore waits until a store that began as a backup holds all of it.
func (r *incarnation) finishRestore() error {
	self := r.dataDir.get()
	if self.Backup == "" {
		return r.awaitOthersRestore()
	}
	err := r.fillStore(self.Cluster)
	if err == nil {
		err = r.recordOutsiders()
	}
	if err == nil {
		err = r.loop.Do(r.ctx, func(*loop.Task) error { r.kv.shut = false; return nil })
	}
	if err != nil {
		return err
	}
	return os.RemoveAll(r.dataDir.path(backupFile))
}

// fillStore writes the staged backup and this node's descent to the store of a cluster, or waits for another node to write the backup.
func (r *incarnation) fillStore(cluster string) error {
	self := r.dataDir.get()
	backup, err := r.dataDir.stagedBackup()
	if err != nil {
		return err
	} else if backup != nil {
		if backup.Into = cluster; backupID(backup) != self.Backup.digest() {
			return fmt.Errorf("a restore of the data directory %s was interrupted: repeat it", r.config.Dir)
		}
	}
	return r.loop.Do(r.ctx, func(t *loop.Task) error {
		if err := metastore.Restore(t, r.kv.KV, string(self.Backup.in(cluster)), backup); err != nil || backup == nil || self.Descent == nil {
			return err
		}
		return metastore.JoinRestoration(t, r.kv.KV, *self.Descent)
	})
}

// awaitOthersRestore keeps a node that was not restored, such as one with a new disk, from an operator's own
// store while other nodes fill that. With the embedded store it learns of their backup with the charter.
func (r *incarnation) awaitOthersRestore() error {
	if len(r.dataDir.get().Metadata) == 0 {
		return nil
	}
	return r.loop.Do(r.ctx, func(t *loop.Task) error {
		complained := t.Now()
		err := metastore.AwaitFilled(t, r.kv.KV, func() {
			if t.Since(complained) > complainEvery {
				complained = t.Now()
				r.config.Logger.Warn("waiting for a restored node to fill the metadata store: start one")
			}
		})
		r.kv.shut = err != nil
		return err
	})
}

// manifest returns what an incarnation's recorder starts from, and how it saves. Runs do not overlap.
func (f *dataDir) manifest() (recovery.File, error) {
	found, err := os.ReadFile(f.path(manifestFile))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return recovery.File{Found: found, OnDisk: f.wholeAs.Store, Save: func(manifest []byte) error {
		return errors.Join(renameio.WriteFile(f.path(manifestFile), manifest, 0o600), disk.SyncDir(f.dir))
	}}, err
}
