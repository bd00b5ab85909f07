package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/internal/harness/partition"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
	"github.com/switchyard-log/switchyard/internal/transport/certs"
)

const alertRules = "../../deploy/prometheus/alerts.yaml"

// A prometheus evaluates the alert rules on what a running cluster's nodes report.
type prometheus struct {
	t     *testing.T
	nodes []*localcluster.Process
	get   func(node *localcluster.Process, path string) (code int, body string)
	// since, if set, is the scrape from which counters are taken to have risen. Otherwise only their present rate counts.
	since map[string]string
}

func (c *cluster) prometheus(t *testing.T) *prometheus {
	return &prometheus{t: t, nodes: c.Nodes(), get: func(node *localcluster.Process, path string) (int, string) { return fetch(t, node.HTTP+path) }}
}

func (p *prometheus) scrape() map[string]string {
	texts := map[string]string{}
	for _, node := range p.nodes {
		if texts[node.Name] = ""; node.Running() {
			_, texts[node.Name] = p.get(node, "/metrics")
		}
	}
	return texts
}

// firing names the alerts that fire once the cluster has gone on as it is for so long, without their common prefix.
func (p *prometheus) firing(after time.Duration) (names []string) {
	scrapes := struct{ Before, After map[string]string }{Before: p.since}
	if p.since == nil {
		scrapes.Before = p.scrape()
	}
	scrapes.After = p.scrape()
	tool := exec.Command(localtest.Tool(p.t, "alerts", "alerts"), alertRules, after.String())
	tool.Stdin, tool.Stderr = bytes.NewReader(must(json.Marshal(scrapes))(p.t)), p.t.Output()
	var summaries map[string]string
	require.NoError(p.t, json.Unmarshal(must(tool.Output())(p.t), &summaries))
	for _, name := range slices.Sorted(maps.Keys(summaries)) {
		require.NotRegexp(p.t, `error expanding|<no value>|NaN|^ |  `, summaries[name], "the summary of %s", name)
		names = append(names, strings.TrimPrefix(name, "Switchyard"))
	}
	return names
}

// trends are the alerts that a busy machine can raise by itself, from a scrape that is stretched.
var trends = []string{"SlowAppends", "Flapping"}

// await waits until exactly some alerts would fire, and until /healthz agrees with them at every node that runs.
func (p *prometheus) await(after time.Duration, want ...string) {
	p.t.Helper()
	slices.Sort(want)
	unhealthy := slices.Contains(want, "Unhealthy") || slices.Contains(want, "ClusterDown")
	var last []string
	defer func() {
		if p.t.Failed() {
			p.t.Logf("these fired: %q", last)
		}
	}()
	await(p.t, "just these alerts fire: "+strings.Join(want, ", "), func() bool {
		last = slices.DeleteFunc(p.firing(after), func(name string) bool { return slices.Contains(trends, name) && !slices.Contains(want, name) })
		return slices.Equal(last, want) && !slices.ContainsFunc(p.nodes, func(node *localcluster.Process) bool {
			if !node.Running() {
				return false
			}
			code, _ := p.get(node, "/healthz")
			return unhealthy == (code == http.StatusOK)
		})
	})
}

// long outlasts every rule's "for".
const long = 35 * time.Minute

// meanwhile calls f again and again until the test ends, or stop is called.
func meanwhile(t *testing.T, f func(context.Context)) (stop func()) {
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	running.Go(func() {
		for sleep.For(ctx, poll) {
			f(ctx)
		}
	})
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return stop
}

func TestAlertsAsMachinesAreLostOneByOne(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3, NodeArgs: []string{"--repair-after", "1h"}})
	log, p := c.createLog(t, "orders", &api.Layout{Nodes: []string{"n1"}}, "first"), c.prometheus(t)
	swap(t, log, "quorum")
	await(t, "a healthy cluster raises no alert", func() bool { return len(p.firing(long)) == 0 })

	c.Node("n3").Kill()
	lost := []string{"Unhealthy", "NodeDown", "UnderReplicated", "RepairStalled"}
	p.await(long, lost...)
	p.await(2*time.Minute, "Unhealthy")

	c.Node("n2").Kill()
	p.since = p.scrape()
	bare := api.NewLogClient(dialBare(t, c.Node("n1")))
	stop := meanwhile(t, func(ctx context.Context) {
		_, _ = bare.Append(ctx, &api.AppendRequest{Log: "orders", Batch: &api.Batch{Entries: [][]byte{{1}}}})
	})
	p.await(long, append(lost, "LogStopped", "MetadataMajorityLost", "AppendsFailing")...)
	stop()

	// No node is left to report a problem, and then one is back but cannot start alone.
	c.Node("n1").Kill()
	p.since = nil
	p.await(time.Minute, "ClusterDown")
	require.NoError(t, c.Node("n1").Start())
	await(t, "n1 listens", func() bool {
		response, err := http.Get(c.Node("n1").HTTP + "/livez")
		return err == nil && response.Body.Close() == nil
	})
	p.await(time.Minute, "ClusterDown")

	c.restart(t, c.Node("n2"), c.Node("n3"))
	p.await(long)
}

