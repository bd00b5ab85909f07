package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/blob/blobtest"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// shortNotice is a small cluster that deletes from archives within seconds.
var shortNotice = localcluster.Config{Nodes: 3, NodeArgs: []string{"--archive-delete-after", "1s"}}

// The copy and the live cluster take turns on the same ports: the live disks are set aside while the copy runs.
func TestAClusterOnCopiedDisksLeavesTheLiveArchiveAlone(t *testing.T) {
	t.Parallel()
	archive, mirror, c := blobtest.Directory(t), blobtest.Directory(t), start(t, small)
	cmd := c.command(t)
	want := grow(t, c.createLog(t, "orders", on()), nil, on())
	cmd.finishes("archive", "orders", "--to", archive, "--mirror", mirror)
	archived := slices.Concat(objects(t, archive), objects(t, mirror))
	c.Kill()
	var liveDisks []func() error
	for _, p := range c.Nodes() {
		liveDisks = append(liveDisks, must(p.Snapshot())(t))
	}

	c.restart(t, c.Nodes()...)
	cmd.ok("log", "delete", "orders", "--yes", "--timeout", testTimeout.String())
	for _, location := range []string{archive, mirror} {
		blobs := must(blob.Open(t.Context(), location))(t)
		await(t, "the copy has given notice", func() bool {
			require.Equal(t, archived, slices.Concat(objects(t, archive), objects(t, mirror)))
			return len(must(blobs.List(t.Context(), "owners/notice."))(t)) > 0
		})
	}
	require.Contains(t, cmd.fails("metadata", "purge-archives"), "may destroy entries that the other needs")
	c.Kill()

	for _, putBack := range liveDisks {
		require.NoError(t, putBack())
	}
	c.restart(t, c.Nodes()...)
	await(t, "the live cluster has objected in both locations", func() bool {
		_, complaint, _ := cmd.run([]string{"metadata", "take-archives"})
		return strings.Contains(complaint, "has disputed") && strings.Contains(complaint, archive) && strings.Contains(complaint, mirror)
	})
	c.awaitProblem(t, "runs on copies of this one's disks")
	c.requireAgreement(t, "orders", want)
	cmd.ok("metadata", "take-archives", "--yes")
	c.awaitAllHealthy(t)
	require.Equal(t, archived, slices.Concat(objects(t, archive), objects(t, mirror)))
}
