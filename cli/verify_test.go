package cli

import (
	"bytes"
	"encoding/json"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
)

func TestVerifyFailsOnASavedHistoryThatBreaksAPromise(t *testing.T) {
	h := new(checker.History)
	log := h.Log("orders")
	log.EndAppend(log.BeginAppend(1, checker.Batch{Entries: 1}), 2, 0, nil) // and is never read back
	saved, page := filepath.Join(t.TempDir(), "history"), filepath.Join(t.TempDir(), "run.html")
	require.NoError(t, writeIfNamed(saved, h.Save))

	var output bytes.Buffer
	root := newRootCommand("")
	root.SetOut(&output)
	root.SetArgs([]string{"verify", "--check", saved, "--timeline", page, "--json"})
	require.EqualError(t, root.Execute(), "1 violations")

	var result map[string]any
	require.NoError(t, json.Unmarshal(output.Bytes(), &result))
	require.Subset(t, result, map[string]any{"appends": 1.0, "faults": 0.0, "swaps": 0.0, "violations": 1.0})
	require.FileExists(t, page)
}
