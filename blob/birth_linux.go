package blob

import (
	"errors"
	"io/fs"
	"time"

	"golang.org/x/sys/unix"
)

func birth(path string) (time.Time, error) {
	var status unix.Statx_t
	err := error(unix.EINTR)
	for err == unix.EINTR {
		err = unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status)
	}
	switch {
	case errors.Is(err, errors.ErrUnsupported), err == unix.EPERM: // An old kernel lacks the call, and an old container forbids it.
		return time.Time{}, nil
	case err != nil:
		return time.Time{}, &fs.PathError{Op: "statx", Path: path, Err: err}
	case status.Mask&unix.STATX_BTIME == 0:
		return time.Time{}, nil
	}
	return time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)), nil
}
