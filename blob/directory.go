package blob

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	// unfinished is the subfolder where a Put writes before it renames.
	unfinished = ".unfinished"
	// abandonedAfter is how long an unfinished file may lie untouched. Removing
	// one too early only fails its Put.
	abandonedAfter = time.Hour
	// pieceBytes bounds the dirty pages of a Put. An fsync of a log that shares the disk
	// waits behind about that much.
	pieceBytes = 1 << 20
)

// A Directory is a [Store] at that path. Its calls end with their contexts, even if the file system hangs.
type Directory string

func (f Directory) path(name string) string {
	return filepath.Join(string(f), filepath.FromSlash(name))
}

func (f Directory) put(ctx context.Context, name string, r io.Reader) error {
	if err := CheckName(name); err != nil {
		return err
	}
	target := f.path(name)
	if err := errors.Join(makeDir(f.path(unfinished)), makeDir(filepath.Dir(target))); err != nil {
		return err
	}
	file, err := os.CreateTemp(f.path(unfinished), "")
	if err != nil {
		return err
	}
	if info, err := file.Stat(); err == nil {
		f.sweep(info.ModTime())
	}
	err = errors.Join(fill(ctx, file, r), file.Close(), ctx.Err()) // A Put that was given up must not land long afterwards.
	if err == nil {
		err = os.Rename(file.Name(), target)
	}
	if err != nil {
		os.Remove(file.Name())
		return err
	}
	return syncDir(filepath.Dir(target))
}

func fill(ctx context.Context, file *os.File, r io.Reader) error {
	for offset := int64(0); ctx.Err() == nil; offset += pieceBytes {
		n, err := io.Copy(file, io.LimitReader(r, pieceBytes))
		if err != nil {
			return err
		}
		if n < pieceBytes {
			return file.Sync()
		}
		if err := writeBack(file, offset, n); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// sweep removes what crashed writers left behind. It goes by the file system's clock,
// because a machine whose own is ahead would fail the Puts of all the others.
func (f Directory) sweep(now time.Time) {
	entries, _ := os.ReadDir(f.path(unfinished))
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && now.Sub(info.ModTime()) > abandonedAfter {
			os.Remove(f.path(path.Join(unfinished, entry.Name())))
		}
	}
}

func (f Directory) open(name string) (*os.File, error) {
	if err := CheckName(name); err != nil {
		return nil, err
	}
	return os.Open(f.path(name))
}

func (f Directory) getRange(name string, offset, length int64) ([]byte, error) {
	if err := CheckRange(name, offset, length); err != nil {
		return nil, err
	}
	file, err := os.Open(f.path(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return ReadRange(io.NewSectionReader(file, offset, length), name, offset, length)
}

func (f Directory) list(prefix string) ([]Object, error) {
	var objects []Object
	err := fs.WalkDir(os.DirFS(string(f)), path.Dir(prefix), func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && strings.HasPrefix(name, prefix) && CheckName(name) == nil {
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil {
				objects = append(objects, Object{Name: name, Size: info.Size()})
			}
		}
		if errors.Is(err, fs.ErrNotExist) { // Never made, or deleted meanwhile.
			return nil
		}
		return err
	})
	slices.SortFunc(objects, func(a, b Object) int { return strings.Compare(a.Name, b.Name) })
	return objects, err
}

func (f Directory) delete(name string) error {
	if err := CheckName(name); err != nil {
		return err
	}
	if err := os.Remove(f.path(name)); err != nil {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}
	return syncDir(filepath.Dir(f.path(name)))
}

// makeDir is os.MkdirAll, made durable. It syncs the parent even of a directory
// that exists, whose maker may not have got that far.
func makeDir(dir string) error {
	parent := filepath.Dir(dir)
	err := os.Mkdir(dir, 0o755)
	if errors.Is(err, fs.ErrNotExist) && parent != dir {
		if err = makeDir(parent); err == nil {
			err = os.Mkdir(dir, 0o755)
		}
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncDir(parent)
}

func syncDir(dir string) error {
	file, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
