package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

func (c *cluster) makeAgain(t *testing.T, name string) {
	t.Helper()
	require.NoError(t, c.client.DeleteLog(bounded(t), name))
	require.NoError(t, c.client.CreateLog(bounded(t), name, nil))
}

// appendFenced appends as a leader that has picked its own fence, and has never learned the log's ID.
func (c *cluster) appendFenced(t *testing.T, name string, generation, fence uint64) error {
	w := c.client.Log(name).NewWriter()
	defer w.Close()
	_, err := w.Append(bounded(t), client.Batch{Entries: [][]byte{fmt.Append(nil, "fence ", fence)}, Fence: fence, Generation: generation})
	return err
}

func TestTheNextLogOfANameRefusesTheFencesOfItsDeletedLeaders(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	for _, protocol := range storedProtocols {
		log := c.createLog(t, protocol, &api.Layout{Protocol: protocol})
		require.NoError(t, c.appendFenced(t, protocol, 0, 7))
		for range 5 { // So the last batches do not have the fence.
			require.ErrorIs(t, c.appendFenced(t, protocol, 0, 3), client.ErrFenced)
		}
		c.makeAgain(t, protocol)
		c.makeAgain(t, protocol) // A log that had no leader hands the fence on.

		must(log.Append(bounded(t), []byte("plain")))(t)
		swap(t, log, protocol)
		for _, fence := range []uint64{1, 7} {
			err := c.appendFenced(t, protocol, 0, fence)
			require.ErrorIs(t, err, client.ErrFenced)
			require.EqualValues(t, 8, api.AsError(err).Value)
		}
		require.EqualValues(t, 8, must(log.Bounds(bounded(t)))(t).Fence)
		require.NoError(t, c.appendFenced(t, protocol, 0, 8))
		_, err := log.Append(bounded(t), []byte("plain"))
		require.ErrorIs(t, err, client.ErrFenced)
		require.Equal(t, []string{"plain", "fence 8"}, readAll(t, log))
	}
}

func TestTheNextLogOfANameShutsOutTheLeadersOfEveryGeneration(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log := c.createLog(t, "ledger", nil)
	require.NoError(t, c.appendFenced(t, "ledger", 0, 1000))
	must(log.ResetFence(bounded(t), 0, 0))(t)
	require.NoError(t, c.appendFenced(t, "ledger", 1, 7))
	swap(t, log, "quorum") // So the open segment has no record.
	c.makeAgain(t, "ledger")
	c.makeAgain(t, "ledger") // A log that had no record hands the generation on.

	require.ErrorIs(t, c.appendFenced(t, "ledger", 0, 1000), client.ErrFenced)
	require.ErrorIs(t, c.appendFenced(t, "ledger", 1, 7), client.ErrFenced)
	must(log.Append(bounded(t), []byte("plain")))(t)
	term := must(log.Lead(bounded(t), nil))(t)
	require.NoError(t, c.appendFenced(t, "ledger", term.Generation, term.Fence))
	must(log.ResetFence(bounded(t), 1, 0))(t)
	require.NoError(t, c.appendFenced(t, "ledger", 2, 1), "a reset ends what was inherited")
}

func TestARestoreKeepsAnInheritedFence(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log := c.createLog(t, "ledger", nil)
	require.NoError(t, c.appendFenced(t, "ledger", 0, 7))
	c.makeAgain(t, "ledger")
	require.NoError(t, log.SetCursor(bounded(t), "reader", 0)) // Its answer waits for the nodes' records of the log.
	c.Kill()
	for _, p := range c.Nodes() {
		c.command(t).ok("metadata", "restore", "--name", p.Name, "--dir", p.Dir)
	}
	c.restart(t, c.Nodes()...)

	must(log.Append(bounded(t), []byte("plain")))(t)
	require.ErrorIs(t, c.appendFenced(t, "ledger", 0, 7), client.ErrFenced)
}

func TestTheNextLogOfANameShutsOutALeaderWhoseResetWasLost(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 4})
	require.NoError(t, c.client.CreateLog(bounded(t), "ledger", &api.Layout{Replicas: 1, Nodes: []string{"n4"}}, client.Confirmed))
	must(c.client.Log("ledger").ResetFence(bounded(t), 0, 0))(t)
	require.NoError(t, c.appendFenced(t, "ledger", 1, 7))
	c.Node("n4").Kill()
	c.awaitProblem(t, "accept-loss ledger")
	command{t: t, endpoints: c.Endpoints()[:1]}.eventually("log", "accept-loss", "ledger", "--from", "0", "--yes")
	c.makeAgain(t, "ledger")
	require.ErrorIs(t, c.appendFenced(t, "ledger", 1, 7), client.ErrFenced)
}

func TestTheLogAfterAPromotedStandbyShutsOutTheLeadersOfBoth(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	run, standby := c.command(t), c.client.Log("spare")
	c.createLog(t, "orders", nil)
	require.NoError(t, c.appendFenced(t, "orders", 0, 7))
	keepStandby(t, run, standby, 1)
	run.ok("log", "promote", "spare", "--yes")
	term := must(standby.Lead(bounded(t), nil))(t)
	c.makeAgain(t, "spare")

	require.ErrorIs(t, c.appendFenced(t, "spare", 0, 7), client.ErrFenced)
	require.ErrorIs(t, c.appendFenced(t, "spare", term.Generation, term.Fence), client.ErrFenced)
	must(c.client.Log("spare").Lead(bounded(t), nil))(t)
}
