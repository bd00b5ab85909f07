package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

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
