package heap

import (
	"slices"

	"golang.org/x/sys/unix"
)

// useHugePages is only advice. It takes the advice back afterwards, so that no
// later fault there has to wait for a whole huge page.
func useHugePages(block []byte) {
	_ = unix.Madvise(block, unix.MADV_HUGEPAGE)
	for piece := range slices.Chunk(block, 1<<20) { // Each call holds up the process's mmaps.
		_ = unix.Madvise(piece, unix.MADV_POPULATE_WRITE)
	}
	_ = unix.Madvise(block, unix.MADV_NOHUGEPAGE)
}
