package knownbug_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
)

func TestAMarkPassesOnlyWhatItExpects(t *testing.T) {
	if subject := os.Getenv("KNOWNBUG_SUBJECT"); subject != "" {
		kind, outcome, _ := strings.Cut(subject, " ")
		if kind == "open" && knownbug.Open(t, "example", "the bug") || kind == "sometimes" && knownbug.Sometimes(t, "example", "its twin", "the bug") {
			return
		}
		switch outcome {
		case "fails":
			t.Fatal("the bug")
		case "stumbles":
			t.Fatal("the set-up")
		case "dies":
			os.Exit(3)
		}
		return
	}
	for subject, want := range map[string]string{
		"open fails":         "expected to fail, and did",
		"open stumbles":      "",
		"sometimes stumbles": "",
		"open passes":        "",
		"open dies":          "",
		"sometimes fails":    "expected to fail, and did",
		"sometimes passes":   "expected to fail, but passed this time",
		"sometimes dies":     "",
	} {
		report := filepath.Join(t.TempDir(), "report")
		cmd := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), "KNOWNBUG_SUBJECT="+subject, "KNOWN_BUGS=", "KNOWN_BUGS_REPORT="+report)
		output, err := cmd.CombinedOutput()
		if want == "" {
			require.Error(t, err, "%s: %s", subject, output)
			continue
		}
		require.NoError(t, err, "%s: %s", subject, output)
		line, err := os.ReadFile(report)
		require.NoError(t, err)
		require.Equal(t, want+": "+t.Name()+" (journal/bugs/example.md)\n", string(line), subject)
	}
}
