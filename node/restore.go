package node

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/google/renameio/v2"

	"github.com/switchyard-log/switchyard/internal/chain"
	"github.com/switchyard-log/switchyard/internal/controller"
	"github.com/switchyard-log/switchyard/internal/etcd"
	"github.com/switchyard-log/switchyard/internal/members"
	"github.com/switchyard-log/switchyard/internal/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	backupFile = "restore.json.gz"
	// formerMetadataDir keeps the data of the member that a restore has set aside.
	formerMetadataDir = "metadata.before-restore"
)

// Restore takes the folder of a stopped node, or a new one, out of its cluster. At
// its next start the node founds or joins another, whose metadata store begins as
// the backup. Its segments stay. Nodes that were not restored cannot speak to it.
//
// It returns the logs that will take no appends until their loss is accepted. That
// is all of them, unless storeLost gives the caller's word that the store has not
// had a majority since the backup found it without one.
func Restore(name, dir string, r io.Reader, storeLost bool) (halted []string, err error) {
	if err := controller.CheckName("node", name); err != nil {
		return nil, err
	}
	backup, err := metastore.ReadBackup(r)
	if err != nil {
		return nil, err
	}
	for i := range backup.Logs {
		log := &backup.Logs[i]
		if log.Last = log.Last && storeLost; !log.Last {
			halted = append(halted, log.Chain.Name)
		}
	}
	var staged bytes.Buffer
	if err := backup.Write(&staged); err != nil {
		return nil, err
	}
	f, err := openFolder(dir, name, "")
	if err != nil {
		return nil, err
	}
	defer f.close()
	if len(halted) < len(backup.Logs) && f.servedBeyond(backup) {
		return nil, fmt.Errorf("the folder %s has served another cluster than the backup's, where its logs may have gone on: "+
			"take a new backup, or leave out --store-lost", dir)
	}
	if err := renameio.WriteFile(f.path(backupFile), staged.Bytes(), 0o600); err != nil {
		return nil, err
	}
	if _, err := os.Stat(f.path(metadataDir)); err == nil {
		if err := errors.Join(os.RemoveAll(f.path(formerMetadataDir)), os.Rename(f.path(metadataDir), f.path(formerMetadataDir))); err != nil {
			return nil, err
		}
	}
	return halted, f.update(func(m *memory) {
		m.Ticket, m.Members = newID(), members.State{}
		m.charter = charter{Backup: backupID(backup)}
	})
}

// servedBeyond reports whether the folder has served a cluster other than the backup's,
// as it has if that was restored before. A staged backup goes before the node serves.
func (f *folder) servedBeyond(b *metastore.Backup) bool {
	_, err := os.Stat(f.path(backupFile))
	cluster := f.get().Cluster
	return cluster != "" && cluster != b.Cluster && err != nil
}

// backupID covers the operator's choice too, so that all nodes have to make the same.
func backupID(b *metastore.Backup) string {
	sum := sha256.New()
	fmt.Fprintln(sum, b.Taken.UnixNano())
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

// finishRestore waits until a store that began as a backup holds all of it.
func (r *run) finishRestore() error {
	id := r.folder.get().Backup
	if id == "" {
		return nil
	}
	var backup *metastore.Backup
	staged, err := os.ReadFile(r.folder.path(backupFile))
	if err == nil {
		backup, err = metastore.ReadBackup(bytes.NewReader(staged))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if backup != nil && backupID(backup) != id {
		return fmt.Errorf("a restore of the folder %s was interrupted: repeat it", r.config.Dir)
	}
	err = r.loop.Do(r.ctx, func(t *loop.Task) error {
		err := metastore.Restore(t, r.kv.KV, id, backup)
		r.kv.shut = err != nil
		return err
	})
	if err != nil {
		return err
	}
	return os.RemoveAll(r.folder.path(backupFile))
}

// rememberGaps keeps the logs from going on twice at the same position, as they
// would if one backup were restored twice. The folder remembers the furthest that
// any log has jumped, and tells the logs that are yet to.
func (r *run) rememberGaps() error {
	store := r.engine.Store
	return r.loop.Do(r.ctx, func(t *loop.Task) error {
		var changed loop.Signal
		reached := r.folder.get().LostTo
		note := func(name string) {
			if c := store.Chain(name); c != nil && c.Open().Restored == nil && c.LostTo > reached {
				reached = c.LostTo
				changed.Broadcast()
			}
		}
		store.OnChain(note)
		for _, c := range store.Chains() {
			note(c.Name)
			// It fails only if the log is gone.
			_, _ = store.Update(t, c.Name, c.ID, func(c *chain.Chain) (*chain.Change, error) { return c.Reached(r.folder.get().LostTo), nil })
		}
		t.Go(func(t *loop.Task) {
			for {
				for reached == r.folder.get().LostTo {
					changed.Wait(t)
				}
				latest := reached
				r.remember(t, func(m *memory) { m.LostTo = latest })
			}
		})
		return nil
	})
}
