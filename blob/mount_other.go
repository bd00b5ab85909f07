//go:build !linux

package blob

func isMountPoint(string) bool { return false }
