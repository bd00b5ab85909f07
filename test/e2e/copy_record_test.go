package e2e

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// A copyRecord is what the clients of a source and of its standby have sent and got.
type copyRecord struct {
	mu sync.Mutex
	// acknowledged has the source's atomic batches by their first positions, and own has the entries that the standby took from a writer.
	acknowledged map[uint64][][]byte
	own          map[uint64]string
	// tails are the answers to tail checks of the standby, in order. The followers of both logs got source and standby.
	tails           []uint64
	source, standby []client.Entry
}

// write pipelines batches of uneven sizes until the context ends, and then waits for their answers.
func (r *copyRecord) write(ctx context.Context, t *testing.T, log *client.Log, writer int) {
	w := log.NewWriter()
	defer w.Close()
	for i := 0; sleep.For(ctx, poll); i++ {
		entries := make([][]byte, 1+i*i%11)
		for j := range entries {
			entries[j] = fmt.Appendf(nil, "%d/%d/%d%*s", writer, i, j, i%7*100, "")
		}
		assert.NoError(t, w.Send(t.Context(), client.Batch{Entries: entries}, func(position uint64, err error) {
			r.mu.Lock()
			defer r.mu.Unlock()
			if assert.NoError(t, err) && assert.Nil(t, r.acknowledged[position], "position %d was given twice", position) {
				r.acknowledged[position] = entries
			}
		}))
	}
	assert.NoError(t, w.Flush(bounded(t)))
}

// probe checks the standby's tail and tries to append there, until the context ends.
func (r *copyRecord) probe(ctx context.Context, t *testing.T, standby *client.Log) {
	for i := 0; sleep.For(ctx, poll); i++ {
		tail, err := standby.Tail(bounded(t))
		if !assert.NoError(t, err) {
			return
		}
		r.tails = append(r.tails, tail)
		entry := fmt.Sprint("own ", i)
		// A writer that took its epoch before the promotion has expired.
		if position, err := standby.Append(bounded(t), []byte(entry)); err == nil {
			r.own[position] = entry
		} else if code := api.AsError(err).Code; code != api.Error_FORBIDDEN && code != api.Error_EXPIRED {
			t.Errorf("an append to the standby: %v", err)
		}
	}
}

func followInto(ctx context.Context, t *testing.T, log *client.Log, entries *[]client.Entry) {
	for entry, err := range log.Read(ctx, client.From(0), client.Follow()) {
		if ctx.Err() != nil || !assert.NoError(t, err) {
			return
		}
		*entries = append(*entries, entry)
	}
}

// readOn adds the rest of a log to what a follower has got.
func readOn(t *testing.T, log *client.Log, entries []client.Entry) []client.Entry {
	t.Helper()
	for entry, err := range log.Read(bounded(t), client.From(uint64(len(entries)))) {
		require.NoError(t, err)
		entries = append(entries, entry)
	}
	return entries
}

// requireCopies compares everything about some entries but their segments, which each log has of its own.
func requireCopies(t *testing.T, want, got []client.Entry) {
	t.Helper()
	require.Equal(t, len(want), len(got))
	for i, entry := range got {
		entry.SegmentID = want[i].SegmentID
		require.Equal(t, want[i], entry)
	}
}

// check holds the record against the seventh promise, for a promotion at a position.
func (r *copyRecord) check(t *testing.T, promotedAt uint64) {
	count := 0
	for position, entries := range r.acknowledged {
		for i, data := range entries {
			got := r.source[position+uint64(i)]
			require.Equal(t, []any{data, position, position + uint64(len(entries))}, []any{got.Data, got.BatchStart, got.BatchEnd})
		}
		count += len(entries)
	}
	require.Equal(t, count, len(r.source), "the source has entries that nobody appended")
	requireCopies(t, r.source[:promotedAt], r.standby[:promotedAt])

	require.True(t, slices.IsSorted(r.tails), "the standby's tail went back")
	for _, tail := range append(r.tails, promotedAt) {
		if tail > 0 && tail <= promotedAt {
			require.Equal(t, tail, r.source[tail-1].BatchEnd, "the standby ended inside a batch")
		}
	}
	require.Equal(t, len(r.own), len(r.standby[promotedAt:]), "only acknowledged appends may follow the promotion")
	for _, entry := range r.standby[promotedAt:] {
		require.Equal(t, r.own[entry.Position], string(entry.Data))
		require.Greater(t, entry.Generation, r.source[len(r.source)-1].Generation)
	}
	require.True(t, slices.IsSortedFunc(r.standby, func(a, b client.Entry) int { return a.Time.Compare(b.Time) }), "the standby's time went back")
}

