package main

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/internal/process/stamps"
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
	require.Positive(t, value("calm", "node_bytes"))
	require.Positive(t, value("calm", "load_bytes"))
	require.Contains(t, r.summary(), "violations=0")
	require.Greater(t, value("whole", "read_back"), value("calm", "rate"))

	dir := t.TempDir()
	require.NoError(t, r.save(dir, 1))
	require.NoError(t, drawAll(dir))
	require.FileExists(t, filepath.Join(dir, "headline-1.png"))
}

// The lean load speaks the direct transport itself, and each stage is stamped by a line that nothing else needs.
func TestTheLeanLoadSurvivesAKillAndEveryStageIsStamped(t *testing.T) {
	program := filepath.Join(t.TempDir(), "lean")
	output, err := exec.Command("go", "build", "-o", program, "../lean").CombinedOutput()
	require.NoError(t, err, "%s", output)
	*binary, *size, *scale, *warmup, *only, *secure = localtest.PlainBinary(t), 0.005, 1, 0, "", true
	*lean, *stages = program, true
	t.Setenv(stamps.Variable, "")
	defer func() { *lean, *stages = "", false }()

	var trips []stamps.Trip
	_, err = measure(t.Context(), benchmark{name: "lean", load: manyAtPeak, phases: []phase{
		{"stages", func(r *rig) error {
			slots := r.rest(time.Second)
			trips = r.board.Trips(slots[0].Start, time.Now())
			return nil
		}},
		faults("kill", 1, sequencer, killed),
	}})
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(trips, func(trip stamps.Trip) bool { return slices.IsSorted(trip[:]) }), "no append passed every stage in order: %v", trips)
}
