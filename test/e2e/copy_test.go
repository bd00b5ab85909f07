package e2e

import (
	"bufio"
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// fillVaried appends atomic batches of many sizes, under several fences and generations. Positions 1 to 5 are one batch, and so are 6 to 8.
func fillVaried(t *testing.T, log *client.Log) {
	t.Helper()
	w := log.NewWriter(client.Independent())
	defer w.Close()
	for i, shape := range [][2]int{{1, 0}, {5, 9000}, {3, 10}, {3, 10}, {1, api.MaxBatchBytes}, {api.MaxBatchEntries, 3}, {2, 100}, {1, 1}} {
		if i == 4 {
			must(log.ResetFence(bounded(t), 0, 0))(t)
			swap(t, log, "quorum")
		}
		entries := slices.Repeat([][]byte{bytes.Repeat([]byte{byte('a' + i)}, shape[1])}, shape[0])
		must(w.Append(bounded(t), client.Batch{Entries: entries, Fence: uint64(i % 4), Generation: uint64(i / 4)}))(t)
	}
}

// requireSameRead compares what "read -v" prints for a range of two logs.
func requireSameRead(t *testing.T, here command, source string, there command, target string, flags ...string) {
	t.Helper()
	want, got := here.ok(append([]string{"read", "-v", source}, flags...)...), there.ok(append([]string{"read", "-v", target}, flags...)...)
	require.NotEmpty(t, want)
	require.True(t, want == got, "%s has %d bytes, from %.300q\n%s has %d, from %.300q", source, len(want), want, target, len(got), got)
}

func readOne(t *testing.T, log *client.Log, position uint64) client.Entry {
	t.Helper()
	return must(pull(t, log, client.From(position), client.Limit(1))())(t)
}

func awaitCopied(t *testing.T, log *client.Log, tail uint64) {
	t.Helper()
	await(t, fmt.Sprint("the copy has reached ", tail), func() bool {
		now, err := log.Tail(bounded(t))
		return err == nil && now >= tail
	})
}

func TestAForkHasItsSourcesEntriesAndAHistoryOfItsOwn(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	run, log, fork := c.command(t), c.createLog(t, "orders", nil), c.client.Log("fork")
	fillVaried(t, log)
	source := must(log.Bounds(bounded(t)))(t)

	run.ok("log", "copy", "orders", "whole", "--segment-bytes", "4KiB")
	requireSameRead(t, run, "orders", run, "whole")
	require.Empty(t, must(log.Cursors(bounded(t), ""))(t))
	require.EqualValues(t, 6, run.json("log", "copy", "orders", "fork", "--before", "8")["tail"], "a bound does not cut a batch")
	require.EqualValues(t, 9, run.json("log", "copy", "orders", "timed", "--until", readOne(t, log, 9).Time.Format(time.RFC3339Nano))["tail"])
	require.Contains(t, run.ok("log", "describe", "fork"), "left at position 6")

	// The state of a promotion is the same in the segment that has its record, and in a later one.
	for i := range uint64(2) {
		for _, writer := range []*api.Writer{{Name: "key"}, {Name: "random/old", Epoch: &source.Epoch}, {Name: "random/old", Epoch: &source.Epoch, LogId: source.LogId}} {
			_, err := api.NewLogClient(dialBare(t, c.Node("n1"))).Append(bounded(t), &api.AppendRequest{Log: "fork", Writer: writer, Batch: new(api.Batch)})
			requireError(t, api.Error_EXPIRED, err)
		}
		_, err := api.NewLogClient(dialBare(t, c.Node("n1"))).Append(bounded(t), &api.AppendRequest{Log: "fork", Batch: &api.Batch{Fence: 9, Generation: &source.Generation}})
		requireError(t, api.Error_FENCED, err)
		requireAppend(t, fork, "own", int(6+i))
		swap(t, fork, "striped")
	}
	after := func(position uint64) func() (client.Entry, error) {
		return pull(t, fork, client.From(position+1), client.AfterSegment(readOne(t, log, position).SegmentID))
	}
	require.Equal(t, "own", string(must(after(5)())(t).Data), "a reader that has seen no more than the fork has goes on")
	requireForked(t, 0, after(6))
	requireForked(t, 0, after(11))

	require.Contains(t, run.fails("log", "copy", "orders", "fork"), "history of its own")
	require.Contains(t, run.fails("log", "copy", "fork", "orders"), "is not a copy")
	require.Contains(t, run.fails("log", "copy", "orders", "long", "--before", "99999"), "the source ends at")
	require.Contains(t, run.fails("log", "promote", "orders", "--yes"), "no standby")

	must(log.Trim(bounded(t), 3))(t) // inside a batch
	run.ok("log", "copy", "orders", "trimmed")
	require.Contains(t, run.fails("log", "copy", "orders", "early", "--before", "1"), "trimmed")
	c.Kill()
	c.restart(t, c.Nodes()...)
	requireSameRead(t, run, "orders", run, "trimmed")
	requireSameRead(t, run, "orders", run, "trimmed", "--from", "5", "--to", "6")
	require.Zero(t, must(c.client.Log("trimmed").Bounds(bounded(t)))(t).LostTo)
	requireAppend(t, c.client.Log("trimmed"), "own", int(source.Tail))
}

func TestAStandbyStaysAPrefixThroughFaultsUntilItIsPromoted(t *testing.T) {
	t.Parallel()
	east, west := start(t, small), start(t, small)
	log, standby := east.createLog(t, "orders", nil), west.client.Log("orders")
	copier := func() *job {
		return east.command(t).lasting().start("log", "copy", "orders", "orders", "--follow", "--target-endpoints", strings.Join(west.Endpoints(), ","))
	}
	var writer sync.WaitGroup
	stop := make(chan struct{})
	defer writer.Wait()
	defer close(stop)
	writer.Go(func() {
		for i := 0; ; i++ {
			select {
			case <-stop:
				return
			case <-time.After(poll):
				_, err := log.Append(bounded(t), slices.Repeat([][]byte{fmt.Append(nil, i)}, 7)...)
				assert.NoError(t, err)
			}
		}
	})
	catchUp := func() {
		t.Helper()
		awaitCopied(t, standby, must(log.Tail(bounded(t)))(t)+70)
		require.Zero(t, must(standby.Tail(bounded(t)))(t)%7, "the standby ends inside a batch")
	}

	first, second := copier(), copier()
	catchUp()
	require.Contains(t, west.command(t).with("x\n").fails("append", "orders"), "standby")
	_, err := standby.Append(bounded(t), []byte("x"))
	require.ErrorContains(t, err, "standby")
	require.Len(t, must(log.Cursors(bounded(t), ""))(t), 1)
	require.Less(t, metric(t, west.Node(openSegment(t, standby).Sequencer), `switchyard_log_standby_lag_seconds{log="orders"}`), testTimeout.Seconds())
	require.NoError(t, first.cmd.Process.Kill())
	third := copier()
	west.Node(openSegment(t, standby).Sequencer).Kill()
	catchUp()
	east.Node(openSegment(t, log).Sequencer).Kill()
	catchUp()

	require.Contains(t, west.command(t).fails("log", "promote", "orders", "--source-lost"), "may still take appends")
	at := int(west.command(t).json("log", "promote", "orders", "--yes", "--source-lost")["promoted_at"].(float64))
	require.Zero(t, second.wait(), second.stderr.String())
	third.wait() // It may have started only after the promotion.
	requireAppend(t, standby, "own", at)
	requireSameRead(t, east.command(t), "orders", west.command(t), "orders", "--to", fmt.Sprint(at))
	require.EqualValues(t, at, west.command(t).json("log", "promote", "orders", "--yes")["promoted_at"])
	require.Empty(t, must(log.Cursors(bounded(t), ""))(t))
}

func TestAFollowerThatStartsInAnOutageWaitsForItsEnd(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	c.createLog(t, "orders", nil, "one")
	c.Kill()
	cmd := c.command(t).lasting().prepare([]string{"log", "copy", "orders", "spare", "--follow", "--timeout", "3s"})
	warnings := bufio.NewReader(must(cmd.StderrPipe())(t))
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // The end of the test has killed it.
	require.Contains(t, must(warnings.ReadString('\n'))(t), "warning:")
	c.restart(t, c.Nodes()...)
	awaitCopied(t, c.client.Log("spare"), 1)
}

func TestAReaderOfTheSourceResumesAtACopysTrimPoint(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log, fork := c.createLog(t, "orders", nil, "copied"), c.client.Log("fork")
	c.command(t).ok("log", "copy", "orders", "fork")
	swap(t, fork, "quorum")
	requireAppend(t, fork, "own", 1)
	must(fork.Trim(bounded(t), 1))(t)
	await(t, "the segment with the copied entry is gone", func() bool { return chain(t, fork)[0].Start == 1 })

	last := readOne(t, log, 0).SegmentID
	require.Equal(t, "own", string(must(pull(t, fork, client.From(1), client.AfterSegment(last))())(t).Data))
	requireForked(t, 0, pull(t, fork, client.From(1), client.AfterSegment(last+1)))
	swap(t, fork, "quorum")
	requireForked(t, 0, pull(t, fork, client.From(2), client.AfterSegment(last)))
}

func TestAnUnfinishedForkCannotBecomeAStandby(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	source := must(c.createLog(t, "orders", nil, "one").Bounds(bounded(t)))(t)
	require.NoError(t, c.client.CreateStandby(bounded(t), "fork", &api.Source{ClusterId: source.ClusterId, Log: "orders", LogId: source.LogId}, nil))
	require.Contains(t, c.command(t).fails("log", "copy", "orders", "fork", "--follow"), "begun as a fork")
	require.Equal(t, false, c.command(t).json("log", "copy", "orders", "fork")["standby"])
}

func TestAnAcceptedLossIsCopiedAsTheSameGap(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 5})
	on := func(node string) *api.Layout { return &api.Layout{Replicas: 1, Nodes: []string{node}} }
	run, log := c.command(t), c.createLog(t, "orders", on("n1"), "before")
	early, late := "file://"+t.TempDir(), "file://"+t.TempDir()
	must(log.Swap(bounded(t), on("n5"), client.Confirmed))(t)
	requireAppend(t, log, "lost", 1)
	run.ok("log", "backup", "orders", "--to", early)
	requireAppend(t, log, "lost", 2)
	must(log.Swap(bounded(t), on("n1"), client.Confirmed))(t)
	requireAppend(t, log, "after", 3)
	c.Node("n5").Kill()
	c.awaitProblem(t, "accept-loss orders --from 1 --to 3")
	run.ok("log", "accept-loss", "orders", "--from", "1", "--to", "3", "--yes")

	require.Contains(t, run.fails("log", "backup", "orders", "--to", early), "history has changed")
	run.ok("log", "copy", "orders", "fork")
	run.ok("log", "backup", "orders", "--to", late)
	run.ok("log", "restore", "restored", "--from", late)
	for _, name := range []string{"fork", "restored"} {
		requireSameRead(t, run, "orders", run, name, "--to", "1")
		requireSameRead(t, run, "orders", run, name, "--from", "3")
		_, err := pull(t, c.client.Log(name), client.From(1))()
		require.EqualValues(t, 3, requireError(t, api.Error_LOST, err))
		requireAppend(t, c.client.Log(name), "own", 4)
	}
}

