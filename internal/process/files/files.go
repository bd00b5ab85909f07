// Package files knows the system's limits on files: the table of descriptors, and free space. It also makes their names durable.
package files

import (
	"os"

	"golang.org/x/sys/unix"
)

// maxReserved descriptors cost the kernel 2 MiB.
const maxReserved = 1 << 18

// Limit is how many files the process may have open. Go has raised that as far as it may be.
func Limit() int {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return 1024
	}
	return int(min(limit.Cur, 1<<30))
}

// Reserve grows the table now, for the sake of the worst waits. If it fails, the table only grows later.
//
// Linux doubles the table whenever it is full, and waits for an RCU grace period each time. For those
// 10 to 50 ms no thread can accept, dial or open anything. A node's table would fill just when it takes
// in the clients of one that is lost. It never shrinks, so one high descriptor is enough.
func Reserve() {
	f, err := os.Open(os.DevNull)
	if err != nil {
		return
	}
	defer f.Close()
	if fd, err := unix.FcntlInt(f.Fd(), unix.F_DUPFD_CLOEXEC, min(Limit(), maxReserved)-1); err == nil {
		unix.Close(fd)
	}
}

// Open is how many files the process has open. It is zero unless the system is Linux 6.2 or later.
func Open() int {
	if table, err := os.Stat("/proc/self/fd"); err == nil {
		return int(table.Size())
	}
	return 0
}
