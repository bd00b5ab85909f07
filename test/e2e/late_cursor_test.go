package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
)

func requireStale(t *testing.T, err error) {
	t.Helper()
	require.ErrorContains(t, err, "changed since the request's revision")
}

// A restored store counts its revisions from one again, and in time passes any that was given before.
func TestAChangeFromBeforeARestoreStaysLate(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	c.createLog(t, "orders", nil, "first")
	c.awaitManifests(t, `"orders"`)
	bare := api.NewLogClient(dialBare(t, c.Node("n1")))
	var cursors int
	set := func() {
		cursors++
		require.NoError(t, c.client.Log("orders").SetCursor(bounded(t), fmt.Sprint("reader", cursors), 0))
	}
	for range 30 {
		set()
	}
	old := must(bare.GetRevision(bounded(t), &api.GetRevisionRequest{}))(t).Revision

	c.restore(t, c.Nodes())
	requireAppend(t, c.client.Log("orders"), "second", 1)
	bare = api.NewLogClient(dialBare(t, c.Node("n1")))
	id := must(bare.Identify(bounded(t), &api.IdentifyRequest{Log: "orders"}))(t).LogId
	for _, writes := range []uint64{1, old} {
		for range writes {
			set()
		}
		_, err := bare.DeleteCursor(bounded(t), &api.DeleteCursorRequest{Log: "orders", LogId: id, Name: "reader31", Attempt: &api.Attempt{Revision: old}})
		requireStale(t, err)
	}
}

func TestALateCursorDoesNotReachTheNextLogOfTheName(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	c.createLog(t, "orders", nil, "first")
	bare := api.NewLogClient(dialBare(t, c.Node("n1")))
	require.NoError(t, at(t, c.Node("n1")).Log("orders").SetCursor(bounded(t), "other", 0))
	old := must(bare.GetRevision(bounded(t), &api.GetRevisionRequest{}))(t).Revision
	c.command(t).ok("log", "delete", "orders", "--yes")
	c.createLog(t, "orders", nil, "first")

	_, err := bare.SetCursor(bounded(t), &api.SetCursorRequest{Log: "orders", Name: "audit", Position: 1, Attempt: &api.Attempt{Revision: old}})
	requireStale(t, err)
}
