package disk

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

const directFlag = syscall.O_DIRECT

// fillWithHugePages is only advice. It has the kernel touch the pages, since a
// goroutine that waited for them would hold up a collection, and so every other.
func fillWithHugePages(buf []byte) {
	_ = unix.Madvise(buf, unix.MADV_HUGEPAGE)
	_ = unix.Madvise(buf, unix.MADV_POPULATE_WRITE)
}

// Sync leaves out the modification time, so that overwriting changes no metadata.
func (f osFile) Sync() error {
	conn, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var syncErr error
	err = conn.Control(func(fd uintptr) {
		for syncErr = syscall.EINTR; syncErr == syscall.EINTR; {
			syncErr = syscall.Fdatasync(int(fd))
		}
	})
	return errors.Join(err, os.NewSyscallError("fdatasync", syncErr))
}
