package localcluster

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestMain lets the test binary stand in for a node, and for a parent of nodes.
// Package e2e tries the real ones.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || !slices.Contains([]string{"node", "parent"}, os.Args[1]) {
		os.Exit(m.Run())
	}
	fmt.Println(impersonate(os.Args[1], os.Args[2:]))
	os.Exit(1)
}

func impersonate(role string, args []string) error {
	if slices.Contains(args, "--crash") {
		return fmt.Errorf("told to crash")
	}
	if role == "parent" {
		if _, err := Start(context.Background(), Config{Binary: os.Args[0], Dir: args[0]}); err != nil {
			return err
		}
		time.Sleep(time.Hour) // until it is killed
	}
	_, text, _ := net.SplitHostPort(args[slices.Index(args, "--listen")+1])
	port, _ := strconv.Atoi(text)
	return http.ListenAndServe(loopback(port+1), http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
}

func start(t *testing.T, config Config) (*Cluster, error) {
	config.Binary = os.Args[0]
	c, err := Start(t.Context(), config)
	if err == nil {
		t.Cleanup(c.Stop)
	}
	return c, err
}

func reserve(t *testing.T) int {
	ports, err := ReservePorts()
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	return ports.First
}

func TestADirResumesInTheShapeItHad(t *testing.T) {
	dir, port := t.TempDir(), reserve(t)
	first, err := start(t, Config{Dir: dir, Nodes: 4, Port: port})
	require.NoError(t, err)

	_, err = start(t, Config{Dir: dir})
	require.ErrorContains(t, err, "in use by a running cluster")
	require.FileExists(t, filepath.Join(dir, ManifestFile))

	require.NoError(t, first.Node("n2").Signal(syscall.SIGSTOP))
	first.Stop()
	_, err = start(t, Config{Dir: dir, Port: port + 1})
	require.ErrorContains(t, err, fmt.Sprint("4 nodes at port ", port))

	second, err := start(t, Config{Dir: dir})
	require.NoError(t, err)
	require.Equal(t, first.Endpoints(), second.Endpoints())
	var manifest Manifest
	require.NoError(t, readJSON(filepath.Join(dir, ManifestFile), &manifest))
	require.Equal(t, second.Manifest(), manifest)
}

func TestAKilledNodeStaysDownUntilItIsStarted(t *testing.T) {
	c, err := start(t, Config{Dir: t.TempDir(), Nodes: 3})
	require.NoError(t, err)
	node := c.Node("n3")
	require.ErrorContains(t, node.Start(), "already running")

	node.Kill()
	require.NoError(t, c.WaitReady(t.Context()))
	require.False(t, node.Running())

	require.NoError(t, node.Start())
	require.NoError(t, c.WaitReady(t.Context()))
	require.NoError(t, node.probe(t.Context()))
}

func TestAFailedStartSaysWhyAndLeavesNothingRunning(t *testing.T) {
	port := reserve(t)
	_, err := start(t, Config{Dir: t.TempDir(), Port: port, NodeArgs: []string{"--crash"}})
	require.ErrorContains(t, err, "told to crash")
	require.NoError(t, checkFree(port, RangeSize-1))

	squatter, err := net.Listen("tcp", loopback(port+12))
	require.NoError(t, err)
	defer squatter.Close()
	_, err = start(t, Config{Dir: t.TempDir(), Port: port})
	require.ErrorContains(t, err, "n2 needs a port that is not free")
}

func TestChildrenDieWithAParentThatIsKilled(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux can tie a child to its parent")
	}
	dir, port := t.TempDir(), reserve(t)
	require.NoError(t, writeJSON(filepath.Join(dir, shapeFile), shape{Nodes: 3, Port: port}))
	parent := exec.CommandContext(t.Context(), os.Args[0], "parent", dir)
	require.NoError(t, parent.Start())
	require.Eventually(t, func() bool {
		return readJSON(filepath.Join(dir, ManifestFile), new(Manifest)) == nil
	}, time.Minute, pollInterval)
	require.Error(t, checkFree(port, RangeSize-1))

	require.NoError(t, parent.Process.Kill())
	require.EqualError(t, parent.Wait(), "signal: killed")
	require.Eventually(t, func() bool { return checkFree(port, RangeSize-1) == nil }, time.Minute, pollInterval)
}

func TestReservedRangesDoNotOverlap(t *testing.T) {
	taken := map[int]bool{}
	for range 30 { // enough that a random choice would all but surely repeat
		first := reserve(t)
		require.False(t, taken[first])
		taken[first] = true
	}
}
