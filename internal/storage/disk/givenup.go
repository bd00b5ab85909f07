package disk

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strings"
)

// GivenUp is a data directory, as the owner of what it has set aside. Each copy or member that is set aside
// gets a directory of its own under given-up/, which only an operator removes. Its methods block.
type GivenUp string

// Path is that of given-up/.
func (g GivenUp) Path() string { return filepath.Join(string(g), "given-up") }

// Take durably moves a directory under given-up/, with a name that nothing there has had. It does nothing if the directory is gone.
func (g GivenUp) Take(dir string) error {
	return g.move(dir, filepath.Base(dir)+"-"+strings.ToLower(rand.Text()[:8]))
}

// move renames a file or directory to a path within given-up/. It does nothing if that is gone.
func (g GivenUp) move(from, to string) error {
	if _, err := os.Lstat(from); err != nil {
		return ifExists(err)
	}
	to = filepath.Join(g.Path(), to)
	// The new directories are synced first, or a power cut could keep the rename and lose its target.
	if err := errors.Join(os.MkdirAll(filepath.Dir(to), 0o700), SyncDir(g.Path()), SyncDir(string(g))); err != nil {
		return err
	}
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return errors.Join(SyncDir(filepath.Dir(to)), SyncDir(filepath.Dir(from)))
}

func (o osFS) SetAside(name string) error {
	return GivenUp(filepath.Dir(filepath.Clean(o.dir))).move(o.path(name), filepath.Join(strings.TrimSuffix(name, filepath.Ext(name)), name))
}

// Keep has every deletion of some copies in this incarnation set them aside.
func (s *Store) Keep(ids []uint64) {
	for _, id := range ids {
		s.kept[id] = true
	}
}

// Keeps reports whether a copy is to be set aside, and its files have yet to be moved.
func (s *Store) Keeps(id uint64) bool { return s.kept[id] && s.copies[id] != nil }

// SetAside is [Store.Delete], but keeps the copy's files with [FS.SetAside]. So does every later
// deletion of the copy in this incarnation, since a late write may make it anew.
func (s *Store) SetAside(id uint64, done func(error)) {
	s.Keep([]uint64{id})
	s.Delete(id, done)
}
