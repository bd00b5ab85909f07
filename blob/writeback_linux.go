package blob

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// writeBack sends part of a file to the disk and frees its pages, so that a large object
// does not push a log's recent entries out of the cache. Unlike an fsync it commits no
// journal, for which every other fsync on the file system would wait. It makes nothing durable.
func writeBack(file *os.File, offset, length int64) error {
	fd := int(file.Fd())
	err := unix.SyncFileRange(fd, offset, length, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, unix.EINTR) {
		return file.Sync()
	}
	_ = unix.Fadvise(fd, offset, length, unix.FADV_DONTNEED)
	// A failed write is reported only once, so the last fsync would not see it.
	return os.NewSyscallError("sync_file_range", err)
}
