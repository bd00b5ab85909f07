package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// The test binary is its own worker.
func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == "worker" {
		main()
		return
	}
	m.Run()
}

func TestScenarioInMiniature(t *testing.T) {
	out := t.TempDir()
	require.NoError(t, runScenario(t.Context(), settings{binary: localtest.Binary(t), out: out, scale: 0.002, phase: 500 * time.Millisecond, batch: 3}))

	report, err := os.ReadFile(filepath.Join(out, "scenario.md"))
	require.NoError(t, err)
	require.Regexp(t, `0 stale of [1-9]`, string(report))
	require.Regexp(t, `0 missed of [1-9]\d*; [1-9]\d* watches moved`, string(report))
	require.Contains(t, string(report), "Checksums of 3 replicas")
	for _, chart := range charts {
		require.FileExists(t, filepath.Join(out, chart.file))
	}
}

func TestCapacityInMiniature(t *testing.T) {
	out := t.TempDir()
	site, err := newSite(settings{binary: localtest.Binary(t), out: out, scale: 0.0002, phase: 200 * time.Millisecond}, "capacity")
	require.NoError(t, err)
	defer site.close()
	require.NoError(t, (&capacity{site: site, rate: 100}).run(t.Context()))

	report, err := os.ReadFile(filepath.Join(out, "capacity.md"))
	require.NoError(t, err)
	require.Regexp(t, `(?s)during the snapshot.*restart.*3100 keys`, string(report))
}
