package e2e

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/logcopy"
)

// Every log here descends from one that has failed over and back, so its generation and its epochs are far beyond its positions.
func TestACopyThatLosesItsEndGoesBeyondEveryEarlierGenerationAndEpoch(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 4})
	run := c.command(t)
	bounds := func(name string) *api.TailResponse { return must(c.client.Log(name).Bounds(bounded(t)))(t) }
	c.createLog(t, "source0", nil, "first")
	for i := range 4 {
		run.ok("log", "copy", fmt.Sprint("source", i), fmt.Sprint("source", i+1))
	}
	on := func(node string, args ...string) []string {
		return append(args, "--replicas", "1", "--nodes", node, "--pin", "--yes")
	}
	run.ok(on("n4", "log", "copy", "source4", "promoted")...)
	for name, node := range map[string]string{"wholly-lost": "n4", "partly-lost": "n1"} {
		copier := run.start(on(node, "log", "copy", "source4", name, "--follow")...)
		await(t, "the standby has the entry", func() bool {
			tail, _ := c.client.Log(name).Tail(bounded(t))
			return tail == 1
		})
		require.Zero(t, copier.interrupt())
	}
	run.ok(on("n4", "swap", "partly-lost")...)
	earlier := map[string]*api.TailResponse{"promoted": bounds("promoted"), "wholly-lost": bounds("source4"), "partly-lost": bounds("source4")}

	c.Node("n4").Kill()
	for name, before := range earlier {
		_, advice, _ := strings.Cut(run.eventually("log", "accept-loss", name, "--from", "0"), "  switchyard ")
		run.ok(strings.Fields(advice)...)
		after := bounds(name)
		require.Greater(t, after.Generation, before.Generation, name)
		require.Greater(t, after.Epoch, before.Epoch, name)
	}
	// A writer without a fence outlives the loss.
	w := c.client.Log("promoted").NewWriter(client.InGeneration(earlier["promoted"].Generation))
	defer w.Close()
	must(w.Append(bounded(t), client.Batch{Entries: [][]byte{[]byte("next")}}))(t)
}

func TestAPromotedLogIsNotCopiedToAClusterThatMayHaveOlderNodes(t *testing.T) {
	t.Parallel()
	west := start(t, localcluster.Config{Binary: previousBuild(t), Nodes: 3, NodeArgs: []string{"--initial-cluster-version", "2"}})
	east := start(t, small)
	run, target := east.command(t), "--target-endpoints="+strings.Join(west.Endpoints(), ",")
	east.createLog(t, "plain", nil, "first")
	run.ok("log", "copy", "plain", "promoted")

	run.ok("log", "copy", "plain", "plain", target)
	require.Contains(t, run.fails("log", "copy", "promoted", "promoted", target), "upgrade confirm")
	require.Zero(t, must(west.client.Log("promoted").Bounds(bounded(t)))(t).Copy.Report.Generation)
	west.confirmWithPrevious(t)
	run.eventually("log", "copy", "promoted", "promoted", target)
	require.Equal(t, []string{"first"}, readAll(t, west.client.Log("promoted")))
}

// No older build is needed here, since the copier is only told that the target is at cluster version 2.
func TestAPromotedLogIsNotCopiedToAClusterThatSaysItIsOlder(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	c.createLog(t, "plain", nil, "first")
	c.command(t).ok("log", "copy", "plain", "promoted")
	older := must(client.Dial(c.Endpoints(), client.WithDialOptions(grpc.WithChainUnaryInterceptor(
		func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			err := invoke(ctx, method, request, reply, conn, options...)
			if identity, ok := reply.(*api.IdentifyResponse); ok {
				identity.ClusterVersion = 2
			}
			return err
		}))))(t)
	defer older.Close()
	copyTo := func(target *client.Client, name string) error {
		copier := logcopy.Copier{Source: &logcopy.Log{Client: c.client, Name: name}, Target: &logcopy.Log{Client: target, Name: name + "-copy"}}
		_, err := startCopying(t, &copier).wait()
		return err
	}

	require.NoError(t, copyTo(older, "plain"))
	require.ErrorContains(t, copyTo(older, "promoted"), "upgrade confirm")
	require.Zero(t, must(c.client.Log("promoted-copy").Bounds(bounded(t)))(t).Copy.Report.Generation)
	require.NoError(t, copyTo(c.client, "promoted"))
	require.Equal(t, []string{"first"}, readAll(t, c.client.Log("promoted-copy")))
}

func TestALogThatIsRestoredAcrossAGapBeginsAGenerationAtItsOwnLoss(t *testing.T) {
	t.Parallel()
	t.Run("its promotion is lost too", func(t *testing.T) { restoreAcrossAGap(t, "n5") })
	t.Run("its promotion is kept", func(t *testing.T) { restoreAcrossAGap(t, "n1") })
}

func restoreAcrossAGap(t *testing.T, promotedOn string) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 5})
	run, backup := c.command(t), "file://"+t.TempDir()
	loseEnd := func(log, node string) {
		c.Node(node).Kill()
		_, advice, _ := strings.Cut(run.eventually("log", "accept-loss", log, "--from", "0"), "  switchyard ")
		run.ok(strings.Fields(advice)...)
	}
	generation := func() uint64 { return must(c.client.Log("restored").Bounds(bounded(t)))(t).Generation }
	c.awaitAllHealthy(t)
	c.createLog(t, "source", &api.Layout{Replicas: 1, Nodes: []string{"n4"}}, "first")
	run.ok("log", "backup", "source", "--to", backup)
	loseEnd("source", "n4")
	run.fails("log", "backup", "source", "--to", backup) // It still records the source's generation.
	run.ok("log", "restore", "restored", "--from", backup, "--replicas", "1", "--nodes", promotedOn, "--pin", "--yes")
	if promotedOn != "n5" {
		run.ok("swap", "restored", "--replicas", "1", "--nodes", "n5", "--pin", "--yes")
	}

	// A fork from before a gap has such a generation too, and its backup can be restored. The source may now have its only replica on n5.
	forked := "file://" + t.TempDir()
	run.ok("log", "copy", "source", "fork", "--before", "0")
	run.with("forked\n").ok("append", "fork")
	run.ok("log", "backup", "fork", "--to", forked)
	run.ok("log", "restore", "again", "--from", forked)
	require.Equal(t, []string{"forked"}, readAll(t, c.client.Log("again")))

	before := generation()
	loseEnd("restored", "n5")
	require.Greater(t, generation(), before, "the loss has shut no leader out")
}
