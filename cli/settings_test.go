package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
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
	cmd.Flags().StringToString("initial-members", nil, "")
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
		"name":     "file",
		"data-dir": "environment",
		"zone":     "line",
		"metadata": "[a:1,b:2]",
		"bytes":    "18000000000000000001",
	} {
		require.Equal(t, want, cmd.Flag(flag).Value.String(), flag)
	}
	members, err := cmd.Flags().GetStringToString("initial-members")
	require.NoError(t, err)
	require.Equal(t, map[string]string{"n1": "a:1", "n2": "b:2"}, members)
}

func TestABadSettingSaysWhereItCameFrom(t *testing.T) {
	_, err := settle(t, "nmae: n1")
	require.ErrorContains(t, err, "node.yaml: line 1: nmae: there is no flag --nmae")

	t.Setenv("SWITCHYARD_BYTES", "many")
	_, err = settle(t, "name: n1")
	require.ErrorContains(t, err, "SWITCHYARD_BYTES")
}

func TestASettingMeansWhatWasTyped(t *testing.T) {
	for _, zone := range []string{"010", "08", "1.10", "no", "on", "1e3", "0x1f", "1_000", "2026-03-01", "12:30", ".inf", "a, b"} {
		cmd, err := settle(t, "\ufeff---\r\nname: n1 # the first\r\nzone: "+zone+"\r\n")
		require.NoError(t, err)
		require.Equal(t, zone, cmd.Flag("zone").Value.String())
	}
	cmd, err := settle(t, "name: &n '010'\nzone: *n\nbytes:\ninitial-members: {010: 'a:1', 08: 'b:1'}\n---\n")
	require.NoError(t, err)
	require.Equal(t, "010", cmd.Flag("zone").Value.String())
	members, err := cmd.Flags().GetStringToString("initial-members")
	require.NoError(t, err)
	require.Equal(t, map[string]string{"010": "a:1", "08": "b:1"}, members)

	_, err = settle(t, "# nothing yet\n", "--name", "n1")
	require.NoError(t, err)
}

func TestASettingThatWouldMeanSomethingElseIsRefusedWithItsNameAndLine(t *testing.T) {
	for setting, complaint := range map[string]string{
		"data-dir: [/x/a, /x/b]":                "line 2: data-dir: takes one value",
		"data-dir:\n  - /x/a":                   "line 2: data-dir: takes one value",
		"data-dir: {a: b}":                      "line 2: data-dir: takes one value",
		"data-dir: ~/data":                      "line 2: data-dir: only a shell expands ~",
		"data-dir: |\n  /x/a\n":                 "line 2: data-dir: has a line break",
		"zone: null":                            "line 2: zone: null is no value",
		"zone: !east":                           "line 2: zone: YAML takes",
		"zone: &east":                           "line 2: zone: YAML takes",
		"zone: #3":                              "line 2: zone: YAML takes",
		"bytes: 010":                            "line 2: bytes: 010 may be meant as octal",
		"bytes: many":                           "line 2: bytes: invalid argument",
		"name: n2":                              "line 2: name: is set on line 1 too",
		"config: other.yaml":                    "line 2: config: one file cannot name another",
		"metadata: [[a, b]]":                    "line 2: metadata: takes one value",
		"initial-members: {a: 'a:1', a: 'b:1'}": "line 2: initial-members: names a twice",
		"---\nzone: east":                       "line 3: zone: follows a --- line",
	} {
		_, err := settle(t, "name: n1\n"+setting)
		require.ErrorContains(t, err, complaint, setting)
	}
}

func TestAnAmountThatWouldBeTakenForAnotherIsRefused(t *testing.T) {
	for _, c := range []struct{ command, setting, complaint string }{
		{"node", "memory: 1,5GiB", "no comma"},
		{"node", "cores: 0_10", "octal"},
		{"node", "archive-delete-after: -1h", "negative"},
		{"node", "repair-after: -1s", "negative"},
		{"node", "archive-delete-after: 0", "more than zero"},
		{"node", "repair-after: 0d", "more than zero"},
		{"node", "scrub-every: 0s", "more than zero"},
		{"node", "repair-rate: 0MiB", "more than zero"},
		{"db", "recovery-delay: -1s", "negative"},
		{"db", "recovery-delay: 0", "more than zero"},
		{"db", "history: 0", "more than zero"},
		{"db", "quota: 0,5GiB", "no comma"},
	} {
		path := filepath.Join(t.TempDir(), "settings.yaml")
		require.NoError(t, os.WriteFile(path, []byte(c.setting), 0o600))
		cmd, _, err := newRootCommand("test").Find([]string{c.command})
		require.NoError(t, err)
		name, _, _ := strings.Cut(c.setting, ":")
		assert.Regexp(t, "^line 1: "+name+": .*"+c.complaint, setFromFile(cmd.Flags(), path), c.setting)
	}
}

func TestAListMayHaveSpacesAroundItsCommas(t *testing.T) {
	cmd, err := settle(t, "name: n1\nmetadata: a:1, b:2\ninitial-members: a=a:1 , b=b:2\n")
	require.NoError(t, err)
	require.Equal(t, "[a:1,b:2]", cmd.Flag("metadata").Value.String())
	members, err := cmd.Flags().GetStringToString("initial-members")
	require.NoError(t, err)
	require.Equal(t, map[string]string{"a": "a:1", "b": "b:2"}, members)
}
