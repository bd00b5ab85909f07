//go:build !race

package e2e

// A firewall drops what is sent to one node's port for half a minute, while that node's own connections still work. Its peers hear it all
// along, so they never make their connections to it again, and when the port is open again they wait for TCP's backoff.
// The nodes are then all in touch as far as the network goes, and the log does not serve.

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// inOwnNetwork reports whether the test is running with a network and mounts of its own. If not, it runs the test there.
func inOwnNetwork(t *testing.T) bool {
	const marker = "SWITCHYARD_TEST_OWN_NETWORK"
	if os.Getenv(marker) != "" {
		output, err := exec.Command("ip", "link", "set", "lo", "up").CombinedOutput()
		require.NoError(t, err, "%s", output)
		return true
	}
	for _, tool := range []string{"ip", "nft"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("this test needs %s", tool)
		}
	}
	localtest.PlainBinary(t)
	var output strings.Builder
	cmd := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$", "-test.v")
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), marker+"=1"), &output, &output
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Unshareflags: syscall.CLONE_NEWNS}
	if os.Getuid() != 0 {
		cmd.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		cmd.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}
		cmd.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}}
	}
	if err := cmd.Start(); err != nil {
		t.Skipf("this test needs a network namespace: %v", err)
	}
	if err := cmd.Wait(); err != nil {
		t.Fatalf("%v\n%s", err, &output)
	}
	t.Log(&output)
	return false
}

func TestALogServesSoonAfterAClosedPortIsOpenedAgain(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	nft := func(rules string) {
		cmd := exec.Command("nft", "-f", "-")
		cmd.Stdin = strings.NewReader(rules)
		output, err := cmd.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	c := start(t, localcluster.Config{Nodes: 3, Binary: localtest.PlainBinary(t), NodeArgs: []string{"--repair-after", "1h"}})
	c.awaitAllHealthy(t)
	c.createLog(t, "orders", nil, "first")
	log := at(t, c.Node("n1")).Log("orders")

	_, first, err := net.SplitHostPort(c.Node("n2").Endpoint)
	require.NoError(t, err)
	betweenNodes := must(strconv.Atoi(first))(t) + 2
	nft(fmt.Sprintf("table inet cut {\nchain input {\ntype filter hook input priority 0\ntcp dport %d drop\n}\n}\n", betweenNodes))
	time.Sleep(32 * time.Second)
	requireAppend(t, log, "during the cut", 1)
	nft("delete table inet cut\n")

	// Now n1 and n2 are a majority of everything, and nothing stands between them.
	time.Sleep(2 * time.Second)
	c.Node("n3").Kill()
	began := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	_, err = log.Append(ctx, []byte("after the cut"))
	require.NoError(t, err)
	require.Less(t, time.Since(began), maxOutage, "the time that an append waited, with a majority up and no link cut")
}
