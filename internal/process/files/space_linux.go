package files

import "golang.org/x/sys/unix"

// availableBytes counts in fragments, as Linux does. Bsize is only the best size for a transfer, which on virtiofs is 256 times as large.
func availableBytes(stat *unix.Statfs_t) int64 { return int64(stat.Bavail) * int64(stat.Frsize) }
