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
