package heap

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheHeapKeepsBetweenItsFloorAndItsCeiling(t *testing.T) {
	const floor = 64 << 20
	t.Setenv("GOGC", "")
	require.True(t, Keep(t.Context(), Bounds{Floor: floor, Ceiling: 3 * floor, Percent: 100}))
	settlesAt := func(want uint64) {
		t.Helper()
		require.Eventually(t, func() bool {
			runtime.GC()
			time.Sleep(10 * time.Millisecond) // for the cleanup
			goal := read("/gc/heap/goal:bytes")
			return want*8/10 < goal && goal < want*12/10
		}, time.Minute, time.Millisecond)
	}
	settlesAt(floor)
	Warm(t.Context())
	require.Greater(t, read("/memory/classes/total:bytes")-read("/memory/classes/heap/released:bytes"), uint64(floor/2))

	some := make([]byte, floor/4)
	settlesAt(floor)
	more := make([]byte, floor)
	settlesAt(2 * (floor + floor/4))
	most := make([]byte, floor)
	settlesAt(3 * floor)
	runtime.KeepAlive(most)
	runtime.KeepAlive(some)
	runtime.KeepAlive(more)
}
