package e2e

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
)

func TestANodeThatHearsLateOfADeletionDoesNotDenyTheNextLogOfThatName(t *testing.T) {
	t.Parallel()
	c := startCuttable(t, 3)
	behind := c.Nodes()[2]
	c.createLog(t, "orders", nil, "old")
	c.requireAgreement(t, "orders", []string{"old"})
	heal := c.cutOff(behind)
	require.NoError(t, c.client.DeleteLog(bounded(t), "orders"))
	require.NoError(t, c.client.CreateLog(bounded(t), "orders", nil))

	// Each of these waits on the old log, which is all that the node knows.
	bare, batch := api.NewLogClient(dialBare(t, behind)), &api.Batch{Entries: [][]byte{[]byte("new")}}
	notDenied := func(call string, err error) {
		assert.True(t, err == nil || api.AsError(err).Retryable(), "%s: %v", call, err)
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	calls.Go(func() {
		_, err := bare.Tail(bounded(t), &api.TailRequest{Log: "orders"})
		notDenied("a tail check", err)
	})
	calls.Go(func() {
		_, err := bare.Append(bounded(t), &api.AppendRequest{Log: "orders", Batch: batch})
		notDenied("an append", err)
	})
	stream, err := bare.AppendStream(bounded(t))
	require.NoError(t, err)
	require.NoError(t, stream.Send(&api.AppendStreamRequest{Log: "orders", Writer: &api.Writer{Name: "w"}, Batches: []*api.Batch{batch}}))
	response, err := stream.Recv() // a heartbeat
	require.NoError(t, err)

	heal()
	for err == nil && len(response.Outcomes) == 0 {
		response, err = stream.Recv()
	}
	notDenied("a stream", err)
}
