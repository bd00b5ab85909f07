package blob

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path"
	"syscall"

	"github.com/switchyard-log/switchyard/blob/internal/stall"
)

// A Confirmer is a [Store] that may show an object before that is durable, as a directory does if the Put failed or its process died.
type Confirmer interface {
	// Confirm makes an object durable, and the others that are in its folder.
	Confirm(ctx context.Context, name string) error
}

// Confirm is for a caller that is about to give up another copy of an object which it has only listed or read.
func Confirm(ctx context.Context, store Store, name string) error {
	if c, ok := store.(Confirmer); ok {
		return c.Confirm(ctx, name)
	}
	return nil
}

// Confirm implements [Confirmer].
func (f Directory) Confirm(ctx context.Context, name string) error {
	if err := CheckName(name); err != nil {
		return err
	}
	_, err := detach(ctx, f, func(_ context.Context, watch *stall.Watch) (any, error) { return nil, f.confirm(watch, name) }, nil)
	return err
}

// confirm syncs only folders, since a Put syncs the file before it gives that its name.
func (f Directory) confirm(watch *stall.Watch, name string) error {
	for folder := name; folder != "."; watch.Progress() {
		folder = path.Dir(folder)
		if err := syncDir(f.path(folder)); err != nil {
			return err
		}
	}
	// After a sync has failed, the next may succeed and do nothing. But the file system then takes no more writes.
	file, err := os.CreateTemp(f.path(unfinished), "")
	switch {
	case err == nil:
		err = errors.Join(file.Sync(), file.Close(), os.Remove(file.Name()))
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, fs.ErrPermission), errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		err = nil // A sound one may refuse in these ways.
	}
	if err == nil {
		_, err = os.Stat(f.path(name)) // The volume may have gone, or come back without the object.
	}
	return err
}
