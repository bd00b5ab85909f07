package embedded

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// wedgeGrace is how long the goroutines of a wedged server get to do what they still can.
const wedgeGrace = time.Second

// silence makes sure that a server which could not be stopped sends nothing more. If it was its database
// that failed, its Raft loop is still voting, and a second server must not start with the same ID beside it.
func (m *Member) silence() {
	m.server.PauseSending()
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		m.transport().Stop() // Or its connections would keep taking the place of the second server's.
	}()
	select {
	case <-stopped:
	case <-time.After(wedgeGrace):
	}
}

// Reopen makes a directory fit for a new server, after the last one there has failed and been closed.
// That one is nil if it never started.
//
// It replaces each file with a synced copy, for two reasons. A wedged server never lets go of its locks,
// which stay with the old files. And after a failed fsync Linux marks the pages clean, so the file shows
// entries that are not on the disk, and no later fsync would put them there. Each copy has the same
// bytes as its original, so a crash half way does no harm.
func Reopen(dir string, last *Member) error {
	if last != nil && last.defragmenting.Load() {
		return errors.New("its last server is still rewriting the database")
	}
	spare := filepath.Join(dir, "reopening")
	defer os.Remove(spare)
	err := filepath.WalkDir(filepath.Join(dir, "member"), func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || entry.IsDir():
			return err
		case strings.HasSuffix(path, ".tmp"): // The next file of the log, which is empty.
			return os.Remove(path)
		}
		return rewrite(path, spare)
	})
	if errors.Is(err, fs.ErrNotExist) && last == nil {
		return nil
	}
	return err
}

func rewrite(path, spare string) error {
	from, err := os.Open(path)
	if err != nil {
		return err
	}
	defer from.Close()
	to, err := os.OpenFile(spare, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	// The wrapper keeps the kernel from cloning the blocks on the disk in place of the bytes that were read.
	_, err = io.CopyBuffer(struct{ io.Writer }{to}, struct{ io.Reader }{from}, make([]byte, 1<<20))
	if err = errors.Join(err, to.Sync(), to.Close()); err != nil {
		return err
	}
	if err := os.Rename(spare, path); err != nil {
		return err
	}
	parent, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}
