package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/blob/internal/stall"
)

// When a directory's volume is unmounted, its path leads to nothing, or to a bare mount point. What is put there is hidden once
// the volume is back, and by then its writer may have let go of the only other copy. Nothing tells that from a directory that has been
// lost. So a process that has seen objects in a directory does not begin it again: an operator does, by making its folder for unfinished Puts.
// A bare mount point need not be empty, so only that folder or a known object shows that the volume is there.

// inUse has each [Directory] in which this process has stored or found an object, with the name of one if that is known.
var inUse sync.Map

// NoteInUse is for a caller that knows from its own records that the directory has objects, though this process has not seen any.
func (f Directory) NoteInUse() { inUse.LoadOrStore(f, unfinished) }

// Begin makes the directory as an operator would, even if it has been in use. The caller must know that its volume is there.
func (f Directory) Begin(ctx context.Context) error {
	_, err := detach(ctx, f, func(context.Context, *stall.Watch) (any, error) { return nil, f.makeRoot() }, nil)
	if err == nil {
		f.NoteInUse()
	}
	return err
}

// Mounts counts the mount points on the way to the directory, which need not exist. It finds none except on Linux.
func (f Directory) Mounts(ctx context.Context) (int, error) {
	return detach(ctx, f, func(context.Context, *stall.Watch) (count int, _ error) {
		dir, err := filepath.Abs(string(f))
		for ; err == nil && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
			if target, err := filepath.EvalSymlinks(dir); err == nil {
				dir = target
			}
			if isMountPoint(dir) {
				count++
			}
		}
		return count, err
	}, nil)
}

// CheckNeighbours fails if the directory is new, and may be on the volume of one of the others, which are in use, while that is away.
func (f Directory) CheckNeighbours(ctx context.Context, others []Directory) error {
	isNew, err := detach(ctx, f, func(context.Context, *stall.Watch) (bool, error) { return f.lacks(unfinished), nil }, nil)
	if !isNew {
		return err
	}
	brief, cancel := context.WithTimeout(ctx, neighbourPatience)
	defer cancel()
	away := make(chan error, len(others))
	for _, other := range others {
		go func() {
			why, _ := detach(brief, other, func(context.Context, *stall.Watch) (why, _ error) {
				if other.mayShareVolume(f) {
					why = other.CheckMounted()
				}
				return why, nil
			}, nil)
			away <- why
		}()
	}
	for range others {
		if why := <-away; why != nil {
			return fmt.Errorf("%s is not begun, since it may be on the same volume as another: %w", f, why)
		}
	}
	return ctx.Err()
}

// A neighbour that takes neighbourPatience to answer is on a mount that hangs, so its mount point is not bare.
const neighbourPatience = 2 * time.Second

// mayShareVolume reports whether another directory lies within all that is left of this one's path, which would be the mount point.
func (f Directory) mayShareVolume(other Directory) bool {
	mountPoint := f.existingPart()
	relative, err := filepath.Rel(string(mountPoint), string(other))
	return err == nil && filepath.IsLocal(relative) && !onTwoVolumes(mountPoint, other.existingPart())
}

func (f Directory) existingPart() Directory {
	if parent := Directory(filepath.Dir(string(f))); f.lacks(".") && parent != f {
		return parent.existingPart()
	}
	return f
}

func (f Directory) lacks(name string) bool {
	_, err := os.Stat(f.path(name))
	return errors.Is(err, fs.ErrNotExist)
}

// CheckMounted fails if the directory is missing or bare. One that has been in use never is, even once all its objects are deleted.
func (f Directory) CheckMounted() error {
	if known, used := inUse.Load(f); f.lacks(unfinished) && (!used || f.lacks(known.(string))) {
		return fmt.Errorf("%s was in use, and is now missing or bare, as if not mounted; mount its volume, or if it is lost for good, run 'mkdir -p %s' as the user who writes there", f, f.path(unfinished))
	}
	return nil
}

// prepareRoot makes the folder for unfinished Puts, and the directory itself if that is new.
func (f Directory) prepareRoot() error {
	if _, used := inUse.Load(f); !used {
		return f.makeRoot()
	} else if !f.lacks(unfinished) { // To make it all the same would begin a directory whose volume has just gone.
		return nil
	} else if err := f.CheckMounted(); err != nil {
		return err
	}
	return f.makeFolder(unfinished)
}

func (f Directory) makeRoot() error { return cmp.Or(makeDir(string(f)), f.makeFolder(unfinished)) }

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
