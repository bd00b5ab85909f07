package files

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

// FreeSpace is how many more bytes an unprivileged process may write to a directory's file system.
func FreeSpace(dir string) (int64, error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(dir, &stat); err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: dir, Err: err}
	}
	return availableBytes(&stat), nil
}
