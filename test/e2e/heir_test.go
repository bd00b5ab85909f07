package e2e

import (
	"context"
	"fmt"
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/logcopy"
)

// beforeHeirs is a cluster in which a cursor records the standby that takes a source's place.
var beforeHeirs = localcluster.Config{Nodes: 3, NodeArgs: []string{"--initial-cluster-version", "4"}}

func requireHeir(t *testing.T, source, standby *client.Log) {
	t.Helper()
	heir, bounds := must(source.Outline(bounded(t)))(t).Stop.GetHeir(), must(standby.Bounds(bounded(t)))(t)
	require.Equal(t, []any{bounds.ClusterId, standby.Name(), bounds.LogId}, []any{heir.GetClusterId(), heir.GetLog(), heir.GetLogId()})
}

// requireNoHeir checks that a standby is not promoted, since its source has another heir.
func requireNoHeir(t *testing.T, run command, standby *client.Log) (said string) {
	t.Helper()
	said = run.fails("log", "promote", standby.Name(), "--yes")
	require.Contains(t, said, "another standby")
	require.Nil(t, must(standby.Bounds(bounded(t)))(t).Copy.PromotedAt)
	return said
}

func TestAStopAndItsHeirOutliveAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 4})
	source, west, north := c.client.Log("orders"), c.client.Log("west"), c.client.Log("north")
	run := command{t: t, endpoints: c.Endpoints()[:3]}
	require.NoError(t, c.client.CreateLog(bounded(t), "orders", &api.Layout{Replicas: 1, Nodes: []string{"n4"}, Pin: new(true)}, client.Confirmed))
	requireAppend(t, source, "first", 0)
	keepStandby(t, run, west, 1, "--nodes", "n1,n2,n3")
	keepStandby(t, run, north, 1, "--nodes", "n1,n2,n3")
	run.ok("log", "promote", "west", "--yes")

	c.Node("n4").Kill()
	c.awaitProblem(t, "accept-loss orders")
	run.eventually("log", "accept-loss", "orders", "--from", "0", "--yes")
	requireStopped(t, source)
	requireHeir(t, source, west)
	requireNoHeir(t, run, north)

	run.ok("log", "reset-fence", "orders", "--yes")
	must(source.Append(bounded(t), []byte("goes on")))(t)
	require.Nil(t, must(source.Outline(bounded(t)))(t).Stop)
}

func TestAStopAndItsHeirOutliveARestore(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	run, source := c.command(t), c.createLog(t, "orders", nil, "first")
	keepStandby(t, run, c.client.Log("west"), 1)
	keepStandby(t, run, c.client.Log("north"), 1)
	run.ok("log", "promote", "west", "--yes")
	heir := "its heir is west in cluster " + must(source.Bounds(bounded(t)))(t).ClusterId

	c.restore(t, c.Nodes())
	requireStopped(t, source)
	status, _, _ := run.run([]string{"status"})
	require.Contains(t, status, "orders is stopped, and "+heir)
	require.Contains(t, run.fails("log", "promote", "north", "--yes", "--source-endpoints", c.Endpoints()[0]), "another standby")
}

// A rehearsal's standby has the ID of the live one, in a cluster with another.
func TestAStandbyAndItsRestoredCopyAreTwoHeirs(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]localcluster.Config{"recorded": small, "by cursor": beforeHeirs} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			east, west := start(t, config), start(t, small)
			source, standby := east.createLog(t, "orders", nil, "first"), west.client.Log("orders")
			keepStandby(t, east.command(t), standby, 1, "--target-endpoints", strings.Join(west.Endpoints(), ","))
			live := must(standby.Bounds(bounded(t)))(t)
			if name == "recorded" {
				must(source.StopFor(bounded(t), &api.Heir{ClusterId: live.ClusterId, Log: "orders", LogId: live.LogId}))(t)
			} else {
				must(source.Stop(bounded(t)))(t)
				require.NoError(t, source.SetCursor(bounded(t), fmt.Sprintf("promoted-at-1-%016x", live.LogId), math.MaxInt64))
			}

			west.restore(t, west.Nodes())
			require.Equal(t, live.LogId, must(standby.Bounds(bounded(t)))(t).LogId)
			requireNoHeir(t, west.command(t), standby)
		})
	}
}

