//go:build !race

package e2e

// A token without an epoch must not land a second time once the log has forgotten it. A paused node can send it that late for
// a client whose own retry came at once, and an accepted loss makes the log forget every token, even those whose entries it has kept.

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// A log of short memory stands for one with the default of ten minutes and 64 MiB, which forgets a key beside 48,000 others.
const shortMemory = 2 * time.Second

func (c *cluster) createLogOfShortMemory(t *testing.T, layout *api.Layout) *client.Log {
	log := c.createLog(t, "orders", layout)
	require.NoError(t, log.SetPolicy(bounded(t), &api.Policy{DedupWindow: durationpb.New(shortMemory), DedupBytes: 16 << 10}))
	must(log.Swap(bounded(t), layout))(t) // so that the sequencer has the policy
	return log
}

// postWithKey returns the answer, whatever it is.
func postWithKey(t *testing.T, node *localcluster.Process, key, entry string) string {
	response := must(http.DefaultClient.Do(keyedAppend(t, node, key, entry)))(t)
	defer response.Body.Close()
	return strings.TrimSpace(string(must(io.ReadAll(response.Body))(t)))
}

// otherKeysGoBy has other callers use keys of their own, for longer than the window. They may be refused.
func otherKeysGoBy(t *testing.T, node *localcluster.Process) {
	for i := range 30 {
		postWithKey(t, node, fmt.Sprint("another-", i), "another order")
		time.Sleep(shortMemory / 15)
	}
}

func requireOnceAmong(t *testing.T, entries []string, entry string) {
	t.Helper()
	copies := len(slices.DeleteFunc(entries, func(e string) bool { return e != entry }))
	require.Equal(t, 1, copies, "the log has %q %d times", entry, copies)
}

func TestALateRetryWithAnIdempotencyKeyDoesNotLandAgain(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log := c.createLogOfShortMemory(t, &api.Layout{})
	require.Equal(t, `{"position":0}`, postWithKey(t, c.Node("n1"), "order-17", "paid"))
	otherKeysGoBy(t, c.Node("n1"))
	t.Log("the retry got", postWithKey(t, c.Node("n1"), "order-17", "paid"))
	requireOnceAmong(t, readAll(t, log), "paid")
	require.Contains(t, postWithKey(t, c.Node("n1"), "order-18", "fresh"), `"position"`)
}

func TestALateRetryThatLeavesOutItsEpochDoesNotLandAgain(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log := c.createLogOfShortMemory(t, &api.Layout{})
	bare := api.NewLogClient(dialBare(t, c.Node("n1")))
	epoch := must(bare.Tail(bounded(t), &api.TailRequest{Log: "orders"}))(t).Epoch
	send := func(name string, epoch *uint64) error {
		_, err := bare.Append(bounded(t), &api.AppendRequest{Log: "orders", Writer: &api.Writer{Name: name, Epoch: epoch}, Batch: &api.Batch{Entries: [][]byte{[]byte(name)}}})
		return err
	}
	names := []string{"till", api.RandomWriter + "till"}
	for _, name := range names {
		require.NoError(t, send(name, &epoch))
	}
	otherKeysGoBy(t, c.Node("n1"))
	for _, name := range names {
		t.Log("the retry got", send(name, nil))
		requireOnceAmong(t, readAll(t, log), name)
	}
}

func TestALateRerunOfANamedWriterDoesNotLandAgain(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log := c.createLogOfShortMemory(t, &api.Layout{})
	require.Equal(t, "0\n1\n", c.command(t).with("debit\ncredit\n").ok("append", "orders", "--writer", "import-7"))
	otherKeysGoBy(t, c.Node("n1"))
	stdout, stderr, _ := c.command(t).with("credit\n").run([]string{"append", "orders", "--writer", "import-7", "--sequence", "1"})
	t.Log("the second run printed", stdout, stderr)
	requireOnceAmong(t, readAll(t, log), "credit")
	c.command(t).with("fresh\n").ok("append", "orders", "--writer", "import-8")
}

