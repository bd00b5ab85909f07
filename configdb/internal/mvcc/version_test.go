package mvcc

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSnapshotsKeepFormat4UntilTheVersionRises(t *testing.T) {
	for version, format := range map[int64]int64{FirstVersion: 4, NewestVersion: 5, NewestVersion + 1: 5} {
		s, restored := New(), New()
		s.RaiseVersion(version)
		s.RaiseVersion(version - 1)
		var snapshot bytes.Buffer
		write, release := s.Snapshot()
		require.NoError(t, write(&snapshot))
		release()
		written, _ := binary.Varint(snapshot.Bytes())
		require.Equal(t, format, written)
		if err := restored.Restore(&snapshot); version > NewestVersion {
			require.ErrorContains(t, err, "knows only up to")
		} else {
			require.NoError(t, err)
			require.Equal(t, version, restored.Version())
		}
	}
}
