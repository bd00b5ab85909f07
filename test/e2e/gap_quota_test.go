package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

func TestAStandbyImportsNoGapPastItsQuota(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	c.createLog(t, "sibling", nil, strings.Repeat("x", 200<<10))
	must(c.client.SetQuota(bounded(t), "s*", client.StoredBytes(64<<10)))(t)
	require.NoError(t, c.client.CreateStandby(bounded(t), "standby", &api.Source{Log: "source", LogId: 1}, nil))
	standby := c.client.Log("standby")
	id := must(standby.Bounds(bounded(t)))(t).LogId
	stream := must(api.NewLogClient(dialBare(t, c.Node("n1"))).Import(bounded(t)))(t)
	send := func(request *api.ImportRequest) *api.Error {
		request.Log, request.LogId = "standby", id
		require.NoError(t, stream.Send(request))
		return must(stream.Recv())(t).Error
	}
	var epoch uint64
	await(t, "the standby's sequencer knows that the quota is used up", func() bool {
		epoch++
		return send(&api.ImportRequest{Report: &api.SourceReport{Epoch: epoch}}).GetNoRoomForOldest()
	})

	gap := &api.ImportRequest{Gap: &api.Gap{From: 0, To: 1}}
	require.Contains(t, send(gap).GetMessage(), "quota")
	require.Zero(t, must(standby.Tail(bounded(t)))(t))
	require.NoError(t, c.client.DeleteQuota(bounded(t), "s*"))
	await(t, "the gap is imported", func() bool { return send(gap) == nil })
	require.EqualValues(t, 1, must(standby.Tail(bounded(t)))(t))
}
