package e2e

import (
	"bytes"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

var someTags = []uint64{0, 0, 7, 7, 7, 9, math.MaxUint64}

// fillTagged sends batches of many shapes, which the writer joins, and returns the tag of each entry.
func fillTagged(t *testing.T, log *client.Log, random *rand.Rand) (tags []uint64) {
	t.Helper()
	w := log.NewWriter()
	defer w.Close()
	shapes := [][2]int{{1, api.MaxBatchBytes}, {api.MaxBatchEntries, 124}}
	for range 300 {
		shapes = append(shapes, [2]int{max(random.IntN(8)-4, 1), random.IntN(300)})
	}
	for i, shape := range shapes {
		b := client.Batch{Tags: make([]uint64, shape[0])}
		for n := range shape[0] {
			b.Entries, b.Tags[n] = append(b.Entries, bytes.Repeat([]byte{byte('a' + (i+n)%26)}, shape[1])), someTags[random.IntN(len(someTags))]
		}
		if i == 0 {
			b.Tags[0] = 9
		} else if i/20%3 == 2 {
			clear(b.Tags)
		}
		tags = append(tags, b.Tags...)
		require.NoError(t, w.Send(bounded(t), b, nil))
		if i%20 == 19 {
			require.NoError(t, w.Flush(bounded(t)))
		}
	}
	require.NoError(t, w.Flush(bounded(t)))
	return tags
}

func entriesOf(t *testing.T, log *client.Log, options ...client.ReadOption) (entries []client.Entry) {
	t.Helper()
	for e, err := range log.Read(bounded(t), options...) {
		require.NoError(t, err)
		entries = append(entries, e)
	}
	return entries
}

// requireShards checks a log's tags, and compares filtered reads of some ranges with the whole log.
func requireShards(t *testing.T, log *client.Log, tags []uint64, random *rand.Rand) {
	t.Helper()
	whole := entriesOf(t, log)
	require.NotEmpty(t, whole)
	require.EqualValues(t, len(tags), whole[len(whole)-1].Position+1)
	for _, e := range whole {
		require.Equal(t, tags[e.Position], e.Tag, "position %d of %s", e.Position, log.Name())
	}
	for _, filter := range [][]uint64{{7}, {0}, {9, math.MaxUint64, 9}, {5}} {
		from, to, limit := random.IntN(len(whole)), len(whole), 1+random.IntN(50)
		to -= random.IntN(to - from)
		of := func(entries []client.Entry) []client.Entry {
			return slices.DeleteFunc(slices.Clone(entries), func(e client.Entry) bool { return !slices.Contains(filter, e.Tag) })
		}
		same := func(want []client.Entry, options ...client.ReadOption) {
			got := entriesOf(t, log, append(options, client.WithTags(filter...))...)
			require.Len(t, got, len(want), "tags %v of %s", filter, log.Name())
			for i := range want {
				require.Equal(t, want[i], got[i])
			}
		}
		same(of(whole))
		same(of(whole[from:to]), client.From(whole[from].Position), client.To(whole[to-1].Position+1))
		rest := of(whole[from:])
		same(rest[:min(limit, len(rest))], client.From(whole[from].Position), client.Limit(uint64(limit)))
	}
}

func TestTagsSurviveSwapsArchivesCopiesAndBackups(t *testing.T) {
	t.Parallel()
	c, random := start(t, small), rand.New(rand.NewPCG(1, 2))
	run, log, backup := c.command(t), c.createLog(t, "orders", nil), "file://"+t.TempDir()
	var tags []uint64
	for _, protocol := range []string{"striped", "quorum"} {
		tags = append(tags, fillTagged(t, log, random)...)
		swap(t, log, protocol)
	}
	requireShards(t, log, tags, random)
	run.finishes("archive", "orders", "--to", "file://"+t.TempDir(), "--yes")
	c.Kill()
	c.restart(t, c.Nodes()...)
	requireShards(t, log, tags, random)

	must(log.Trim(bounded(t), 100))(t) // inside a batch
	run.ok("log", "copy", "orders", "fork")
	requireShards(t, c.client.Log("fork"), tags, random)
	run.ok("log", "backup", "orders", "--to", backup)
	end := readOne(t, log, uint64(len(tags)-30)).BatchStart
	run.ok("log", "restore", "restored", "--from", backup, "--before", fmt.Sprint(end))
	requireShards(t, c.client.Log("restored"), tags[:end], random)
}

func TestAShardLearnsHowFarItHasGotWhileNothingIsForIt(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log := c.createLog(t, "orders", nil, "before")
	next, stop := iter.Pull2(log.ReadChunks(bounded(t), client.WithTags(7), client.Last(0), client.Follow()))
	defer stop()
	reach := func(position uint64) (chunk client.Chunk, entries []string) {
		for chunk.Next() < position {
			got, err, _ := next()
			require.NoError(t, err)
			for e := range got.All() {
				entries = append(entries, fmt.Sprint(e.Position, string(e.Data)))
			}
			chunk = got
		}
		return chunk, entries
	}
	reach(1)
	swap(t, log, "quorum")
	requireAppend(t, log, "for another", 1)
	chunk, entries := reach(2)
	require.Empty(t, entries)
	require.Equal(t, readOne(t, log, 1).SegmentID, chunk.SegmentID)
	require.NoError(t, log.SetCursorAfterSegment(bounded(t), "shard", chunk.Next(), chunk.SegmentID))

	for _, node := range c.Nodes() { // One of them is the reader's.
		node.Kill()
		must(log.AppendBatch(bounded(t), client.Batch{Entries: [][]byte{[]byte("mine"), []byte("not")}, Tags: []uint64{7, 8}}))(t)
		c.restart(t, node)
		c.awaitAllHealthy(t) // Until its disk is vouched for, a second failure would be one too many.
	}
	_, entries = reach(8)
	require.Equal(t, []string{"2mine", "4mine", "6mine"}, entries)

	_, err := pull(t, log, client.WithTags(5), client.From(2), client.AfterSegment(chunk.SegmentID+1))()
	requireError(t, api.Error_FORKED, err)
	must(log.Trim(bounded(t), 2))(t)
	await(t, "a shard is told of the trim, though no entry was for it", func() bool {
		for _, err := range log.Read(bounded(t), client.WithTags(5), client.From(0)) {
			return api.AsError(err).GetCode() == api.Error_TRIMMED
		}
		return false
	})
}

func TestTagsOnTheCommandLine(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	run := c.command(t)
	c.createLog(t, "orders", nil, "plain")
	c.createLog(t, "copy", nil)
	run.with("a\nb\n").ok("append", "orders", "--tag", "7", "--writer", "w")
	require.Contains(t, run.with("a\nb\n").fails("append", "orders", "--tag", "8", "--writer", "w"), "a different append")
	run.with(`{"text":"c","tag":9}`+"\n"+`{"text":"d","tag":"18446744073709551615"}`+"\n").ok("append", "orders", "--format", "json", "--atomic")
	require.Equal(t, "a\nb\nd\n", run.ok("read", "orders", "--tag", "18446744073709551615", "--tag", "07"))
	require.Equal(t, "plain\n", run.ok("read", "orders", "--tag", "0"))
	require.Contains(t, run.ok("read", "orders", "--tag", "9", "--json"), `{"position":3,"text":"c","tag":9,"time"`)

	run.with(run.ok("read", "orders", "--json")).ok("append", "copy", "--format", "json")
	require.Equal(t, "d\n", run.ok("read", "copy", "--tag", "18446744073709551615"))

	require.Contains(t, run.with(`{"text":"c","tag":9}`).fails("append", "orders", "--format", "json", "--tag", "1"), "line 1 has the tag 9")
	require.Contains(t, run.with(`{"text":"c","tag":-1}`).fails("append", "orders", "--format", "json"), "line 1")
	require.Contains(t, run.with("x").fails("append", "orders", "--tag", "1", "--tag", "2"), "only one tag")
	require.Contains(t, run.fails("read", "orders", "--tag", "x"), "whole number")
	require.Contains(t, run.fails("read", "orders", "--tag", "7", "--last", "2"), "last can only be 0")
}

func TestMalformedTagsAreRefused(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log, bare, one := c.createLog(t, "orders", nil), api.NewLogClient(dialBare(t, c.Node("n1"))), [][]byte{nil}
	full := slices.Repeat([][]byte{make([]byte, 128)}, api.MaxBatchEntries)
	for b, code := range map[*api.Batch]api.Error_Code{
		{Entries: one, Tags: []uint64{7}}:                                                      api.Error_INVALID,
		{Entries: one, Tags: []uint64{0, 0}, EntriesEach: api.HasTags}:                         api.Error_INVALID,
		{Tags: []uint64{7}, EntriesEach: api.HasTags}:                                          api.Error_INVALID,
		{Entries: one, EntriesEach: api.HasTags}:                                               api.Error_INVALID,
		{Entries: full, Tags: slices.Repeat([]uint64{7}, len(full)), EntriesEach: api.HasTags}: api.Error_TOO_LARGE,
	} {
		_, err := bare.Append(bounded(t), &api.AppendRequest{Log: "orders", Batch: b})
		requireError(t, code, err)
		stream := must(bare.AppendStream(bounded(t)))(t)
		require.NoError(t, stream.Send(&api.AppendStreamRequest{Log: "orders", Batches: []*api.Batch{b}}))
		for err = nil; err == nil; {
			_, err = stream.Recv()
		}
		requireError(t, code, err)
	}
	_, err := log.AppendBatch(bounded(t), client.Batch{Entries: one, Tags: []uint64{1, 2}})
	requireError(t, api.Error_INVALID, err)
	_, err = pull(t, log, client.WithTags())()
	requireError(t, api.Error_INVALID, err)
	_, err = pull(t, log, client.WithTags(make([]uint64, api.MaxReadTags+1)...))()
	requireError(t, api.Error_TOO_LARGE, err)
	require.Empty(t, readAll(t, log))
}

// requireNoTags checks that a cluster refuses tags by every way in, and that nothing lands.
func requireNoTags(t *testing.T, c *cluster) {
	t.Helper()
	const why = "cluster version 5"
	run, log, source := c.command(t), c.createLog(t, "orders", nil, "a"), start(t, small)
	_, err := log.AppendBatch(bounded(t), client.Batch{Entries: [][]byte{nil}, Tags: []uint64{7}})
	requireError(t, api.Error_INVALID, err)
	require.ErrorContains(t, err, why)
	_, err = api.NewLogClient(dialBare(t, c.Node("n1"))).Append(bounded(t),
		&api.AppendRequest{Log: "orders", Batch: &api.Batch{Entries: [][]byte{nil}, Tags: []uint64{7}, EntriesEach: api.HasTags}})
	requireError(t, api.Error_INVALID, err)
	require.Contains(t, run.fails("read", "orders", "--tag", "7"), why)
	requireAppend(t, log, "b", 1)

	source.createLog(t, "orders", nil)
	source.command(t).with("a\n").ok("append", "orders", "--tag", "7")
	require.Contains(t, source.command(t).fails("log", "copy", "orders", "copy", "--target-endpoints", c.Endpoints()[0]), why)
	standby, pieces := c.client.Log("copy"), make(chan *api.ImportRequest, 1)
	pieces <- &api.ImportRequest{Runs: []*api.Run{{Entries: []byte("\x0a\x00"), BatchSize: 1 + api.HasTags, Tags: []uint64{7}, SegmentId: 1}}}
	close(pieces)
	require.Error(t, standby.Only(must(standby.Bounds(bounded(t)))(t).LogId).Import(bounded(t), pieces, func(*api.ImportRequest) {}))
	require.Empty(t, readAll(t, standby))
}

func TestTagsWaitForTheUpgradeToBeConfirmed(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3, NodeArgs: []string{"--initial-cluster-version", "4"}})
	requireNoTags(t, c)
	c.confirmUpgrade(t, version.V4)
	for _, node := range c.Nodes() {
		must(at(t, node).Log("orders").AppendBatch(bounded(t), client.Batch{Entries: [][]byte{[]byte(node.Name)}, Tags: []uint64{7}}))(t)
	}
	require.Equal(t, "n1\nn2\nn3\n", c.command(t).ok("read", "orders", "--tag", "7"))
}

