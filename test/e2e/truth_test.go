package e2e

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

func fetch(t *testing.T, url string) (code int, body string) {
	t.Helper()
	response, err := http.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body))(t))
}

// metric returns the value of a series, or -1 if the node has none such.
func metric(t *testing.T, node *localcluster.Process, series string) float64 {
	t.Helper()
	_, body := fetch(t, node.HTTP+"/metrics")
	match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (\S+)$`).FindStringSubmatch(body)
	if match == nil {
		return -1
	}
	return must(strconv.ParseFloat(match[1], 64))(t)
}

// findings are a status's problems and their consequences, a line each.
func findings(status *api.StatusResponse) string {
	return strings.Join(slices.Concat(status.Problems, status.Consequences), "\n")
}

// awaitAllSay waits until status, /healthz and the metrics of every running node show a problem, or none if text is empty.
func (c *cluster) awaitAllSay(t *testing.T, text string) {
	t.Helper()
	for _, node := range slices.DeleteFunc(c.Nodes(), func(p *localcluster.Process) bool { return !p.Running() }) {
		asked := at(t, node)
		await(t, node.Name+" says "+strconv.Quote(text)+" in all three ways", func() bool {
			status := must(asked.Status(bounded(t)))(t)
			code, body := fetch(t, node.HTTP+"/healthz")
			for _, problem := range status.Problems {
				require.NotContains(t, problem, "\n")
			}
			require.Len(t, status.Findings, len(status.Problems)+len(status.Consequences)+len(status.Warnings))
			if text == "" {
				return status.Healthy && code == http.StatusOK && metric(t, node, "switchyard_stuck") == 0
			}
			return !status.Healthy && strings.Contains(findings(status), text) &&
				code == http.StatusServiceUnavailable && strings.Contains(body, text) && metric(t, node, "switchyard_stuck") > 0
		})
	}
}

func TestStatusHealthzAndTheMetricsAgreeWhileTheStoreIsDown(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 4, NodeArgs: []string{"--repair-after", "1h"}})
	c.createLog(t, "orders", &api.Layout{Nodes: []string{"n4", "n3", "n2"}})
	c.awaitAllSay(t, "")
	load := startLoad(t, c.Endpoints()[2:], "orders")

	c.Node("n1").Kill()
	c.awaitAllSay(t, "node n1 has been down")
	c.Node("n2").Kill()
	c.awaitAllSay(t, "the metadata store does not answer")
	load.advance()

	var figures *api.LogStatus
	await(t, "status shows the load", func() bool {
		figures = must(at(t, c.Node("n3")).Status(bounded(t)))(t).Logs[0].Status
		return figures.EntriesPerSecond > 0 && figures.Serving
	})
	require.Positive(t, figures.GetTail())
	require.Positive(t, figures.LatencyP50.AsDuration())
	require.GreaterOrEqual(t, figures.LatencyP99.AsDuration(), figures.LatencyP50.AsDuration())
	require.EqualValues(t, 2, figures.GetCopies())
	sequencer := c.Node(c.status(t).Logs[0].Sequencer)
	require.EqualValues(t, 2, metric(t, sequencer, `switchyard_log_copies{log="orders"}`))
	require.Positive(t, metric(t, sequencer, `switchyard_fsync_seconds_count{of="segment"}`))
	require.Positive(t, metric(t, c.Node("n3"), "etcd_disk_wal_fsync_duration_seconds_count"))

	c.restart(t, c.Node("n1"), c.Node("n2"))
	want := load.finish()
	c.awaitAllSay(t, "")
	figures = c.status(t).Logs[0].Status
	require.EqualValues(t, len(want), figures.GetTail())
	require.EqualValues(t, 3, figures.GetCopies())
	require.Zero(t, figures.Backlog)
}

func TestRunbookForALogWithOneCopy(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 4})
	require.NoError(t, c.client.CreateLog(bounded(t), "orders", &api.Layout{Replicas: 1, Nodes: []string{"n4"}}, client.Confirmed))
	log := c.client.Log("orders")
	requireAppend(t, log, "precious", 0)
	c.awaitAllSay(t, "switchyard swap orders --replicas 3")

	must(log.Swap(bounded(t), &api.Layout{Replicas: 3}))(t)
	c.awaitAllSay(t, "")
	c.Node("n4").Kill()
	c.requireAgreement(t, "orders", []string{"precious"})
}

// On three nodes there is nowhere to move to, so only the operator can mend it.
func TestRunbookForADeadDisk(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3, DiskRig: localtest.DiskRig(t), NodeArgs: []string{"--repair-after", "2s"}})
	c.createLog(t, "orders", &api.Layout{Nodes: []string{"n1"}, SegmentBytes: 64 << 10})
	load, bad := startLoad(t, c.Endpoints(), "orders"), c.Node("n1")
	require.NoError(t, bad.Disk.Die())
	c.awaitAllSay(t, "the disk of node n1 is bad")
	require.EqualValues(t, 1, metric(t, bad, "switchyard_disk_degraded"))
	load.advance()

	bad.Stop()
	require.NoError(t, bad.Disk.Heal())
	require.NoError(t, bad.Wipe())
	c.restart(t, bad)
	want := load.finish()
	c.awaitAllSay(t, "")
	c.Node("n2").Kill()
	c.requireAgreement(t, "orders", want)
}

// requireRefusedForRoom checks that an append is refused at once, and that a client which retries is told why.
func (c *cluster) requireRefusedForRoom(t *testing.T, node *localcluster.Process) {
	t.Helper()
	request := &api.AppendRequest{Log: "orders", Batch: &api.Batch{Entries: [][]byte{[]byte("no room")}}}
	_, err := api.NewLogClient(dialBare(t, node)).Append(bounded(t), request)
	requireError(t, api.Error_REFUSED, err)
	require.ErrorContains(t, err, "are full: trim a log")
}

// Someone else takes every last byte at once, so the nodes get no warning, and have no reserve.
func TestReadsAndTailChecksOutlastDisksThatRefuseEveryWrite(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3, DiskRig: localtest.DiskRig(t)})
	log := c.createLog(t, "orders", nil, "a", "b")
	for _, p := range c.Nodes() {
		require.NoError(t, p.Disk.Fill())
	}
	await(t, "a client that gives up is told why", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := log.Append(ctx, []byte("c"))
		require.Error(t, err)
		return strings.Contains(err.Error(), "are full")
	})

	c.awaitAllSay(t, `log "orders" takes no appends, because the disks`)
	for _, node := range c.Nodes() {
		c.requireRefusedForRoom(t, node)
		require.EqualValues(t, 2, must(at(t, node).Log("orders").Tail(bounded(t)))(t))
	}
	c.requireAgreement(t, "orders", []string{"a", "b"})
}

func TestRunbookForAFullDeduplicationTable(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log := c.createLog(t, "orders", nil)
	require.NoError(t, log.SetPolicy(bounded(t), &api.Policy{DedupBytes: 16 << 10}))
	c.awaitAllSay(t, "")

	// A careless client makes a writer for each append.
	var (
		careless        sync.WaitGroup
		landed, refused atomic.Int64
	)
	bare := api.NewLogClient(dialBare(t, c.Node("n1")))
	ctx, stop := context.WithCancel(t.Context())
	defer careless.Wait()
	defer stop()
	careless.Go(func() {
		for i := 0; sleep.For(ctx, poll); i++ {
			_, err := bare.Append(ctx, &api.AppendRequest{Log: "orders", Writer: &api.Writer{Name: strconv.Itoa(i)}, Batch: &api.Batch{Entries: [][]byte{{1}}}})
			if err == nil {
				landed.Add(1)
			} else if api.AsError(err).GetCode() == api.Error_REFUSED {
				refused.Add(1)
			}
		}
	})
	c.awaitAllSay(t, `log "orders" refuses appends, because its deduplication table is full`)
	require.Positive(t, refused.Load())

	before := landed.Load()
	c.command(t).finishes("log", "policy", "orders", "--dedup-bytes", "64MiB")
	c.awaitAllSay(t, "")
	require.Greater(t, landed.Load(), before)
}

// The bound is in real time, so the test does not run beside others.
func TestStatusNamesOneCauseWhenMostNodesAreDown(t *testing.T) {
	c := startSecure(t, localcluster.Config{Nodes: 5})
	for _, name := range []string{"orders", "audit", "config"} {
		c.createLog(t, name, nil, "x")
	}
	says := func(text string, flags ...string) {
		t.Helper()
		args := slices.Concat([]string{"status", "--json", "--endpoints", strings.Join(c.Endpoints(), ",")}, flags)
		began := time.Now()
		var status struct{ Problems []string }
		require.NoError(t, json.Unmarshal(must(exec.Command(localtest.Binary(t), args...).Output())(t), &status))
		require.Less(t, time.Since(began), 3*time.Second)
		require.Len(t, status.Problems, 1)
		require.Contains(t, status.Problems[0], text)
	}
	for _, p := range c.Nodes()[:3] {
		p.Kill()
	}
	time.Sleep(2 * time.Second) // Until everything that follows has been noticed.
	says("too many nodes are down (n1, n2, n3): start them", c.ClientFlags()...)

	for _, p := range c.Nodes()[3:] {
		p.Kill()
		require.NoError(t, p.Start())
	}
	for _, p := range c.Nodes()[3:] {
		await(t, p.Name+" listens", func() bool {
			conn, err := net.Dial("tcp", p.Endpoint)
			return err == nil && conn.Close() == nil
		})
	}
	says("switchyard status --as-node", c.ClientFlags()...)
	says("too many nodes are down (n1, n2, n3): start them", "--as-node", c.Node("n4").Certs)
}

func TestADeadNodeIsOnlyAWarningOnceNothingDependsOnIt(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 5, NodeArgs: []string{"--repair-after", "3s"}})
	c.createLog(t, "orders", &api.Layout{Nodes: []string{"n5", "n1", "n2"}}, "x")
	c.Node("n5").Kill()
	await(t, "the node is the one problem", func() bool {
		status := c.status(t)
		return len(status.Problems) == 1 && strings.Contains(status.Problems[0], "node n5 has been down")
	})
	c.awaitAllSay(t, "")
	status := c.status(t)
	require.Zero(t, status.UnderReplicatedSegments)
	require.Len(t, status.Warnings, 1)
	require.Contains(t, status.Warnings[0], "node n5 has been down")
	f := status.Findings[len(status.Findings)-1]
	require.Equal(t, []string{"NODE_REPLACED", "warning", "node", "n5"}, append([]string{f.Code, f.Severity, f.Scope}, f.Subjects...))
	require.Equal(t, status.Warnings[0], f.Detail+": "+f.Action)
}
