//go:build !linux || !(amd64 || arm64)

package embedded

// ExitOnDiskFault does nothing here. On other systems SIGBUS can also mean a bad address, which is a bug and needs its stack.
func ExitOnDiskFault() error { return nil }
