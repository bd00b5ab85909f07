package fifo

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/switchyard-log/switchyard/internal/harness/randtest"
)

func TestAQueueAgreesWithASlice(t *testing.T) {
	randtest.SeedRapid()
	rapid.Check(t, func(t *rapid.T) {
		var q Queue[int]
		var twin []int
		for i, push := range rapid.SliceOfN(rapid.Bool(), 100, 500).Draw(t, "pushes") {
			if push || len(twin) == 0 {
				q.Push(i + 1)
				twin = append(twin, i+1)
			} else {
				require.Equal(t, twin[0], q.Pop())
				twin = twin[1:]
			}
			require.True(t, q.Len() == len(twin) && slices.Equal(twin, q.Items()))
			held := slices.DeleteFunc(slices.Clone(q.array[:cap(q.array)]), func(item int) bool { return item == 0 })
			require.Len(t, held, len(twin), "an item that has left is still referred to")
		}
	})
}

func TestASteadyFlowAllocatesNothing(t *testing.T) {
	var q Queue[int]
	for i := range 100 {
		q.Push(i)
	}
	require.Zero(t, testing.AllocsPerRun(1, func() {
		for range 10_000 {
			q.Push(q.Pop())
		}
	}))
}
