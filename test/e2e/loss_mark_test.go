package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// An idle writer relies on this to ask nothing before it appends.
func TestEveryNodeTellsItsSparesOfAnAcceptedLoss(t *testing.T) {
	c := start(t, localcluster.Config{Nodes: 4})
	log := c.createLog(t, "orders", &api.Layout{Replicas: 1, Nodes: []string{"n4"}})
	requireAppend(t, log, "lost", 0)

	var (
		watches []api.Log_WatchNodeClient
		before  uint64
	)
	for i, endpoint := range c.Endpoints()[:3] {
		conn := must(grpc.NewClient(endpoint, grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
		defer conn.Close()
		watch := must(api.NewLogClient(conn).WatchNode(bounded(t)))(t)
		require.NoError(t, watch.Send(&api.WatchNodeRequest{Node: "n1"}))
		mark := must(watch.Recv())(t).LossMark
		require.NotZero(t, mark)
		require.True(t, i == 0 || mark == before, "the nodes have different marks")
		watches, before = append(watches, watch), mark
	}

	c.Node("n4").Kill()
	for _, watch := range watches {
		for must(watch.Recv())(t).LossMark != 0 {
		}
	}
	c.awaitProblem(t, "accept-loss orders")
	loss := must(log.Loss(bounded(t), 0))(t)
	must(log.AcceptLoss(bounded(t), 0, loss.From))(t)
	for _, watch := range watches {
		for mark := before; mark == before || mark == 0; {
			mark = must(watch.Recv())(t).LossMark
		}
	}
	_, err := log.Append(bounded(t), []byte("after the loss"))
	require.NoError(t, err)
}

func TestAnIdleWritersAppendOutlastsTheOutageThatEndsInALoss(t *testing.T) {
	c := start(t, localcluster.Config{Nodes: 4})
	admin := c.createLog(t, "orders", &api.Layout{Replicas: 1, Nodes: []string{"n4"}})
	w := dial(t, c.Endpoints()[:3]).Log("orders").NewWriter()
	defer w.Close()
	must(w.Append(bounded(t), client.Batch{Entries: [][]byte{[]byte("lost")}}))(t)

	c.Node("n4").Kill()
	c.awaitProblem(t, "accept-loss orders")
	time.Sleep(2 * time.Second) // So long does a writer count as busy.
	require.NoError(t, w.Send(bounded(t), client.Batch{Entries: [][]byte{[]byte("waits")}}, nil))
	time.Sleep(7 * time.Second) // The node gives up on what it holds, and the client sends that again.
	must(admin.AcceptLoss(bounded(t), 0, must(admin.Loss(bounded(t), 0))(t).From))(t)
	require.NoError(t, w.Flush(bounded(t)))
}
