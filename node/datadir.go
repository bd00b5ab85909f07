package node

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/loglets/etcdcluster"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/internal/meta/members"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
)

const (
	lockFile    = "lock"
	memoryFile  = "node.json"
	counterFile = "counter"
	segmentsDir = "segments"
	metadataDir = "metadata"
	etcdDir     = "etcd"
	// labelFile has the identity under which the segments are held. They may be on a
	// volume of their own, whose loss leaves the rest of the data directory as it was.
	labelFile = segmentsDir + "/identity"
	// ownerFile names their node and its cluster, since that volume may also be attached to the wrong machine.
	ownerFile = segmentsDir + "/owner"
)

// A dataDir is a node's data directory, locked against other processes. It is safe for concurrent use.
type dataDir struct {
	dir  string
	lock *flock.Flock
	// process tells this use of the data directory from that of a copy.
	process uint64

	writing sync.Mutex
	written []byte
	memory  atomic.Pointer[memory]

	counterFile *vouch.File
	lastCounter atomic.Pointer[[]byte]

	// waiting is set while the segments' volume is missing, and nothing has been done about that. See volume.go.
	waiting atomic.Bool
	// wholeAs is the last identity under which the directory has been found to hold all its copies.
	wholeAs atomic.Uint64
}

// A memory says whose data a directory holds, and how to find the rest of its cluster
// without the metadata store. Its maps and slices are replaced, never modified.
type memory struct {
	Format int    `json:"format"`
	Node   string `json:"node"`
	// Version counts the changes to this file, so that an older copy of it is noticed.
	Version uint64 `json:"version"`
	// Disk is drawn when the data directory is made, so an empty one never passes for the one
	// that it replaces, and again when it turns out to be an older copy.
	Disk uint64 `json:"disk"`
	// Ticket is what the data directory brings to the founding of a cluster, and InitialMembers
	// the settings that it looked for one with.
	Ticket         uint64 `json:"ticket"`
	InitialMembers string `json:"initial_members,omitempty"`
	// ClusterVersion is the highest that the node has heard of, if that is above 1.
	ClusterVersion version.Version `json:"cluster_version,omitempty"`
	// Secure is set for good once the node has served with a certificate.
	Secure bool `json:"secure,omitempty"`
	// Retired names the nodes whose certificates are refused, so that they are before the metadata store answers.
	Retired []string `json:"retired,omitempty"`
	// Zone is the one that the node last had. It outlives a restore, so that settings which have lost it are noticed.
	Zone string `json:"zone,omitempty"`
	// Address is the one at which the directory last registered.
	Address string `json:"address,omitempty"`
	// FormerAddresses are those from which it has taken the node's name, latest first.
	FormerAddresses []string `json:"former_addresses,omitempty"`
	charter
	Members members.State `json:"members,omitzero"`
	// Served is the cluster that the directory was of before its last restore, and that one's ancestors. A restore
	// that is repeated starts from these, since the backup that it replaces may have been the wrong one.
	Served []string `json:"served,omitempty"`
	// Left is the history that the directory was in before its last restore.
	Left lineage.Input `json:"left,omitzero"`
	// Marks are the latest writes to the metadata store that the node has seen.
	Marks etcd.Marks `json:"marks,omitempty"`
	// Etcd is about the etcd protocol's cluster. It outlives a restore, as the segments do.
	Etcd etcdcluster.State `json:"etcd,omitzero"`
}

// A charter is what a node needs to know of its cluster to take part in it.
type charter struct {
	Cluster string `json:"cluster,omitempty"`
	// Backup is the ID of the one that its store began as, if any. A directory that has
	// been restored has this before it has a cluster.
	Backup string `json:"backup,omitempty"`
	// Descent says which history it was restored from, unless an earlier version restored it. See history.go.
	Descent *lineage.Descent `json:"descent,omitempty"`
	// Ancestors are the clusters that it was restored from, directly or not.
	Ancestors []string `json:"ancestors,omitempty"`
	// Tickets are those of the directories that founded it.
	Tickets map[string]uint64 `json:"tickets,omitempty"`
	// Admitted names the only nodes whose certificates it takes, if it was restored. See admit.go.
	Admitted []string `json:"admitted,omitempty"`
	// Nodes has the address of each node, by name.
	Nodes    map[string]string `json:"nodes,omitempty"`
	Metadata []string          `json:"metadata,omitempty"`
}

// ancestry is the ancestors as in a backup. A restore from nothing but an archive knows none.
func (c charter) ancestry() []string {
	if c.Backup != "" && len(c.Ancestors) == 0 {
		return []string{""}
	}
	return c.Ancestors
}

func newID() uint64 { return rand.Uint64() | 1 }

func openDataDir(dir, node, initialMembers string) (_ *dataDir, err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	f := &dataDir{dir: dir, lock: flock.New(filepath.Join(dir, lockFile)), process: newID()}
	if locked, err := f.lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, fmt.Errorf("the data directory %s is in use by another process", dir)
	}
	defer func() {
		if err != nil {
			f.close()
		}
	}()

	if err := f.load(node, initialMembers); err != nil {
		return nil, err
	}
	var counter []byte
	if f.counterFile, counter, err = vouch.OpenFile(f.path(counterFile)); err != nil {
		return nil, err
	}
	f.lastCounter.Store(&counter)
	if f.volumeMissing() {
		f.waiting.Store(true)
		return f, nil
	}
	if err := f.takeSegments(); err != nil {
		return nil, err
	}
	return f, nil
}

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
		err = f.renew()
	}
	if err != nil {
		return err
	}
	f.waiting.Store(false)
	return errors.Join(os.RemoveAll(f.path(newVolumeFile)), f.update(func(*memory) {}), disk.SyncDir(f.dir))
}

