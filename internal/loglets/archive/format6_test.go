package archive_test

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/loglets/archive"
	"github.com/switchyard-log/switchyard/internal/loglets/archive/archivetest"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

// Release 0.2.0 refuses an index whose format is above 5. If an index is missing, it searches the objects that have the name of a part.
func TestRelease020FindsButCannotReadWhatIsArchivedAtVersion3(t *testing.T) {
	itsPart, itsIndex := regexp.MustCompile(`/[0-9a-f]{16}\.(v5\.)?\d+$`), regexp.MustCompile(`/[0-9a-f]{16}\.(v5\.)?index$`)
	looptest.Run(t, func(task *loop.Task) {
		for v, readable := range map[version.Version]bool{version.V1: true, version.V2: true, version.V3: false} {
			dir, store := t.TempDir(), archive.New(task.Loop, "live", archivetest.Cluster{Version: v})
			p, err := store.Place(loglet.Request{Location: "file://" + dir})
			require.NoError(t, err)
			require.NoError(t, store.Fill(task, p, 1, func(*loop.Task, loglet.Offset, loglet.Offset) ([][]byte, error) {
				return [][]byte{[]byte("a batch")}, nil
			}))
			objects, err := filepath.Glob(dir + "/??/*")
			require.NoError(t, err)
			require.Len(t, objects, 2)
			part, index := objects[0], objects[1]
			require.Regexp(t, itsIndex, index)
			require.Equal(t, readable, itsPart.MatchString(part))
			require.Equal(t, readable, binary.LittleEndian.Uint32(readFile(t, index)[4:]) <= 5)

			for _, missing := range objects {
				require.NoError(t, os.Rename(missing, dir+"/aside"))
				listed, err := store.List(task, p.Location)
				require.NoError(t, err)
				require.Equal(t, []loglet.Placement{p}, listed, "either object tells this release the format")
				require.NoError(t, os.Rename(dir+"/aside", missing))
			}
		}
	})
}
