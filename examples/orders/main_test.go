package main

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/switchyardtest"
)

func TestAConsumerGoesOnFromItsPlace(t *testing.T) {
	ctx, cluster := t.Context(), switchyardtest.Start(t).Client()
	require.NoError(t, cluster.CreateLog(ctx, "orders", nil))
	orders := cluster.Log("orders")
	for _, want := range []bool{true, false} {
		won, err := appendIfUnchanged(ctx, orders, 0, []byte("a"))
		require.NoError(t, err)
		require.Equal(t, want, won)
	}
	require.NoError(t, produce(ctx, orders, [][]byte{[]byte("b"), []byte("c")}))

	var saved place
	crash := errors.New("the consumer has crashed")
	for _, want := range []string{"a", "b", "c"} {
		require.Equal(t, crash, consume(ctx, orders, saved, func(order []byte, at place) error {
			require.Equal(t, want, string(order))
			saved = at
			return crash
		}))
	}
}
