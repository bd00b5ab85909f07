package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
)

// Only the member's file has failed, so the node should lose only its member. Cutting the file short makes its pages fault as a dead disk does.
func TestANodeOutlivesAFailedReadOfEtcdsMemoryMap(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "mapped-file-read-fails", "the whole node has ended") {
		return
	}
	c := start(t, small)
	log, bad := c.createLog(t, "orders", nil, "before"), c.Node("n3")
	c.awaitHealthy(t)
	require.NoError(t, os.Truncate(filepath.Join(bad.Dir, "metadata", "member", "snap", "db"), 0))
	await(t, "the member has met the fault", func() bool {
		swap(t, log, "quorum")
		return !bad.Running() || strings.Contains(string(must(os.ReadFile(bad.Log))(t)), "metadata member has stopped")
	})
	require.True(t, bad.Running(), "the whole node has ended")
}
