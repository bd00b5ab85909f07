package main

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// The small size has plain directories, and is judged only on its answers.
func TestASmallLogComesThroughEveryStepWhole(t *testing.T) {
	criteria, err := execute(t.Context(), config{
		binary: localtest.PlainBinary(t), dir: t.TempDir(), nodeFlags: "--cores 2 --repair-after 3s", size: 40e6, repairRate: 128 << 20,
		rate: 20, busyLogs: 3, readers: 2, calm: time.Second, patience: 3 * time.Minute,
	}, t.Output())
	require.NoError(t, err)
	assert.True(t, slices.ContainsFunc(criteria, func(c criterion) bool { return c.bound == everyEntry && c.met }))
}

func TestTheLedgerNoticesWhatIsWrong(t *testing.T) {
	entry := func(id uint64) []byte { return le.AppendUint64(append(le.AppendUint64(nil, id), padding[:]...), id) }
	l := &log{acks: []ack{{2, 70, 1}, {0, 50, 2}, {4, 90, 1}}}
	acks, end, err := l.ledger()
	require.NoError(t, err)
	assert.EqualValues(t, 3, end)
	assert.NoError(t, acks.check(1, [][]byte{entry(51), entry(70)}))

	damaged := entry(51)
	damaged[500] = 1
	for _, entries := range [][][]byte{{damaged}, {entry(50)}, {entry(51)[:8]}, {entry(51), entry(52)}, {entry(51), entry(70), entry(71)}} {
		assert.ErrorIs(t, acks.check(1, entries), errWrong)
	}
	l.acks = append(l.acks, ack{1, 30, 1})
	_, _, err = l.ledger()
	assert.ErrorIs(t, err, errWrong)
}
