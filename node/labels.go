package node

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
)

// takeSegments gives the data directory a new identity, unless its segments and its memory are those of the one that it has.
func (f *dataDir) takeSegments() error {
	m := f.get()
	cluster, err := f.checkSegments()
	if err != nil {
		return err
	}
	recorded, err := vouch.Parse(*f.lastCounter.Load())
	if err != nil {
		return err
	}
	label, err := os.ReadFile(f.path(labelFile))
	switch older := m.Version < recorded.Parts[memoryFile][m.Disk]; {
	case m.Cluster == "" && cluster != "" && !older:
		err = nil // The data directory is new, and the segments may be another cluster's. Their label stays until [dataDir.adoptSegments].
	case errors.Is(err, fs.ErrNotExist), err == nil && (older || !bytes.Equal(label, m.label())):
		_, illegible := fmt.Sscanf(string(label), "%d\n", new(uint64))
		err = f.renew(illegible == nil && m.Cluster != "")
	}
	if err != nil {
		return err
	}
	f.waiting.Store(false)
	return errors.Join(os.RemoveAll(f.path(newVolumeFile)), f.update(func(*memory) {}), disk.SyncDir(f.dir))
}

// checkSegments fails if the segments are another node's, or another cluster's. This node would take them for
// an older copy of its own, find that no chain names them here, and delete them. It returns their cluster, if they name one.
func (f *dataDir) checkSegments() (cluster string, _ error) {
	m, dir := f.get(), f.path(segmentsDir)
	text, err := os.ReadFile(f.path(ownerFile))
	if errors.Is(err, fs.ErrNotExist) {
		return "", f.claimSegments("")
	} else if err != nil {
		return "", err
	}
	label, _ := os.ReadFile(f.path(labelFile)) // Without it, the owner's file decides.
	switch node, cluster, _ := strings.Cut(strings.TrimSpace(string(text)), " "); {
	case m.Cluster != "" && bytes.Equal(label, m.label()) && (node != m.Node || cluster != "" && cluster != m.Cluster):
		return m.Cluster, f.claimSegments(m.Cluster) // No other disk has this random identity, so the file is damaged.
	case node != m.Node:
		return "", fmt.Errorf("the segments in %s belong to node %s, not to %s: give that node its volume back, or empty it", dir, node, m.Node)
	case cluster != m.Cluster && cluster != "" && m.Cluster != "":
		return "", fmt.Errorf("the segments in %s belong to node %s of cluster %s, and the rest of the data directory to cluster %s: give that node its volume back, "+
			"or empty it; to restore from those segments, remove the rest of the data directory", dir, node, cluster, m.Cluster)
	default:
		return cluster, nil
	}
}

func (f *dataDir) claimSegments(cluster string) error {
	return f.labelSegments(ownerFile, fmt.Appendln(nil, f.get().Node, cluster))
}

// adoptSegments is called once the data directory has a cluster, which a new one did not when it was opened.
func (f *dataDir) adoptSegments() error {
	m := f.get()
	cluster, err := f.checkSegments()
	if err != nil {
		return err
	} else if cluster == "" {
		return f.claimSegments(m.Cluster)
	}
	if label, err := os.ReadFile(f.path(labelFile)); err == nil && bytes.Equal(label, m.label()) {
		return nil
	}
	return f.labelSegments(labelFile, m.label())
}

func (f *dataDir) labelSegments(file string, text []byte) error {
	if err := os.MkdirAll(f.path(segmentsDir), 0o700); err != nil {
		return err
	}
	return errors.Join(renameio.WriteFile(f.path(file), text, 0o600), disk.SyncDir(f.path(segmentsDir)))
}

func (m *memory) label() []byte { return fmt.Appendln(nil, m.Disk) }
