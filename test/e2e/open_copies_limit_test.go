//go:build !race

// The files that a node keeps open for its idle copies must fit in the share of its limit that it sets aside for itself.

package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

func TestANodeHoldsMoreCopiesThanItMayOpenFiles(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3, Machine: func(string) (string, []string) {
		return "127.0.0.1", []string{"sh", "-c", `ulimit -n 512 && exec "$@"`, "sh"}
	}})
	log := c.createLog(t, "orders", nil)
	for i := range 600 {
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		_, err := log.Append(ctx, []byte("order"))
		if err == nil {
			_, err = log.Swap(ctx, nil)
		}
		cancel()
		require.NoError(t, err, "segment %d, with one client and %d copies on n1", i, len(copies(t, c.Node("n1"))))
	}
}
