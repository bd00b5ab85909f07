package blob

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"sync"
)

// When a directory's volume is unmounted, its path leads to nothing, or to an empty mount point. What is put there is hidden once
// the volume is back, and by then its writer may have let go of the only other copy. Nothing tells that from a directory that has been
// lost. So a process that has seen objects in a directory does not begin it again: an operator does, by making its folder for unfinished Puts.

// inUse has each [Directory] in which this process has stored or found an object.
var inUse sync.Map

// NoteInUse is for a caller that knows from its own records that the directory has objects, though this process has not seen any.
func (f Directory) NoteInUse() { inUse.LoadOrStore(f, nil) }

// prepareRoot makes the folder for unfinished Puts, and the directory itself if that is new.
func (f Directory) prepareRoot() error {
	if _, used := inUse.Load(f); !used {
		return cmp.Or(makeDir(string(f)), f.makeFolder(unfinished))
	}
	if err := f.CheckMounted(); err != nil {
		return err
	}
	return f.makeFolder(unfinished)
}

// CheckMounted fails if the directory is missing or empty. One that has been in use never is, even once all its objects are deleted.
func (f Directory) CheckMounted() error {
	root, err := os.Open(string(f))
	if err == nil {
		_, err = root.Readdirnames(1)
		root.Close()
	}
	if errors.Is(err, fs.ErrNotExist) || err == io.EOF {
		return fmt.Errorf("%s was in use, and is now missing or empty, as if not mounted; mount its volume, or if it is lost for good, run 'mkdir -p %s' as the user who writes there", f, f.path(unfinished))
	}
	return nil
}

// makeFolder makes a folder and those above it, but never the directory itself, whose volume may go at any moment.
func (f Directory) makeFolder(name string) error {
	if name == "." {
		return nil
	}
	err := makeOneDir(f.path(name))
	if parent := path.Dir(name); errors.Is(err, fs.ErrNotExist) && parent != "." {
		if err = f.makeFolder(parent); err == nil {
			err = makeOneDir(f.path(name))
		}
	}
	return err
}
