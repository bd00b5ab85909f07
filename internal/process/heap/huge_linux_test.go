package heap

import (
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestJoiningPagesKeepsTheirContentsAndTakesNoMoreMemory(t *testing.T) {
	if !onRequest() {
		t.Skip("this system does not give huge pages on request")
	}
	mapping, err := unix.Mmap(-1, 0, 3*hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(t, err)
	defer unix.Munmap(mapping)
	start := uintptr(unsafe.Pointer(&mapping[0]))
	full, half := alignUp(start), alignUp(start)+hugePage
	used := mapping[full-start:][:hugePage*3/2]
	for i := range used {
		used[i] = byte(i % 251)
	}
	before, joined := string(used), map[uintptr]bool{}
	require.Subset(t, anonymousRanges(), []uintptr{full, half})

	joinAll(t.Context(), joined)
	require.Contains(t, joined, full) // Whether the kernel had a huge page free is not this package's doing.
	require.NotContains(t, joined, half)
	require.False(t, isResident(half))
	require.True(t, before == string(used))
}
