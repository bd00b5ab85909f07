//go:build !race

package e2e

// To find what an open segment still has, accept-loss reads it with no upper limit. The etcd protocol must give it every batch
// that a surviving member holds, and soon enough for the command's default timeout.

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

func TestAcceptLossKeepsWhatASurvivingMemberOfTheEtcdProtocolHas(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 4, NodeArgs: []string{"--repair-after", "1h"}})
	c.awaitAllHealthy(t)
	want := []string{"first", "second", "third"}
	log := c.createLog(t, "orders", &api.Layout{Protocol: "etcd", Nodes: []string{"n4"}}, want...)
	c.awaitEtcdWhole(t)
	require.Equal(t, "n4", openSegment(t, log).Sequencer)
	segment, members := openSegment(t, log).Number, c.etcdMembers(t)
	require.Contains(t, members, c.Node("n4"))
	time.Sleep(2 * time.Second) // Every member has the entries.

	// The sequencer and the protocol's majority are gone for good. The metadata store keeps its majority.
	others := slices.DeleteFunc(members, func(p *localcluster.Process) bool { return p.Name == "n4" })
	freeze(t, others[0], c.Node("n4")) // A kill waits for the process to end, which leaves time for a failover.
	c.Node("n4").Kill()
	others[0].Kill()
	survivor := others[1]
	awaitProblem(t, at(t, survivor), "switchyard log accept-loss")

	command := command{t: t, endpoints: []string{survivor.Endpoint}}.start("log", "accept-loss", "orders", "--from", "0")
	lost, err := api.NewAdminClient(dialBare(t, survivor)).AcceptLoss(bounded(t), &api.AcceptLossRequest{Log: "orders", Segment: segment})
	require.NoError(t, err)
	assert.EqualValues(t, len(want), lost.From, "the first position that would be given up, though %s has every entry", survivor.Name)
	assert.Zero(t, command.wait(), "the command that status advises: %s", &command.stderr)
}
