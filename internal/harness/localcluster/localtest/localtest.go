// Package localtest gives tests the switchyard binary, and clusters of it.
package localtest

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// Start starts a cluster that ends with the test. It fills in config's Binary and
// Dir if they are empty. The test fails if a process has reported a data race or
// a panic, and a failed test shows the end of each process's output.
func Start(t testing.TB, config localcluster.Config) *localcluster.Cluster {
	t.Helper()
	if config.Binary == "" {
		config.Binary = Binary(t)
	}
	config.NodeArgs = append([]string{"--memory", "1GiB"}, config.NodeArgs...) // The tests of greedy clients hold nodes to it.
	if config.Dir == "" {
		config.Dir = t.TempDir()
	}
	t.Cleanup(func() { checkLogs(t, config.Dir) })

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	cluster, err := localcluster.Start(ctx, config)
	require.NoError(t, err)
	t.Cleanup(func() {
		cluster.Kill()
		cluster.Stop()
	})
	return cluster
}

// NoFalseFailovers are arguments for the nodes of a test that counts segments, and injects no fault but kills.
// By default a node that a busy machine holds up for some milliseconds loses its logs.
var NoFalseFailovers = []string{"--least-silence", "5s"}

// Ports reserves a range of ports until the test ends, and returns the first.
func Ports(t testing.TB) int {
	t.Helper()
	ports, err := localcluster.ReservePorts()
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	return ports.First
}

// Race reports whether the test, and so each of its nodes, has the race detector.
func Race() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

var crash = regexp.MustCompile(`(?m)^(WARNING: DATA RACE|panic: |fatal error: )(.*\n){1,80}`)

func checkLogs(t testing.TB, dir string) {
	paths, err := filepath.Glob(filepath.Join(dir, "*.log"))
	require.NoError(t, err)
	outputs := make([]string, len(paths))
	for i, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		outputs[i] = string(content)
		if report := crash.FindString(outputs[i]); report != "" {
			t.Errorf("in %s:\n%s", filepath.Base(path), report)
		}
	}
	if t.Failed() {
		for i, path := range paths {
			lines := strings.SplitAfter(outputs[i], "\n")
			t.Logf("%s ends with:\n%s", filepath.Base(path), strings.Join(lines[max(0, len(lines)-30):], ""))
			keep(t, path, outputs[i])
		}
	}
}

// keep saves a process's whole output where the scheduler in test/suite says, since the test's own files go with it.
func keep(t testing.TB, path, output string) {
	if root := os.Getenv("SWITCHYARD_TEST_KEEP"); root != "" {
		dir := filepath.Join(root, t.Name(), filepath.Base(filepath.Dir(path)))
		require.NoError(t, os.MkdirAll(dir, 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(dir, filepath.Base(path)), []byte(output), 0o644))
	}
}

// Binary returns the path of a switchyard binary built from this tree, with the
// race detector if the test has it.
func Binary(t testing.TB) string {
	t.Helper()
	if !Race() {
		return PlainBinary(t)
	}
	path, err := buildWithRace()
	require.NoError(t, err)
	return path
}

// PlainBinary is [Binary] without the race detector, which multiplies a node's memory and its
// processor time. A test that bounds either starts its nodes from this one.
func PlainBinary(t testing.TB) string {
	t.Helper()
	path, err := buildPlain()
	require.NoError(t, err)
	return path
}

// EachBinary runs a test on [PlainBinary], and then on [Binary] if that is another.
func EachBinary(t *testing.T, test func(t *testing.T, binary string)) {
	t.Run("plain", func(t *testing.T) { test(t, PlainBinary(t)) })
	if Race() {
		t.Run("race", func(t *testing.T) { test(t, Binary(t)) })
	}
}

var (
	buildPlain    = sync.OnceValues(func() (string, error) { return build(false) })
	buildWithRace = sync.OnceValues(func() (string, error) { return build(true) })
)

// build keeps the binary in the tree's bin directory, where the go command finds it
// up to date for all but the first of a suite's packages. The scheduler in test/suite
// builds both binaries before any test, and says where they are.
func build(race bool) (string, error) {
	os.Setenv("GOGC", "100") // A suite has too many nodes for each to keep a large heap warm.
	name, flags := "switchyard", []string{"build", "-buildvcs=false"}
	if race {
		name, flags = name+"-race", append(flags, "-race")
	}
	if built := os.Getenv("SWITCHYARD_TEST_BUILT"); built != "" {
		return filepath.Join(built, name), nil
	}
	root, err := treeRoot()
	if err != nil {
		return "", err
	}
	if err := dependOnSources(root); err != nil {
		return "", err
	}

	path := filepath.Join(root, "bin", "test", name)
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return "", err
	}
	lock := flock.New(path + ".lock")
	if err := lock.Lock(); err != nil {
		return "", err
	}
	defer lock.Close()

	cmd := exec.Command("go", append(flags, "-o", path, "./cmd/switchyard")...)
	cmd.Dir = root
	if output, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building the binary: %w\n%s", err, output)
	}
	return path, nil
}

// treeRoot returns the directory of Switchyard's module, which a test in another module finds too.
func treeRoot() (string, error) {
	dir, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/switchyard-log/switchyard").Output()
	if err != nil {
		return "", fmt.Errorf("finding the module: %w", err)
	}
	return strings.TrimSpace(string(dir)), nil
}

// dependOnSources lists the tree's directories. The go command caches a test's result
// until something that the test imported or opened changes, and would otherwise
// report a pass for a binary that has changed since.
func dependOnSources(root string) error {
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && path != root && strings.HasPrefix(entry.Name(), ".") {
			return filepath.SkipDir
		}
		return nil // a directory that vanished or cannot be read holds no source
	})
}
