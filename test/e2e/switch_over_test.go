package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// keepStandby makes a standby with a copier that ends once it has copied some entries.
func keepStandby(t *testing.T, run command, standby *client.Log, entries uint64, args ...string) {
	copier := run.lasting().start(slices.Concat([]string{"log", "copy", "orders", standby.Name(), "--follow"}, args)...)
	awaitCopied(t, standby, entries)
	require.Zero(t, copier.interrupt(), "%s", &copier.stderr)
}

func requireStopped(t *testing.T, log *client.Log) {
	t.Helper()
	bounds := must(log.Bounds(bounded(t)))(t)
	_, err := log.Append(bounded(t), []byte("late"))
	require.ErrorIs(t, err, client.ErrFenced)
	require.ErrorContains(t, err, "the log is stopped")
	_, err = log.Lead(bounded(t), []byte("a leader takes the present fence"))
	require.ErrorIs(t, err, client.ErrFenced)
	require.Equal(t, bounds.Tail, must(log.Tail(bounded(t)))(t))
}

func TestAPromotionStopsItsSourceAndLosesNoAppend(t *testing.T) {
	t.Parallel()
	east, west := start(t, small), start(t, small)
	source, standby := east.createLog(t, "orders", nil, "first"), west.client.Log("orders")
	keepStandby(t, east.command(t), standby, 1, "--target-endpoints", strings.Join(west.Endpoints(), ","))
	cursors := must(source.Cursors(bounded(t), ""))(t)

	var writers sync.WaitGroup
	var acknowledged sync.Map
	defer writers.Wait()
	for w := range 4 {
		writers.Go(func() {
			for i := 0; ; i++ {
				entry := fmt.Sprint(w, "-", i)
				position, err := source.Append(bounded(t), []byte(entry))
				if err != nil {
					assert.ErrorIs(t, err, client.ErrFenced)
					return
				}
				acknowledged.Store(position, entry)
			}
		})
	}
	awaitCopied(t, source, 50)
	_, err := standby.Promote(bounded(t), nil)
	require.ErrorIs(t, err, client.ErrUnconfirmed)
	require.Contains(t, west.command(t).fails("log", "promote", "orders"), "--yes")
	at := int(west.command(t).json("log", "promote", "orders", "--yes")["promoted_at"].(float64))
	requireStopped(t, source)
	writers.Wait()
	copied := readAll(t, standby)
	require.Len(t, copied, at)
	require.Equal(t, readAll(t, source), copied)
	for position, entry := range acknowledged.Range {
		require.Equal(t, entry, copied[position.(uint64)])
	}
	requireAppend(t, standby, "own", at)
	requireHeir(t, source, standby)
	require.Equal(t, cursors, must(source.Cursors(bounded(t), ""))(t))

	swap(t, source, "striped")
	requireStopped(t, source)
	east.Kill()
	east.restart(t, east.Nodes()...)
	requireStopped(t, source)
	require.Contains(t, east.command(t).ok("log", "describe", "orders"), "stopped:")

	// The way back is the same, into a new log of the old name.
	require.NoError(t, east.client.DeleteLog(bounded(t), "orders"))
	back := dial(t, east.Endpoints()).Log("orders")
	keepStandby(t, west.command(t), back, 1, "--target-endpoints", strings.Join(east.Endpoints(), ","))
	east.command(t).ok("log", "promote", "orders", "--yes")
	requireStopped(t, standby)
	requireAppend(t, back, "home", at+1)
	must(back.Lead(bounded(t), nil))(t)
}

func TestAPromotionThatWasCutShortIsFinishedByTheNext(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	run, source, standby := c.command(t), c.createLog(t, "orders", nil, "copied"), c.client.Log("spare")
	keepStandby(t, run, standby, 1)
	requireAppend(t, source, "not copied", 1)
	run.ok("log", "copy", "orders", "fork")
	requireAppend(t, source, "after the fork", 2)

	require.Contains(t, run.fails("log", "stop", "orders"), "--yes")
	backup := filepath.Join(t.TempDir(), "backup")
	run.ok("metadata", "backup", backup)
	require.EqualValues(t, 3, run.json("log", "stop", "orders", "--yes")["tail"])
	c.restore(t, c.Nodes(), backup)
	c.awaitAllHealthy(t)
	requireStopped(t, source)
	require.EqualValues(t, 3, run.json("log", "promote", "spare", "--yes")["promoted_at"])
	requireStopped(t, source)
	require.Equal(t, readAll(t, source), readAll(t, standby))

	// A promotion that has been made does not stop the source a second time.
	run.ok("log", "reset-fence", "orders", "--yes")
	require.EqualValues(t, 3, run.json("log", "promote", "spare", "--yes")["promoted_at"])
	requireAppend(t, source, "goes on", 3)
}

