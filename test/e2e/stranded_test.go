package e2e

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	health "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/partition"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// Two nodes of five lose the others, and keep each other and their clients. A writer and a follower that wait
// at one are told to leave, and the other says that it is no better. The Go client's part is tested in virtual time.
func TestNodesThatAreCutOffTellTheirClientsToLeave(t *testing.T) {
	t.Parallel()
	c := startCuttable(t, 5)
	ctx, stranded, healthy := bounded(t), c.Nodes()[3:], c.Nodes()[0]
	require.NoError(t, at(t, healthy).CreateLog(ctx, "log", &api.Layout{Nodes: []string{"n1", "n2", "n3"}}))
	awaitHealth := func(p *localcluster.Process, want health.HealthCheckResponse_ServingStatus) {
		for node := health.NewHealthClient(dialBare(t, p)); ; sleep.For(ctx, 10*time.Millisecond) {
			answer, err := node.Check(ctx, &health.HealthCheckRequest{Service: api.Log_ServiceDesc.ServiceName})
			require.NoError(t, err)
			if answer.Status == want {
				return
			}
		}
	}

	log := api.NewLogClient(dialBare(t, stranded[0]))
	reader, err := log.Read(ctx, &api.ReadRequest{Log: "log", Follow: true})
	require.NoError(t, err)
	first, err := reader.Recv()
	require.NoError(t, err)
	require.NotEmpty(t, first.Routing.GetEndpoints(), "a follower is not told which nodes are up")

	heal := c.cutOff(stranded...)
	// A node gives up on a request after some seconds, which a busy machine may take to notice the cut.
	for told := false; !told; {
		writer, err := log.AppendStream(ctx)
		require.NoError(t, err)
		require.NoError(t, writer.Send(&api.AppendStreamRequest{Log: "log", Writer: &api.Writer{Name: "w"}, Batches: []*api.Batch{{}}}))
		for err == nil && !told {
			var response *api.AppendStreamResponse
			response, err = writer.Recv()
			told = response.GetRouting().GetLeave()
		}
	}
	for told := false; !told; {
		response, err := reader.Recv()
		if err != nil {
			require.NoError(t, ctx.Err())
			break // That sends a client elsewhere too.
		}
		told = response.Routing.GetLeave()
	}
	awaitHealth(stranded[1], health.HealthCheckResponse_NOT_SERVING)
	awaitHealth(healthy, health.HealthCheckResponse_SERVING)
	_, err = at(t, stranded[0], stranded[1], healthy).Log("log").Append(ctx, []byte("entry"))
	require.NoError(t, err)

	heal()
	awaitHealth(stranded[0], health.HealthCheckResponse_SERVING)
}

// returnToN1 goes by way of n2, since the node that has taken over may be the one that cannot reach n1.
func returnToN1(t *testing.T, n2 *localcluster.Process) {
	for _, nodes := range [][]string{{"n2", "n1", "n3"}, {"n1", "n2", "n3"}} {
		must(at(t, n2).Log("log").Swap(bounded(t), &api.Layout{Nodes: nodes}))(t)
	}
}

// The fifth node loses only its link to the sequencer. It is still in touch, and sends a single call elsewhere too.
func TestATailCheckIsNotKeptAtANodeThatHasLostOnlyTheSequencer(t *testing.T) {
	t.Parallel()
	c := startCuttable(t, 5)
	ctx, stranded := bounded(t), c.Nodes()[4:]
	require.NoError(t, at(t, c.Node("n1")).CreateLog(ctx, "log", &api.Layout{Nodes: []string{"n1", "n2", "n3"}}))
	defer c.network.Cut(slices.Concat(partition.Links(stranded, c.Nodes()[:1]), partition.Links(c.Nodes()[:1], stranded)))(true)

	log, stalled := api.NewLogClient(dialBare(t, stranded[0])), watchForStalls(t)
	await(t, "a tail check says why it has failed", func() bool {
		began := time.Now()
		_, err := log.Tail(ctx, &api.TailRequest{Log: "log"})
		if err == nil { // On a busy machine another node may have taken over.
			returnToN1(t, c.Node("n2"))
			return false
		} else if !strings.Contains(err.Error(), "and another can") {
			return false
		}
		watch, err := log.WatchNode(ctx)
		require.NoError(t, err)
		require.NoError(t, watch.Send(new(api.WatchNodeRequest)))
		said := must(watch.Recv())(t)
		if !said.InTouch && len(said.Endpoints) <= 2 && stalled(began) {
			t.Logf("the proxy stalled, so the node had lost more than the sequencer: it said %v", said)
			return false
		}
		require.True(t, said.InTouch, "it said %v", said)
		return true
	})
}

// watchForStalls returns a function that reports whether this process has stood still, since some time, for so long that a node may give
// its links up. The proxy that carries them all runs here, so such a stall is a cut that the test did not ask for.
func watchForStalls(t *testing.T) (stalledSince func(time.Time) bool) {
	var (
		mu          sync.Mutex
		last, ended = time.Now(), time.Time{}
	)
	look := func(since time.Time) bool {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(last) >= timeouts.Silence/2 {
			ended = time.Now()
		}
		last = time.Now()
		return ended.After(since)
	}
	go func() {
		for sleep.For(t.Context(), time.Millisecond) {
			look(time.Time{})
		}
	}()
	return look
}

// A read has no keepalive before its first response either, and one that needs the tail has none until the check is made.
func TestAReadIsNotKeptAtANodeThatHasLostOnlyTheSequencer(t *testing.T) {
	t.Parallel()
	c := startCuttable(t, 5)
	ctx, stranded := bounded(t), c.Nodes()[4:]
	require.NoError(t, at(t, c.Node("n1")).CreateLog(ctx, "log", &api.Layout{Nodes: []string{"n1", "n2", "n3"}}))
	defer c.network.Cut(slices.Concat(partition.Links(stranded, c.Nodes()[:1]), partition.Links(c.Nodes()[:1], stranded)))(true)

	log := api.NewLogClient(dialBare(t, stranded[0]))
	await(t, "a read says why it has failed", func() bool {
		_, err := must(log.Read(ctx, &api.ReadRequest{Log: "log", Last: new(uint64(1))}))(t).Recv()
		require.NoError(t, ctx.Err(), "the read was kept")
		if err == nil { // On a busy machine another node may have taken over.
			returnToN1(t, c.Node("n2"))
			return false
		}
		return strings.Contains(err.Error(), "and another can")
	})
}