func TestWhatClientsSeeOfAStandbyAndABackupUnderFaults(t *testing.T) {
	t.Parallel()
	east, west := startSecure(t, small), startSecure(t, small)
	source, standby := east.createLog(t, "orders", nil), west.client.Log("orders")
	volume, otherVolume, mountPoint := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "mnt")
	mount := func(dir string) {
		require.NoError(t, os.Symlink(dir, mountPoint+".next"))
		require.NoError(t, os.Rename(mountPoint+".next", mountPoint))
	}
	url, tokenFile := "file://"+mountPoint, filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenFile, []byte(west.issue(t, "copier", "admin:orders").text), 0o600))
	asReader := []string{"--follow", "--ca", east.Manifest().CA, "--access-token", east.issue(t, "copier", "read:orders").text}
	startCopier := func(i int) *job {
		args := []string{
			"log", "copy", "orders", "orders", "--target-endpoints", strings.Join(west.Endpoints(), ","),
			"--target-ca", west.Manifest().CA, "--target-access-token-file", tokenFile,
		}
		if i >= 2 {
			args = []string{"log", "backup", "orders", "--to", url}
		}
		return east.command(t).lasting().start(append(args, asReader...)...)
	}
	mount(otherVolume)
	require.Zero(t, east.command(t).start(append([]string{"log", "backup", "orders", "--to", url}, asReader[1:]...)...).wait())
	mount(volume)
	// The first copier of each pair runs throughout, and the second is killed after every fault.
	copiers := []*job{startCopier(0), startCopier(1), startCopier(2), startCopier(3)}

	r := &copyRecord{acknowledged: map[uint64][][]byte{}, own: map[uint64]string{}}
	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for writer := range 3 {
		clients.Go(func() { r.write(ctx, t, source, writer) })
	}
	catchUp := func() { awaitCopied(t, standby, must(source.Tail(bounded(t)))(t)+300) }
	catchUp()
	clients.Go(func() { followInto(ctx, t, source, &r.source) })
	clients.Go(func() { followInto(ctx, t, standby, &r.standby) })
	clients.Go(func() { r.probe(ctx, t, standby) })
	outlast := func() {
		catchUp()
		for _, i := range []int{1, 3} {
			require.NoError(t, copiers[i].cmd.Process.Kill())
			require.Equal(t, -1, copiers[i].wait(), "a copier had given up: %s", &copiers[i].stderr)
			copiers[i] = startCopier(i)
		}
	}

	for _, c := range []*secureCluster{west, east} {
		log := c.client.Log("orders")
		killed := c.Node(openSegment(t, log).Sequencer)
		killed.Kill()
		outlast()
		c.restart(t, killed)
		swap(t, log, "striped")
		outlast()
		frozen := c.Node(openSegment(t, log).Sequencer)
		require.NoError(t, frozen.Signal(syscall.SIGSTOP))
		outlast()
		require.NoError(t, frozen.Signal(syscall.SIGCONT))
		swap(t, log, "etcd")
		outlast()
		swap(t, log, "quorum")
		c.Kill()
		c.restart(t, c.Nodes()...)
		outlast()
	}

	// Another volume takes the place of the backup's for a while. It has a backup of its own, which the copier that starts meanwhile continues.
	furthestCursor := func() uint64 {
		cursors := must(source.Cursors(bounded(t), ""))(t)
		standbyID := fmt.Sprintf("%016x", must(standby.Bounds(bounded(t)))(t).LogId)
		maps.DeleteFunc(cursors, func(name string, _ uint64) bool { return strings.HasSuffix(name, standbyID) })
		return slices.Max(slices.Collect(maps.Values(cursors)))
	}
	awaitBackedUp := func() {
		tail := must(source.Tail(bounded(t)))(t)
		await(t, "a backup has gone on", func() bool { return furthestCursor() > tail })
	}
	mount(otherVolume)
	outlast()
	awaitBackedUp()
	mount(volume)
	awaitBackedUp()

	// The promotion races the copiers, and the death of the sequencer that orders it.
	clients.Go(west.Node(openSegment(t, standby).Sequencer).Kill)
	promotedAt := must(standby.Promote(bounded(t), nil, client.Confirmed))(t)
	awaitCopied(t, standby, promotedAt+10)
	require.Zero(t, copiers[0].wait(), "%s", &copiers[0].stderr)
	stop()
	clients.Wait()
	r.source, r.standby = readOn(t, source, r.source), readOn(t, standby, r.standby)
	r.check(t, promotedAt)
	after := func(position uint64) func() (client.Entry, error) {
		return pull(t, standby, client.From(position+1), client.AfterSegment(r.source[position].SegmentID))
	}
	require.Equal(t, r.standby[promotedAt], must(after(promotedAt-1)())(t))
	requireForked(t, 0, after(promotedAt))

	// To switch back is to copy the promoted log in the other direction, and a reader of that log goes on in the copy.
	eastToken := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(eastToken, []byte(east.issue(t, "returner", "admin:back").text), 0o600))
	switchBack := west.command(t).start(append([]string{
		"log", "copy", "orders", "back", "--target-endpoints", strings.Join(east.Endpoints(), ","),
		"--target-ca", east.Manifest().CA, "--target-access-token-file", eastToken,
	}, west.ClientFlags()...)...)
	require.Zero(t, switchBack.wait(), "%s", &switchBack.stderr)
	back, end := east.client.Log("back"), len(r.standby)
	requireCopies(t, r.standby, readOn(t, back, nil))
	requireAppend(t, back, "home", end)
	require.Equal(t, "home", string(must(pull(t, back, client.From(uint64(end)), client.AfterSegment(r.standby[end-1].SegmentID))())(t).Data))

	// The parts of this backup overlap, since two copiers have written them. It has all that its cursor has let go, with no later run to mend it.
	require.Zero(t, copiers[2].interrupt(), "%s", &copiers[2].stderr)
	released := furthestCursor()
	unmended := east.command(t).start(append([]string{"log", "restore", "unmended", "--from", url}, east.ClientFlags()...)...)
	require.Zero(t, unmended.wait(), "%s", &unmended.stderr)
	require.GreaterOrEqual(t, must(east.client.Log("unmended").Tail(bounded(t)))(t), released)
	require.Zero(t, east.command(t).start(append([]string{"log", "backup", "orders", "--to", url}, asReader[1:]...)...).wait())
	restore := east.command(t).start(append([]string{"log", "restore", "restored", "--from", url}, east.ClientFlags()...)...)
	require.Zero(t, restore.wait(), "%s", &restore.stderr)
	requireCopies(t, r.source, readOn(t, east.client.Log("restored"), nil))
	t.Logf("%d entries, %d tail checks, promoted at %d", len(r.source), len(r.tails), promotedAt)
}
