package main

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

func TestMoneyIsNeitherMadeNorLostThroughAFailover(t *testing.T) {
	ctx, cluster := t.Context(), switchyardtest.Start(t)
	c := cluster.Client()
	require.NoError(t, c.CreateLog(ctx, "bank", nil))
	ledger := c.Log("bank")
	chain, err := ledger.Chain(ctx)
	require.NoError(t, err)

	var tellers errgroup.Group
	paid, halfway := make([]uint64, 2), make(chan struct{}, 2)
	for i := range paid {
		tellers.Go(func() error {
			defer func() { halfway <- struct{}{} }()
			b := newBank(ledger)
			for n := range 100 {
				if n == 20 && i == 0 {
					halfway <- struct{}{}
				}
				ok, err := b.transfer(ctx, rand.N(6), rand.N(6), 1+rand.N(openingBalance))
				if err != nil {
					return err
				} else if ok {
					paid[i]++
				}
			}
			return nil
		})
	}
	<-halfway
	cluster.Kill(chain.Segments[0].Sequencer)
	require.NoError(t, tellers.Wait())

	total, err := newBank(ledger).audit(ctx)
	require.NoError(t, err)
	require.Equal(t, accounts*openingBalance, total)
	tail, err := ledger.Tail(ctx)
	require.NoError(t, err)
	require.Equal(t, 2*(paid[0]+paid[1]), tail, "each transfer has landed once")
}

func TestNoBalanceComesFromALedgerThatHasBeenReplaced(t *testing.T) {
	ctx, c := t.Context(), switchyardtest.Start(t).Client()
	require.NoError(t, c.CreateLog(ctx, "bank", nil))
	b := newBank(c.Log("bank"))
	_, err := b.transfer(ctx, 0, 1, 1)
	require.NoError(t, err)
	_, err = b.audit(ctx)
	require.NoError(t, err)

	require.NoError(t, c.DeleteLog(ctx, "bank"))
	require.NoError(t, c.CreateLog(ctx, "bank", nil))
	_, err = newBank(c.Log("bank")).transfer(ctx, 1, 0, 1)
	require.NoError(t, err)
	_, err = b.audit(ctx)
	require.ErrorIs(t, err, client.ErrForked)
}
