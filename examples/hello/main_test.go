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

func TestTheReadmesCodeIsPartOfThisProgram(t *testing.T) {
	_, code, found := strings.Cut(read(t, "../../README.md"), "```go\n")
	require.True(t, found)
	code, _, _ = strings.Cut(code, "\n```")
	require.Contains(t, code, "Append")
	require.Contains(t, read(t, "main.go"), strings.ReplaceAll("\n"+code, "\n", "\n\t")+"\n")
}

func read(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}
