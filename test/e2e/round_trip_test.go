package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
)

func TestAnyEntryPassesThroughTheCommandLineInJSON(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	entries := []string{"plain", "", "two\nlines\r\n", "\xff\x00\n\xfe", "<é>\u2028", strings.Repeat("\x00", api.MaxBatchBytes)}
	c.createLog(t, "source", nil, entries...)
	run, target := c.command(t), c.createLog(t, "target", nil)

	run.with(run.ok("read", "source", "--json")).ok("append", "target", "--format", "json")
	for _, bad := range []string{"plain", "{}", `{"text": "a", "base64": "YQ=="}`, `{"text": "\ud83d"}`, "{\"text\": \"\xff\"}"} {
		require.Contains(t, run.with(bad).fails("append", "target", "--format", "json"), "line 1", bad)
	}
	requireEntries(t, entries, readAll(t, target), "the copy")
}
