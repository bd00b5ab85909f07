//go:build !race

package e2e

// Each log's deduplication table may take 64 MiB, and appends that have no entries fill it. The tables are part of
// the logs, so closing connections frees nothing, and a restart or a failover needs the memory again.

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// fillDedupTable leaves the answers of one writer after another unsettled, until the log refuses. It returns how many there were.
func fillDedupTable(t *testing.T, logs api.LogClient, token accessToken, log string) (writers int) {
	request := &api.AppendStreamRequest{Log: log}
	for sequence := range uint64(api.MaxUnanswered) {
		request.Batches = append(request.Batches, &api.Batch{Sequence: sequence})
	}
	for ; writers < 1000; writers++ {
		request.Writer = &api.Writer{Name: fmt.Sprint(writers)}
		stream, err := logs.AppendStream(token.on(bounded(t)))
		if err != nil {
			break
		}
		_, _ = stream.Send(request), stream.CloseSend()
		for answered := 0; answered < len(request.Batches); {
			response, err := stream.Recv()
			if err != nil {
				return writers
			}
			answered += len(response.Outcomes)
		}
	}
	return writers
}

func TestTheDeduplicationTablesOfManyLogsKeepANodeWithinItsMemory(t *testing.T) {
	const logs = 10
	c := startSecure(t, localcluster.Config{Binary: shippedBinary(t), Nodes: 3, NodeArgs: []string{"--memory", "512MiB"}}) // 1 GiB takes 17 logs, and minutes.
	n1, token := c.Node("n1"), c.issue(t, "guest", "append:guest.*")
	bare := api.NewLogClient(dialTLS(t, n1.Endpoint, c.trust))
	for i := range logs {
		// One replica spares the test's disk. With three, each table is on the standby as well.
		c.createLog(t, fmt.Sprint("guest.", i), &api.Layout{Replicas: 1, Nodes: []string{"n1"}, Pin: new(true)})
	}
	for i := range logs {
		writers := fillDedupTable(t, bare, token, fmt.Sprint("guest.", i))
		now, _ := localcluster.Memory(localcluster.PIDs(c.Nodes()))
		t.Logf("guest.%d has %d writers, and the largest node %d MiB resident", i, writers, now>>20)
	}
	_, ever := localcluster.Memory(localcluster.PIDs(c.Nodes()))
	assert.Less(t, ever>>20, uint64(512), "the most MiB that any node has had resident")

	n1.Kill()
	c.restart(t, n1)
	for i := range logs {
		must(c.client.Log(fmt.Sprint("guest.", i)).Tail(bounded(t)))(t)
	}
	_, ever = localcluster.Memory(localcluster.PIDs(c.Nodes()))
	require.Less(t, ever>>20, uint64(512), "the same after a restart, with no client at work")
}

// Each table is filled on a node that has no other, and is then moved to the one that has all the rest.
func TestDeduplicationTablesThatGatherOnANodeKeepItWithinItsMemory(t *testing.T) {
	const logs = 20
	c := startSecure(t, localcluster.Config{Binary: shippedBinary(t), Nodes: 3, NodeArgs: []string{"--memory", "256MiB"}})
	token, bare := c.issue(t, "guest", "admin:guest.*"), api.NewLogClient(dialTLS(t, c.Node("n1").Endpoint, c.trust))
	for i := range logs {
		name := fmt.Sprint("guest.", i)
		log := c.createLog(t, name, &api.Layout{Replicas: 1, Nodes: []string{"n1"}, Pin: new(true)})
		writers := fillDedupTable(t, bare, token, name)
		for _, node := range []string{"n3", "n2"} { // After one swap, n1 would be the standby and keep the table.
			must(log.Swap(bounded(t), &api.Layout{Replicas: 1, Nodes: []string{node}, Pin: new(true)}))(t)
		}
		_, ever := localcluster.Memory([]int{c.Node("n2").PID()})
		t.Logf("%s has %d writers, and n2 has had %d MiB resident", name, writers, ever>>20)
		require.Less(t, ever>>20, uint64(256))
	}
}
