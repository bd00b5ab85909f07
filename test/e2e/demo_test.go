package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheDemoTellsItsScenarioAndCleansUp(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	scenario := command{t: t}.ok("demo", "--dir", dir, "--rate", "200", "--peak", "500", "--seconds", "2")
	require.Regexp(t, `All [1-9][\d,]+ are intact`, scenario)
	require.Regexp(t, `(?s)on etcd .*across the swap .*on quorum .*at the peak .*across the kill .*without n\d `, scenario)

	left, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Empty(t, left)
}