// The client does as the documents say: its first attempt gets no answer, so it sends it again at once, to another node.
func TestAnAttemptThatWaitedInAPausedNodeDoesNotLandAgain(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 5})
	c.awaitAllHealthy(t)
	log := c.createLogOfShortMemory(t, &api.Layout{Nodes: []string{"n1", "n2", "n3"}})
	paused := c.Node("n5")
	freeze(t, paused)
	first := must(new(net.Dialer).DialContext(bounded(t), "tcp", strings.TrimPrefix(paused.HTTP, "http://")))(t)
	defer first.Close()
	require.NoError(t, keyedAppend(t, paused, "order-17", "paid").Write(first))
	require.Equal(t, `{"position":0}`, postWithKey(t, c.Node("n1"), "order-17", "paid"))

	otherKeysGoBy(t, c.Node("n1"))
	require.NoError(t, paused.Signal(syscall.SIGCONT))
	require.NoError(t, first.SetDeadline(time.Now().Add(maxOutage)))
	if response, err := http.ReadResponse(bufio.NewReader(first), nil); err == nil {
		t.Logf("the first attempt got %s", must(io.ReadAll(response.Body))(t))
		response.Body.Close()
	}
	requireOnceAmong(t, readAll(t, log), "paid")
}

// The retry comes seconds after its first attempt, with the default window, and the entry is one of those that are kept.
func TestARetryAfterAnAcceptedLossDoesNotRepeatAnEntryThatWasKept(t *testing.T) {
	t.Parallel()
	c := start(t, five(localtest.NoFalseFailovers...)) // The open segment must still be on the two that are killed.
	c.awaitAllHealthy(t)
	log := c.createLog(t, "orders", &api.Layout{Nodes: []string{"n1", "n2", "n3"}})
	require.Equal(t, `{"position":0}`, postWithKey(t, c.Node("n1"), "order-17", "paid"))
	must(log.Swap(bounded(t), &api.Layout{Nodes: []string{"n4", "n5", "n1"}}))(t)
	c.awaitAllHealthy(t)
	freeze(t, c.Node("n4"), c.Node("n5"))
	c.Node("n4").Kill()
	c.Node("n5").Kill()
	c.awaitProblem(t, "accept-loss orders --from 1")
	command{t: t, endpoints: c.Endpoints()[:3]}.acceptLoss("orders")
	log = at(t, c.Node("n1")).Log("orders")
	must(log.Append(bounded(t), []byte("after the loss")))(t)

	t.Log("the retry got", postWithKey(t, c.Node("n1"), "order-17", "paid"))
	before, resumed := readUntilGap(t, log, 0)
	after, _ := readUntilGap(t, log, resumed)
	requireOnceAmong(t, append(before, after...), "paid")

	// A key may have been used in what was lost, so a new one needs an epoch.
	request := keyedAppend(t, c.Node("n1"), "order-18", "fresh")
	body := fmt.Sprintf(`{"entries": ["fresh"], "epoch": %d}`, must(log.Bounds(bounded(t)))(t).Epoch)
	request.Body, request.ContentLength = io.NopCloser(strings.NewReader(body)), int64(len(body))
	response := must(http.DefaultClient.Do(request))(t)
	response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
}

func TestANamedWriterThatIsStillRunningGoesOnAfterTheLogHasForgottenIt(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log := c.createLogOfShortMemory(t, &api.Layout{})
	running := log.NewWriter(client.Named("billing", 0))
	must(running.Append(bounded(t), entry("first")))(t)
	for round, forgotten := 0, false; !forgotten; round++ {
		require.Less(t, round, 10, "the log does not expire the name")
		for i := range 30 {
			postWithKey(t, c.Node("n1"), fmt.Sprint("another-", round, "-", i), "another order")
			time.Sleep(shortMemory / 15)
		}
		restarted := log.NewWriter(client.Named("billing", 0))
		_, err := restarted.Append(bounded(t), entry("first"))
		restarted.Close()
		forgotten = errors.Is(err, client.ErrExpired)
	}
	must(running.Append(bounded(t), entry("second")))(t)
	requireOnceAmong(t, readAll(t, log), "first")
}

