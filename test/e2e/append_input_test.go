package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func numberedLines(word string, count int) string {
	var lines strings.Builder
	for i := range count {
		fmt.Fprintln(&lines, word, i)
	}
	return lines.String()
}

func TestAppendLandsNoHalfLineAndConfirmsNoOtherRunsLines(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	fresh := func(t *testing.T, log string) command {
		run := c.command(t)
		run.ok("log", "create", log)
		return run
	}

	t.Run("the producer dies in a line", func(t *testing.T) {
		run := fresh(t, "torn")
		printed, why, code := run.with("pay 1000000\npay 10").run([]string{"append", "torn", "--writer", "import"})
		require.Equal(t, []any{"0\n", 1}, []any{printed, code}, why)
		require.Contains(t, why, "line 2")
		require.Equal(t, "0\n1\n", run.with("pay 1000000\npay 1000000\n").ok("append", "torn", "--writer", "import"))
		require.Equal(t, "pay 1000000\npay 1000000\n", run.ok("read", "torn"))
	})

	t.Run("a last line needs no newline where it is known to be whole", func(t *testing.T) {
		run, path := fresh(t, "whole"), filepath.Join(t.TempDir(), "lines")
		require.NoError(t, os.WriteFile(path, []byte("a\nb"), 0o600))
		file := must(os.Open(path))(t)
		defer file.Close()
		cmd := run.prepare([]string{"append", "whole", "--writer", "file"})
		cmd.Stdin = file
		require.NoError(t, cmd.Run())
		run.with(`{"text": "c"}`).ok("append", "whole", "--writer", "objects", "--format", "json")
		run.with("d").ok("append", "whole")
		require.Equal(t, "a\nb\nc\nd\n", run.ok("read", "whole"))
	})

	t.Run("a name is used again for fewer lines than the log has forgotten", func(t *testing.T) {
		run, monday := fresh(t, "nightly"), numberedLines("monday", 5000)
		run.with(monday).ok("append", "nightly", "--writer", "import")
		_, why, code := run.with(numberedLines("tuesday", 100)).run([]string{"append", "nightly", "--writer", "import"})
		require.Equal(t, 1, code, why)
		require.Contains(t, why, "another name")
		require.True(t, strings.HasPrefix(run.with(monday).ok("append", "nightly", "--writer", "import"), "-\n"))
		require.Equal(t, monday, run.ok("read", "nightly"))
	})

	t.Run("a follower is stopped short of its range", func(t *testing.T) {
		run := fresh(t, "range")
		run.with("a\n").ok("append", "range")
		for _, end := range []string{"--to=2", "--limit=2"} {
			follower := run.start("read", "range", "--follow", end)
			require.Equal(t, "a", follower.next())
			require.NoError(t, follower.cmd.Process.Signal(syscall.SIGTERM))
			require.Equal(t, 1, follower.wait(), end)
		}
	})
}

func TestAppendDoesNotConfirmAnEarlyLineThatHasChangedSinceTheFirstRun(t *testing.T) {
	t.Parallel()
	run, lines := start(t, small).command(t), numberedLines("row", 5000)
	run.ok("log", "create", "orders")
	run.with("head\nfirst\n").ok("append", "orders", "--writer", "import")
	for range 9 { // The search takes more than one read to get past these.
		run.with(strings.Repeat("other\n", 8000)).ok("append", "orders", "--atomic")
	}
	run.with("head\nfirst\n"+lines).ok("append", "orders", "--writer", "import")
	_, why, code := run.with("head\nother\n" + lines).run([]string{"append", "orders", "--writer", "import"})
	require.NotZero(t, code, "the command took another writer's line for its own")
	require.Contains(t, why, "not in the log")

	// The log cannot compare a run that begins in the middle of another, so the command reads it.
	repeat := func(first string) (why string, code int) {
		_, why, code = run.with(first + lines).run([]string{"append", "orders", "--writer", "import", "--sequence", "1"})
		return why, code
	}

	why, code = repeat("corrected\n")
	require.Equal(t, 1, code, "the command confirmed a line that is not in the log")
	require.Contains(t, why, "other lines")
	why, code = repeat("first\n")
	require.Zero(t, code, why)

	run.ok("trim", "orders", "--before", "2")
	run.with("head\nfirst\n"+lines).ok("append", "orders", "--writer", "import")
	why, code = repeat("corrected\n")
	require.Equal(t, 1, code, why)
	require.Contains(t, why, "not confirmed")
}