func TestACopierNeedsToReadItsSourceAndAdminOnItsTarget(t *testing.T) {
	t.Parallel()
	c := startSecure(t, small)
	c.createLog(t, "orders", nil, "one")
	as := func(token accessToken, args ...string) []string {
		return append(args, "--ca", c.Manifest().CA, "--access-token", token.text)
	}
	copier := c.command(t).start(as(c.issue(t, "copier", "read:orders", "admin:spare"), "log", "copy", "orders", "spare", "--follow")...)
	awaitCopied(t, c.client.Log("spare"), 1)
	require.Zero(t, copier.interrupt(), copier.stderr.String())

	token := c.issue(t, "writer", "read:spare", "append:spare")
	writer := must(client.Dial(c.Endpoints(), client.WithTLS(c.trust), client.WithAccessToken(token.text)))(t)
	defer writer.Close()
	id := must(c.client.Log("spare").Bounds(bounded(t)))(t).LogId
	send := func(by *client.Client, request *api.ImportRequest) error {
		requests := make(chan *api.ImportRequest, 1)
		requests <- request
		close(requests)
		return by.Log("spare").Only(id).Import(bounded(t), requests, func(*api.ImportRequest) {})
	}
	requireError(t, api.Error_FORBIDDEN, send(writer, &api.ImportRequest{Gap: &api.Gap{From: 1, To: 5}}))
	_, err := writer.Log("spare").Promote(bounded(t), nil)
	requireError(t, api.Error_FORBIDDEN, err)

	one, now := []byte{10, 1, 'x'}, time.Now().UnixMicro()
	for _, run := range []*api.Run{{Position: 1}, {Entries: one[:2], Position: 1, BatchStart: 1, BatchSize: 1}, {Entries: one, Position: 1, BatchStart: 1}, {Entries: one, Position: 1, BatchStart: 1, BatchSize: 2}} {
		requireError(t, api.Error_INVALID, send(c.client, &api.ImportRequest{Runs: []*api.Run{run}}))
	}
	ofAnotherHistory := &api.Run{Entries: one, Position: 1, BatchStart: 1, BatchSize: 1, Time: now, AfterSegmentId: 7}
	require.EqualValues(t, 1, requireError(t, api.Error_WRONG_TAIL, send(c.client, &api.ImportRequest{Runs: []*api.Run{ofAnotherHistory}})))
}
