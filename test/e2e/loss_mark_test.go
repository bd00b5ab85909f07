package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/switchyard-log/switchyard/api"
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
