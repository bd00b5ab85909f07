package main

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/switchyardtest"
)

func TestRunsAtOnceGetDifferentTotals(t *testing.T) {
	cluster := switchyardtest.Start(t)
	require.NoError(t, cluster.Client().CreateLog(t.Context(), "counter", nil))

	var runs sync.WaitGroup
	totals := make([]uint64, 5)
	for i := range totals {
		runs.Go(func() {
			var err error
			totals[i], err = increment(t.Context(), cluster.Endpoints())
			assert.NoError(t, err)
		})
	}
	runs.Wait()
	require.ElementsMatch(t, []uint64{1, 2, 3, 4, 5}, totals)
}