func TestAReaderThatMayBeAnOldCopierIsSentNoTag(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	c.createLog(t, "orders", nil)
	c.command(t).with("a\n").ok("append", "orders", "--tag", "7")
	read := func(request *api.ReadRequest) (err error) {
		request.Log = "orders"
		stream := must(api.NewLogClient(dialBare(t, c.Node("n1"))).Read(bounded(t), request))(t)
		for response := new(api.ReadResponse); err == nil && len(response.Entries) == 0; {
			response, err = stream.Recv()
		}
		return err
	}
	// An older 'log promote' copies without a cursor, so nothing else tells it from a reader.
	requireError(t, api.Error_INVALID, read(&api.ReadRequest{AfterSegmentId: new(uint64)}))
	require.NoError(t, read(&api.ReadRequest{AfterSegmentId: new(uint64), KnowsTags: true}))
	require.NoError(t, read(&api.ReadRequest{}))
}

func TestTheEarlierBuildDropsNoTag(t *testing.T) {
	earlier := earlierBuild(t)
	t.Parallel()
	requireNoTags(t, start(t, localcluster.Config{Nodes: 3, Binary: earlier}))

	c := start(t, small)
	run, backup := c.command(t), "file://"+t.TempDir()
	c.createLog(t, "orders", nil, "plain")
	run.with("a\n").ok("append", "orders", "--tag", "7")
	require.Equal(t, "plain\n", run.of(earlier).ok("read", "orders", "--to", "1"))
	require.Contains(t, run.of(earlier).fails("read", "orders", "--from", "1"), "upgrade it")
	require.Contains(t, run.of(earlier).fails("log", "copy", "orders", "copy"), "upgrade it")
	require.Contains(t, run.of(earlier).fails("log", "backup", "orders", "--to", backup), "upgrade it")

	run.ok("log", "backup", "orders", "--to", backup)
	require.Contains(t, run.of(earlier).fails("log", "restore", "restored", "--from", backup), "needs a later version")
	run.ok("log", "restore", "restored", "--from", backup)
	require.Equal(t, "a\n", run.ok("read", "restored", "--tag", "7"))
}
