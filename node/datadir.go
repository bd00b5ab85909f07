package node

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"github.com/switchyard-log/switchyard/internal/cluster/memo"
	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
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

	// memo is nil if the node keeps none. See memo.go.
	memo      *memo.Memo
	closeMemo func()

	counterFile *vouch.File
	lastCounter atomic.Pointer[[]byte]

	// waiting is set while the segments' volume is missing, and nothing has been done about that. See volume.go.
	waiting atomic.Bool
	// wholeAs is the last identity under which the directory has been found to hold all its copies.
	wholeAs atomic.Uint64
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
	f.shedBallast()
	var counter []byte
	if f.counterFile, counter, err = vouch.OpenFile(f.path(counterFile)); err != nil {
		return nil, err
	}
	f.lastCounter.Store(&counter)
	if m := f.get(); len(counter) == 0 && (m.Cluster != "" || m.Backup != "") {
		if err := f.update(func(m *memory) { m.LostCounter, m.WentBack = true, nil }); err != nil {
			return nil, err
		}
	}
	if f.volumeMissing() {
		f.waiting.Store(true)
		return f, nil
	}
	if err := f.takeSegments(); err != nil {
		return nil, err
	}
	return f, nil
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
	err := renameio.WriteFile(f.path(memoryFile), text, 0o600)
	if errors.Is(err, syscall.ENOSPC) {
		return err // The file is as it was, so an update that changes nothing still needs no write.
	}
	if f.written = nil; err != nil {
		return err
	}
	if err := disk.SyncDir(f.dir); err != nil {
		return err
	}
	f.written = text
	f.memo.NoteVersion(m.Version)
	f.memory.Store(&m)
	return nil
}

// renew gives the data directory a new identity, for good. What it holds stays, and may be
// read, but it answers for no segment and no membership of an etcd cluster.
// Unless it has gone back, a part of it has been emptied.
func (f *dataDir) renew(goneBack bool) error {
	err := f.update(func(m *memory) {
		if goneBack, m.LostCounter = goneBack && !m.LostCounter, false; goneBack {
			m.WentBack = append([]uint64{m.Disk}, m.WentBack[:min(len(m.WentBack), 7)]...)
		} else {
			m.WentBack = nil
		}
		m.Disk = newID()
		for _, state := range []*members.State{&m.Members, &m.Etcd.Members} {
			hadData := state.Own != 0 || state.Founding || state.Renewed // One that was emptied stays so.
			state.Own, state.Founding, state.Renewed = 0, false, goneBack && hadData
		}
	})
	if err != nil {
		return err
	}
	return f.labelSegments(labelFile, f.get().label())
}

// extents is for [vouch.Witness.Track].
func (f *dataDir) extents() vouch.Extents {
	m := f.get()
	return vouch.Extents{m.Disk: m.Version}
}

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

// recorded is what the witness last saved. A damaged record counts as none, since it gives the disk a new identity anyway.
func (f *dataDir) recorded() vouch.Record {
	record, err := vouch.Parse(*f.lastCounter.Load())
	if err != nil {
		return vouch.Record{}
	}
	return record
}

func (f *dataDir) path(name string) string { return filepath.Join(f.dir, name) }

func (f *dataDir) close() {
	if f.counterFile != nil {
		_ = f.counterFile.Close() // Every write was synced.
	}
	if f.memo != nil {
		f.closeMemo()
	}
	_ = f.lock.Unlock()
}
