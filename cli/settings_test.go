package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

// settle runs a command that takes settings from a file with the given text.
func settle(t *testing.T, file string, args ...string) (*cobra.Command, error) {
	path := filepath.Join(t.TempDir(), "node.yaml")
	require.NoError(t, os.WriteFile(path, []byte(file), 0o600))

	cmd := &cobra.Command{SilenceErrors: true, SilenceUsage: true, Run: func(*cobra.Command, []string) {}}
	takeSettings(cmd)
	cmd.Flags().String("name", "", "")
	cmd.Flags().String("zone", "", "")
	cmd.Flags().String("data-dir", "", "")
	cmd.Flags().String("initial-members", "", "")
	cmd.Flags().StringSlice("metadata", nil, "")
	cmd.Flags().Uint64("bytes", 0, "")
	require.NoError(t, cmd.MarkFlagRequired("name"))
	cmd.SetArgs(append([]string{"--config", path}, args...))
	return cmd, cmd.Execute()
}

func TestTheCommandLineWinsOverTheEnvironmentAndThatOverTheFile(t *testing.T) {
	t.Setenv("SWITCHYARD_ZONE", "environment")
	t.Setenv("SWITCHYARD_DATA_DIR", "environment")
	cmd, err := settle(t, `
name: file
zone: file
data-dir: file
initial-members: {n2: "b:2", n1: "a:1"}
metadata: ["a:1", "b:2"]
bytes: 18000000000000000001
`, "--zone", "line")
	require.NoError(t, err)

	for flag, want := range map[string]string{
		"name":            "file",
		"data-dir":        "environment",
		"zone":            "line",
		"initial-members": "n1=a:1,n2=b:2",
		"metadata":        "[a:1,b:2]",
		"bytes":           "18000000000000000001",
	} {
		require.Equal(t, want, cmd.Flag(flag).Value.String(), flag)
	}
}

func TestABadSettingSaysWhereItCameFrom(t *testing.T) {
	_, err := settle(t, "nmae: n1")
	require.ErrorContains(t, err, "node.yaml: there is no flag --nmae")

	t.Setenv("SWITCHYARD_BYTES", "many")
	_, err = settle(t, "name: n1")
	require.ErrorContains(t, err, "SWITCHYARD_BYTES")
}
