package memo

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// keptFiles bounds the memos of one user that no process keeps, such as those of deleted directories.
	// Each takes a page, and up to 48 bytes for each copy of an open segment that its node has had at once.
	keptFiles = 512
	pageSize  = 4096
)

// A file is a [Space] that is mapped from a tmpfs, and locked for as long as it is open.
type file struct {
	*os.File
	mapped []byte
}

// Open returns the memo at a [Path], and a function that closes it. It fails unless that is on a tmpfs.
func Open(path string) (_ *Memo, release func(), err error) {
	if err := claimDir(filepath.Dir(path)); err != nil {
		return nil, nil, err
	}
	opened, err := lock(path, os.O_CREATE)
	if err != nil {
		return nil, nil, err
	}
	f := &file{File: opened}
	m, err := New(f)
	if err != nil {
		f.close()
		return nil, nil, err
	}
	_ = os.Chtimes(path, time.Time{}, time.Now()) // It only decides which memos go first.
	sweep(filepath.Dir(path))
	return m, func() { m.Close(); f.close() }, nil
}

// claimDir makes a directory that is in memory, and to which no other user can write.
func claimDir(dir string) error {
	var (
		system unix.Statfs_t
		stat   unix.Stat_t
	)
	if err := unix.Statfs(filepath.Dir(dir), &system); err != nil {
		return fmt.Errorf("%s: %w", filepath.Dir(dir), err)
	} else if system.Type != unix.TMPFS_MAGIC {
		return fmt.Errorf("%s is not on a tmpfs", filepath.Dir(dir))
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	if err := errors.Join(unix.Lstat(dir, &stat), unix.Statfs(dir, &system)); err != nil {
		return err
	}
	// Kubernetes may give a pod's group the right to write to all that is in a volume.
	if stat.Mode&unix.S_IFMT != unix.S_IFDIR || int(stat.Uid) != os.Getuid() || stat.Mode&unix.S_IWOTH != 0 || system.Type != unix.TMPFS_MAGIC {
		return fmt.Errorf("%s is not a directory of this user's own, on a tmpfs", dir)
	}
	return nil
}

func lock(path string, flags int) (*os.File, error) {
	f, err := os.OpenFile(path, os.O_RDWR|unix.O_NOFOLLOW|flags, 0o600)
	if err != nil {
		return nil, err
	}
	if unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil {
		f.Close()
		return nil, ErrInUse
	}
	return f, nil
}

// sweep removes the memos that were opened longest ago, beyond keptFiles. The loss of a memo costs
// its node what a reboot does, and no more.
func sweep(dir string) {
	entries, _ := os.ReadDir(dir)
	if len(entries) <= keptFiles {
		return
	}
	var memos []os.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && strings.HasSuffix(entry.Name(), ".memo") {
			memos = append(memos, info)
		}
	}
	slices.SortFunc(memos, func(a, b os.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, info := range memos[min(len(memos), keptFiles):] {
		if f, err := lock(filepath.Join(dir, info.Name()), 0); err == nil {
			_ = os.Remove(f.Name())
			f.Close()
		}
	}
}

// Words implements [Space]. It allocates every page, so that a full tmpfs cannot fail a later store.
func (f *file) Words(n int) ([]uint64, error) {
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	size := (max(8*int64(n), info.Size()) + pageSize - 1) / pageSize * pageSize
	for err = unix.EINTR; err == unix.EINTR; {
		err = unix.Fallocate(int(f.Fd()), 0, 0, size)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.Name(), err)
	}
	mapped, err := unix.Mmap(int(f.Fd()), 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.Name(), err)
	}
	f.unmap()
	f.mapped = mapped
	return unsafe.Slice((*uint64)(unsafe.Pointer(&mapped[0])), size/8), nil
}

func (f *file) unmap() {
	if f.mapped != nil {
		_ = unix.Munmap(f.mapped) // It fails only for a range that is not mapped.
	}
}

func (f *file) close() {
	f.unmap()
	f.Close()
}
