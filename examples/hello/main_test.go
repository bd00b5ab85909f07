package main

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/switchyardtest"
)

func TestHelloRunsTwice(t *testing.T) {
	cluster := switchyardtest.Start(t)
	output, err := os.Create(t.TempDir() + "/output")
	require.NoError(t, err)
	defer output.Close()
	stdout := os.Stdout
	os.Stdout = output
	first, second := hello(cluster.Endpoints()...), hello(cluster.Endpoints()...)
	os.Stdout = stdout

	require.NoError(t, first)
	require.NoError(t, second)
	require.Equal(t, "0 hello\n"+"0 hello\n1 hello\n", read(t, output.Name()))
}

func TestTheReadmeHasThisWholeProgram(t *testing.T) {
	_, program, _ := strings.Cut(read(t, "main.go"), "\n") // The README leaves out the comment on the first line.
	require.Contains(t, read(t, "../../README.md"), "```go\n"+program+"```")
}

func read(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}
