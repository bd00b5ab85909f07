package writers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/batch"
)

func TestAClockThatLeapsExpiresNoActiveWriter(t *testing.T) {
	table, now := NewTable(DefaultLimits), time.Unix(1000, 0)
	next := map[byte]uint64{}
	appendAfter := func(wait time.Duration, writer byte) {
		now = now.Add(wait)
		r := batch.Record{Writer: batch.WriterID{writer}, Born: true, Sequence: next[writer], Count: 1, Entries: batch.PackEntries(make([][]byte, 1))}
		next[writer]++
		table.Apply(batch.Encode(1, batch.Edge{Position: table.Tail}, now, []batch.Record{r}))
	}
	appendAfter(0, 'a')
	// The log moves back and forth between sequencers whose clocks are an hour apart.
	for range 5 {
		appendAfter(time.Hour, 'b')
		appendAfter(-time.Hour, 'b')
	}
	require.Equal(t, 2, table.Len())

	now = now.Add(time.Hour)
	for range DefaultLimits.Idle / time.Minute {
		appendAfter(time.Minute, 'b')
	}
	require.Equal(t, 1, table.Len(), "a writer that is truly idle is still forgotten")
}
