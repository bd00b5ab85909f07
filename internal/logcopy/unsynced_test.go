package logcopy

import (
	"context"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
)

// A deadDisk still lists its objects, from the page cache.
type deadDisk struct{ blob.Directory }

func (deadDisk) Confirm(context.Context, string) error { return syscall.EIO }

func TestAPartThatIsListedButNotDurableIsNeitherFoundNorConfirmed(t *testing.T) {
	dir := t.TempDir()
	storePart(t, dir, 0, 4)
	b := &Backup{Store: deadDisk{blob.Directory(dir)}}
	_, _, err := b.find(t.Context())
	require.ErrorIs(t, err, syscall.EIO)
	_, err = b.confirm(t.Context(), 4, b.forks)
	require.ErrorIs(t, err, syscall.EIO)
}
