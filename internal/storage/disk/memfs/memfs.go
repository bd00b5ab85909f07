// Package memfs is a [disk.FS] in memory that fails in the ways a disk does.
//
// It keeps apart what programs see and what is durable. It has no clock and no
// randomness of its own, so the same calls and seeds always give the same bytes.
// It is safe for concurrent use.
package memfs

import (
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/internal/storage/disk"
)

// SmallOptions make a store group, index, recycle and evict with a few kilobytes.
func SmallOptions() disk.Options {
	return disk.Options{
		GroupBytes:   32 << 10,
		FrameBytes:   8 << 10,
		SectionBytes: 1 << 10,
		ZeroAhead:    16 << 10,
		CacheBytes:   4 << 10,
		TagCellBytes: 200,
		SidecarBytes: 64 << 10,
		SidecarAfter: 100 * time.Millisecond,
		SpareBytes:   256 << 10,
		SpareFor:     2 * time.Second,
		FreeStep:     32 << 10,
		Reserve:      64 << 10,
		OpenFiles:    2,
	}
}

// An Op is a kind of call that can be made to fail.
type Op string

// The kinds of call. A failed Write writes half. A failed Sync forgets that
// anything was unsynced, as Linux does: it stays visible, but only until a crash.
// The others fail without effect.
const (
	List     Op = "list"
	Open     Op = "open"
	Create   Op = "create"
	Rename   Op = "rename"
	Remove   Op = "remove"
	SyncDir  Op = "syncdir"
	Read     Op = "read"
	Write    Op = "write"
	Truncate Op = "truncate"
	Sync     Op = "sync"
)

// An FS is a directory on a disk of its own.
type FS struct {
	mu        sync.Mutex
	names     map[string]*inode
	durable   map[string]*inode
	unsynced  []change // turn durable into names
	capacity  int64
	handles   int
	bytesRead int64
	intercept func(Op, string) error
}

// A change to the directory is atomic. Either name may be empty.
type change struct {
	remove, add string
	inode       *inode
}

func (c change) apply(names map[string]*inode) {
	delete(names, c.remove)
	if c.add != "" {
		names[c.add] = c.inode
	}
}

// New returns an empty directory on a disk of one terabyte.
func New() *FS {
	return &FS{names: map[string]*inode{}, durable: map[string]*inode{}, capacity: 1 << 40}
}

// Intercept has f called before each operation, with the name of its file. An
// error fails the operation. f may block, and may call [FS.Crash] or [FS.Clone]
// to see what a crash at that moment would leave. Nil removes it.
func (m *FS) Intercept(f func(op Op, name string) error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.intercept = f
}

// SetCapacity sets the size of the disk, which may be less than what it holds.
func (m *FS) SetCapacity(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacity = bytes
}

// BytesRead is how much has been read from the files, not counting any directory that this one was cloned from.
func (m *FS) BytesRead() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.bytesRead
}

// Handles is the number of files that are open.
func (m *FS) Handles() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.handles
}

// Clone returns the disk as a new process would find it if this one were killed
// now, with what is unsynced still visible and still unsynced. Kept for later,
// it is an older disk. The two share nothing, and the clone intercepts nothing.
func (m *FS) Clone() *FS {
	m.mu.Lock()
	defer m.mu.Unlock()
	clones := map[*inode]*inode{nil: nil}
	clone := func(n *inode) *inode {
		if _, ok := clones[n]; !ok {
			clones[n] = n.clone()
		}
		return clones[n]
	}
	c := New()
	c.capacity = m.capacity
	for name, n := range m.names {
		c.names[name] = clone(n)
	}
	for name, n := range m.durable {
		c.durable[name] = clone(n)
	}
	for _, ch := range m.unsynced {
		c.unsynced = append(c.unsynced, change{ch.remove, ch.add, clone(ch.inode)})
	}
	return c
}

// Crash returns the disk as it would be after losing power now, and leaves m as
// it is. Each unsynced change to the directory, and each unsynced sector, survives
// or not as r decides. With a nil r none does.
func (m *FS) Crash(r *rand.Rand) *FS {
	m.mu.Lock()
	defer m.mu.Unlock()
	names := maps.Clone(m.durable)
	for _, ch := range m.unsynced {
		if r != nil && r.IntN(2) == 0 {
			ch.apply(names)
		}
	}
	c := New()
	c.capacity = m.capacity
	for _, name := range slices.Sorted(maps.Keys(names)) {
		c.names[name] = names[name].crash(r)
	}
	c.durable = maps.Clone(c.names)
	return c
}

