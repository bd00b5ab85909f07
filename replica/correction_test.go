package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
)

func TestMoreGapsThanFitAnEntryTakeSeveralCorrections(t *testing.T) {
	var gaps, omitted []span
	for from := uint64(1 << 62); len(gaps) < 20_000; from += 2 {
		gaps = append(gaps, span{from, from + 1})
	}
	for p := (plan{}); len(omitted) < len(gaps); {
		c := correction{Omit: p.nextToOmit(gaps)}
		require.NotEmpty(t, c.Omit)
		require.Less(t, len(encodeMessage(kindCorrection, c)), api.MaxBatchBytes)
		p, omitted = append(p, c), append(omitted, c.Omit...)
	}
	require.Equal(t, gaps, omitted)
}
