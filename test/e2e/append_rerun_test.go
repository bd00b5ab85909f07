//go:build !race

// `append --writer` with --fence or --expect-tail cannot be run again once more than 4,096 lines have landed.
// It fails at line 1, every time, so the rest of the input is never appended.

package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALongConditionalImportCanBeRunAgain(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	var lines []string
	for i := range 6000 {
		lines = append(lines, fmt.Sprintln("line", i))
	}
	for name, condition := range map[string][]string{"fenced": {"--fence", "3"}, "expected": {"--expect-tail", "0"}} {
		t.Run(name, func(t *testing.T) {
			log := c.createLog(t, name, nil)
			args := append([]string{"append", name, "--writer", "import-7"}, condition...)
			c.command(t).with(strings.Join(lines[:5000], "")).ok(args...) // as far as the first run got
			c.command(t).with(strings.Join(lines, "")).ok(args...)
			require.EqualValues(t, len(lines), must(log.Tail(bounded(t)))(t))
		})
	}
}

func TestARerunDoesNotTakeAForgottenRefusalForALineThatLanded(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	c.createLog(t, "orders", nil)
	args := []string{"append", "orders", "--writer", "import-7"}
	c.command(t).with("refused\n").fails(append(args, "--expect-tail", "9")...)
	c.command(t).with(strings.Repeat("later\n", 5000)).ok(append(args, "--sequence", "1")...)
	require.Contains(t, c.command(t).with("refused\n").fails(append(args, "--expect-tail", "9")...), "line 1")
}
