package cli

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/node"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

func TestInspectListsDumpsAndFindsAFlippedBit(t *testing.T) {
	var dir string
	cluster := switchyardtest.Start(t, switchyardtest.Nodes(1), switchyardtest.Configure(func(c *node.Config) { dir = c.Dir }))
	inspect := func(args ...string) (string, error) {
		var out bytes.Buffer
		root := newRootCommand("test")
		root.SetOut(&out)
		root.SetArgs(append([]string{"inspect", dir}, args...))
		err := root.ExecuteContext(t.Context())
		return out.String(), err
	}
	c := cluster.Client()
	require.NoError(t, c.CreateLog(t.Context(), "a", &api.Layout{Replicas: 1}, client.Confirmed))
	for _, entry := range []string{"first", "second", "\xff\n"} {
		_, err := c.Log("a").Append(t.Context(), []byte(entry))
		require.NoError(t, err)
	}
	_, err := inspect()
	require.ErrorContains(t, err, "stop it first")
	cluster.Kill("n1")

	out, err := inspect("--json")
	require.NoError(t, err)
	var listing inspectedDataDir
	require.NoError(t, json.Unmarshal([]byte(out), &listing))
	assert.Equal(t, "n1", listing.Node)
	require.Len(t, listing.Copies, 1)
	only := listing.Copies[0]
	assert.Equal(t, "intact", only.State)
	assert.EqualValues(t, 3, only.Entries)
	out, err = inspect("--dump", only.Copy)
	require.NoError(t, err)
	assert.Equal(t, "0\t\"first\"\n1\t\"second\"\n2\t\"\\xff\\n\"\n", out)
	out, err = inspect("--dump", only.Copy, "--json")
	require.NoError(t, err)
	assert.Contains(t, out, `{"position":1,"text":"second",`)
	assert.Contains(t, out, `{"position":2,"base64":"/wo=",`)
	_, err = inspect("--access-token", "unused")
	assert.ErrorContains(t, err, "unknown flag")

	files, _ := filepath.Glob(filepath.Join(dir, "segments", only.Copy+"*.copy"))
	require.Len(t, files, 1)
	content, err := os.ReadFile(files[0])
	require.NoError(t, err)
	content[bytes.Index(content, []byte("second"))] ^= 1
	require.NoError(t, os.WriteFile(files[0], content, 0o600))
	out, err = inspect("--dump", only.Copy)
	assert.ErrorContains(t, err, "is damaged")
	assert.Equal(t, "0\t\"first\"\n2\t\"\\xff\\n\"\n", out, "what is intact keeps its position")
	_, err = inspect()
	assert.ErrorContains(t, err, "is damaged")
}
