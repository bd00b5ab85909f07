package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
)

func TestARestoresStoreComesUpThoughTwoInitialMembersAreOlderCopies(t *testing.T) {
	t.Parallel()
	if knownbug.Sometimes(t, "older-founders-stop-restore") {
		return
	}
	c := start(t, tolerantCluster(3))
	log := c.createLog(t, "orders", nil, "first")
	older := c.copyDisks(t)
	c.restart(t, c.Nodes()...)
	requireAppend(t, log, "second", 1)
	outliveTheWindow()

	c.Kill()
	older(c.Nodes()[:2]...)
	c.prepareRestore(t, c.Nodes())
	for _, p := range c.Nodes() {
		require.NoError(t, p.Start())
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	require.NoError(t, c.WaitReady(ctx))
}
