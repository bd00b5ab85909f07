//go:build amd64 || arm64

package prefetch

// fetch is in assembly because Go offers the instruction only to its own runtime.
func fetch(address, lines uintptr)
