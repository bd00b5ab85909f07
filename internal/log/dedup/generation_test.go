package dedup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

func TestALostEndShutsOutEveryLeaderAndNoPlainWriter(t *testing.T) {
	const resumed = 2_000_000_000_000
	table := NewTable(DefaultLimits)
	table.Generation = 1 // One reset is known. A second, to generation 2, was lost.
	table.Skip(resumed)
	table.EndLost()
	table.EndLost()
	require.EqualValues(t, resumed+1, table.Generation)

	for who, c := range map[string]struct {
		record batch.Record
		want   batch.Verdict
	}{
		"a leader of the last known generation":  {batch.Record{Fence: 9, Generation: 1, HasGeneration: true}, batch.Fenced},
		"a leader of the lost generation":        {batch.Record{Fence: 9, Generation: 2, HasGeneration: true}, batch.Fenced},
		"a late reset":                           {batch.Record{Generation: 1, HasGeneration: true, EndsGeneration: true}, batch.Fenced},
		"a plain writer that a reset had ended":  {batch.Record{HasGeneration: true}, batch.Fenced},
		"a plain writer from before the loss":    {batch.Record{Generation: 1, HasGeneration: true}, batch.Landed},
		"an append that names no generation":     {batch.Record{}, batch.Landed},
		"a leader that has checked the tail now": {batch.Record{Fence: 1, Generation: resumed + 1, HasGeneration: true}, batch.Landed},
	} {
		require.Equal(t, c.want, table.judge(&c.record), who)
	}
}
