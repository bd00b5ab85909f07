package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"
)

const folderFormat = 1

// A folder is a node's data folder, locked against other processes.
type folder struct {
	dir  string
	lock *flock.Flock
	identity
}

// An identity says whose data a folder holds.
type identity struct {
	Format int    `json:"format"`
	Node   string `json:"node"`
	// Disk is drawn when the folder is made, so an empty one never passes for the one that it replaces.
	Disk uint64 `json:"disk"`
	// Founding is the settings that the cluster was found by, and Cluster its
	// identity, once the metadata store has been reached.
	Founding string `json:"founding"`
	Cluster  string `json:"cluster,omitempty"`
}

func openFolder(dir, node, founding string) (_ *folder, err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	f := &folder{dir: dir, lock: flock.New(filepath.Join(dir, "lock"))}
	if locked, err := f.lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, fmt.Errorf("the folder %s is in use by another process", dir)
	}
	defer func() {
		if err != nil {
			f.close()
		}
	}()

	text, err := os.ReadFile(f.path("identity.json"))
	if errors.Is(err, fs.ErrNotExist) {
		f.identity = identity{Format: folderFormat, Node: node, Disk: rand.Uint64() | 1, Founding: founding}
		return f, f.save()
	}
	if err == nil {
		err = json.Unmarshal(text, &f.identity)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("cannot read the identity of the folder %s: %w", dir, err)
	case f.Format != folderFormat:
		return nil, fmt.Errorf("the folder %s has format %d, and this version knows %d", dir, f.Format, folderFormat)
	case f.Node != node:
		return nil, fmt.Errorf("the folder %s belongs to node %s, not to %s", dir, f.Node, node)
	case f.Founding != founding:
		return nil, fmt.Errorf("the folder %s belongs to another cluster, whose founders are %q", dir, f.Founding)
	}
	return f, nil
}

// claim ties the folder to a cluster, for good.
func (f *folder) claim(cluster string) error {
	if f.Cluster == "" {
		f.Cluster = cluster
		return f.save()
	}
	if f.Cluster != cluster {
		return fmt.Errorf("the folder %s belongs to another cluster: %s, and this is %s", f.dir, f.Cluster, cluster)
	}
	return nil
}

func (f *folder) save() error {
	text, _ := json.MarshalIndent(f.identity, "", "  ")
	if err := renameio.WriteFile(f.path("identity.json"), append(text, '\n'), 0o600); err != nil {
		return err
	}
	dir, err := os.Open(f.dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (f *folder) path(name string) string { return filepath.Join(f.dir, name) }

func (f *folder) close() { _ = f.lock.Unlock() }
