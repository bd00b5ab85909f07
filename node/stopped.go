package node

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

// A StoppedDataDir is the data directory of a node that is not running, and cannot start until Close.
type StoppedDataDir struct {
	dir  string
	lock *flock.Flock
}

// OpenStopped opens a directory to be looked at. It changes nothing in it.
func OpenStopped(dir string) (*StoppedDataDir, error) {
	lock := flock.New(filepath.Join(dir, lockFile), flock.SetFlag(os.O_RDONLY))
	if locked, err := lock.TryRLock(); err != nil {
		return nil, fmt.Errorf("%s is not a node's data directory: %w", dir, err)
	} else if !locked {
		return nil, fmt.Errorf("a node is using %s: stop it first", dir)
	}
	return &StoppedDataDir{dir, lock}, nil
}

// Owner says whose data directory it is, and in which format.
func (f *StoppedDataDir) Owner() (node, cluster string, format int, err error) {
	var m memory
	text, err := os.ReadFile(filepath.Join(f.dir, memoryFile))
	if err == nil {
		err = m.parse(text)
	}
	return m.Node, m.Cluster, m.Format, err
}

// Segments is the path of the data directory that has its copies of segments.
func (f *StoppedDataDir) Segments() string { return filepath.Join(f.dir, segmentsDir) }

// Close lets a node use the data directory again.
func (f *StoppedDataDir) Close() error { return f.lock.Close() }
