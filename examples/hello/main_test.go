package main

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/switchyardtest"
)

func TestHello(t *testing.T) {
	c := switchyardtest.Start(t).Client()
	require.NoError(t, hello(t.Context(), c))
	tail, err := c.Log("orders").Tail(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 1, tail)
}

func TestTheReadmeQuotesThisProgram(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	require.NoError(t, err)
	source, err := os.ReadFile("main.go")
	require.NoError(t, err)
	_, quoted, found := strings.Cut(string(readme), "```go\n")
	require.True(t, found)
	quoted, _, _ = strings.Cut(quoted, "```")
	require.Contains(t, strings.ReplaceAll(string(source), "\n\t", "\n"), quoted)
}
