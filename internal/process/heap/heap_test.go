package heap

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func resident() uint64 {
	return read("/memory/classes/total:bytes") - read("/memory/classes/heap/released:bytes")
}

func TestWarmingAFragmentedHeapDoesNotGrowIt(t *testing.T) {
	const size, keepOneIn = 64 << 20, 8
	for name, object := range map[string]int{"gaps between pages": runtimePage, "gaps within pages": runtimePage / keepOneIn / 2} {
		t.Run(name, func(t *testing.T) {
			defer debug.SetGCPercent(debug.SetGCPercent(-1))
			debug.FreeOSMemory()
			var kept [][]byte
			for i := range size / object {
				b := make([]byte, object)
				if escape.Store(&b[0]); i%keepOneIn == 0 {
					kept = append(kept, b)
				}
			}
			before := resident()
			runtime.GC()
			debug.SetGCPercent(100 * (keepOneIn - 2))
			Warm(t.Context())
			require.Less(t, resident(), before+size/4)
			runtime.KeepAlive(kept)
		})
	}
}

func TestTheHeapKeepsBetweenItsFloorAndItsCeiling(t *testing.T) {
	const floor = 64 << 20
	t.Setenv("GOGC", "")
	require.True(t, Keep(t.Context(), Bounds{Floor: floor, Ceiling: 3 * floor, Percent: 100}))
	t.Cleanup(func() {
		require.Eventually(t, func() bool {
			runtime.GC()
			return read("/gc/gogc:percent") == 100
		}, time.Minute, time.Millisecond, "the heap was still kept after its context had ended")
	})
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
	require.Greater(t, resident(), uint64(floor/2))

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
