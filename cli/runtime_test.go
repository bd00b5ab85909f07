package cli

import (
	"context"
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAFullDatabasesHeapStaysWithinTheAdvice(t *testing.T) {
	const data = 288 << 20
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "off") // A container's limit would outlast the test.
	held := make([]byte, data)
	runtime.GC()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	tuneDBRuntime(ctx, data)
	require.Eventually(t, func() bool {
		runtime.GC()
		samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/live:bytes"}}
		metrics.Read(samples)
		return samples[0].Value.Uint64() < samples[1].Value.Uint64()*4/3
	}, time.Minute, 10*time.Millisecond)
	runtime.KeepAlive(held)
}
