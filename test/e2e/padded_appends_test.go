//go:build !race

package e2e

// An append's entries point into its message, so a node holds the whole message, unknown fields too, until it answers.

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// It needs a machine on which a node takes in 250 MB a second, and shows nothing on a slower one.
func TestPaddedAppendsToAStuckLogKeepANodeWithinItsMemory(t *testing.T) {
	c := start(t, localcluster.Config{Binary: shippedBinary(t), Nodes: 5}) // with --memory 1GiB
	orders := c.createLog(t, "orders", &api.Layout{Nodes: []string{"n1", "n2", "n3"}})
	c.createLog(t, "stuck", &api.Layout{Nodes: []string{"n4", "n5", "n3"}}, "first")
	n1 := c.Node("n1")
	tail := must(api.NewLogClient(dialBare(t, n1)).Tail(bounded(t), &api.TailRequest{Log: "stuck"}))(t)
	freeze(t, c.Node("n4"), c.Node("n5"))

	const method = api.Log_AppendStream_FullMethodName
	conn := must(net.Dial("tcp", n1.Endpoint))(t)
	defer conn.Close()
	require.NoError(t, conn.SetDeadline(time.Now().Add(maxOutage)))
	must(conn.Write(slices.Concat([]byte("switchyard direct 1\r\n\r\n\n"), directFrame(1, len(method), []byte(method)))))(t)
	padding, began, sent := field(15, make([]byte, 4<<20)), time.Now(), uint64(0)
	for ; sent < 450; sent++ { // A stream may have 4,096 unanswered, which would be 16 GiB.
		request := must(proto.Marshal(&api.AppendStreamRequest{
			Log: "stuck", Writer: &api.Writer{Name: "w", Epoch: &tail.Epoch}, Batches: []*api.Batch{{Entries: [][]byte{{'x'}}, Sequence: sent}},
		}))(t)
		frame := net.Buffers{directFrame(2, len(request)+len(padding), request), padding}
		if _, err := frame.WriteTo(conn); err != nil { // To hold it back, or to close its connection, is fine.
			break
		}
	}
	t.Logf("%d appends of one byte were sent in %v", sent, time.Since(began))
	requireAppend(t, orders, "after", 0)
	require.True(t, n1.Running())
	requireBoundedMemory(t, n1)
}
