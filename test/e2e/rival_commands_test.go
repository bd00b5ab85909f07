// Two operators, or two scripts, work on one log at once. Neither may be told of a success that the other has undone.

package e2e

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// blockedArchive returns the URL of an archive that takes nothing.
func blockedArchive(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "a file")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	return (&url.URL{Scheme: "file", Path: path}).String()
}

func TestACommandWhoseMoveIsReplacedFails(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log := c.createLog(t, "orders", on())
	grow(t, log, nil, on())
	location := blockedArchive(t)

	archive := c.command(t).start("archive", "orders", "--to", location, "--yes", "--timeout", "10m")
	await(t, "the archiving has begun", func() bool { _, err := log.Moving(bounded(t)); return err == nil })
	c.command(t).finishes("migrate", "orders", "--to", "quorum")
	require.Equal(t, 1, archive.wait(), "nothing has been archived")
	require.Contains(t, archive.stderr.String(), "this move will not finish")
}

func TestProgressIsThatOfTheCallersOwnMove(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	mine := c.createLog(t, "orders", on())
	theirs := mine.Only(0)
	grow(t, mine, grow(t, mine, nil, on()), on())
	location := blockedArchive(t)
	archive := func(log *client.Log, before uint64) {
		must(log.Archive(bounded(t), before, location, client.Confirmed))(t)
	}
	requireFailure := func(want error, why string) {
		t.Helper()
		_, err := mine.Moving(bounded(t))
		require.ErrorIs(t, err, want, why)
	}

	archive(mine, 8)
	archive(theirs, 4)
	requireFailure(client.ErrSuperseded, "the later move leaves a segment out")
	archive(mine, 4)
	archive(theirs, 8)
	require.EqualValues(t, 1, must(mine.Moving(bounded(t)))(t).SegmentsLeft, "the later move takes this one in")
	require.NoError(t, theirs.CancelMove(bounded(t)))
	requireFailure(client.ErrInvalid, "it has been cancelled")

	require.NoError(t, mine.Migrate(bounded(t), "quorum"))
	must(theirs.Swap(bounded(t), &api.Layout{Protocol: "striped"}))(t)
	requireFailure(client.ErrSuperseded, "the log has left the protocol")

	archive(mine, 4)
	require.NoError(t, c.client.DeleteLog(bounded(t), "orders"))
	require.NoError(t, c.client.CreateLog(bounded(t), "orders", on()))
	require.NoError(t, theirs.Migrate(bounded(t), "quorum"))
	requireFailure(client.ErrNoSuchLog, "that is another log")
}

func TestPolicyCommandsAtOnceAllTakeEffect(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log := c.createLog(t, "orders", nil)
	for round := range 5 {
		require.NoError(t, log.SetPolicy(bounded(t), &api.Policy{RetainAge: durationpb.New(time.Hour)}))
		var jobs []*job
		for _, flag := range []string{"--retain-age=0", "--cursor-age=2h", "--dedup-window=3h"} {
			jobs = append(jobs, c.command(t).start("log", "policy", "orders", flag))
		}
		for _, j := range jobs {
			require.Zero(t, j.wait(), &j.stderr)
		}
		p := must(log.Chain(bounded(t)))(t).Policy
		require.Equal(t, "0s 2h0m0s 3h0m0s", fmt.Sprint(p.RetainAge.AsDuration(), p.CursorAge.AsDuration(), p.DedupWindow.AsDuration()), "round %d", round)
	}
}

func TestAnEditOfAPolicyBringsNoLiftedRetentionBack(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log := c.createLog(t, "orders", nil)
	require.NoError(t, log.SetPolicy(bounded(t), &api.Policy{RetainBytes: 1 << 30}))
	lift := sync.OnceFunc(func() { c.command(t).ok("log", "policy", "orders", "--retain-bytes", "0") })
	must(log.EditPolicy(bounded(t), func(p *api.Policy) {
		lift()
		p.CursorBytes = 1 << 30
	}))(t)
	p := must(log.Chain(bounded(t)))(t).Policy
	require.Equal(t, []uint64{0, 1 << 30}, []uint64{p.RetainBytes, p.CursorBytes})
}

func TestAMoveOutlivesAHandleThatNobodyHolds(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	theirs := c.createLog(t, "orders", on()).Only(0)
	grow(t, theirs, nil, on())
	mine := must(client.Dial(c.Endpoints(), c.ClientOptions()...))(t)
	defer mine.Close()
	handle := weak.Make(mine.Log("orders"))
	must(mine.Log("orders").Archive(bounded(t), 4, blockedArchive(t), client.Confirmed))(t)
	require.NoError(t, theirs.Migrate(bounded(t), "quorum"))
	await(t, "the handle has been collected", func() bool { runtime.GC(); return handle.Value() == nil })
	_, err := mine.Log("orders").Moving(bounded(t))
	require.ErrorIs(t, err, client.ErrSuperseded)
}
