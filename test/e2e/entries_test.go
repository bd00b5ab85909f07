package e2e

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

func readEntries(t *testing.T, log *client.Log, options ...client.ReadOption) []client.Entry {
	t.Helper()
	entries := []client.Entry{}
	for entry, err := range log.Read(bounded(t), options...) {
		require.NoError(t, err)
		entries = append(entries, entry)
	}
	return entries
}

// One node's clock is a month ahead and another's a month behind, and each takes its turn as the sequencer.
func TestAnEntryKeepsItsTimeFenceAndBatchThroughSwapsWrongClocksAndTheArchive(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log := c.createLog(t, "orders", &api.Layout{Nodes: []string{"n1"}})
	var want []client.Entry
	began, fence := time.Now(), uint64(0)
	// The writer joins neighbours of one size under a token, and the large entries make a store divide the batches into sections.
	write := func() {
		w := log.NewWriter()
		defer w.Close()
		for i, size := range slices.Repeat([]uint64{1, 1, 1, 0, 3, 3, 0, 3, 40, 2}, 6) {
			fence += uint64(i % 25 / 24)
			b, start := client.Batch{Fence: fence}, uint64(len(want))
			for p := start; p < start+size; p++ {
				b.Entries = append(b.Entries, numberedKilobyte(p))
				want = append(want, client.Entry{Position: p, Data: numberedKilobyte(p), Fence: fence, BatchStart: start, BatchEnd: start + size})
			}
			require.NoError(t, w.Send(bounded(t), b, nil))
		}
		require.NoError(t, w.Flush(bounded(t)))
	}
	write()
	for name, clockError := range map[string]string{"n2": "30d", "n3": "-30d"} {
		node := c.Node(name)
		node.Stop()
		node.Command = append(node.Command, "--clock-error="+clockError)
		c.restart(t, node)
		must(log.Swap(bounded(t), &api.Layout{Protocol: "striped", Nodes: []string{name}}))(t)
		write()
	}
	must(log.Swap(bounded(t), &api.Layout{Protocol: "quorum", Nodes: []string{"n1"}}))(t)
	write()

	all := readEntries(t, log)
	require.Len(t, all, len(want))
	segments := chain(t, log)
	for p := range want {
		require.WithinRange(t, all[p].Time, began.Add(-time.Hour), time.Now().Add(time.Second))
		require.False(t, p > 0 && all[p].Time.Before(all[p-1].Time), "time falls at position %d", p)
		opens := slices.ContainsFunc(segments, func(s *api.Segment) bool { return s.Start == uint64(p) })
		require.NotZero(t, all[p].SegmentID)
		require.Equal(t, opens, p == 0 || all[p].SegmentID != all[p-1].SegmentID, "the segment's ID at position %d", p)
		want[p].Time, want[p].SegmentID = all[p].Time, all[p].SegmentID
	}
	require.True(t, all[len(all)-1].Time.After(all[0].Time))
	check := func() {
		t.Helper()
		require.Equal(t, want, readEntries(t, log))
		for p := 0; p < len(want); p += 29 {
			require.Equal(t, want[p:p+1], readEntries(t, log, client.From(uint64(p)), client.Limit(1)))
			for _, since := range []time.Time{want[p].Time, want[p].Time.Add(time.Nanosecond)} {
				first, _ := slices.BinarySearchFunc(want, since, func(e client.Entry, t time.Time) int { return e.Time.Compare(t) })
				require.Equal(t, want[first:min(first+3, len(want))], readEntries(t, log, client.Since(since), client.Limit(3)))
			}
		}
		require.Equal(t, want[len(want)-50:], readEntries(t, log, client.Last(50)))
		require.Equal(t, want[90:100], readEntries(t, log, client.Last(10), client.To(100), client.Follow()))
	}
	check()
	c.command(t).finishes("archive", "orders", "--to", "file://"+t.TempDir(), "--yes")
	check()

	must(log.Trim(bounded(t), 10))(t)
	for _, node := range c.Nodes() {
		alone := api.NewLogClient(dialBare(t, node))
		await(t, "each node has heard of the trim", func() bool {
			bounds, _ := alone.Tail(bounded(t), &api.TailRequest{Log: "orders"})
			return bounds.GetTrimPoint() == 10
		})
	}
	require.Equal(t, want[10:12], readEntries(t, log, client.Since(time.Time{}), client.Limit(2)))
	require.Equal(t, want[10:12], readEntries(t, log, client.Last(1<<63), client.Limit(2)))
}

func TestAFollowerSinceAFutureTimeWaitsForIt(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log := c.createLog(t, "orders", nil, "early")
	since := time.Now().Add(time.Second)
	require.Empty(t, readEntries(t, log, client.Since(since)))

	got := make(chan client.Entry, 1)
	go func() {
		next, stop := iter.Pull2(log.Read(bounded(t), client.Since(since), client.Follow()))
		defer stop()
		entry, _, _ := next()
		got <- entry
	}()
	var first client.Entry
	await(t, "the log reaches the time", func() bool {
		first = readEntries(t, log, client.From(must(log.Append(bounded(t), []byte("more")))(t)))[0]
		return !first.Time.Before(since)
	})
	require.Equal(t, first, <-got)
}

func TestTheReadCommandFindsEntries(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log, sy := c.createLog(t, "orders", nil, "a", "b"), c.command(t)
	require.Equal(t, uint64(1), must(log.ResetFence(bounded(t), 0, 0))(t))
	sy.with("c\nd\n").ok("append", "orders", "--atomic", "--fence", "7", "--generation", "1")

	require.Equal(t, "b\nc\n", sy.ok("read", "orders", "--last", "3", "--limit", "2"))
	require.Equal(t, "a\n", sy.ok("read", "orders", "--since", "2d", "--limit", "1"))
	require.Empty(t, sy.ok("read", "orders", "--since", "2999-01-01"))
	d := sy.json("read", "orders", "-n", "1")
	require.Equal(t, map[string]any{
		"position": 3.0, "text": "d", "time": d["time"], "fence": 7.0, "generation": 1.0, "batch_start": 2.0, "batch_end": 4.0,
	}, d)
	require.True(t, strings.HasSuffix(sy.ok("read", "orders", "--since", d["time"].(string), "-v"), fmt.Sprintf("3\t%s\tfence 7\tbatch 2-4\td\n", d["time"])))
	require.Contains(t, sy.fails("read", "orders", "--since", "yesterday"), "how long ago")
	require.Contains(t, sy.fails("read", "orders", "--from", "1", "--last", "1"), "from")

	_, err := api.NewLogClient(dialBare(t, c.Node("n1"))).Append(bounded(t), &api.AppendRequest{
		Log: "orders", Batch: &api.Batch{Entries: make([][]byte, 3), EntriesEach: 2, Fence: 7, Generation: new(uint64(1))},
	})
	requireError(t, api.Error_INVALID, err)
}