// CopyFrom puts a file of another disk on this one, as durable as it is there.
func (m *FS) CopyFrom(other *FS, name string) {
	n := other.Clone().names[name]
	m.mu.Lock()
	defer m.mu.Unlock()
	m.names[name], m.durable[name] = n, n
}

// FlipBit damages the durable and the visible contents of a file, and reports
// whether it had that bit.
func (m *FS) FlipBit(name string, bit int64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := m.names[name]
	if n == nil || bit/8 >= n.visible.size {
		return false
	}
	n.visible.flip(bit)
	n.durable.flip(bit)
	return true
}

// Pack saves memory, and changes nothing else. Each page is replaced by the function
// that pack returns for it, which must append the same bytes to a slice. Clones and
// crashes of this disk share its pages, so they must not be in use meanwhile.
func (m *FS) Pack(pack func([]byte) (unpack func([]byte) []byte)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, n := range m.names {
		for _, p := range slices.Concat(n.visible.pages, n.durable.pages) {
			if p != nil && p.bytes != nil {
				*p = page{unpack: pack(p.bytes[:])}
			}
		}
	}
}

// do runs op with the lock held, telling it of any error that was injected.
func (m *FS) do(op Op, name string, f func(injected error) error) error {
	m.mu.Lock()
	intercept := m.intercept
	m.mu.Unlock()
	var err error
	if intercept != nil {
		err = intercept(op, name)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := f(err); err != nil {
		return &fs.PathError{Op: string(op), Path: name, Err: err}
	}
	return nil
}

// atomically is do for an operation that fails without effect.
func (m *FS) atomically(op Op, name string, f func() error) error {
	return m.do(op, name, func(injected error) error {
		if injected != nil {
			return injected
		}
		return f()
	})
}

func (m *FS) change(c change) {
	c.apply(m.names)
	m.unsynced = append(m.unsynced, c)
}

// List implements [disk.FS].
func (m *FS) List() (entries []disk.Entry, err error) {
	err = m.atomically(List, "", func() error {
		for _, name := range slices.Sorted(maps.Keys(m.names)) {
			entries = append(entries, disk.Entry{Name: name, Size: m.names[name].visible.size})
		}
		return nil
	})
	return entries, err
}

// Open implements [disk.FS].
func (m *FS) Open(name string) (disk.File, error) { return m.open(Open, name) }

// Create implements [disk.FS].
func (m *FS) Create(name string) (disk.File, error) { return m.open(Create, name) }

func (m *FS) open(op Op, name string) (f disk.File, err error) {
	err = m.atomically(op, name, func() error {
		if m.names[name] == nil {
			if op == Open {
				return fs.ErrNotExist
			}
			m.change(change{add: name, inode: new(inode)})
		}
		m.handles++
		f = &file{fs: m, name: name, inode: m.names[name]}
		return nil
	})
	return f, err
}

// Rename implements [disk.FS].
func (m *FS) Rename(from, to string) error { return m.move(Rename, from, to) }

// Remove implements [disk.FS].
func (m *FS) Remove(name string) error { return m.move(Remove, name, "") }

// AsideSuffix ends the name of a file that has been set aside. A store ignores such a file.
const AsideSuffix = ".given-up"

// SetAside implements [disk.FS].
func (m *FS) SetAside(name string) error { return m.Rename(name, name+AsideSuffix) }

func (m *FS) move(op Op, from, to string) error {
	return m.atomically(op, from, func() error {
		if m.names[from] == nil {
			return fs.ErrNotExist
		}
		m.change(change{from, to, m.names[from]})
		return nil
	})
}

// SyncDir implements [disk.FS].
func (m *FS) SyncDir() error {
	return m.atomically(SyncDir, "", func() error {
		for _, c := range m.unsynced {
			c.apply(m.durable)
		}
		m.unsynced = nil
		return nil
	})
}

// Free implements [disk.FS].
func (m *FS) Free() (int64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.free(), nil
}

func (m *FS) free() int64 {
	free := m.capacity
	for _, n := range m.names {
		free -= n.visible.size
	}
	return max(0, free)
}
