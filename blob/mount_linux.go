package blob

import "golang.org/x/sys/unix"

// isMountPoint goes by the device where the kernel is too old to say, and then misses a bind mount within one file system.
func isMountPoint(path string) bool {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, 0, &status) == nil && status.Attributes_mask&unix.STATX_ATTR_MOUNT_ROOT != 0 {
		return status.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
	}
	var own, parent unix.Stat_t
	return unix.Stat(path, &own) == nil && unix.Stat(path+"/..", &parent) == nil && own.Dev != parent.Dev
}
