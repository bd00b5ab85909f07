package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARestoreFindsArchivedSegmentsThatHaveLostTheirIndexes(t *testing.T) {
	t.Parallel()
	dir, c := t.TempDir(), start(t, small)
	log := c.createLog(t, "orders", on())
	want := grow(t, log, grow(t, log, nil, on()), on())
	c.command(t).finishes("archive", "orders", "--to", "file://"+dir, "--yes")
	c.Kill()
	for _, index := range must(filepath.Glob(dir + "/??/*.index"))(t) {
		require.NoError(t, os.Remove(index))
	}
	for _, p := range c.Nodes() {
		require.NoError(t, p.Wipe())
	}

	c.restore(t, c.Nodes(), "--archive", "file://"+dir)
	c.awaitProblem(t, "only an archive has it")
	cmd := c.command(t)
	cmd.ok("log", "confirm", "orders", "--timeout", testTimeout.String())
	require.Equal(t, strings.Join(want, "\n")+"\n", cmd.ok("read", "orders", "--to", fmt.Sprint(len(want)), "--timeout", testTimeout.String()))
}

// The archive that the segments have left keeps them for a day.
func TestARestoreLeavesSegmentsInTheArchiveThatTheyHadMovedTo(t *testing.T) {
	t.Parallel()
	first, mirror := "file://"+t.TempDir(), "file://"+t.TempDir()
	c := start(t, small)
	log := c.createLog(t, "orders", on())
	var want []string
	for range 6 {
		want = grow(t, log, want, on())
	}
	c.command(t).finishes("archive", "orders", "--to", first, "--yes")
	left := len(objects(t, first)) / 2
	c.command(t).finishes("archive", "orders", "--to", first, "--mirror", mirror)
	await(t, "each old copy has its notice", func() bool {
		noticed := map[string]bool{}
		for _, notice := range must(filepath.Glob(strings.TrimPrefix(first, "file://") + "/owners/notice.*"))(t) {
			noticed[strings.TrimSuffix(notice, filepath.Ext(notice))] = true
		}
		return len(noticed) >= left
	})

	c.restore(t, c.Nodes())
	log = dial(t, c.Endpoints()).Log("orders")
	requireAppend(t, log, "after the restore", len(want))
	c.awaitAllHealthy(t) // An old copy would lack its mirror, which this cluster may not write.
	c.requireAgreement(t, "orders", append(want, "after the restore"))
	require.Equal(t, mirror, chain(t, log)[0].Mirror)
}
