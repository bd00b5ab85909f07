package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

func TestALeaderDoesNotStartFromOneOnceEveryInvoiceIsTrimmed(t *testing.T) {
	ctx, cluster := t.Context(), switchyardtest.Start(t).Client()
	require.NoError(t, cluster.CreateLog(ctx, "ledger", nil))
	ledger := cluster.Log("ledger")
	trimAllBut := func(entries uint64) {
		tail, err := ledger.Tail(ctx)
		require.NoError(t, err)
		_, err = ledger.Trim(ctx, tail-entries)
		require.NoError(t, err)
	}
	for want := 1; want <= 2; want++ {
		l, err := takeOver(ctx, ledger)
		require.NoError(t, err)
		invoice, err := l.issue(ctx)
		require.NoError(t, err)
		require.Equal(t, want, invoice)
		trimAllBut(1)
	}
	trimAllBut(0)
	_, err := takeOver(ctx, ledger)
	require.ErrorIs(t, err, errNoInvoiceLeft)
}

func TestDeposedLeaderCannotIssueAnInvoiceTwice(t *testing.T) {
	ctx, cluster := t.Context(), switchyardtest.Start(t).Client()
	require.NoError(t, cluster.CreateLog(ctx, "ledger", nil))
	ledger := cluster.Log("ledger")
	issues := func(l *leader, want int) {
		invoice, err := l.issue(ctx)
		require.NoError(t, err)
		require.Equal(t, want, invoice)
	}

	first, err := takeOver(ctx, ledger)
	require.NoError(t, err)
	issues(first, 1)
	second, err := takeOver(ctx, ledger)
	require.NoError(t, err)

	_, err = ledger.Swap(ctx, &api.Layout{}) // The fence outlives its segment.
	require.NoError(t, err)
	_, err = first.issue(ctx)
	require.ErrorIs(t, err, client.ErrFenced)
	issues(second, 2)

	third, err := takeOver(ctx, ledger)
	require.NoError(t, err)
	issues(third, 3)
}

func TestTheLeaderOfADeletedLedgerLeavesTheNextAlone(t *testing.T) {
	ctx, cluster := t.Context(), switchyardtest.Start(t).Client()
	require.NoError(t, cluster.CreateLog(ctx, "ledger", nil))
	ledger := cluster.Log("ledger")
	old, err := takeOver(ctx, ledger)
	require.NoError(t, err)
	deleted, err := ledger.Bounds(ctx)
	require.NoError(t, err)
	require.NoError(t, cluster.DeleteLog(ctx, "ledger"))
	require.NoError(t, cluster.CreateLog(ctx, "ledger", nil))

	next, err := takeOver(ctx, ledger)
	require.NoError(t, err)
	_, err = old.issue(ctx)
	require.ErrorIs(t, err, client.ErrFenced)
	_, err = takeOver(ctx, ledger.Only(deleted.LogId))
	require.ErrorIs(t, err, client.ErrNoSuchLog)
	_, err = next.issue(ctx)
	require.NoError(t, err)
}
