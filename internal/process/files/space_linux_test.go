package files

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestFreeSpaceIsRightWithTheBlockSizesOfVirtiofs(t *testing.T) {
	require.EqualValues(t, 40<<10, availableBytes(&unix.Statfs_t{Bsize: 1 << 20, Frsize: 4 << 10, Bavail: 10}))
}
