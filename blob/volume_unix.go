//go:build unix

package blob

import "golang.org/x/sys/unix"

// onTwoVolumes reports whether two directories that exist are known to be on different volumes.
func onTwoVolumes(a, b Directory) bool {
	var first, second unix.Stat_t
	return unix.Stat(string(a), &first) == nil && unix.Stat(string(b), &second) == nil && first.Dev != second.Dev
}
