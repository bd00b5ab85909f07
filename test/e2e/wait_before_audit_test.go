//go:build !race

// A node may come back without its sealed copies. A rolling restart must not go on to the next before it has looked.

package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatusWaitsUntilARestartedNodeHasCheckedItsCopies(t *testing.T) {
	t.Parallel()
	c := start(t, five())
	c.awaitAllHealthy(t)
	old := on("n3", "n4", "n5")
	log := c.createLog(t, "orders", old)
	want := grow(t, log, grow(t, log, nil, old), on("n1", "n2", "n3"))
	c.awaitAllHealthy(t)

	node := c.Node("n5")
	holds := func() (files []string) {
		for _, file := range copies(t, node) {
			if find(file, want[0]) >= 0 {
				files = append(files, file)
			}
		}
		return files
	}
	await(t, "n5 has the entry", func() bool { return len(holds()) == 1 })
	node.Stop()
	for _, file := range must(filepath.Glob(strings.TrimSuffix(holds()[0], ".copy") + ".*"))(t) {
		require.NoError(t, os.Remove(file))
	}
	c.restart(t, node)

	c.command(t).ok("status", "--wait", "--timeout", testTimeout.String())
	if first := chain(t, log)[0]; strings.Contains(strings.Join(first.Nodes, ","), node.Name) {
		require.NotEmpty(t, holds(), "status --wait has said that every segment has its copies, and that on n5 does not exist")
	}
}
