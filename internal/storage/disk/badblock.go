package disk

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/switchyard-log/switchyard/loop"
)

// A bad block fails its reads. So does every block of a disk that has dropped off its bus, or of a
// network volume during an outage, and those come back whole. Damage is recorded for good, so
// taking an outage for damage would strike off every batch that anyone tried to read meanwhile,
// and on two disks that loses entries. A block therefore counts as bad only if it fails again
// after the disk has proved, by syncing the copy's sidecar, that it works.

var errUnreadable = errors.New("the disk cannot read the copy")

// mayBeBadBlock reports whether a read's error is about the data. Direct reads pass on the block layer's own errors, such as
// ENODATA for a medium error and EILSEQ for a failed integrity check, and file systems add more. So this lists those that are not.
func mayBeBadBlock(err error) bool {
	errno, ok := errors.AsType[syscall.Errno](err)
	return ok && !slices.Contains([]syscall.Errno{
		syscall.EAGAIN, syscall.EINTR, syscall.ENOMEM, syscall.ENOBUFS, syscall.EBADF, syscall.EINVAL, syscall.EFAULT,
		syscall.EACCES, syscall.EPERM, syscall.ESTALE, syscall.ENOSPC, syscall.EDQUOT,
		syscall.ETIMEDOUT, syscall.ENOLINK, syscall.ENOTCONN, syscall.ENODEV, syscall.ENXIO, // These are about the way to the disk.
	}, errno)
}

// A waryFile hides such an error from [salvage], which would take it for damage.
type waryFile struct{ File }

func (f waryFile) ReadAt(p []byte, at int64) (int, error) {
	n, err := f.File.ReadAt(p, at)
	if mayBeBadBlock(err) {
		err = fmt.Errorf("%w: %v", errUnreadable, err)
	}
	return n, err
}

// readWarily runs read away from the loop. It lets read see a bad block only once the disk has proved that it works.
func (c *copyFile) readWarily(t *loop.Task, read func(File) error) error {
	file := c.file
	err := c.store.block(t, func() error { return read(waryFile{file}) })
	if !errors.Is(err, errUnreadable) {
		return err
	}
	c.unsaved = true
	c.save(t)
	if c.retrying || c.deleted {
		return err
	}
	return c.store.block(t, func() error { return read(file) })
}