// The earlier run's token 1 lay in a paused node until the program had restarted, and had its answer to token 0.
func TestARestartedWriterDoesNotRenewItsWayPastALateToken(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log := c.createLogOfShortMemory(t, &api.Layout{})
	restarted := log.NewWriter(client.Named("billing", 0))
	must(restarted.Append(bounded(t), entry("first")))(t)
	bare := api.NewLogClient(dialBare(t, c.Node("n1")))
	late := &api.AppendRequest{Log: "orders", Writer: &api.Writer{Name: "billing"}, Batch: &api.Batch{Sequence: 1, Entries: entry("second").Entries}}
	must(bare.Append(bounded(t), late))(t)
	otherKeysGoBy(t, c.Node("n1"))

	_, err := restarted.Append(bounded(t), entry("second"))
	t.Log("the restarted writer got", err)
	must(restarted.Resume().Append(bounded(t), entry("third")))(t)
	requireOnceAmong(t, readAll(t, log), "second")
}

// At cluster version 4, a log that has had a loss accepted keeps no fingerprints.
func TestAFreshEpochDoesNotMakeAForgottenTokenNewWhereNoFingerprintsAreKept(t *testing.T) {
	t.Parallel()
	config := five()
	config.NodeArgs = append(config.NodeArgs, "--initial-cluster-version", "4")
	lateTokensAfterALoss(t, config)
}

func TestAFreshEpochDoesNotMakeAForgottenTokenNewAfterALoss(t *testing.T) {
	t.Parallel()
	lateTokensAfterALoss(t, five())
}

// lateTokensAfterALoss has a restarted writer send two tokens that its earlier run has used.
func lateTokensAfterALoss(t *testing.T, config localcluster.Config) {
	c := start(t, config)
	c.awaitAllHealthy(t)
	log := c.createLogOfShortMemory(t, &api.Layout{Nodes: []string{"n1", "n2", "n3"}})
	must(log.Append(bounded(t), []byte("kept")))(t)
	must(log.Swap(bounded(t), &api.Layout{Nodes: []string{"n4", "n5", "n1"}}))(t)
	c.awaitAllHealthy(t)
	freeze(t, c.Node("n4"), c.Node("n5"))
	c.Node("n4").Kill()
	c.Node("n5").Kill()
	c.awaitProblem(t, "accept-loss orders --from 1")
	command{t: t, endpoints: c.Endpoints()[:3]}.acceptLoss("orders")
	log = at(t, c.Node("n1")).Log("orders")

	epoch := func() client.WriterOption { return client.WithEpoch(must(log.Bounds(bounded(t)))(t).Epoch) }
	earlier, restarted := log.NewWriter(client.Named("billing", 0), epoch()), log.NewWriter(client.Named("billing", 0))
	must(earlier.Append(bounded(t), entry("first")))(t)
	must(restarted.Append(bounded(t), entry("first")))(t)
	must(earlier.Append(bounded(t), entry("second")))(t)
	must(earlier.Append(bounded(t), entry("third")))(t)
	for i := range 20 { // These push the name out of the table.
		other := log.NewWriter(client.Named(fmt.Sprint("another-", i), 0), epoch())
		must(other.Append(bounded(t), entry("another order")))(t)
		other.Close()
	}
	outlastWindow(t, log, shortMemory)

	for _, late := range []string{"second", "third"} {
		_, err := restarted.Resume().Append(bounded(t), entry(late))
		require.ErrorIs(t, err, client.ErrExpired)
	}
	must(log.NewWriter(client.Named("billing", 3), epoch()).Append(bounded(t), entry("fourth")))(t)
	_, resumed := readUntilGap(t, log, 0)
	entries, _ := readUntilGap(t, log, resumed)
	requireOnceAmong(t, slices.Clone(entries), "second")
	requireOnceAmong(t, entries, "third")
}
