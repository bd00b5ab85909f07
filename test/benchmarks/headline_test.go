package main

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// The driver knows the binary only by its commands, its JSON and its reasons for a handover, so no compiler checks that they still fit.
func TestTheHeadlineRunsAtASmallSize(t *testing.T) {
	*binary, *size, *scale, *warmup, *only, *secure = localtest.PlainBinary(t), 0.005, 0.1, 0, "etcd,calm,swap,kill-sequencer", true
	r, err := measure(t.Context(), cases[0])
	require.NoError(t, err)
	value := func(phase, name string) float64 {
		t.Helper()
		l := r.Lines[slices.IndexFunc(r.Lines, func(l line) bool { return l.Phase == phase })]
		i := slices.IndexFunc(l.Figures, func(f figure) bool { return f.Name == name })
		require.NotEqual(t, -1, i, "%s has no %s", phase, name)
		return l.Figures[i].Values[0]
	}
	require.Positive(t, value("calm", "rate"))
	require.Positive(t, value("swap", "worst"))
	require.Positive(t, value("kill-sequencer", "handovers"))
	require.Greater(t, value("whole", "read_back"), value("calm", "rate"))

	dir := t.TempDir()
	require.NoError(t, r.save(dir, 1))
	require.NoError(t, drawAll(dir))
	require.FileExists(t, filepath.Join(dir, "headline-1.png"))
}
