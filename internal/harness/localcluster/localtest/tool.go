package localtest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// Tool returns the path of a program that a module under tools pins, such as etcd's "server". The go
// command downloads and builds it the first time, so 'make test' skips the test instead.
func Tool(t testing.TB, module, name string) string {
	t.Helper()
	if onlyGo() {
		t.Skipf("this test needs %s from tools/%s: run 'make test-all'", name, module)
	}
	if path, ok := tools.Load(name); ok {
		return path.(string)
	}
	root, err := treeRoot()
	require.NoError(t, err)
	var problems strings.Builder
	cmd := exec.Command("go", "-C", filepath.Join(root, "tools", module), "tool", "-n", name)
	cmd.Stderr = &problems
	output, err := cmd.Output()
	require.NoError(t, err, "building %s: %s", name, &problems)
	path := strings.TrimSpace(string(output))
	tools.Store(name, path)
	return path
}

var tools sync.Map // paths, by the program's name

// onlyGo reports whether this is 'make test', which installs nothing.
func onlyGo() bool { return os.Getenv("SWITCHYARD_TEST_ONLY_GO") != "" }
