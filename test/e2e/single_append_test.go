package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/partition"
)

func TestASingleAppendThatWasReadIsNotToldThatThereIsNoLog(t *testing.T) {
	t.Parallel()
	c := startCuttable(t, 3)
	c.createLog(t, "orders", &api.Layout{Nodes: []string{"n1", "n2", "n3"}})
	gateway, others := c.Nodes()[2:], c.Nodes()[:2]
	logs, elsewhere := api.NewLogClient(dialBare(t, gateway[0])), at(t, others...)
	send := func(key string) error {
		_, err := logs.Append(bounded(t), &api.AppendRequest{Log: "orders", Writer: &api.Writer{Name: key}, Batch: &api.Batch{Entries: [][]byte{[]byte(key)}}})
		return err
	}
	next := follow(t, elsewhere.Log("orders"))
	require.NoError(t, send("first"))
	require.Equal(t, "first", next())

	heal := c.network.Cut(partition.Links(others, gateway)) // The append gets through, and its answer does not.
	answer := make(chan error, 1)
	go func() { answer <- send("second") }()
	require.Equal(t, "second", next())
	require.NoError(t, elsewhere.DeleteLog(bounded(t), "orders"))
	heal(true)
	requireError(t, api.Error_UNKNOWN, <-answer)
	requireError(t, api.Error_NO_SUCH_LOG, send("third"))
}

func TestAppendsThatAStandbyRefusedFailNoneAfterItsPromotion(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	require.NoError(t, c.client.CreateStandby(bounded(t), "orders", &api.Source{Log: "source", LogId: 1}, nil))
	logs := api.NewLogClient(dialBare(t, c.Node("n1")))
	request := &api.AppendRequest{Log: "orders", Batch: &api.Batch{Entries: [][]byte{[]byte("entry")}}}
	_, err := logs.Append(bounded(t), request)
	requireError(t, api.Error_FORBIDDEN, err)

	must(c.client.Log("orders").Promote(bounded(t), nil))(t)
	for position := range 3 {
		require.EqualValues(t, position, must(logs.Append(bounded(t), request))(t).Position)
	}
}
