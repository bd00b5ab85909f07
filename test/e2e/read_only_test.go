package e2e

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

func TestReadingAReadOnlyLogGivesItsEntriesAndTheReason(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 6})
	c.awaitAllHealthy(t)
	run, file := command{t: t, endpoints: c.Endpoints()[3:]}, filepath.Join(t.TempDir(), "backup")
	layout := on("n4", "n5", "n6")
	want := grow(t, c.createLog(t, "orders", layout), nil, layout)
	run.ok("metadata", "backup", file)
	c.Kill()
	c.restore(t, c.Nodes()[3:], file)
	c.client = dial(t, run.endpoints)
	reason := fmt.Sprintf("is read-only up to position %d,", len(want))
	c.awaitProblem(t, reason)

	stdout, stderr, exitCode := run.run([]string{"read", "orders", "--timeout", "1h"})
	require.Equal(t, 1, exitCode, "the read has not reached the tail")
	require.Equal(t, strings.Join(want, "\n")+"\n", stdout)
	require.Contains(t, stderr, reason)
	require.Contains(t, run.fails("read", "orders", "--from", fmt.Sprint(len(want)), "--timeout", "1h"), reason)
	require.Equal(t, want[0]+"\n", run.ok("read", "orders", "--limit", "1", "--timeout", "1h"))

	log := c.client.Log("orders")
	for _, err := range log.Read(bounded(t), client.StopIfReadOnly()) {
		require.NoError(t, err)
		break // A loop that has been left must not be given the error.
	}
	for name, call := range map[string]func(context.Context) (uint64, error){
		"a tail check": log.Tail,
		"an append":    func(ctx context.Context) (uint64, error) { return log.Append(ctx, []byte("more")) },
	} {
		await(t, name+" says why it has no answer", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			_, err := call(ctx)
			require.Error(t, err)
			return strings.Contains(err.Error(), reason)
		})
	}
}
