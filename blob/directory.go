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

	"github.com/switchyard-log/switchyard/blob/internal/stall"
)

const (
	// unfinished is the subfolder where a Put writes before it renames.
	unfinished = ".unfinished"
	// pieceBytes bounds the dirty pages of a Put. An fsync of a log that shares the disk
	// waits behind about that much.
	pieceBytes = 1 << 20
	// readBytes bounds one read of a file, during which no progress can be seen.
	readBytes = 128 << 10
)

// A Directory is a [Store] at that path. Its calls end when they stall or their contexts end, even if the file system hangs.
// Once a process has seen an object there, its Puts fail while the directory is missing or bare, as when its volume is not mounted.
type Directory string

func (f Directory) path(name string) string {
	return filepath.Join(string(f), filepath.FromSlash(name))
}

func (f Directory) put(ctx context.Context, watch *stall.Watch, name string, r io.Reader) error {
	if err := CheckName(name); err != nil {
		return err
	}
	target := f.path(name)
	if err := f.prepareRoot(); err != nil {
		return err
	} else if err := f.makeFolder(path.Dir(name)); err != nil {
		return err
	}
	file, err := os.CreateTemp(f.path(unfinished), "")
	if err != nil {
		return err
	}
	if info, err := file.Stat(); err == nil {
		f.sweep(watch, info.ModTime())
	}
	err = errors.Join(fill(ctx, file, sourceReader{r, watch}), file.Close(), ctx.Err()) // A Put that was given up must not land long afterwards.
	watch.Progress()
	if err == nil {
		err = os.Rename(file.Name(), target)
	}
	if err != nil {
		os.Remove(file.Name())
		return err
	}
	f.NoteInUse()
	return syncDir(filepath.Dir(target))
}

// A sourceReader reads what a Put is to write. Each read shows that the last has been written,
// and the time that a read takes is the caller's.
type sourceReader struct {
	io.Reader
	watch *stall.Watch
}

func (r sourceReader) Read(p []byte) (int, error) {
	r.watch.Pause()
	defer r.watch.Progress()
	return r.Reader.Read(p)
}

// A fileReader reads a stored file in steps, each of which is progress.
type fileReader struct {
	io.Reader
	watch *stall.Watch
}

func (r fileReader) Read(p []byte) (int, error) {
	r.watch.Progress()
	return r.Reader.Read(p[:min(len(p), readBytes)])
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
func (f Directory) sweep(watch *stall.Watch, now time.Time) {
	entries, _ := os.ReadDir(f.path(unfinished))
	for _, entry := range entries {
		watch.Progress()
		if info, err := entry.Info(); err == nil && now.Sub(info.ModTime()) > AbandonedAfter {
			os.Remove(f.path(path.Join(unfinished, entry.Name())))
		}
	}
}

func (f Directory) open(name string) (*os.File, error) {
	if err := CheckName(name); err != nil {
		return nil, err
	}
	file, err := os.Open(f.path(name))
	if err == nil {
		inUse.Store(f, name)
	}
	return file, err
}

func (f Directory) getRange(watch *stall.Watch, name string, offset, length int64) ([]byte, error) {
	if err := CheckRange(name, offset, length); err != nil {
		return nil, err
	}
	file, err := f.open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return ReadRange(fileReader{io.NewSectionReader(file, offset, length), watch}, name, offset, length)
}

func (f Directory) list(watch *stall.Watch, prefix string) ([]Object, error) {
	var objects []Object
	err := fs.WalkDir(os.DirFS(string(f)), path.Dir(prefix), func(name string, entry fs.DirEntry, err error) error {
		watch.Progress()
		if err == nil && entry.IsDir() && name != path.Dir(prefix) && !mayHold(name, prefix) {
			return fs.SkipDir
		}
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
	if len(objects) > 0 && prefix != "" {
		inUse.Store(f, objects[0].Name)
	} else if len(objects) > 0 { // It may be a stray file in the bare mount point, so it takes no known object's place.
		inUse.LoadOrStore(f, objects[0].Name)
	}
	slices.SortFunc(objects, func(a, b Object) int { return strings.Compare(a.Name, b.Name) })
	return objects, err
}

// mayHold reports whether a listing must enter a subdirectory. One that cannot hold a match
// may be a stranger's, and closed to this process. So is a volume's lost+found, whatever the prefix.
func mayHold(dir, prefix string) bool {
	return strings.HasPrefix(dir, prefix) && CheckName(dir) == nil && dir != "lost+found"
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

// makeDir is os.MkdirAll, made durable.
func makeDir(dir string) error {
	err := makeOneDir(dir)
	if parent := filepath.Dir(dir); errors.Is(err, fs.ErrNotExist) && parent != dir {
		if err = makeDir(parent); err == nil {
			err = makeOneDir(dir)
		}
	}
	return err
}

// makeOneDir syncs the parent even of a directory that exists, whose maker may not have got that far.
func makeOneDir(dir string) error {
	err := os.Mkdir(dir, 0o755)
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	failure := syncDir(filepath.Dir(dir))
	if err != nil && errors.Is(failure, fs.ErrPermission) { // Somebody else made dir, inside a directory of theirs.
		return nil
	}
	return failure
}

func syncDir(dir string) error {
	file, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