func TestAPromotionChangesNothingUnlessItCanStopTheSource(t *testing.T) {
	t.Parallel()
	east := start(t, localcluster.Config{Nodes: 3, NodeArgs: []string{"--initial-cluster-version", "3"}})
	west := start(t, small)
	source, standby := east.createLog(t, "orders", nil, "first"), west.client.Log("orders")
	keepStandby(t, east.command(t), standby, 1, "--target-endpoints", strings.Join(west.Endpoints(), ","))
	keepStandby(t, west.command(t), west.client.Log("second"), 1)
	refused := func(why, log string, args ...string) {
		t.Helper()
		said := west.command(t).fails(append([]string{"log", "promote", log, "--yes"}, args...)...)
		require.Contains(t, said, why)
		require.Contains(t, said, "--source-lost")
		require.Nil(t, must(west.client.Log(log).Bounds(bounded(t)))(t).Copy.PromotedAt)
	}
	refused("is itself a standby", "second")
	refused("is not the standby's source", "orders", "--source-endpoints", west.Endpoints()[0])
	refused("cluster version 4", "orders")
	requireAppend(t, source, "not copied", 1)
	east.Kill()
	refused(east.Endpoints()[0], "orders", "--timeout", "5s")

	require.EqualValues(t, 1, west.command(t).json("log", "promote", "orders", "--yes", "--source-lost")["promoted_at"])
}

func TestAPromotionNeedsAdminOnTheSource(t *testing.T) {
	t.Parallel()
	east, west := startSecure(t, small), startSecure(t, small)
	source, standby := east.createLog(t, "orders", nil, "first"), west.client.Log("orders")
	tokenFile := func(c *secureCluster, name, grant string) string {
		file := filepath.Join(t.TempDir(), "token")
		require.NoError(t, os.WriteFile(file, []byte(c.issue(t, name, grant).text), 0o600))
		return file
	}
	westAdmin := tokenFile(west, "operator", "admin:orders")
	keepStandby(t, east.command(t), standby, 1, append(east.ClientFlags(),
		"--target-endpoints", strings.Join(west.Endpoints(), ","), "--target-ca", west.Manifest().CA, "--target-access-token-file", westAdmin)...)

	run, promote := west.command(t), []string{"log", "promote", "orders", "--yes", "--ca", west.Manifest().CA, "--access-token-file", westAdmin}
	require.Contains(t, run.fails(promote...), "give its --source-ca and --source-access-token-file")
	eastAdmin := tokenFile(east, "operator", "admin:orders")
	require.Contains(t, run.fails(append(promote, "--source-ca", east.Manifest().CA, "--source-access-token-file", eastAdmin)...), "whoever made the standby named")
	promote = append(promote, "--source-endpoints", strings.Join(east.Endpoints(), ","), "--source-ca", east.Manifest().CA, "--source-access-token-file")
	require.Contains(t, run.fails(append(promote, tokenFile(east, "reader", "read:orders"))...), "admin")
	_, err := standby.Append(bounded(t), []byte("early"))
	requireError(t, api.Error_FORBIDDEN, err)
	requireAppend(t, source, "second", 1)

	run.ok(append(promote, eastAdmin)...)
	requireStopped(t, source)
	requireAppend(t, standby, "own", 2)
}

func TestASourceThatWouldSteerATerminalIsRefused(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	const forged = "\x1b[2K\rforged"
	for _, source := range []*api.Source{{ClusterId: forged}, {Endpoints: []string{forged + ":7400"}}} {
		source.Log, source.LogId = "orders", 1
		requireError(t, api.Error_INVALID, c.client.CreateStandby(bounded(t), "standby", source, nil))
	}
}