func TestAlertsForDisks(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3, DiskRig: localtest.DiskRig(t), NodeArgs: []string{"--repair-after", "1h"}})
	log, p := c.createLog(t, "orders", nil), c.prometheus(t)
	p.await(long)

	p.since = p.scrape()
	for _, node := range c.Nodes() {
		require.NoError(t, node.Disk.Slow(150*time.Millisecond))
	}
	requireAppend(t, log, "slow", 0)
	for _, node := range c.Nodes() {
		require.NoError(t, node.Disk.Heal())
	}
	p.await(long, "SlowAppends")

	p.since = nil
	require.NoError(t, c.Node("n3").Disk.Hang())
	p.await(2*time.Minute, "Unhealthy", "DiskDegraded")
	require.NoError(t, c.Node("n3").Disk.Heal())
	p.await(long)

	require.NoError(t, c.Node("n3").Disk.Fill())
	await(t, "the full disk raises its alerts", func() bool {
		firing := p.firing(long)
		return slices.Contains(firing, "DiskFilling") && slices.Contains(firing, "DiskDegraded") && slices.Contains(firing, "Unhealthy")
	})
}

func TestAlertsForTwoNodesThatCannotConnect(t *testing.T) {
	t.Parallel()
	c := startCuttable(t, 4, "--repair-after", "1h")
	one, other, p := c.Nodes()[:1], c.Nodes()[3:], c.prometheus(t)
	heal := c.network.Cut(slices.Concat(partition.Links(one, other), partition.Links(other, one)))
	p.await(long, "Unhealthy", "PeerUnreachable")
	heal(true)
	p.await(long)
}

func TestAlertsForDamageAndForFailoversThatKeepComing(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3, NodeArgs: []string{"--scrub-every", "1s"}})
	log, p := c.createLog(t, "orders", on()), c.prometheus(t)
	appended := len(grow(t, log, grow(t, log, nil, on()), on()))
	c.awaitHealthy(t)
	c.awaitTidy(t, log)

	p.since = p.scrape()
	c.Node("n1").Stop()
	require.True(t, slices.ContainsFunc(copies(t, c.Node("n1")), func(file string) bool { return damage(t, file) }))
	c.restart(t, c.Node("n1"))
	p.await(long, "DamageFound")

	p.since = p.scrape()
	await(t, "the log flaps", func() bool {
		for range 3 {
			sequencer := c.Node(openSegment(t, log).Sequencer)
			require.NoError(t, sequencer.Signal(syscall.SIGSTOP))
			requireAppend(t, log, "after a failover", appended)
			require.NoError(t, sequencer.Signal(syscall.SIGCONT))
			appended++
		}
		return slices.Contains(p.firing(10*time.Minute), "Flapping")
	})
}

func TestAlertsForGreedyClients(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log, p := c.createLog(t, "orders", nil), c.prometheus(t)
	bare := api.NewLogClient(must(grpc.NewClient(c.Node("n1").Endpoint, append(must(c.DialOptions())(t), grpc.WithStaticStreamWindowSize(64<<10))...))(t))
	reading, stop := context.WithCancel(t.Context())
	must(must(bare.Read(reading, &api.ReadRequest{Log: "orders", Follow: true}))(t).Recv())(t) // and never again
	entries := slices.Repeat([][]byte{[]byte("entry")}, 8000)
	for range 160 {
		must(log.Append(bounded(t), entries...))(t)
	}
	p.await(long, "ReaderBehind")
	stop()

	// Without a majority nothing drains, so the node comes to refuse.
	p.since = p.scrape()
	flooding, stop := context.WithCancel(t.Context())
	defer stop()
	freeze(t, c.Node("n2"), c.Node("n3"))
	request := &api.AppendRequest{Log: "orders", Batch: &api.Batch{Entries: [][]byte{make([]byte, api.MaxBatchBytes)}}}
	answers := make(chan error, 64)
	for range cap(answers) {
		go func() {
			_, err := bare.Append(flooding, request)
			answers <- err
		}()
	}
	requireError(t, api.Error_REFUSED, <-answers)
	require.NoError(t, errors.Join(c.Node("n2").Signal(syscall.SIGCONT), c.Node("n3").Signal(syscall.SIGCONT)))
	p.await(long, "Overloaded")
}

func TestAlertsForWhatIsAboutToRunOut(t *testing.T) {
	t.Parallel()
	c := startSecure(t, small)
	token := c.issueFor(t, 30*24*time.Hour, "prometheus", "metrics")
	p := &prometheus{t: t, nodes: c.Nodes(), get: func(node *localcluster.Process, path string) (int, string) {
		return c.fetch(t, node, token, "GET "+path, "")
	}}
	p.await(long)

	authority := must(certs.OpenAuthority(filepath.Dir(c.Manifest().CA)))(t)
	must(authority.Issue(certs.Request{Name: "n3", Node: true, Hosts: []string{"127.0.0.1"}, Expires: time.Now().Add(24 * time.Hour)}))(t)
	p.await(long, "Warning", "CertificateExpires")

	// Filling a gigabyte of the store would take minutes, so here alone a figure is made up: the quota.
	get, quota := p.get, regexp.MustCompile(`(?m)^(switchyard_metadata_quota_bytes) .*`)
	p.get = func(node *localcluster.Process, path string) (int, string) {
		code, body := get(node, path)
		return code, quota.ReplaceAllString(body, "$1 16384")
	}
	p.await(long, "Warning", "CertificateExpires", "MetadataStoreFilling")
}

func TestEveryAlertIsRaisedByATest(t *testing.T) {
	tests := string(must(os.ReadFile("alerts_test.go"))(t))
	for _, match := range regexp.MustCompile(`alert: Switchyard(\w+)`).FindAllSubmatch(must(os.ReadFile(alertRules))(t), -1) {
		require.True(t, strings.Contains(tests, `"`+string(match[1])+`"`), "no test raises %s", match[1])
	}
}