// load reads the directory's identity, or draws one if it has none. It fails if that is another node's or another cluster's.
func (f *dataDir) load(node, initialMembers string) (err error) {
	m := new(memory)
	f.memory.Store(m)
	if f.written, err = os.ReadFile(f.path(memoryFile)); errors.Is(err, fs.ErrNotExist) {
		*m, err = memory{Format: oldestDataDirFormat, Node: node, Disk: newID(), Ticket: newID()}, nil
	} else if err == nil {
		err = m.parse(f.written)
	}
	switch {
	case err != nil:
		return fmt.Errorf("cannot read the identity of the data directory %s: %w", f.dir, err)
	case m.Node != node:
		return fmt.Errorf("the data directory %s belongs to node %s, not to %s", f.dir, m.Node, node)
	case m.Cluster == "":
		m.InitialMembers = initialMembers
	case m.InitialMembers != initialMembers && m.InitialMembers != "" && initialMembers != "":
		return fmt.Errorf("the data directory %s belongs to another cluster, whose initial members are %q; if only their addresses have changed, use --join instead", f.dir, m.InitialMembers)
	}
	return nil
}

// keepZone records the node's zone. It fails if the node had one and now has none, since
// nothing would then keep a segment's copies, or the metadata store's members, out of one zone.
func (f *dataDir) keepZone(zone string) error {
	if had := f.get().Zone; had != "" && zone == "" {
		return fmt.Errorf("this node was in the zone %q, and its settings now name none: start it with --zone %[1]s, or with its new zone", had)
	}
	return f.update(func(m *memory) { m.Zone = zone })
}

func (f *dataDir) get() *memory { return f.memory.Load() }

// update edits a copy of the memory, which takes effect once it is on the disk.
func (f *dataDir) update(edit func(*memory)) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	m := *f.get()
	edit(&m)
	if bytes.Equal(m.text(), f.written) {
		return nil
	}
	m.Version++
	text := m.text()
	f.written = nil
	if err := renameio.WriteFile(f.path(memoryFile), text, 0o600); err != nil {
		return err
	}
	if err := disk.SyncDir(f.dir); err != nil {
		return err
	}
	f.written = text
	f.memory.Store(&m)
	return nil
}

// renew gives the data directory a new identity, for good. What it holds stays, and may be
// read, but it answers for no segment and no membership of an etcd cluster.
func (f *dataDir) renew() error {
	err := f.update(func(m *memory) {
		m.Disk = newID()
		for _, state := range []*members.State{&m.Members, &m.Etcd.Members} {
			state.Own, state.Founding = 0, false
		}
	})
	if err != nil {
		return err
	}
	return f.labelSegments(labelFile, f.get().label())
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
	switch node, cluster, _ := strings.Cut(strings.TrimSpace(string(text)), " "); {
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

// checksumField begins the last field of the file, which is the CRC of all that comes before. 0.1.0 wrote none.
const checksumField = ",\n  \"checksum\": "

func withChecksum(fields []byte) []byte {
	return fmt.Appendf(slices.Clip(fields), "%s\"%08x\"\n}\n", checksumField, crc32.ChecksumIEEE(fields))
}

func (m *memory) parse(text []byte) error {
	err := json.Unmarshal(text, m)
	if fields, _, summed := bytes.Cut(text, []byte(checksumField)); err == nil && summed && !bytes.Equal(text, withChecksum(fields)) {
		err = errors.New("it fails its checksum")
	}
	if err != nil {
		return fmt.Errorf("%s is damaged (%w): check that disk, move the file away, and start the node with --join, as a new one that keeps its copies", memoryFile, err)
	}
	if m.Format < oldestDataDirFormat || m.Format > newestDataDirFormat {
		return fmt.Errorf("it has format %d, and this version knows %d to %d", m.Format, oldestDataDirFormat, newestDataDirFormat)
	}
	return nil
}

func (m *memory) text() []byte {
	text, _ := json.MarshalIndent(m, "", "  ")
	return withChecksum(bytes.TrimSuffix(text, []byte("\n}")))
}

// extents is for [vouch.Witness.Track].
func (f *dataDir) extents() vouch.Extents {
	m := f.get()
	return vouch.Extents{m.Disk: m.Version}
}

func (m *memory) label() []byte { return fmt.Appendln(nil, m.Disk) }

// saveMembers does nothing once the data directory has another identity than disk.
func (f *dataDir) saveMembers(disk uint64, state members.State) error {
	return f.update(func(m *memory) {
		if m.Disk == disk {
			m.Members = state
		}
	})
}

// counter returns what an incarnation's witness starts from, and how it saves. Runs do not overlap.
func (f *dataDir) counter() (found []byte, save func([]byte) error) {
	return *f.lastCounter.Load(), func(contents []byte) error {
		f.lastCounter.Store(&contents)
		return f.counterFile.Save(contents)
	}
}

func (f *dataDir) path(name string) string { return filepath.Join(f.dir, name) }

func (f *dataDir) close() {
	if f.counterFile != nil {
		_ = f.counterFile.Close() // Every write was synced.
	}
	_ = f.lock.Unlock()
}
