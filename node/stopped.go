package node

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

// A StoppedFolder is the folder of a node that is not running, and cannot start until Close.
type StoppedFolder struct {
	dir  string
	lock *flock.Flock
}

// OpenStopped opens a folder to be looked at. It changes nothing in it.
func OpenStopped(dir string) (*StoppedFolder, error) {
	lock := flock.New(filepath.Join(dir, lockFile), flock.SetFlag(os.O_RDONLY))
	if locked, err := lock.TryRLock(); err != nil {
		return nil, fmt.Errorf("%s is not a node's folder: %w", dir, err)
	} else if !locked {
		return nil, fmt.Errorf("a node is using %s: stop it first", dir)
	}
	return &StoppedFolder{dir, lock}, nil
}

// Owner says whose folder it is, and in which format.
func (f *StoppedFolder) Owner() (node, cluster string, format int, err error) {
	var m memory
	text, err := os.ReadFile(filepath.Join(f.dir, memoryFile))
	if err == nil {
		err = m.parse(text)
	}
	return m.Node, m.Cluster, m.Format, err
}

// Segments is the path of the folder that has its copies of segments.
func (f *StoppedFolder) Segments() string { return filepath.Join(f.dir, segmentsDir) }

// Close lets a node use the folder again.
func (f *StoppedFolder) Close() error { return f.lock.Close() }
