package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

func TestAFollowerBeyondAnIdleLogsTailIsToldOfTheFork(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	c.createLog(t, "orders", nil, "first")
	for _, p := range c.Nodes() {
		for _, err := range at(t, p).Log("orders").Read(bounded(t), client.From(10), client.AfterSegment(1), client.Follow()) {
			require.ErrorIs(t, err, client.ErrForked, p.Name)
		}
	}
}

func TestAStandbyOfAnotherHistoryIsNotToldThatItIsUpToDate(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	source := must(c.createLog(t, "orders", nil, "first").Bounds(bounded(t)))(t)
	require.NoError(t, c.client.CreateStandby(bounded(t), "standby", &api.Source{Log: "orders", LogId: source.LogId, Follows: true}, nil))
	standby, pieces := c.client.Log("standby"), make(chan *api.ImportRequest, 1)
	entries := must(proto.Marshal(&api.Batch{Entries: [][]byte{[]byte("a"), []byte("b")}}))(t)
	pieces <- &api.ImportRequest{Runs: []*api.Run{{Entries: entries, BatchSize: 2, SegmentId: 1}}}
	close(pieces)
	require.NoError(t, standby.Only(must(standby.Bounds(bounded(t)))(t).LogId).Import(bounded(t), pieces, func(*api.ImportRequest) {}))

	require.Contains(t, c.command(t).fails("log", "copy", "orders", "standby", "--follow"), "history has changed")
	require.Nil(t, must(standby.Bounds(bounded(t)))(t).Copy.Report.CompleteUntil)
}
