package e2e

// These are the things that Kubernetes does to a node: it empties a mounted secret, paces restarts by readiness,
// gives a pod's name out again, and has clients use longer names than the nodes do.

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/partition"
)

func TestMembersStartThoughTheCertificatesFilesHaveGone(t *testing.T) {
	t.Parallel()
	c := startSecure(t, small)
	c.awaitHealthy(t)
	for _, p := range c.Nodes() {
		require.NoError(t, os.Rename(p.Certs, p.Certs+".away"))
	}
	requireAppend(t, c.createLog(t, "config", &api.Layout{Protocol: "etcd"}), "entry", 0)

	warns := func() bool { return strings.Contains(strings.Join(c.status(t).Warnings, "\n"), "could not restart") }
	await(t, "status warns", warns)
	for _, p := range c.Nodes() {
		require.NoError(t, os.Rename(p.Certs+".away", p.Certs))
	}
	await(t, "status no longer warns", func() bool { return !warns() })
}

func TestARestartedNodeIsReadyOnlyOnceEveryLivePeerReachesIt(t *testing.T) {
	t.Parallel()
	c := startCuttable(t, 5, "--repair-after", "1h")
	n1, n2, n5 := c.Node("n1"), c.Node("n2"), c.Node("n5")
	readiness := func(p *localcluster.Process) string {
		response, err := http.Get(p.HTTP + "/readyz")
		if err != nil {
			return err.Error()
		}
		defer response.Body.Close()
		return strings.TrimSpace(string(must(io.ReadAll(response.Body))(t)))
	}
	stale := partition.Links([]*localcluster.Process{n2}, []*localcluster.Process{n1}) // n2 has n1's old address.

	n5.Kill()
	n1.Stop()
	heal := c.network.Cut(stale)
	c.revive(t, n1)
	await(t, "n1 waits for n2, and not for the dead n5", func() bool { return strings.HasSuffix(readiness(n1), "not yet linked to n2") })
	require.Equal(t, "ok", readiness(n2))
	heal(true)
	require.NoError(t, n1.WaitReady(bounded(t)))

	defer c.network.Cut(stale)(true)
	awaitProblem(t, at(t, c.Node("n3")), "n2")
	require.Equal(t, "ok", readiness(n1), "a node that has been ready stays so")
}

func TestARetiredNodeIsToldSoAndItsPlaceTakesANewName(t *testing.T) {
	t.Parallel()
	c := startSecure(t, small)
	run, n1, authority := c.command(t), c.Node("n1"), filepath.Dir(c.Manifest().CA)
	pod := c.Join(n1)
	named := slices.Index(pod.Command, "--name")
	nameless := slices.Delete(pod.Command, named, named+2)
	startAs := func(name string) {
		run.ok("certs", "--dir", authority, name+"=127.0.0.1")
		pod.Command = slices.Concat(nameless, []string{"--certs", filepath.Join(authority, name)})
		require.NoError(t, pod.Start())
	}
	startAs("first")
	require.NoError(t, pod.WaitReady(bounded(t)))
	_, complaint, code := run.run([]string{"node", "retire", "first", "--wait", "--as-node", n1.Certs})
	require.Zero(t, code, complaint)
	pod.Kill()
	for _, p := range c.Nodes()[:3] {
		await(t, p.Name+" remembers the retirement", func() bool {
			return bytes.Contains(must(os.ReadFile(filepath.Join(p.Dir, "node.json")))(t), []byte(`"retired"`))
		})
	}

	startAs("second")
	require.ErrorContains(t, pod.WaitReady(bounded(t)), "belongs to node first")

	require.NoError(t, pod.Wipe())
	before := len(must(os.ReadFile(pod.Log))(t))
	logged := func() string { return string(must(os.ReadFile(pod.Log))(t)[before:]) }
	startAs("first")
	await(t, "it says why it cannot join", func() bool { return strings.Contains(logged(), "node first has been retired") })
	require.NotContains(t, logged(), "node admit")
	pod.Kill()

	require.NoError(t, pod.Wipe())
	startAs("second")
	require.NoError(t, pod.WaitReady(bounded(t)))
	requireAppend(t, c.createLog(t, "orders", &api.Layout{Nodes: []string{"second", "n1", "n2"}}), "entry", 0)
}

func TestAHeavyReaderTakesStripesWhateverItCallsTheNodes(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	const entries = 600
	log := c.createLog(t, "orders", nil)
	for range entries / 10 {
		must(log.Append(bounded(t), slices.Repeat([][]byte{make([]byte, 90_000)}, 10)...))(t)
	}
	var (
		endpoints []string
		received  = map[string]*atomic.Int64{}
	)
	for _, p := range c.Nodes() {
		endpoint := strings.Replace(p.Endpoint, "127.0.0.1", "localhost", 1)
		endpoints, received[endpoint] = append(endpoints, endpoint), new(atomic.Int64)
	}
	reader := must(client.Dial(endpoints, client.WithDialer(func(ctx context.Context, endpoint string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp4", endpoint)
		return meteredConn{conn, received[endpoint]}, err
	})))(t)
	defer reader.Close()
	await(t, "two nodes have sent entries", func() bool {
		read, senders := 0, 0
		for _, err := range reader.Log("orders").Read(bounded(t)) {
			require.NoError(t, err)
			read++
		}
		require.Equal(t, entries, read)
		for _, n := range received {
			if n.Swap(0) > 5<<20 {
				senders++
			}
		}
		return senders > 1
	})
}

type meteredConn struct {
	net.Conn
	received *atomic.Int64
}

func (c meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.received.Add(int64(n))
	return n, err
}
