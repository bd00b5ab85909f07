package disk

import (
	"errors"
	"os"
	"syscall"
)

const directFlag = syscall.O_DIRECT

func preferHugePages(buf []byte) { _ = syscall.Madvise(buf, syscall.MADV_HUGEPAGE) } // only advice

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
