package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

func TestWhatCommitsDuringACheckpointIsAppliedBetweenOtherWork(t *testing.T) {
	on := loop.Start()
	defer on.Stop()
	l, committed := newDedupState(dedup.NewTable(dedup.DefaultLimits), virtuallog.ReadPosition{}), 0
	commit := func(n int) {
		for range n {
			committed++
			r := batch.Record{Writer: batch.NameWriter("", fmt.Sprint(committed))}
			l.advance(update{r.AppendHead(nil), virtuallog.ReadPosition{Offset: l.at.Offset + 1}, time.Now()})
		}
	}
	var atThaw, inSecond int
	require.NoError(t, on.Do(t.Context(), func(task *loop.Task) error {
		var second []byte
		var encoded loop.Signal
		commit(2000)
		l.encode(on.Loop, func([]byte, virtuallog.ReadPosition) {
			atThaw = l.table.Len()
			l.encode(on.Loop, func(checkpoint []byte, _ virtuallog.ReadPosition) { second = checkpoint; encoded.Broadcast() })
			commit(100)
		})
		commit(100)
		for second == nil {
			encoded.Wait(task)
		}
		for l.table.Len() < committed { // Nothing more commits, and the table catches up all the same.
			task.Sleep(time.Millisecond)
		}
		table, err := dedup.Restore(second)
		inSecond = table.Len()
		return err
	}))
	require.Less(t, atThaw, 2010)
	require.Equal(t, 2100, inSecond, "a checkpoint that begins meanwhile must lack nothing")
}

func TestALongDeltaIsTakenBetweenOtherWork(t *testing.T) {
	on := loop.Start()
	defer on.Stop()
	const batches, each = 100, 100
	f, r := &delta{Whole: true}, &role{dedupState: newDedupState(dedup.NewTable(dedup.DefaultLimits), virtuallog.ReadPosition{})}
	for range batches {
		var heads batch.Heads
		for i := range each {
			record := batch.Record{Writer: batch.NameWriter("", fmt.Sprint(i)), Sequence: uint64(f.To.Offset)}
			heads = record.AppendHead(heads)
		}
		f.To.Offset++
		f.Ends, f.Blobs = append(f.Ends, f.To), append(f.Blobs, heads)
	}
	var meanwhile uint64
	require.NoError(t, on.Do(t.Context(), func(task *loop.Task) error {
		on.Soon(func() { meanwhile = r.dedupState.table.Age })
		return r.takeInParts(task, f)
	}))
	require.True(t, 0 < meanwhile && meanwhile < batches*each/2, "other work ran after %d records", meanwhile)
	require.EqualValues(t, batches*each, r.dedupState.table.Age)
	require.Equal(t, f.To, r.dedupState.at)
}
