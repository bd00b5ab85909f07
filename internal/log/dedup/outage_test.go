package dedup

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// One batch takes a minute to commit. The writers that come after it have waited for nothing.
func TestAFullTableHasRoomAgainAfterItsWindowThoughAnEarlierCommitWasSlow(t *testing.T) {
	limits := Limits{Window: time.Second, Bytes: 2048, Answers: 8, Settled: 4}
	var draft *Draft
	writers := 0
	commit := func(r batch.Record) {
		draft.Commit(batch.Encode(1, batch.Boundary{}, time.Now(), []batch.Record{r}).Heads())
	}
	admitsAWriter := func() bool {
		writers++
		r := batch.Record{Writer: batch.NameWriter("", fmt.Sprint(writers)), HasEpoch: true, Epoch: draft.table.Age}
		_, admitted := draft.Decide(&r)
		if admitted {
			commit(r)
		}
		return admitted
	}
	for _, longestCommit := range []time.Duration{0, time.Minute} {
		draft = NewDraft(NewTable(limits))
		commit(Tick(longestCommit, longestCommit, limits))
		for admitsAWriter() {
		}
		for range 5 {
			commit(Tick(limits.Window, 0, limits))
		}
		require.True(t, admitsAWriter(), "after a commit that took %v", longestCommit)
	}
}

func TestATickOfVersion1RemembersASlowCommitAsThatVersionDoes(t *testing.T) {
	table := NewTable(DefaultLimits)
	slow := 10 * DefaultLimits.Window
	for _, longestCommit := range []time.Duration{slow, 0, 0, 0, 0, 0} {
		tick := Tick(DefaultLimits.Window, longestCommit, DefaultLimits)
		tick.Named = false
		table.Apply(batch.Encode(1, batch.Boundary{}, time.Now(), []batch.Record{tick}).Heads())
	}
	require.Equal(t, slow, table.commits.get())
}
