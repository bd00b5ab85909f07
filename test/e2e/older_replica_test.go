package e2e

import (
	"bytes"
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

func TestASkipIsRefusedWhileAnOlderReplicaRuns(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3})
	run, log, check := c.command(t), c.createLog(t, "config", nil), []byte("\xffSR\x02{}")
	must(log.Append(bounded(t), check))(t)
	ctx, stop := context.WithCancel(t.Context())
	var older sync.WaitGroup
	older.Go(func() {
		for e := range log.Read(ctx, client.From(1), client.Follow()) {
			if bytes.Equal(e.Data, check) {
				_, _ = log.Append(ctx, []byte("\xffSR\x03"+`{"Name":"old"}`))
			}
		}
	})
	require.Contains(t, run.fails("db", "skip", "config", "--from", "0", "--yes"), "upgrade or stop old")
	stop()
	older.Wait()
	run.ok("db", "skip", "config", "--from", "0", "--yes")
}