func TestTheHeirOfAnEarlierReleaseCountsAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	c := start(t, beforeHeirs)
	run, source, west, north := c.command(t), c.createLog(t, "orders", nil, "first"), c.client.Log("west"), c.client.Log("north")
	keepStandby(t, run, west, 1)
	keepStandby(t, run, north, 1)
	must(source.Stop(bounded(t)))(t) // That release's command got this far.
	cursor := fmt.Sprintf("promoted-at-1-%016x", must(west.Bounds(bounded(t)))(t).LogId)
	require.NoError(t, source.SetCursor(bounded(t), cursor, math.MaxInt64))

	run.eventually("upgrade", "confirm", "--yes")
	requireStopped(t, source)
	require.Contains(t, requireNoHeir(t, run, north), "cursor delete orders "+cursor)
	requireError(t, api.Error_INVALID, source.SetCursor(bounded(t), "promoted-at-1-0123456789abcdef", math.MaxInt64))
	run.ok("log", "promote", "west", "--yes")
	requireHeir(t, source, west)
}

func TestASourceThatWasTakenForLostLearnsItsHeir(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	run, source, north := c.command(t), c.createLog(t, "orders", nil, "first"), c.client.Log("north")
	keepStandby(t, run, c.client.Log("west"), 1)
	keepStandby(t, run, north, 1)

	_, advice, _ := strings.Cut(run.ok("log", "promote", "west", "--yes", "--source-lost"), "  switchyard ")
	run.ok(strings.Fields(advice)...)
	requireStopped(t, source)
	requireNoHeir(t, run, north)
	run.ok("log", "stop", "orders", "--yes")
	requireNoHeir(t, run, north)
}

func TestNothingThatIsFullRefusesAPromotion(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	run, source, west := c.command(t), c.createLog(t, "orders", nil, strings.Repeat("large", 20_000)), c.client.Log("west")
	keepStandby(t, run, west, 1)
	fillCursors(t, source)
	run.ok("quota", "set", "orders", "--stored-bytes", "64KiB")

	run.ok("log", "promote", "west", "--yes")
	requireHeir(t, source, west)
}

func TestAPromotionWhoseTokenLapsesDoesNotDenyItsStop(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	source := c.createLog(t, "orders", nil, "first")
	keepStandby(t, c.command(t), c.client.Log("west"), 1)
	var reset atomic.Bool
	lapses := func(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if reset.Load() {
			return api.Errorf(api.Error_UNAUTHENTICATED, "the token has lapsed")
		}
		err := call(ctx, method, req, reply, conn, options...)
		reset.Store(err == nil && method == api.Log_ResetFence_FullMethodName)
		return err
	}
	lapsing := dialWith(t, c.Endpoints(), client.WithDialOptions(grpc.WithUnaryInterceptor(lapses)))

	copier := logcopy.Copier{Source: &logcopy.Log{Client: lapsing, Name: "orders"}, Target: &logcopy.Log{Client: c.client, Name: "west"}, Timeout: time.Minute}
	copier.OnProgress, copier.OnWarning = func(logcopy.Progress) {}, func(error) {}
	_, mayBeStopped, err := copier.SwitchOver(bounded(t))
	require.ErrorIs(t, err, client.ErrUnauthenticated)
	require.True(t, mayBeStopped)
	requireStopped(t, source)
}

func dialWith(t *testing.T, endpoints []string, options ...client.Option) *client.Client {
	c := must(client.Dial(endpoints, options...))(t)
	t.Cleanup(func() { c.Close() })
	return c
}

func TestAnImportThatMetAStopIsToldHowToGoOnAfterIt(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	run, log, args := c.command(t), c.createLog(t, "orders", nil), []string{"append", "orders", "--writer", "import"}
	run.stdin = "a\n"
	run.ok(args...)
	must(log.Stop(bounded(t)))(t)
	run.stdin = "a\nb\nc\n"
	_, said, _ := run.run(args)
	require.Contains(t, said, "the log is stopped")

	run.ok("log", "reset-fence", "orders", "--yes")
	_, said, _ = run.run(args)
	require.Contains(t, said, "from line 2 on, and with --sequence 2")
	run.stdin = "b\nc\n"
	for range 2 { // The advice, too, may be repeated.
		require.Equal(t, "1\n2\n", run.ok(append(args, "--sequence", "2")...))
	}
	require.Equal(t, []string{"a", "b", "c"}, readAll(t, log))
}
