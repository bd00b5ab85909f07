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
	restoreOlderFounders(t, 3, 2)
}

// Only n4 knows, and it speaks to the others only once they have founded the store.
func TestARestoresStoreComesUpThoughAllInitialMembersAreOlderCopies(t *testing.T) {
	t.Parallel()
	if knownbug.Sometimes(t, "older-founders-stop-restore", "the restored nodes come up") {
		return
	}
	restoreOlderFounders(t, 4, 3)
}

func restoreOlderFounders(t *testing.T, nodes, copies int) {
	c := start(t, tolerantCluster(nodes))
	log := c.createLog(t, "orders", nil, "first")
	older := c.copyDisks(t)
	c.restart(t, c.Nodes()...)
	requireAppend(t, log, "second", 1)
	outliveTheWindow()

	c.Kill()
	older(c.Nodes()[:copies]...)
	c.prepareRestore(t, c.Nodes())
	for _, p := range c.Nodes() {
		require.NoError(t, p.Start())
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	require.NoError(t, c.WaitReady(ctx), "the restored nodes come up")
}
